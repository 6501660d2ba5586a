package io.termflow.testkit.simulation;

import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.Binder;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.binder.Catalog;
import io.termflow.sql.parser.SqlParser;
import io.termflow.sql.planner.Planner;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The simulated tables and views, each view with an independent model of its result. */
final class Workload {
  static final long WINDOW_MICROS = 3_000_000;
  static final long POISON_VALUE = 1000;

  /** Columns: key, value, time, padding. */
  static final Relation.Table EVENTS =
      createTable(
          1,
          "CREATE TABLE events (k bigint NOT NULL, v bigint NOT NULL, t timestamptz NOT NULL, p text NOT NULL) WITH (partitions = 3)");

  static final Relation.Table LABELS =
      createTable(2, "CREATE TABLE labels (k bigint PRIMARY KEY, label bigint NOT NULL)");

  /** The views that others read, in the order of their ids, which follow those of the tables. */
  static final List<Shape> UPSTREAM_SHAPES = new ArrayList<>();

  record Event(long key, long value, long timeMicros, int paddingLength) {}

  /** The tables' content at one epoch. */
  record Input(List<Event> events, Map<Long, Long> labels, long nowMicros) {

    /** Evaluates an input view's query, and returns its first two columns as keys and values. */
    Stream<Event> getPairs(Shape upstream) {
      return upstream.model().apply(this).map(row -> new Event(row.get(0), row.get(1), 0, 0));
    }

    Stream<Event> getRecentEvents() {
      return events.stream().filter(event -> event.timeMicros() > nowMicros - WINDOW_MICROS);
    }
  }

  record Shape(Relation.View view, boolean canFail, Function<Input, Stream<List<Long>>> model) {}

  /** Sends the padding through an exchange and keeps it in its state. */
  static final Shape PADDED_SHAPE =
      createShape(
          "SELECT label, sum(length(substr(p, label::int + 1)))::bigint FROM events JOIN labels ON events.k = labels.k GROUP BY label",
          false,
          input ->
              input.events().stream()
                  .filter(event -> input.labels().containsKey(event.key()))
                  .collect(
                      Collectors.groupingBy(
                          event -> input.labels().get(event.key()),
                          Collectors.summingLong(
                              event ->
                                  Math.max(
                                      0, event.paddingLength() - input.labels().get(event.key())))))
                  .entrySet()
                  .stream()
                  .map(group -> List.of(group.getKey(), group.getValue())));

  /** Fails while key 0 has an even label. */
  static final Shape CORRECTABLE_SHAPE =
      createShape(
          "SELECT k, 100 / (k + label % 2) AS ratio FROM labels",
          true,
          input ->
              input.labels().entrySet().stream()
                  .map(
                      entry ->
                          List.of(entry.getKey(), 100 / (entry.getKey() + entry.getValue() % 2))));

  static final List<Shape> SHAPES =
      List.of(
          PADDED_SHAPE,
          createShape(
              "SELECT k, count(*), sum(v)::bigint FROM events GROUP BY k",
              false,
              input ->
                  summarize(input.events().stream(), Event::key)
                      .map(
                          group ->
                              List.of(
                                  group.getKey(),
                                  group.getValue().getCount(),
                                  group.getValue().getSum()))),
          createShape(
              "SELECT k, count(*), max(v) FROM events WHERE t > now() - INTERVAL '3 seconds' GROUP BY k",
              false,
              input ->
                  summarize(input.getRecentEvents(), Event::key)
                      .map(
                          group ->
                              List.of(
                                  group.getKey(),
                                  group.getValue().getCount(),
                                  group.getValue().getMax()))),
          createShape(
              "SELECT label, sum(v)::bigint FROM events JOIN labels ON events.k = labels.k GROUP BY label",
              false,
              input ->
                  summarize(
                          input.events().stream()
                              .filter(event -> input.labels().containsKey(event.key())),
                          event -> input.labels().get(event.key()))
                      .map(group -> List.of(group.getKey(), group.getValue().getSum()))),
          createShape(
              "SELECT DISTINCT ON (k) k, v FROM events ORDER BY k, v DESC",
              false,
              input ->
                  summarize(input.events().stream(), Event::key)
                      .map(group -> List.of(group.getKey(), group.getValue().getMax()))),
          createShape(
              "SELECT k, count(*) AS n FROM events GROUP BY k ORDER BY n DESC, k LIMIT 3",
              false,
              input ->
                  summarize(input.events().stream(), Event::key)
                      .map(group -> List.of(group.getKey(), group.getValue().getCount()))
                      .sorted(
                          Comparator.<List<Long>>comparingLong(row -> -row.get(1))
                              .thenComparing(List::getFirst))
                      .limit(3)),
          createShape(
              "SELECT k, v FROM events a WHERE t > now() - INTERVAL '3 seconds' AND NOT EXISTS (SELECT 1 FROM events b WHERE b.k = a.v AND b.t > now() - INTERVAL '3 seconds')",
              false,
              input -> {
                Set<Long> keys =
                    input.getRecentEvents().map(Event::key).collect(Collectors.toSet());
                return input
                    .getRecentEvents()
                    .filter(event -> !keys.contains(event.value()))
                    .map(event -> List.of(event.key(), event.value()));
              }),
          createShape(
              "SELECT k, sum(5000 / (1000 - v))::bigint FROM events GROUP BY k",
              true,
              input ->
                  summarize(
                          input.events().stream()
                              .map(
                                  event ->
                                      new Event(
                                          event.key(),
                                          5000 / (POISON_VALUE - event.value()),
                                          0,
                                          0)),
                          Event::key)
                      .map(group -> List.of(group.getKey(), group.getValue().getSum()))),
          CORRECTABLE_SHAPE,
          createShape(
              "SELECT k, 1000 / (count(*) - 5) FROM events WHERE t > now() - INTERVAL '3 seconds' AND 100 / (k + v) >= 0 GROUP BY k",
              true,
              input ->
                  summarize(
                          input
                              .getRecentEvents()
                              .filter(event -> 100 / (event.key() + event.value()) >= 0),
                          Event::key)
                      .map(
                          group ->
                              List.of(group.getKey(), 1000 / (group.getValue().getCount() - 5)))));

