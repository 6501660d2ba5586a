package io.termflow.testkit.differential;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stacks the operators that the planner's rules produce, over many epochs of dense data with edge
 * values, and with late and future rows.
 *
 * <p>Each line of pipelines.sql is one alternative of a symbol. {name} expands a symbol, a digit
 * suffix makes its occurrences in one template the same text, and [x|y] chooses an alternative.
 */
final class PipelineScenario implements Scenario {
  /** The type of column v. Sums of {@code values} are exact in any order, unless they overflow. */
  private record ValueType(String declaration, String values, boolean hasSum, boolean canOverflow) {
    ValueType(String declaration, String values, boolean hasSum) {
      this(declaration, values, hasSum, false);
    }

    boolean isNumber() {
      return hasSum && !declaration.equals("interval");
    }
  }

  private static final List<ValueType> VALUE_TYPES =
      List.of(
          new ValueType("integer", "0|1|2|3|4|5|6|7|8|9|-1|2147483647|-2147483648", true),
          new ValueType(
              "bigint",
              "0|1|-1|5|4294967296|9223372036854775807|9223372036854775806|-9223372036854775808",
              true),
          new ValueType("float8", "0|-0|1|-1|0.5|2|3|-2.25|1024|NaN|Infinity|-Infinity", true),
          new ValueType("real", "0|-0|1|-1|0.5|2|3|-2.25|NaN|Infinity", true),
          new ValueType("float8", "0|0|0|-0|8.98846567431158e307", true, true),
          new ValueType("numeric(5,2)", "0|1|-1|0.25|2.5|999.99|-999.99", true),
          new ValueType(
              "numeric(18,3)",
              "0|1|0.001|999999999999999.999|999999999999999.998|-999999999999999.999",
              true),
          new ValueType("numeric(30,4)", "0|1|-0.0001|99999999999999999999999999.9999", true),
          new ValueType("numeric", "0|0.00|1|1.0|1.000|-1|2.5|0.125|100000000000000000000", true),
          new ValueType(
              "interval",
              "0|1 month|30 days|720 hours|-1 day|1 second|2000000 hours 0.000001 seconds",
              true),
          new ValueType(
              "text",
              "|a|b|B|ab|é|a value longer than sixteen bytes|a value longer than sixteen bytes too",
              false),
          new ValueType(
              "numeric",
              "0|1|-0.1|0.10|9223372036854775807|9223372036854775808|-18446744073709551616|999999999999999999999999999999999.9|-9999999999999999999999999999999999|10000000000000000000000000000000000",
              true),
          new ValueType(
              "text",
              "abcdef|abcdefg|abcdefgh|abcdeé|abcdefé|truck-000001|truck-000002|truck-100001|truck-0000010|truck-",
              false),
          new ValueType(
              "date",
              "2027-01-31|2027-02-01|1969-12-31|0001-01-01|9999-12-31|infinity|-infinity",
              false));

  private static final Pattern SYMBOL = Pattern.compile("\\{([a-z_]+)(\\d)?}");
  private static final Map<String, List<String>> TEMPLATES_BY_SYMBOL =
      ShapeGenerator.loadTemplates("pipelines.sql").stream()
          .map(line -> line.split(": ", 2))
          .collect(
              Collectors.groupingBy(
                  parts -> parts[0], Collectors.mapping(parts -> parts[1], Collectors.toList())));

  private final Choices choices;
  private final ValueType valueType;
  private final boolean hasNulls;
  private final boolean hasLargeTables;
  private final boolean hasInfiniteTimes;
  private final int maxKey;

  PipelineScenario(Choices choices) {
    this.choices = choices;
    valueType = choices.chooseItem(VALUE_TYPES);
    hasNulls = choices.isChosen(75);
    hasInfiniteTimes = choices.isChosen(10);
    hasLargeTables = choices.isChosen(8);
    maxKey = hasLargeTables && choices.isChosen(50) ? 100 : choices.chooseNumber(1, 6);
  }

  @Override
  public int getEpochCount() {
    return 16;
  }

