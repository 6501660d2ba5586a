package io.termflow.testkit.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Generates typed expressions over {@code terms} and the columns of enclosing queries.
 *
 * @param subqueryColumns the columns that a subquery can read
 * @param queryDepth how deep subqueries can nest
 */
record ExpressionGenerator(
    QueryGenerator queries,
    Choices choices,
    List<Term> terms,
    List<Term> outerColumns,
    List<Term> subqueryColumns,
    int queryDepth) {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([A-Z]+)}");

  /** Usually returns the type of a term. */
  SqlType chooseType() {
    return terms.isEmpty() || choices.isChosen(15)
        ? SqlType.chooseType(choices)
        : choices.chooseItem(terms).type();
  }

  Term createTerm(int depth) {
    SqlType type = chooseType();
    return new Term(createExpression(type, depth), type);
  }

  String createExpression(SqlType type, int depth) {
    List<Term> candidates =
        Term.filterByType(
            choices.isChosen(15) && !outerColumns.isEmpty() ? outerColumns : terms, type);
    if (depth > 0 && queryDepth > 0 && choices.isChosen(10)) {
      return "(" + queries.createScalarSubquery(type, subqueryColumns, queryDepth - 1) + ")";
    }
    if (depth > 0 && choices.isChosen(candidates.isEmpty() ? 80 : 40)) {
      return createCall(Templates.SCALARS, type, depth, "");
    }
    return candidates.isEmpty() || choices.isChosen(12)
        ? type.createLiteral(choices)
        : choices.chooseItem(candidates).sql();
  }

  /** Instantiates a template of {@code table}; returns null if none has the result {@code type}. */
  @Nullable String createCall(String table, SqlType type, int depth, String suffix) {
    List<String> templates = Templates.findTemplates(table, type);
    if (templates.isEmpty()) {
      return null;
    }
    SqlType operandType = chooseType();
    List<String> operands = new ArrayList<>();
    return "("
        + PLACEHOLDER
            .matcher(choices.chooseItem(templates))
            .replaceAll(
                placeholder ->
                    Matcher.quoteReplacement(
                        switch (placeholder.group(1)) {
                          case "D" ->
                              !suffix.contains(" OVER ") && choices.isChosen(25) ? "DISTINCT " : "";
                          case "F" -> suffix;
                          case "S" -> operands.getFirst();
                          case String name -> {
                            operands.add(
                                createExpression(
                                    name.equals("T") ? operandType : SqlType.valueOf(name),
                                    depth - 1));
                            yield operands.getLast();
                          }
                        }))
        + ")";
  }

  String createPredicate() {
    List<Term> times = Term.filterByType(terms, SqlType.TIMESTAMPTZ);
    if (!times.isEmpty() && choices.isChosen(25)) {
      return "("
          + choices
              .chooseItem(Templates.TIME_PREDICATES)
              .replace("{C}", choices.chooseItem(times).sql())
          + ")";
    }
    if (choices.isChosen(20)) {
      return "("
          + createPredicate()
          + choices.chooseAlternative(" AND | OR | OR NOT ")
          + createPredicate()
          + ")";
    }
    if (queryDepth > 0 && choices.isChosen(45)) {
      return createSubqueryPredicate();
    }
    if (choices.isChosen(45) && !terms.isEmpty()) {
      Term term = choices.chooseItem(terms);
      return "("
          + term.sql()
          + choices.chooseAlternative(" <> | <= | >= | > | = ")
          + createExpression(term.type(), 1)
          + ")";
    }
    return createCall(Templates.SCALARS, SqlType.BOOLEAN, choices.chooseNumber(1, 2), "");
  }

  /** Compares a term with one of {@code others}, as a join or correlation does. */
  String createComparison(List<Term> others, boolean requiresEquality) {
    for (Term term : choices.shuffleItems(terms)) {
      List<Term> matches = Term.filterByType(others, term.type());
      if (!matches.isEmpty() && (term.type() != SqlType.TIMESTAMPTZ || choices.isChosen(20))) {
        String operator =
            requiresEquality || choices.isChosen(70)
                ? " = "
                : choices.chooseAlternative(" < | >= | <> | IS NOT DISTINCT FROM ");
        return "("
            + term.sql()
            + operator
            + choices.chooseItem(matches).sql()
            + (term.type() == SqlType.INTEGER && choices.isChosen(10) ? " + 1)" : ")");
      }
    }
    return "true";
  }

  private String createSubqueryPredicate() {
    if (choices.isChosen(40)) {
      return "("
          + choices.chooseAlternative("|NOT ")
          + "EXISTS ("
          + queries.createQuery(null, subqueryColumns, queryDepth - 1).sql()
          + "))";
    }
    List<Term> operands = choices.createList(1, choices.isChosen(20) ? 2 : 1, () -> createTerm(0));
    return "(("
        + String.join(", ", Term.getTexts(operands))
        + ")"
        + choices.chooseAlternative(" IN | IN | NOT IN | NOT IN | > ANY | <= ALL | <> ANY ")
        + "("
        + queries
            .createQuery(
                Term.getTypes(operands),
                choices.isChosen(50) ? subqueryColumns : List.of(),
                queryDepth - 1)
            .sql()
        + "))";
  }
}
