package io.termflow.sql.parser;

import io.termflow.core.TermflowException;
import io.termflow.core.UnsupportedException;
import io.termflow.sql.grammar.PostgresParser;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the constructs of PostgreSQL and of other streaming engines that the grammar lacks. It sees
 * only the tokens around a syntax error, so it never refuses a statement that the grammar accepts.
 */
public final class UnsupportedSyntax {
  /** {@code pattern} matches the texts of tokens, each followed by a space. */
  private record Rule(Pattern pattern, String construct, String hint) {}

  private static final int CONTEXT_TOKEN_COUNT = 8;

  private static final String TUMBLE_HINT =
      "Use GROUP BY date_trunc('minute', event_time), or date_bin(size, event_time, TIMESTAMPTZ '2000-01-01 00:00+00'). See docs/time-windows.md.";
  private static final String HOP_HINT =
      "Use FROM events, generate_series(date_bin(slide, event_time, TIMESTAMPTZ '2000-01-01 00:00+00') - size + slide, event_time, slide) AS window_start, and GROUP BY window_start. See docs/time-windows.md.";
  private static final String SESSION_HINT =
      "Mark each row that follows a gap with lag(event_time), and count the marks with a window function. See docs/time-windows.md.";
  private static final String AS_OF_HINT =
      "Use JOIN LATERAL (SELECT * FROM rates r WHERE r.key = e.key AND r.valid_from <= e.event_time ORDER BY r.valid_from DESC LIMIT 1) r ON true.";

  private static final Pattern WINDOW_FUNCTION =
      Pattern.compile("(tumble|hop|session)(_start|_end|_rowtime|_proctime)?");

  private static final List<Rule> RULES =
      List.of(
          createRule(
              "watermark for ",
              "WATERMARK",
              "Omit it: no late row is dropped. Bound a view's state with WHERE event_time > now() - INTERVAL '1 hour'. See docs/time-windows.md."),
          createRule("asof (?:inner |left (?:outer )?)?join ", "ASOF JOIN", AS_OF_HINT),
          createRule("for system_time ", "FOR SYSTEM_TIME AS OF", AS_OF_HINT),
          createRule(
              "emit (?:on|changes|final) ",
              "EMIT",
              "A view emits every change. For finished windows only, add WHERE window_end <= now()."),
          createRule("table \\( tumble \\( ", "TUMBLE", TUMBLE_HINT),
          createRule("table \\( hop \\( ", "HOP", HOP_HINT),
          createRule("table \\( session \\( ", "SESSION", SESSION_HINT),
          createRule(
              "match_recognize \\( \\S+ \\S+ ",
              "MATCH_RECOGNIZE",
              "Compare neighboring rows with lag, lead or a window frame."),
          createRule(
              "qualify \\S+ ",
              "QUALIFY",
              "Compute the window function in a subquery, and filter it with WHERE."),
          createRule("(?:ignore|respect) nulls ", "IGNORE NULLS or RESPECT NULLS", ""),
          createRule(
              "try_cast \\( (?:\\S+ )+?as ",
              "TRY_CAST",
              "Use CASE WHEN pg_input_is_valid(value, 'type') THEN value::type END."),
          createRule(
              "rows from \\( ",
              "ROWS FROM",
              "Use unnest(array1, array2), or join the functions WITH ORDINALITY."),
          createRule("second \\( \\d+ \\) ", "an interval precision", ""),
          createRule(
              "search (?:depth|breadth) first |\\) cycle \\S+ (?:,|set) ", "SEARCH or CYCLE", ""),
          createRule("table (?:\\S+ )+?partition of ", "PARTITION OF", ""),
          createRule("where current of ", "WHERE CURRENT OF", "Name the row by its primary key."));

  private UnsupportedSyntax() {}

  /** Fails with 0A000 if {@code functionName} is a time window function of another engine. */
  public static void checkFunction(String functionName) {
    Matcher match = WINDOW_FUNCTION.matcher(functionName);
    if (match.matches()) {
      throw createError(
          functionName.toUpperCase(Locale.ROOT),
          switch (match.group(1)) {
            case "tumble" -> TUMBLE_HINT;
            case "hop" -> HOP_HINT;
            default -> SESSION_HINT;
          });
    }
  }

  /** Fails with 0A000 if the token at {@code errorIndex} is part of a known construct. */
  static void checkTokens(List<SqlToken> tokens, int errorIndex) {
    StringBuilder text = new StringBuilder();
    int errorOffset = 0;
    int endIndex = Math.min(tokens.size() - 1, errorIndex + CONTEXT_TOKEN_COUNT);
    for (int index = Math.max(0, errorIndex - CONTEXT_TOKEN_COUNT); index < endIndex; index++) {
      SqlToken token = tokens.get(index);
      text.append(
              switch (token.getType()) {
                case PostgresParser.STRING -> "'";
                case PostgresParser.QUOTED_IDENTIFIER -> "\"";
                default -> token.getText();
              })
          .append(' ');
      errorOffset = index < errorIndex ? text.length() : errorOffset;
    }
    for (Rule rule : RULES) {
      for (Matcher match = rule.pattern().matcher(text); match.find(); ) {
        if (match.start() <= errorOffset && errorOffset < match.end()) {
          throw createError(rule.construct(), rule.hint());
        }
      }
    }
  }

  private static Rule createRule(String pattern, String construct, String hint) {
    return new Rule(Pattern.compile("(?<!\\S)(?:" + pattern + ")"), construct, hint);
  }

  private static TermflowException createError(String construct, String hint) {
    return new UnsupportedException(construct + " is not supported", hint);
  }
}