  private static final Shape RECENT =
      addUpstreamShape("recent", findShape("max(v) FROM events WHERE"));
  private static final Shape UNMATCHED = addUpstreamShape("unmatched", findShape("NOT EXISTS"));
  private static final Shape HISTOGRAM =
      addUpstreamShape(
          "histogram",
          createShape(
              "SELECT count AS size, count(*) AS key_count FROM recent GROUP BY count",
              false,
              input ->
                  summarize(input.getPairs(RECENT), Event::value)
                      .map(group -> List.of(group.getKey(), group.getValue().getCount()))));

  private static final Shape TOTALS = addUpstreamShape("totals", findShape("count(*), sum(v)"));

  /** Reads a view and a table, and is an input of views that reach both by other paths too. */
  private static final Shape LABELLED =
      addUpstreamShape(
          "labelled",
          createShape(
              "SELECT k, count + label AS total FROM totals JOIN labels USING (k)",
              false,
              input ->
                  input
                      .getPairs(TOTALS)
                      .filter(pair -> input.labels().containsKey(pair.key()))
                      .map(
                          pair ->
                              List.of(pair.key(), pair.value() + input.labels().get(pair.key())))));

  /** A diamond that is one side of further diamonds. */
  private static final Shape EXPIRED =
      addUpstreamShape(
          "expired",
          createShape(
              "SELECT k, totals.count - recent.count AS count FROM totals JOIN recent USING (k)",
              false,
              input -> subtractValues(input.getPairs(TOTALS), input.getPairs(RECENT))));

  private static final Shape RATIOS =
      addUpstreamShape(
          "ratios",
          createShape(
              "SELECT k, 5000 / (1000 - label) AS ratio FROM labels",
              false,
              input ->
                  input.labels().entrySet().stream()
                      .map(
                          entry ->
                              List.of(entry.getKey(), 5000 / (POISON_VALUE - entry.getValue())))));

  /** One side fails while a label is {@link #POISON_VALUE}. */
  static final Shape RATIO_DIAMOND_SHAPE =
      createShape(
          "SELECT k, total - ratio FROM labelled JOIN ratios USING (k)",
          false,
          input -> subtractValues(input.getPairs(LABELLED), input.getPairs(RATIOS)));

  static final Shape NESTED_DIAMOND_SHAPE =
      createShape(
          "SELECT k, total - count FROM labelled JOIN expired USING (k)",
          false,
          input -> subtractValues(input.getPairs(LABELLED), input.getPairs(EXPIRED)));

  /** Reads events both directly and through a view. */
  static final Shape VIEW_AND_TABLE_SHAPE =
      createShape("SELECT k FROM events EXCEPT SELECT k FROM totals", false, _ -> Stream.of());