  @Override
  public List<String> listTableDefinitions() {
    String columns =
        "k integer%1$s, n integer%1$s, v %2$s%1$s, t timestamptz%1$s"
            .formatted(hasNulls ? "" : " NOT NULL", valueType.declaration());
    return List.of(
        "CREATE TABLE events (" + columns + ")",
        "CREATE TABLE signals (" + columns + ")",
        "CREATE TABLE keyed (" + columns + ", PRIMARY KEY (k))",
        "CREATE TABLE pairs (" + columns + ", PRIMARY KEY (k, n))");
  }

  @Override
  public QueryGenerator.Query createQuery() {
    String sql = expandSymbol("query", choices.chooseNumber(0, hasLargeTables ? 1 : 2));
    return new QueryGenerator.Query(sql.replaceAll(" +", " "), List.of(), false);
  }

  @Override
  public boolean hasDeterministicErrors(String sql) {
    return !valueType.canOverflow()
        && !(hasInfiniteTimes && sql.matches(".*now\\(\\) - [ab]\\.t.*"))
        && !sql.contains("/* may fail */");
  }

  @Override
  public List<String> createChanges(Instant time) {
    List<String> statements = new ArrayList<>();
    for (String table : List.of("events", "signals")) {
      if (choices.isChosen(70)) {
        statements.add(
            "INSERT INTO "
                + table
                + " VALUES "
                + String.join(
                    ", ",
                    choices.createList(
                        1,
                        hasLargeTables ? 80 : 5,
                        () -> {
                          String row = createRow(time);
                          return choices.isChosen(10) ? row + ", " + row : row;
                        })));
      }
    }
    for (String table : List.of("keyed", "pairs")) {
      statements.addAll(
          choices.createList(0, hasLargeTables ? 30 : 4, () -> createKeyedChange(table, time)));
    }
    return statements;
  }

  private String createKeyedChange(String table, Instant time) {
    return choices.isChosen(20)
        ? "DELETE FROM "
            + table
            + " WHERE k "
            + choices.chooseAlternative("=|=|=|>=")
            + " "
            + choices.chooseNumber(0, maxKey)
        : "INSERT INTO %1$s VALUES %2$s ON CONFLICT ON CONSTRAINT %1$s_pkey DO UPDATE SET n = excluded.n, v = excluded.v, t = excluded.t"
            .formatted(table, createRow(time));
  }

  private String createRow(Instant time) {
    return Stream.of(
            Integer.toString(choices.chooseNumber(0, maxKey)),
            choices.chooseAlternative("0|0|1|1|1|2|2|2|3|3|4|-1|-1|-20|7"),
            createValue(),
            hasInfiniteTimes && choices.isChosen(5)
                ? choices.chooseAlternative("'infinity'|'-infinity'")
                : GeneratedTable.createRecentTime(choices, time))
        .map(value -> hasNulls && choices.isChosen(12) ? "NULL" : value)
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private String createValue() {
    return "'" + choices.chooseAlternative(valueType.values()) + "'::" + valueType.declaration();
  }

  /** {@code depth} is the number of further levels of operators that an input may have. */
  private String expandSymbol(String symbol, int depth) {
    return switch (symbol) {
      case "value" -> createValue();
      case "sum" -> valueType.hasSum() ? "sum" : "max";
      case "number" -> valueType.isNumber() ? expandTemplate(symbol, depth) : "n";
      case "scaling" -> valueType.isNumber() ? expandTemplate(symbol, depth) : "";
      case "a_window", "b_now" ->
          choices.chooseItem(Templates.TIME_PREDICATES).replace("{C}", symbol.charAt(0) + ".t");
      case "input" -> depth == 0 ? expandTemplate("leaf", 0) : expandTemplate(symbol, depth - 1);
      default -> expandTemplate(symbol, depth);
    };
  }

  private String expandTemplate(String symbol, int depth) {
    Map<String, String> numberedTexts = new HashMap<>();
    return SYMBOL
        .matcher(choices.expandAlternatives(choices.chooseItem(TEMPLATES_BY_SYMBOL.get(symbol))))
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group(2) == null
                        ? expandSymbol(match.group(1), depth)
                        : numberedTexts.computeIfAbsent(
                            match.group(), _ -> expandSymbol(match.group(1), depth))));
  }
}
