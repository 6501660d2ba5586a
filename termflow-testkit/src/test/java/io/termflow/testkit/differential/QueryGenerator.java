package io.termflow.testkit.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Generates queries whose result SQL determines: every order that selects rows is total. The output
 * columns of a query are o0, o1 and so on.
 */
final class QueryGenerator {
  /** {@code isOrdered} tells whether ORDER BY determines the order of the rows. */
  record Query(String sql, List<SqlType> types, boolean isOrdered) {}

  /** A FROM item; {@code keyColumns} is not empty if it is a table with a primary key. */
  record Source(String sql, List<Term> columns, List<Term> keyColumns) {
    Source(String sql, List<Term> columns) {
      this(sql, columns, List.of());
    }
  }

  private final Choices choices;
  private final List<GeneratedTable> tables;
  private int aliasCount;

  QueryGenerator(Choices choices, List<GeneratedTable> tables) {
    this.choices = choices;
    this.tables = new ArrayList<>(tables);
  }

  /** Returns a query with the column types {@code types}, or with any if that is null. */
  Query createQuery(@Nullable List<SqlType> types, List<Term> outerColumns, int depth) {
    if (depth > 0 && choices.isChosen(7)) {
      return createWith(types, outerColumns, depth);
    }
    Query body;
    if (depth > 0 && choices.isChosen(14)) {
      Query left = createQuery(types, outerColumns, depth - 1);
      String operator =
          choices.chooseAlternative("UNION|UNION|INTERSECT|EXCEPT")
              + choices.chooseAlternative("| ALL");
      String right =
          operator.startsWith("UNION") || choices.isChosen(60)
              ? createQuery(left.types(), outerColumns, depth - 1).sql()
              : createSubset(left);
      body =
          new Query("(" + left.sql() + ") " + operator + " (" + right + ")", left.types(), false);
    } else {
      body =
          new SelectGenerator(this, choices, createSource(outerColumns, depth), outerColumns, depth)
              .createSelect(types);
    }
    if (body.isOrdered() || !choices.isChosen(20)) {
      return body;
    }
    String limit =
        choices.chooseAlternative(
            "| LIMIT 1| LIMIT 3| LIMIT 5| LIMIT 2 OFFSET 1| OFFSET 2| FETCH FIRST 2 ROWS WITH TIES");
    List<String> keys = choices.shuffleItems(listPositions(body.types().size()));
    boolean isTotal = !limit.endsWith("TIES");
    return new Query(
        body.sql() + " ORDER BY " + createOrder(isTotal ? keys : keys.subList(0, 1)) + limit,
        body.types(),
        isTotal);
  }

  String createScalarSubquery(SqlType type, List<Term> outerColumns, int depth) {
    if (choices.isChosen(55)) {
      return new SelectGenerator(
              this, choices, createSource(outerColumns, depth), outerColumns, depth)
          .createGlobalAggregate(type);
    }
    Query query = createQuery(List.of(type), outerColumns, depth);
    return choices.isChosen(5)
        ? query.sql()
        : "SELECT o0 FROM ("
            + query.sql()
            + ") "
            + createAlias()
            + " ORDER BY "
            + createOrder(List.of("1"))
            + " LIMIT 1";
  }

  String createOrder(List<String> keys) {
    return keys.stream()
        .map(key -> key + choices.chooseAlternative("|| DESC| DESC| NULLS FIRST| DESC NULLS LAST"))
        .collect(Collectors.joining(", "));
  }

  static List<String> listPositions(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(Integer::toString).toList();
  }

  ExpressionGenerator createExpressions(List<Term> columns, List<Term> outerColumns, int depth) {
    return new ExpressionGenerator(
        this,
        choices,
        columns,
        outerColumns,
        Term.concatenate(columns, choices.isChosen(30) ? outerColumns : List.of()),
        depth);
  }

  String createAlias() {
    return "r" + aliasCount++;
  }

  /** Returns some rows of {@code query}, so that a set operation has matches. */
  private String createSubset(Query query) {
    Source source = nameQuery("", query);
    return "SELECT * FROM "
        + source.sql()
        + " WHERE "
        + createExpressions(source.columns(), List.of(), 0).createPredicate();
  }

  private Query createWith(@Nullable List<SqlType> types, List<Term> outerColumns, int depth) {
    Query definition = createQuery(null, outerColumns, depth - 1);
    GeneratedTable table =
        new GeneratedTable(createAlias(), listColumns("", definition.types()), 0, "");
    tables.addAll(Collections.nCopies(4, table));
    Query body = createQuery(types, outerColumns, depth);
    tables.removeIf(table::equals);
    return new Query(
        "WITH "
            + table.name()
            + " AS ("
            + definition.sql()
            + ") SELECT * FROM ("
            + body.sql()
            + ") "
            + createAlias(),
        body.types(),
        false);
  }

  private Source createSource(List<Term> outerColumns, int depth) {
    Source source = createRelation(outerColumns, depth);
    for (int joinCount = 0;
        joinCount <= depth && choices.isChosen(depth == 0 ? 15 : 35);
        joinCount++) {
      source = createJoin(source, outerColumns, Math.max(0, depth - 1));
    }
    return source;
  }

