package io.termflow.benchmark.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.client.ResultRows;
import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.Sample;
import io.termflow.benchmark.history.Write;
import io.termflow.benchmark.workload.FreightGenerator;
import io.termflow.benchmark.workload.FreightWorkload;
import io.termflow.benchmark.workload.InputFiles;
import io.termflow.benchmark.workload.Schema;
import io.termflow.benchmark.workload.Step;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The checker must accept PostgreSQL's answers, and reject anything else. */
final class AnswerCheckerTest {
  private static final Instant TIME = Instant.parse("2027-01-01T00:01:00Z");

  @TempDir Path directory;

  @Test
  void onlyTheAnswerForTheExactPrefixIsAccepted() throws Exception {
    Files.writeString(
        directory.resolve("schema.sql"),
        "CREATE TABLE factors (k integer PRIMARY KEY, factor integer); CREATE TABLE events (k integer, x integer, t timestamptz);");
    Files.writeString(
        directory.resolve("views.sql"),
        "CREATE MATERIALIZED VIEW v AS SELECT date_bin(INTERVAL '10 seconds', t, TIMESTAMPTZ '2000-01-01 00:00:00+00'), round(avg(x), 2), max(x * factor / 2),"
            + " max(t - date_trunc('minute', t)) FROM events JOIN factors USING (k) WHERE t > now() - INTERVAL '1 minute' GROUP BY 1");
    Path input = Files.createDirectory(directory.resolve("input"));
    Files.writeString(input.resolve("1.factors.csv"), "1,3\n");
    Files.writeString(
        input.resolve("2.events.csv"),
        "1,1,2027-01-01 00:00:17Z\n".repeat(199) + "1,500,2027-01-01 00:00:00Z");
    Files.writeString(input.resolve("3.events.csv"), "1,2,2027-01-01 02:00:19.5+02\n");
    Files.writeString(input.resolve("4.sql"), "UPDATE factors SET factor = 5");
    Schema schema = Schema.read(directory, Pattern.compile(".*"), 1);
    var source = new InputFiles(input, schema, 1000, 10);
    var history = new History(List.of("v"));
    List<Step> steps = source.getSteps();
    List.of(
            new Write(steps.get(0), 0, 1, 0),
            new Write(steps.get(1), 0, 200, 0),
            new Write(steps.get(2), 1, 1, 0),
            new Write(steps.get(3), 0, 3, 0))
        .forEach(history::addWrite);
    history.addSample(createSample(1, Sample.Kind.AFTER_RESET, 3, 1, "1.01", "5", "19.5"));
    history.addSample(createSample(2, Sample.Kind.FINAL, 1, 0, "1.00", "1", "17"));
    history.addSample(createSample(3, Sample.Kind.RANDOM, 1, 1, "1.00", "1", "17"));

    AnswerChecker.Result result =
        new AnswerChecker(schema, source, history)
            .checkSamples(TIME, directory.resolve("oracle"), 1000, Duration.ofHours(1));
    assertEquals(Map.of(), result.uncheckedCounts());
    assertEquals(1, history.getWrongAnswers().size(), history.getWrongAnswers()::toString);
    assertTrue(history.getWrongAnswers().getFirst().startsWith("v at epoch 3"));
  }

  @Test
  void everyFreightViewCanBeEvaluated() throws Exception {
    assertEquals(List.of(), findEmptyViews(FreightWorkload.FREIGHT, ".*_r0|.*_all0", 1));
  }

  /** A view of rare events can be empty at this rate. */
  @ParameterizedTest
  @EnumSource(names = {"UNTUNED", "OPERATIONS", "HOLDOUT"})
  void everyShapeWithTextKeysCanBeEvaluated(FreightWorkload workload) throws Exception {
    List<String> emptyViews = findEmptyViews(workload, ".*", 5);
    assertTrue(emptyViews.size() <= 20, emptyViews::toString);
  }

  private List<String> findEmptyViews(FreightWorkload workload, String viewPattern, int viewStride)
      throws Exception {
    Schema schema =
        Schema.read(
            workload.getSchemaFile(),
            workload.getViewsFile(),
            Pattern.compile(viewPattern),
            viewStride);
    var source = new FreightGenerator(workload, 1, 2000, 40, 0);
    List<String> emptyViews = new ArrayList<>();
    List<Write> writes =
        source.getSteps().stream().map(step -> new Write(step, 0, step.index() + 1, 0)).toList();
    var epoch =
        new Epoch(
            1,
            TIME.plusSeconds(40),
            schema.tables().stream()
                .map(table -> new Epoch.Position(table.name(), 0, writes.size()))
                .toList());
    try (var oracle = new Oracle(schema, source, TIME, writes, directory)) {
      oracle.loadWrites();
      for (Schema.View view : schema.views()) {
        if (oracle.evaluateView(view.name(), epoch).isEmpty()) {
          emptyViews.add(view.name());
        }
      }
    }
    return emptyViews;
  }

  @Test
  void rowsAreComparedAsMultisetsWithToleranceOnlyForFloats() {
    assertTrue(
        ResultRows.findDifference(
                createRows("a", 0.1 + 0.2, "b", null), createRows("b", null, "a", 0.3))
            .isEmpty());
    assertTrue(
        ResultRows.findDifference(
                createRows("a", 1.0, "a", 1.0), createRows("a", 1.0, "a", 1.00001))
            .isPresent());
    assertTrue(
        ResultRows.findDifference(
                createRows("a", null, "b", "x"), createRows("a", "null", "b", "x"))
            .isPresent());
    assertTrue(
        ResultRows.findDifference(
                createRows("a", new BigDecimal("9007199254740993"), "b", null),
                createRows("a", new BigDecimal("9007199254740992"), "b", null))
            .isPresent());
  }

  private static List<Object[]> createRows(Object... values) {
    return Arrays.asList(Arrays.copyOfRange(values, 0, 2), Arrays.copyOfRange(values, 2, 4));
  }

  private static Sample createSample(
      long number,
      Sample.Kind kind,
      long factorOffset,
      long secondPartitionOffset,
      String... numbers) {
    var epoch =
        new Epoch(
            number,
            TIME,
            List.of(
                new Epoch.Position("factors", 0, factorOffset),
                new Epoch.Position("events", 0, 200),
                new Epoch.Position("events", 1, secondPartitionOffset)));
    Object[] row =
        Stream.concat(
                Stream.of(Instant.parse("2027-01-01T00:00:10Z")),
                Stream.of(numbers).map(BigDecimal::new))
            .toArray();
    return new Sample("v", kind, epoch, Arrays.asList(new Object[][] {row}));
  }
}
