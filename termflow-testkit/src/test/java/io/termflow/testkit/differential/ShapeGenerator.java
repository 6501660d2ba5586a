package io.termflow.testkit.differential;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Instantiates whole-query templates, for the shapes that random composition rarely produces.
 *
 * <p>{a} is a table with the alias a; s and t are append-only, and k has a primary key. {a.TYPE} is
 * an expression of that type on its columns, {a.?} a predicate, {a.now} a predicate on now(), and
 * {a.ANY} a column. {a.EQUAL} has equal values in several representations. A digit suffix makes
 * repeated placeholders the same expression. [x|y] chooses an alternative.
 */
final class ShapeGenerator {
  private static final Pattern PLACEHOLDER =
      Pattern.compile("\\{([a-z])(?:\\.([A-Za-z?]+)(\\d)?)?}");

  private static final List<String> EQUAL_VALUES =
      List.of(
          "interval|1 month|30 days|720 hours",
          "numeric|1|1.0|1.00",
          "float8|0|-0|1",
          "jsonb|1|1.0|2",
          "bpchar|a|a |a  ");
  private static final List<String> TEMPLATES = loadTemplates("shapes.sql");

  private final Choices choices;
  private final List<GeneratedTable> tables;
  private final Map<String, GeneratedTable> aliases = new HashMap<>();
  private final Map<String, String> numberedExpressions = new HashMap<>();
  private final String[] equalValues;

  ShapeGenerator(Choices choices, List<GeneratedTable> tables) {
    this.choices = choices;
    this.tables = tables;
    equalValues = choices.chooseItem(EQUAL_VALUES).split("\\|", -1);
  }

  QueryGenerator.Query createQuery() {
    String sql = choices.expandAlternatives(choices.chooseItem(TEMPLATES));
    sql =
        PLACEHOLDER
            .matcher(sql)
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        match.group(3) == null
                            ? createText(match.group(1), match.group(2))
                            : numberedExpressions.computeIfAbsent(
                                match.group(), _ -> createText(match.group(1), match.group(2)))));
    return new QueryGenerator.Query(sql, List.of(), false);
  }

  private String createText(String alias, @Nullable String kind) {
    GeneratedTable table = aliases.computeIfAbsent(alias, this::chooseTable);
    List<Term> columns =
        table.columns().stream()
            .map(column -> new Term(alias + "." + column.sql(), column.type()))
            .toList();
    ExpressionGenerator expressions =
        new QueryGenerator(choices, tables).createExpressions(columns, List.of(), 0);
    return switch (kind) {
      case null -> table.name() + " " + alias;
      case "?" -> expressions.createPredicate();
      case "now" -> choices.chooseItem(Templates.TIME_PREDICATES).replace("{C}", alias + ".c3");
      case "ANY" -> choices.chooseItem(columns).sql();
      case "EQUAL" ->
          "(CASE abs(%s.\"Col 2\") %% 3 WHEN 0 THEN '%s'::%s WHEN 1 THEN '%s' WHEN 2 THEN '%s' END)"
              .formatted(alias, equalValues[1], equalValues[0], equalValues[2], equalValues[3]);
      default -> expressions.createExpression(SqlType.valueOf(kind), choices.chooseNumber(0, 1));
    };
  }

  private GeneratedTable chooseTable(String alias) {
    return choices.chooseItem(
        tables.stream()
            .filter(
                table ->
                    switch (alias) {
                      case "s", "t" -> table.keyLength() == 0;
                      case "k" -> table.keyLength() > 0;
                      default -> true;
                    })
            .toList());
  }

  static List<String> loadTemplates(String fileName) {
    try (InputStream input =
        ShapeGenerator.class.getResourceAsStream("/differential/" + fileName)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("--"))
          .toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
