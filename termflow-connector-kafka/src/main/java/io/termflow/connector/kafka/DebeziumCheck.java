package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.ConnectorContext;
import io.termflow.dataflow.function.Identifiers;
import io.termflow.formats.MemberHistory;
import io.termflow.protocol.message.LogMessage.CheckChanges;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.message.LogMessage.ReturnedRows;
import io.termflow.protocol.message.LogMessage.SweepRows;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Finds what is wrong with a Debezium table although each event was applied, such as two source
 * rows that keep sharing a key. The table is then shown as stopped, but reads on, because later
 * events can resolve the problem.
 */
final class DebeziumCheck {
  private static final String REPORT_PRODUCER = "kafka-check";

  /** A check is a write, so those of an idle table become rarer. */
  private static final long MIN_INTERVAL_NANOS = 2_000_000_000L;

  private static final long MAX_INTERVAL_NANOS = 60_000_000_000L;

  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final KafkaSource source;
  private final StopTracker stops;
  private final MemberHistory members;
  private final LongFunction<MergeContext> contexts;
  private long changeNanos = System.nanoTime();
  private long checkNanos = changeNanos - MIN_INTERVAL_NANOS;

  DebeziumCheck(
      ConnectorContext cluster,
      Relation.Table table,
      StopTracker stops,
      MemberHistory members,
      LongFunction<MergeContext> contexts) {
    this.cluster = cluster;
    this.table = table;
    this.stops = stops;
    this.members = members;
    this.contexts = contexts;
    source = requireNonNull(table.kafka());
  }

  void recordChange() {
    changeNanos = System.nanoTime();
  }

  /**
   * The table has every record that the topic had at {@code caughtUpMillis}, which is 0 if no such
   * time is known. Timeouts end there, so that the outage of a leader causes none.
   */
  void checkIfDue(long caughtUpMillis) {
    long nowNanos = System.nanoTime();
    if (caughtUpMillis == 0
        || nowNanos - checkNanos
            < Math.clamp((nowNanos - changeNanos) / 8, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS)) {
      return;
    }
    checkNanos = nowNanos;
    MergeContext context = contexts.apply(caughtUpMillis);
    String missingRows = source.settings().getOrDefault(KafkaSource.MISSING_SNAPSHOT_ROWS, "stop");
    boolean keepsMissingRows = missingRows.equals("keep");
    ReturnedRows returned =
        cluster.write(table, new CheckChanges(context, false, keepsMissingRows), null).returned();
    if (returned == null) {
      // The response was lost.
      return;
    }
    List<MergeProblem> problems = returned.rows().stream().map(MergeProblem::fromRow).toList();
    MergeProblem first = problems.isEmpty() ? null : problems.getFirst();
    if (first == null) {
      stops.reportTableStop(
          KafkaError.Kind.MISSING_VALUES, source.skipsErrors() ? null : members.findAbsentColumn());
    } else if ((first.kind() == MergeProblem.Kind.MISSING_ROWS && missingRows.endsWith("delete"))
        || (first.kind() == MergeProblem.Kind.UNFINISHED_SNAPSHOT
            && missingRows.equals("force_delete"))) {
      cluster.write(table, new SweepRows(0, null, context), null);
      checkNanos -= MIN_INTERVAL_NANOS;
    } else if (source.skipsErrors()) {
      storeReports(problems);
      cluster.write(table, new CheckChanges(context, true, keepsMissingRows), null);
      recordChange();
    } else {
      stops.reportTableStop(DebeziumWriter.convertKind(first.kind()), describeStop(first));
    }
  }

  private String describeStop(MergeProblem problem) {
    String alter = "ALTER TABLE " + Identifiers.quoteIfNeeded(table.name()) + " SET (";
    return "at offset "
        + problem.offset()
        + " of partition "
        + problem.partition()
        + ", "
        + problem.message()
        + "; "
        + alter
        + switch (problem.kind()) {
          case MISSING_ROWS -> describeDeletion("delete");
          case UNFINISHED_SNAPSHOT -> describeDeletion("force_delete");
          case OMITTED_VALUES, UNKNOWN_ORDER, KEY_CONFLICT, FALSE_REPEAT ->
              "on_error = 'skip') accepts the table as it is";
        };
  }

  private static String describeDeletion(String value) {
    return KafkaSource.MISSING_SNAPSHOT_ROWS
        + " = '"
        + value
        + "') deletes them, and 'keep' keeps them";
  }

  private void storeReports(List<MergeProblem> problems) {
    List<KafkaError> errors =
        problems.stream()
            .map(
                problem ->
                    new KafkaError(
                        DebeziumWriter.convertKind(problem.kind()),
                        problem.partition(),
                        problem.offset(),
                        problem.offset() + 1,
                        problem.message(),
                        null,
                        cluster.getWallMicros()))
            .toList();
    PartitionWriter.appendTopicErrors(cluster, table, errors, REPORT_PRODUCER);
  }
}
