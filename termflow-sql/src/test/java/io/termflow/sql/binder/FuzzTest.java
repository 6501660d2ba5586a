package io.termflow.sql.binder;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.parser.SqlParser;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Mutates valid statements; the parser and binder may fail only with a user error. */
class FuzzTest {
  private static final Pattern TOKEN = Pattern.compile("'[^']*'|\"[^\"]*\"|[\\w$.]+|::|<>|\\S");
  private static final String CHARACTERS = "'\"$\\(),;-*/.eEuUx01 \n\u00e9\ud83d{}[]:";
  private static final int ITERATION_COUNT = Integer.getInteger("termflow.fuzz.iterations", 20_000);

  @Test
  void failsOnlyWithUserErrors() {
    TestCatalog catalog = TestCatalog.createWithTestSchema();
    List<List<String>> corpus =
        Stream.concat(
                DescriptionTest.readExpectedDescriptions().keySet().stream(),
                StatementBindingTest.VALID_STATEMENTS.lines())
            .map(sql -> TOKEN.matcher(sql).results().map(MatchResult::group).toList())
            .toList();
    int boundCount = 0;
    Map<String, String> failures = new TreeMap<>();
    for (int seed = 0; seed < ITERATION_COUNT; seed++) {
      String sql = mutateStatement(corpus, new SplittableRandom(seed));
      try {
        for (StatementNode statement : SqlParser.parseStatements(sql)) {
          Binder.bindStatement(statement, List.of(), catalog, ZoneOffset.UTC);
          boundCount++;
        }
      } catch (RuntimeException failure) {
        if (!(failure instanceof TermflowException expected)
            || expected.getSqlState() == SqlState.INTERNAL_ERROR) {
          failures.putIfAbsent(
              failure.getClass()
                  + Arrays.stream(failure.getStackTrace()).limit(5).toList().toString(),
              "seed " + seed + ": " + sql + "\n");
        }
      }
    }
    assertEquals(Map.of(), failures);
    assertTrue(boundCount > ITERATION_COUNT / 50, "only " + boundCount + " mutations were valid");
  }

  private static String mutateStatement(List<List<String>> corpus, SplittableRandom random) {
    List<String> tokens = new ArrayList<>(pickElement(corpus, random));
    for (int count = 1 + random.nextInt(2); count > 0 && !tokens.isEmpty(); count--) {
      int index = random.nextInt(tokens.size());
      List<String> spliceSource =
          random.nextBoolean() ? List.copyOf(tokens) : pickElement(corpus, random);
      int spliceSourceStart = random.nextInt(spliceSource.size());
      switch (random.nextInt(6)) {
        case 0 ->
            tokens.subList(index, Math.min(tokens.size(), index + 1 + random.nextInt(4))).clear();
        case 1 -> tokens.set(index, spliceSource.get(spliceSourceStart));
        case 2 ->
            tokens.addAll(
                index,
                spliceSource.subList(
                    spliceSourceStart,
                    Math.min(spliceSource.size(), spliceSourceStart + 1 + random.nextInt(8))));
        case 3 -> tokens.set(index, "(" + String.join(" ", spliceSource) + ")");
        case 4 ->
            tokens.set(
                index,
                pickElement(
                    List.of(
                        "NULL",
                        "$1",
                        "''",
                        "0",
                        "-1",
                        "99999999999999999999",
                        "1e9999",
                        "count(*)",
                        "rank() OVER ()",
                        "a",
                        "(a, a)",
                        "*",
                        "DEFAULT"),
                    random));
        default ->
            tokens.set(
                index,
                new StringBuilder(tokens.get(index))
                    .insert(
                        random.nextInt(tokens.get(index).length() + 1),
                        CHARACTERS.charAt(random.nextInt(CHARACTERS.length())))
                    .toString());
      }
    }
    return String.join(" ", tokens);
  }

  private static <T> T pickElement(List<T> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