  private Source createRelation(List<Term> outerColumns, int depth) {
    if (depth > 0 && choices.isChosen(45)) {
      return nameQuery("", createQuery(null, outerColumns, depth - 1));
    }
    String alias = createAlias();
    if (choices.isChosen(4)) {
      List<SqlType> types = List.of(SqlType.INTEGER, SqlType.chooseType(choices));
      ExpressionGenerator values = createExpressions(outerColumns, List.of(), 0);
      List<String> rows =
          choices.createList(
              1,
              4,
              () ->
                  types.stream()
                      .map(type -> values.createExpression(type, 0))
                      .collect(Collectors.joining(", ", "(", ")")));
      return new Source(
          "(VALUES " + String.join(", ", rows) + ") " + alias + " (o0, o1)",
          listColumns(alias + ".", types));
    }
    GeneratedTable table = choices.chooseItem(tables);
    List<Term> columns =
        table.columns().stream()
            .map(column -> new Term(alias + "." + column.sql(), column.type()))
            .toList();
    return new Source(table.name() + " " + alias, columns, columns.subList(0, table.keyLength()));
  }

  private Source createJoin(Source left, List<Term> outerColumns, int depth) {
    String kind =
        choices.chooseAlternative("INNER|INNER|INNER|LEFT|LEFT|LEFT|RIGHT|FULL|FULL|CROSS");
    boolean allowsLateral = !kind.equals("RIGHT") && !kind.equals("FULL");
    Source right;
    if (allowsLateral && choices.isChosen(25)) {
      right =
          choices.isChosen(25)
              ? createSeries(left)
              : nameQuery(
                  "LATERAL ",
                  createQuery(null, Term.concatenate(left.columns(), outerColumns), depth));
    } else if (choices.isChosen(10)) {
      Source nested = createJoin(createRelation(outerColumns, 0), outerColumns, 0);
      right =
          nested.sql().contains(" USING ")
              ? nested
              : new Source("(" + nested.sql() + ")", nested.columns());
    } else {
      right = createRelation(outerColumns, depth == 0 && choices.isChosen(20) ? 1 : depth);
    }
    List<Term> columns = Term.concatenate(left.columns(), right.columns());
    String sql = left.sql() + " " + kind + " JOIN " + right.sql();
    if (kind.equals("CROSS")) {
      return new Source(sql, columns);
    }
    if (left.sql().matches("t\\w+ r\\d+")
        && right.sql().matches("t\\w+ r\\d+")
        && choices.isChosen(15)) {
      String alias = createAlias();
      List<Term> selected =
          Term.concatenate(
              List.of(new Term("c0", SqlType.INTEGER)),
              choices.shuffleItems(columns).subList(0, 4));
      return new Source(
          "(SELECT "
              + String.join(", ", Term.getTexts(selected))
              + " FROM "
              + sql
              + " USING (c0)) "
              + alias
              + " (o0, o1, o2, o3, o4)",
          listColumns(alias + ".", Term.getTypes(selected)));
    }
    // PostgreSQL runs a full join only if its condition has an equality.
    String condition =
        right.sql().startsWith("LATERAL") && choices.isChosen(70)
            ? "true"
            : createExpressions(left.columns(), List.of(), 0)
                .createComparison(right.columns(), kind.equals("FULL"));
    if (choices.isChosen(30)) {
      condition +=
          (kind.equals("FULL") || choices.isChosen(80) ? " AND " : " OR ")
              + createExpressions(columns, outerColumns, kind.equals("FULL") ? 0 : depth)
                  .createPredicate();
    }
    return new Source(sql + " ON " + condition, columns);
  }

  private Source createSeries(Source left) {
    ExpressionGenerator arguments = createExpressions(left.columns(), List.of(), 0);
    SqlType type = choices.chooseItem(List.of(SqlType.INTEGER, SqlType.TIMESTAMPTZ, SqlType.TEXT));
    String argument = arguments.createExpression(type, 0);
    String call =
        switch (type) {
          case INTEGER -> "generate_series(1, " + argument + " % 4)";
          case TIMESTAMPTZ ->
              "generate_series(date_bin('10 seconds', %1$s, '1900-01-01Z') - INTERVAL '20 seconds', %1$s, INTERVAL '10 seconds')"
                  .formatted(argument);
          default -> "unnest(ARRAY[" + argument + ", 'a'])";
        };
    String alias = createAlias();
    return new Source(
        "LATERAL " + call + " WITH ORDINALITY " + alias + " (o0, o1)",
        listColumns(alias + ".", List.of(type, SqlType.INTEGER)));
  }

  private Source nameQuery(String prefix, Query query) {
    String alias = createAlias();
    return new Source(
        prefix + "(" + query.sql() + ") " + alias, listColumns(alias + ".", query.types()));
  }

  private static List<Term> listColumns(String prefix, List<SqlType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(index -> new Term(prefix + "o" + index, types.get(index)))
        .toList();
  }
}
