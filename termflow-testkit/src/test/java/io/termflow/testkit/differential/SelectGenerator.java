package io.termflow.testkit.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Generates the clauses of one SELECT over a given source. */
final class SelectGenerator {
  private final QueryGenerator queries;
  private final Choices choices;
  private final QueryGenerator.Source source;
  private final List<Term> outerColumns;
  private final int depth;
  private final ExpressionGenerator rowExpressions;

  /** Without outer columns, which would make an aggregate belong to the outer query. */
  private final ExpressionGenerator arguments;

  SelectGenerator(
      QueryGenerator queries,
      Choices choices,
      QueryGenerator.Source source,
      List<Term> outerColumns,
      int depth) {
    this.queries = queries;
    this.choices = choices;
    this.source = source;
    this.outerColumns = outerColumns;
    this.depth = depth;
    rowExpressions = queries.createExpressions(source.columns(), outerColumns, depth);
    arguments =
        queries.createExpressions(source.columns(), List.of(), choices.isChosen(20) ? depth : 0);
  }

  QueryGenerator.Query createSelect(@Nullable List<SqlType> types) {
    int shape = choices.chooseNumber(0, 99);
    if (shape < 32) {
      return createGrouped(types);
    }
    if (shape < 47) {
      List<Term> calls = createWindowCalls(arguments, source.columns());
      List<Term> terms =
          Term.concatenate(
              calls,
              choices
                  .shuffleItems(source.columns())
                  .subList(0, Math.min(2, source.columns().size())));
      return formatSelect(
          "", createOutputs(types, createProjection(terms, source.columns())), createFrom());
    }
    if (shape < 53) {
      return createRankFilter(types);
    }
    List<Term> outputs = createOutputs(types, rowExpressions);
    if (shape < 59) {
      QueryGenerator.Query query =
          formatSelect(
              "DISTINCT ON (1) ",
              outputs,
              createFrom()
                  + " ORDER BY "
                  + queries.createOrder(QueryGenerator.listPositions(outputs.size())));
      return new QueryGenerator.Query(query.sql(), query.types(), true);
    }
    return formatSelect(shape < 68 ? "DISTINCT " : "", outputs, createFrom());
  }

  String createGlobalAggregate(SqlType type) {
    return "SELECT " + createAggregate(type).sql() + createFrom();
  }

  private String createFrom() {
    List<String> conjuncts = new ArrayList<>();
    if (!outerColumns.isEmpty() && choices.isChosen(80)) {
      conjuncts.add(rowExpressions.createComparison(outerColumns, false));
    }
    if (choices.isChosen(conjuncts.isEmpty() ? 50 : 25)) {
      conjuncts.add(rowExpressions.createPredicate());
    }
    return " FROM "
        + source.sql()
        + (conjuncts.isEmpty() ? "" : " WHERE " + String.join(" AND ", conjuncts));
  }

  private QueryGenerator.Query createGrouped(@Nullable List<SqlType> types) {
    List<Term> keys = choices.createList(0, 2, () -> choices.chooseItem(source.columns()));
    List<Term> groupedColumns = keys;
    List<Term> terms = new ArrayList<>();
    String grouping = String.join(", ", Term.getTexts(keys));
    if (!keys.isEmpty() && choices.isChosen(20)) {
      String first = keys.getFirst().sql();
      grouping =
          choices.chooseItem(
              List.of(
                  "ROLLUP (" + grouping + ")",
                  "CUBE (" + grouping + ")",
                  "GROUPING SETS ((" + grouping + "), (" + first + "), ())",
                  first + ", ROLLUP (" + grouping + ")"));
      terms.add(
          new Term("grouping(" + String.join(", ", Term.getTexts(keys)) + ")", SqlType.INTEGER));
    } else if (!source.keyColumns().isEmpty() && choices.isChosen(15)) {
      grouping = String.join(", ", Term.getTexts(source.keyColumns()));
      keys = groupedColumns = source.columns();
    } else if (choices.isChosen(25)) {
      SqlType type = arguments.chooseType();
      Term key =
          new Term(
              queries
                  .createExpressions(source.columns(), List.of(), 0)
                  .createCall(Templates.SCALARS, type, 1, ""),
              type);
      keys = Term.concatenate(keys, List.of(key));
      grouping = String.join(", ", Term.getTexts(keys));
    }
    terms.addAll(keys);
    terms.addAll(
        choices.createList(
            1,
            3,
            () ->
                createAggregate(
                    types == null ? arguments.chooseType() : choices.chooseItem(types))));
    String having =
        choices.isChosen(25)
            ? " HAVING " + createProjection(terms, groupedColumns).createPredicate()
            : "";
    if (choices.isChosen(10)) {
      List<Term> groupValues = List.copyOf(terms);
      terms.addAll(
          createWindowCalls(queries.createExpressions(groupValues, List.of(), 0), groupValues));
    }
    return formatSelect(
        choices.isChosen(5) ? "DISTINCT " : "",
        createOutputs(types, createProjection(terms, groupedColumns)),
        createFrom() + " GROUP BY " + (grouping.isEmpty() ? "()" : grouping) + having);
  }

  private Term createAggregate(SqlType type) {
    String filter =
        choices.isChosen(15) ? " FILTER (WHERE " + arguments.createPredicate() + ")" : "";
    String call =
        choices.isChosen(15)
            ? null
            : arguments.createCall(Templates.AGGREGATES, type, choices.chooseNumber(1, 2), filter);
    return new Term(
        call != null ? call : arguments.createCall(Templates.ORDERED_AGGREGATES, type, 1, filter),
        type);
  }