  static final List<Shape> DEPENDENT_SHAPES =
      List.of(
          createShape(
              "SELECT k, v FROM unmatched WHERE v > 30",
              false,
              input ->
                  input
                      .getPairs(UNMATCHED)
                      .filter(pair -> pair.value() > 30)
                      .map(pair -> List.of(pair.key(), pair.value()))),
          createShape(
              "SELECT count(*), coalesce(max(size), 0) FROM histogram",
              false,
              input ->
                  Stream.of(
                      List.of(
                          input.getPairs(HISTOGRAM).count(),
                          input.getPairs(HISTOGRAM).mapToLong(Event::key).max().orElse(0)))),
          createShape(
              "SELECT label, min(v) FROM unmatched JOIN labels USING (k) GROUP BY label",
              false,
              input ->
                  summarize(
                          input
                              .getPairs(UNMATCHED)
                              .filter(pair -> input.labels().containsKey(pair.key())),
                          pair -> input.labels().get(pair.key()))
                      .map(group -> List.of(group.getKey(), group.getValue().getMin()))),
          createShape(
              "SELECT a.k, b.k AS other FROM recent a JOIN recent b ON a.count = b.k",
              false,
              input ->
                  joinPairs(input.getPairs(RECENT), input.getPairs(RECENT).toList(), Event::key)),
          createShape(
              "SELECT k, key_count FROM recent JOIN histogram ON count = size",
              false,
              input ->
                  joinPairs(
                      input.getPairs(RECENT), input.getPairs(HISTOGRAM).toList(), Event::value)),
          VIEW_AND_TABLE_SHAPE,
          createShape(
              "SELECT k, count(*) FROM events WHERE t > now() - INTERVAL '3 seconds' GROUP BY k EXCEPT SELECT k, count FROM recent",
              false,
              _ -> Stream.of()),
          NESTED_DIAMOND_SHAPE,
          createShape(
              "SELECT k, total - count - label FROM labelled JOIN totals USING (k) JOIN labels USING (k)",
              false,
              input -> input.getPairs(LABELLED).map(pair -> List.of(pair.key(), 0L))));

  private Workload() {}

  /** Subtracts the values of equal keys. */
  private static Stream<List<Long>> subtractValues(Stream<Event> left, Stream<Event> right) {
    Map<Long, Long> values = right.collect(Collectors.toMap(Event::key, Event::value));
    return left.filter(pair -> values.containsKey(pair.key()))
        .map(pair -> List.of(pair.key(), pair.value() - values.get(pair.key())));
  }

  /** Joins the left values with the right keys. */
  private static Stream<List<Long>> joinPairs(
      Stream<Event> left, List<Event> right, Function<Event, Long> rightColumn) {
    return left.flatMap(
        pair ->
            right.stream()
                .filter(other -> other.key() == pair.value())
                .map(other -> List.of(pair.key(), rightColumn.apply(other))));
  }

  private static Shape findShape(String queryPart) {
    return SHAPES.stream()
        .filter(shape -> shape.view().query().contains(queryPart))
        .findFirst()
        .orElseThrow();
  }

  private static Shape addUpstreamShape(String name, Shape shape) {
    Relation.View view = shape.view();
    UPSTREAM_SHAPES.add(
        new Shape(
            new Relation.View(
                LABELS.id() + 1 + UPSTREAM_SHAPES.size(),
                name,
                view.columns(),
                view.query(),
                view.plan()),
            shape.canFail(),
            shape.model()));
    return UPSTREAM_SHAPES.getLast();
  }

  private static Stream<Map.Entry<Long, LongSummaryStatistics>> summarize(
      Stream<Event> events, Function<Event, Long> key) {
    return events
        .collect(Collectors.groupingBy(key, Collectors.summarizingLong(Event::value)))
        .entrySet()
        .stream();
  }

  private static BoundStatement bindStatement(String sql) {
    Catalog catalog =
        (_, name) ->
            Stream.<Relation>concat(
                    Stream.of(EVENTS, LABELS),
                    Stream.ofNullable(UPSTREAM_SHAPES).flatMap(List::stream).map(Shape::view))
                .filter(table -> table != null && table.name().equals(name))
                .findFirst()
                .orElse(null);
    return Binder.bindStatement(
            SqlParser.parseStatements(sql).getFirst(), List.of(), catalog, ZoneOffset.UTC)
        .statement();
  }

  static Relation.Table createTable(long id, String sql) {
    Relation.Table table = ((BoundStatement.CreateTable) bindStatement(sql)).table();
    return new Relation.Table(
        id, table.name(), table.columns(), table.primaryKey(), table.partitionCount(), -1);
  }

  private static Shape createShape(
      String query, boolean canFail, Function<Input, Stream<List<Long>>> model) {
    BoundStatement.CreateView view =
        (BoundStatement.CreateView) bindStatement("CREATE MATERIALIZED VIEW v AS " + query);
    return new Shape(
        new Relation.View(
            0, "v", view.getColumns(), query, Planner.planView(view.query().plan(), "UTC")),
        canFail,
        model);
  }
}
