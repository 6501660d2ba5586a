package io.termflow.testkit.differential;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.termflow.dataflow.regex.RegexPattern;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the matches and groups of regular expressions with PostgreSQL's. */
@Timeout(600)
final class RegexComparisonTest {
  private static final int PATTERN_COUNT = 10_000;
  private static final List<String> ATOMS =
      List.of(
          "a", "a", "b", "b", "c", ".", "[ab]", "[^a]", "\\w", "\\W", "[\\S]", "ö", "[A-C]", "😀",
          "\u1C80", "ǅ");
  private static final List<String> CONSTRAINTS = List.of("^", "$", "\\y", "\\Y", "\\m", "\\M");
  private static final List<String> QUANTIFIERS =
      List.of("*", "*", "+", "?", "{0}", "{1}", "{2}", "{1,1}", "{0,2}", "{1,3}", "{2,}");
  private static final int[] TEXT_CODE_POINTS = "aaaabbbcA öÖ😀ǅВ".codePoints().toArray();

  /** Unicode 15 and 16 changed their properties, and C libraries differ in their version. */
  private static final String RECLASSIFIED =
      "[\u0363-\u036F\u0C04\u0F82\u0F83\u10FC\u1DD3-\u1DE6\uA7F2-\uA7F4\uAB69\uD804\uDC80\uD804\uDC81]";

  private static PostgresServer server;
  private static Connection connection;
  private final Random random = new Random(1);

  @BeforeAll
  static void startServer() throws Exception {
    assumeTrue(PostgresServer.isInstalled(), PostgresServer.MISSING_MESSAGE);
    server = new PostgresServer();
    connection = server.openConnection();
  }

  @AfterAll
  static void stopServer() throws Exception {
    if (server != null) {
      connection.close();
      server.close();
    }
  }

  @Test
  void randomPatternsHaveTheSameMatchAndGroups() throws SQLException {
    List<String> differences = new ArrayList<>();
    int matchCount = 0;
    try (PreparedStatement statement =
        connection.prepareStatement(
            "SELECT text, regexp_instr(text, pattern, 1, 1, 0, flags), regexp_substr(text, pattern, 1, 1, flags), regexp_match(text, pattern, flags) FROM (SELECT ?::text AS pattern, ?::text AS flags) AS search, unnest(?::text[]) AS text")) {
      for (int index = 0; index < PATTERN_COUNT; index++) {
        String source = createAlternation(3);
        boolean ignoresCase = random.nextInt(4) == 0;
        RegexPattern pattern = new RegexPattern(source, ignoresCase);
        statement.setString(1, source);
        statement.setString(2, ignoresCase ? "i" : "c");
        statement.setObject(
            3, IntStream.range(0, 12).mapToObj(this::createText).toArray(String[]::new));
        try (ResultSet rows = statement.executeQuery()) {
          while (rows.next()) {
            String text = rows.getString(1);
            String expected =
                rows.getInt(2) == 0
                    ? "none"
                    : rows.getInt(2)
                        + rows.getString(3)
                        + Arrays.toString((Object[]) rows.getArray(4).getArray());
            String actual = describeMatch(pattern, text);
            matchCount += rows.getInt(2) == 0 ? 0 : 1;
            if (!expected.equals(actual) || pattern.matchesText(text) == expected.equals("none")) {
              differences.add("'" + text + "' ~ '" + source + "': " + expected + ", not " + actual);
            }
          }
        }
      }
    }
    assertEquals(
        List.of(),
        differences.stream().sorted(Comparator.comparingInt(String::length)).limit(20).toList(),
        differences.size() + " differences");
    assertTrue(matchCount > PATTERN_COUNT, matchCount + " matches");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alnum", "alpha", "ascii", "blank", "cntrl", "digit", "graph", "lower", "print", "punct",
        "space", "upper", "word", "xdigit"
      })
  void classHasTheSameMembers(String name) throws SQLException {
    String source = "[[:" + name + ":]]";
    RegexPattern pattern = new RegexPattern(source, false);
    RegexPattern reclassified = new RegexPattern(RECLASSIFIED, false);
    List<String> differences = new ArrayList<>();
    try (PreparedStatement statement =
        connection.prepareStatement(
            "SELECT chr(n), chr(n) ~ ? FROM generate_series(1, 131071) AS n WHERE CASE WHEN n NOT BETWEEN 55296 AND 57343 THEN n < 8300 AND n NOT BETWEEN 880 AND 8191 OR chr(n) ~ '[[:print:]]' END")) {
      statement.setString(1, source);
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          String text = rows.getString(1);
          if (pattern.matchesText(text) != rows.getBoolean(2) && !reclassified.matchesText(text)) {
            differences.add(Integer.toHexString(text.codePointAt(0)));
          }
        }
      }
    }
    assertEquals(List.of(), differences);
  }

  private static String describeMatch(RegexPattern pattern, String text) {
    RegexPattern.Match match = pattern.findMatch(text, 0);
    return match == null
        ? "none"
        : (text.codePointCount(0, match.start) + 1)
            + match.getGroup(0)
            + IntStream.rangeClosed(Math.min(1, pattern.getGroupCount()), pattern.getGroupCount())
                .mapToObj(match::getGroup)
                .toList();
  }

  private String createAlternation(int depth) {
    return IntStream.range(0, random.nextInt(3) == 0 ? 2 : 1)
        .mapToObj(_ -> createSequence(depth))
        .collect(Collectors.joining("|"));
  }

  private String createSequence(int depth) {
    StringBuilder sequence = new StringBuilder();
    for (int count = random.nextInt(4); count > 0; count--) {
      if (random.nextInt(20) == 0) {
        sequence.append(chooseItem(CONSTRAINTS));
        continue;
      }
      sequence.append(
          depth > 0 && random.nextInt(5) < 2
              ? (random.nextInt(4) == 0 ? "(?:" : "(") + createAlternation(depth - 1) + ")"
              : chooseItem(ATOMS));
      if (random.nextBoolean()) {
        sequence.append(chooseItem(QUANTIFIERS)).append(random.nextInt(3) == 0 ? "?" : "");
      }
    }
    return sequence.toString();
  }

  private String createText(int length) {
    return random
        .ints(length, 0, TEXT_CODE_POINTS.length)
        .mapToObj(index -> Character.toString(TEXT_CODE_POINTS[index]))
        .collect(Collectors.joining());
  }

  private String chooseItem(List<String> items) {
    return items.get(random.nextInt(items.size()));
  }
}