  /** The calls share one window: equal rows would be paired at random between two orders. */
  private List<Term> createWindowCalls(ExpressionGenerator operands, List<Term> columns) {
    boolean isTotal = choices.isChosen(50);
    Term firstKey = choices.chooseItem(columns);
    boolean isUnordered = !isTotal && choices.isChosen(25);
    String window =
        createPartition(columns)
            + (isUnordered
                ? ""
                : "ORDER BY "
                    + queries.createOrder(
                        isTotal
                            ? Term.getTexts(choices.shuffleItems(columns))
                            : List.of(firstKey.sql())));
    return choices.createList(
        1,
        3,
        () -> {
          while (true) {
            String table =
                choices.chooseItem(
                    List.of(
                        Templates.AGGREGATES,
                        Templates.AGGREGATES,
                        isTotal ? Templates.POSITIONS : Templates.RANKS));
            String filter =
                table.equals(Templates.AGGREGATES) && operands == arguments && choices.isChosen(10)
                    ? " FILTER (WHERE " + operands.createPredicate() + ")"
                    : "";
            String frame =
                isUnordered || choices.isChosen(40) ? "" : createFrame(isTotal, firstKey.type());
            SqlType type = operands.chooseType();
            String call =
                operands.createCall(table, type, 1, filter + " OVER (" + window + frame + ")");
            if (call != null) {
              return new Term(call, type);
            }
          }
        });
  }

  private String createFrame(boolean isTotal, SqlType keyType) {
    String unit = choices.chooseAlternative(isTotal ? "ROWS|ROWS|GROUPS" : "RANGE|RANGE|GROUPS");
    String offsets =
        !unit.equals("RANGE")
            ? "0|1|2"
            : switch (keyType) {
              case INTEGER, FLOAT, NUMERIC -> "0|1|2";
              case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
                  "INTERVAL '10 seconds'|INTERVAL '1 day'";
              default -> "";
            };
    List<String> bounds =
        new ArrayList<>(List.of("UNBOUNDED PRECEDING", "CURRENT ROW", "UNBOUNDED FOLLOWING"));
    if (!offsets.isEmpty()) {
      bounds.add(1, "# PRECEDING");
      bounds.add(3, "# FOLLOWING");
    }
    int start = choices.chooseNumber(0, bounds.size() - 2);
    int end = choices.chooseNumber(Math.max(1, start), bounds.size() - 1);
    return " "
        + unit
        + " BETWEEN "
        + bounds.get(start).replace("#", choices.chooseAlternative(offsets))
        + " AND "
        + bounds.get(end).replace("#", choices.chooseAlternative(offsets))
        + (choices.isChosen(20)
            ? " EXCLUDE " + choices.chooseAlternative("CURRENT ROW|GROUP|TIES")
            : "");
  }

  private String createPartition(List<Term> columns) {
    return choices.isChosen(30)
        ? ""
        : "PARTITION BY "
            + String.join(
                ", ",
                choices.createList(
                    1, choices.isChosen(20) ? 2 : 1, () -> choices.chooseItem(columns).sql()))
            + " ";
  }

  /** Returns the form that the planner turns into a top-N operator. */
  private QueryGenerator.Query createRankFilter(@Nullable List<SqlType> types) {
    List<Term> columns = choices.createList(2, 4, () -> choices.chooseItem(source.columns()));
    String function = choices.chooseAlternative("row_number|row_number|row_number|rank|dense_rank");
    String order =
        queries.createOrder(
            Term.getTexts(function.equals("row_number") ? columns : columns.subList(0, 1)));
    List<Term> outputs =
        Term.concatenate(columns, List.of(new Term(function + "() OVER w", SqlType.INTEGER)));
    String alias = queries.createAlias();
    String ranked =
        formatSelect(
                "",
                outputs,
                createFrom()
                    + " WINDOW w AS ("
                    + createPartition(columns)
                    + "ORDER BY "
                    + order
                    + ")")
            .sql();
    List<Term> terms =
        IntStream.range(0, outputs.size())
            .mapToObj(index -> new Term(alias + ".o" + index, outputs.get(index).type()))
            .toList();
    return formatSelect(
        "",
        createOutputs(types, createProjection(terms, terms)),
        " FROM ("
            + ranked
            + ") "
            + alias
            + " WHERE "
            + terms.getLast().sql()
            + choices.chooseAlternative(" = 1| = 1| <= 2| < 4| = 2| BETWEEN 2 AND 3"));
  }

  private ExpressionGenerator createProjection(List<Term> terms, List<Term> subqueryColumns) {
    return new ExpressionGenerator(queries, choices, terms, outerColumns, subqueryColumns, depth);
  }

  private List<Term> createOutputs(@Nullable List<SqlType> types, ExpressionGenerator expressions) {
    if (types != null) {
      return types.stream()
          .map(
              type ->
                  new Term(expressions.createExpression(type, choices.chooseNumber(0, 1)), type))
          .toList();
    }
    List<Term> terms = choices.shuffleItems(expressions.terms());
    return IntStream.range(0, choices.chooseNumber(1, 5))
        .mapToObj(
            index ->
                index < terms.size() && choices.isChosen(60)
                    ? terms.get(index)
                    : choices.isChosen(10)
                        ? new Term(expressions.createPredicate(), SqlType.BOOLEAN)
                        : expressions.createTerm(choices.chooseNumber(1, 3)))
        .toList();
  }

  private static QueryGenerator.Query formatSelect(
      String quantifier, List<Term> outputs, String clauses) {
    String selectList =
        IntStream.range(0, outputs.size())
            .mapToObj(index -> outputs.get(index).sql() + " AS o" + index)
            .collect(Collectors.joining(", "));
    return new QueryGenerator.Query(
        "SELECT " + quantifier + selectList + clauses, Term.getTypes(outputs), false);
  }
}
