package io.termflow.dataflow.task;

import static io.termflow.dataflow.task.RandomPlans.SECOND;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.MemorySpillFile;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.AggregateCall.Kind;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.dataflow.state.Thresholds;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each scenario runs with stored totals, where the aggregate is the result, and derived ones. */
class SlidingAggregateTest {
  static final int STORED_EPOCH_COUNT = 30;

  /** The key, the expiry, and three arguments. */
  private static final List<DataType> TYPES =
      List.of(
          DataType.TEXT, DataType.TIMESTAMPTZ, DataType.BIGINT, DataType.INTEGER, DataType.DOUBLE);

  private static final AggregateCall COUNT = new AggregateCall(Kind.COUNT, -1, DataType.BIGINT);
  private static final AggregateCall FLOAT_SUM =
      new AggregateCall(Kind.SUM, 4, DataType.DOUBLE, true, false);
  private static final AggregateCall MAXIMUM = new AggregateCall(Kind.MAX, 3, DataType.INTEGER);
  private static final AggregateCall LATEST = new AggregateCall(Kind.MAX, 1, DataType.TIMESTAMPTZ);

  /** The stored checkpoints have these calls, and the rows of {@link Scenario#createBatch}. */
  static final List<AggregateCall> CALLS =
      List.of(
          new AggregateCall(Kind.COUNT, 3, DataType.BIGINT),
          new AggregateCall(Kind.MIN, 2, DataType.BIGINT),
          FLOAT_SUM,
          LATEST,
          new AggregateCall(Kind.SUM, 2, DataType.ofNumeric(38, 0)),
          MAXIMUM,
          new AggregateCall(Kind.MIN, 1, DataType.TIMESTAMPTZ),
          new AggregateCall(Kind.COUNT, 0, DataType.BIGINT),
          new AggregateCall(Kind.COUNT, 2, DataType.BIGINT),
          new AggregateCall(Kind.COUNT, 4, DataType.BIGINT),
          new AggregateCall(Kind.MAX, 4, DataType.DOUBLE),
          COUNT,
          new AggregateCall(Kind.SUM, 3, DataType.BIGINT));

  static DataflowPlan createPlan(List<AggregateCall> calls, int keyCount, boolean isResult) {
    List<Integer> keys = ColumnLists.createRange(keyCount);
    PlanNode node =
        new PlanNode.SlidingAggregate(
            new PlanNode.Exchange(new PlanNode.Scan(0, TYPES), keys),
            keys,
            calls,
            1,
            keyCount > 0 && calls.contains(LATEST) ? List.of(calls.indexOf(LATEST)) : List.of(),
            keys);
    return RandomPlans.createPlan(
        isResult ? node : new PlanNode.Union(List.of(node), List.of()), keys, keys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesModelWithRecoveryAfterEveryEpoch(boolean isResult) {
    for (int seed = 0; seed < Integer.getInteger("termflow.seedCount", 400) / 20; seed++) {
      Random random = new Random(31L * seed + 7);
      List<AggregateCall> calls =
          CALLS.stream().filter(call -> random.nextInt(3) == 0 || call.equals(MAXIMUM)).toList();
      Scenario scenario =
          new Scenario(
              createPlan(calls, seed % 7 == 0 ? 0 : 1, isResult),
              random,
              seed % 8 == 3
                  ? new MemorySpillFile().createPool(0)::createSpace
                  : PageSpace::createResidentSpace);
      int keyCount = 1 << (seed % 9);
      int windowSeconds = random.nextInt(2, 40);
      for (int epoch = 0; epoch < 50; epoch++) {
        scenario.advanceTime(random.nextInt(20) == 0 ? windowSeconds : random.nextInt(5) / 3);
        Batch batch = scenario.createBatch(random, keyCount, windowSeconds);
        if (epoch > 0) {
          scenario.tasks.recoverTasks(List.of(batch));
        }
        scenario.runEpoch(batch);
        // Rare restores leave time for long chains, and for standbys that follow them.
        if (seed % 2 == 0 || random.nextInt(10) == 0) {
          scenario.replaceTasks(random);
        }
      }
    }
  }

  /** Release 9ed61b1f wrote the chains of two tasks, with seed 1, 40 keys and 30 seconds. */
  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "false, 3", "true, 1", "true, 2", "true, 3"})
  void continuesCheckpointOfVersion3(boolean isResult, int taskCount) throws IOException {
    for (int seed = 0; seed < 4; seed++) {
      Random random = new Random(seed);
      Scenario scenario = loadStoredScenario(isResult, random);
      if (seed % 2 == 0) {
        scenario.tasks.restoreTasks(taskCount);
      } else {
        scenario.tasks.prepareTasks(taskCount);
        scenario.tasks.promotePreparedTasks();
      }
      scenario.checkResults();
      for (int epoch = 0; epoch < 35; epoch++) {
        Batch batch = scenario.createBatch(random, seed < 2 ? 40 : 2, 30);
        if (epoch > 0) {
          scenario.advanceTime(1);
          scenario.tasks.recoverTasks(List.of(batch));
        }
        scenario.runEpoch(batch);
        if (epoch % 8 == seed) {
          scenario.replaceTasks(random);
        }
      }
    }
  }

  @Test
  void refusesSuccessorUntilConversionIsWritten() throws IOException {
    Scenario scenario = loadStoredScenario(false, new Random(1));
    TaskProgram program =
        new TaskPrograms().createProgram(scenario.plan, 0, 2, TaskPrograms.NO_EXCHANGES);
    scenario.tasks.getChain(0).forEach(chunk -> program.restoreChunk(chunk.bytes()));
    for (boolean isRestored = false; !isRestored; ) {
      isRestored = program.finishRestore(STORED_EPOCH_COUNT, scenario.timeMicros);
    }
    program.createSavepoint(STORED_EPOCH_COUNT);
    assertNull(program.createSuccessor(STORED_EPOCH_COUNT, TaskPrograms.NO_EXCHANGES));
  }

  /** With one value per epoch no pane is rounded, so merges must not change a bit of the sum. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesFloatSumsExactly(boolean isResult) {
    Random random = new Random(1);
    DataflowPlan plan = createPlan(List.of(FLOAT_SUM), 0, isResult);
    TaskGroup tasks = new TaskGroup(plan, 1, random);
    List<double[]> liveValues = new ArrayList<>();
    for (int epoch = 0; epoch < 1200; epoch++) {
      long second = epoch / 20;
      long expiry = second + 12 + random.nextInt(3);
      double value =
          epoch == 100
              ? Double.NaN
              : Math.scalb(random.nextGaussian(), second % 8 < 2 ? random.nextInt(-200, 200) : 0);
      liveValues.add(new double[] {(double) expiry, value});
      liveValues.removeIf(entry -> entry[0] <= (double) second);
      List<Value> row =
          List.of(
              Value.NULL,
              Value.of(expiry * SECOND),
              Value.NULL,
              Value.NULL,
              Value.of(Double.doubleToLongBits(value)));
      tasks.runEpoch(second * SECOND, List.of(Batch.fromRows(TYPES, List.of(row))));
      if (epoch % 50 == 49) {
        tasks.restoreTasks(1);
      }
      double expected =
          liveValues.stream().anyMatch(entry -> Double.isNaN(entry[1]))
              ? Double.NaN
              : liveValues.stream()
                  .map(entry -> new BigDecimal(entry[1]))
                  .reduce(BigDecimal.ZERO, BigDecimal::add)
                  .doubleValue();
      assertEquals(
          List.of(List.of(Value.of(Double.doubleToLongBits(expected)))), readRows(plan, tasks));
    }
  }

  @Test
  void writesUnderOneBytePerRow() {
    assumeFalse(Thresholds.ARE_SMALL, "small segments have larger headers than panes");
    List<Long> deltaSizes = new ArrayList<>();
    runSteadyLoad(List.of(COUNT), 600, 30, deltaSizes);
    double meanBytes = deltaSizes.stream().mapToLong(Long::longValue).average().orElseThrow();
    assertTrue(meanBytes < 4_000, meanBytes + " bytes per epoch");
  }

  /** All rows of a long time expire in the same second, as with a window on a date. */
  @Test
  void boundsStateOfOneSecondByItsGroups() {
    long earlyBytes =
        runSteadyLoad(List.of(COUNT, MAXIMUM), 30, 0, new ArrayList<>()).getStateBytes();
    long lateBytes =
        runSteadyLoad(List.of(COUNT, MAXIMUM), 600, 0, new ArrayList<>()).getStateBytes();
    assertTrue(lateBytes < earlyBytes + 150_000, lateBytes + " bytes, earlier " + earlyBytes);
  }

  /** Adds 4,000 rows to 2,000 groups in each epoch, of which a second has three. */
  private static TaskGroup runSteadyLoad(
      List<AggregateCall> calls, int epochCount, int windowSeconds, List<Long> deltaSizes) {
    Random random = new Random(1);
    DataflowPlan grouped = createPlan(calls, 1, false);
    PlanNode total =
        new PlanNode.Aggregate(
            grouped.root(),
            List.of(),
            List.of(new AggregateCall(Kind.SUM, 1, DataType.BIGINT)),
            false,
            null,
            List.of());
    TaskGroup tasks = new TaskGroup(RandomPlans.createPlan(total, List.of(), List.of()), 1, random);
    for (int epoch = 0; epoch < epochCount; epoch++) {
      long timeMicros = epoch / 3 * SECOND;
      Value expiry =
          Value.of(windowSeconds == 0 ? 86_400 * SECOND : timeMicros + windowSeconds * SECOND);
      List<List<Value>> rows =
          Stream.generate(
                  () ->
                      List.of(
                          Value.of("k" + random.nextInt(2000)),
                          expiry,
                          Value.NULL,
                          Value.of(random.nextInt()),
                          Value.NULL))
              .limit(4000)
              .toList();
      tasks.runEpoch(timeMicros, List.of(Batch.fromRows(TYPES, rows)));
      deltaSizes.add(tasks.getDeltaBytes());
      assertEquals(
          tasks.getChain(0).stream().mapToLong(chunk -> chunk.bytes().length).sum(),
          tasks.getReportedChainBytes());
      tasks.getResults().getFirst().releaseEpochsBefore(tasks.getEpoch());
    }
    return tasks;
  }

  private static List<List<Value>> readRows(DataflowPlan plan, TaskGroup tasks) {
    return ResultReads.readRows(
        tasks.getResults(), tasks.getEpoch(), ResultReads.createScan(plan, null, List.of(), -1));
  }

  private static Scenario loadStoredScenario(boolean isResult, Random random) throws IOException {
    Scenario scenario =
        new Scenario(createPlan(CALLS, 1, isResult), random, PageSpace::createResidentSpace);
    Random rowRandom = new Random(1);
    for (int epoch = 0; epoch < STORED_EPOCH_COUNT; epoch++) {
      scenario.advanceTime(epoch % 2);
      scenario.createBatch(rowRandom, 40, 30);
    }
    String name = "sliding-" + (isResult ? "result" : "input") + ".chunks";
    try (InputStream stream =
        requireNonNull(SlidingAggregateTest.class.getResourceAsStream(name))) {
      ByteReader input = new ByteReader(stream.readAllBytes());
      List<List<StateDelta.Chunk>> chains = new ArrayList<>();
      while (input.getRemaining() > 0) {
        chains.add(
            Stream.generate(() -> new StateDelta.Chunk(input.readByte() != 0, input.readBytes()))
                .limit(input.readVarInt())
                .toList());
      }
      scenario.tasks.setChains(chains, STORED_EPOCH_COUNT, scenario.timeMicros);
    }
    return scenario;
  }

  static final class Scenario {
    final DataflowPlan plan;
    final TaskGroup tasks;
    private final List<List<Value>> sourceRows = new ArrayList<>();
    private long timeMicros;

    Scenario(DataflowPlan plan, Random random, Supplier<PageSpace> spaceFactory) {
      this.plan = plan;
      tasks = new TaskGroup(plan, 2, random, spaceFactory);
    }

    void advanceTime(int seconds) {
      timeMicros += seconds * SECOND;
    }

    /** Adds the rows to the model. Keys fall out of use, and some rows are late or never expire. */
    Batch createBatch(Random random, int keyCount, int windowSeconds) {
      List<List<Value>> rows = new ArrayList<>();
      for (int count = random.nextInt(1, 80); count > 0; count--) {
        long key = timeMicros / SECOND / 8 + random.nextInt(1 + random.nextInt(keyCount));
        long lateness = random.nextInt(4) == 0 ? random.nextInt(windowSeconds + 2) : 0;
        long expiry =
            random.nextInt(500) == 0
                ? 9_000_000_000_000L * SECOND
                : timeMicros + (windowSeconds - lateness) * SECOND;
        long[] bigints = {RowStore.NULL_WORD, Long.MAX_VALUE, Long.MIN_VALUE, random.nextLong(), 3};
        rows.add(
            Stream.of(
                    Value.of("key of group " + key),
                    Value.of(expiry),
                    Value.of(bigints[random.nextInt(bigints.length)]),
                    Value.of(
                        random.nextInt(20)
                            - (key % 2 == 0 ? 0 : 5 * (int) (expiry / SECOND % 1000))),
                    Value.of(Double.doubleToLongBits(random.nextInt(-40, 40) / 4.0)))
                .map(value -> random.nextInt(8) == 0 ? Value.NULL : value)
                .toList());
      }
      long[] weights = random.longs(rows.size(), 1, 3).toArray();
      IntStream.range(0, rows.size())
          .forEach(
              row ->
                  IntStream.range(0, (int) weights[row])
                      .forEach(_ -> sourceRows.add(rows.get(row))));
      return new Batch(rows.size(), Batch.fromRows(TYPES, rows).columns(), weights);
    }

    void runEpoch(Batch batch) {
      tasks.runEpoch(timeMicros, List.of(batch));
      checkResults();
    }

    /**
     * Restores or rescales the tasks, or lets those of another parallelism begin to follow them.
     */
    void replaceTasks(Random random) {
      if (tasks.hasPreparedTasks()) {
        tasks.promotePreparedTasks();
      } else {
        tasks.restoreTasks(random.nextBoolean() ? tasks.getTaskCount() : random.nextInt(1, 5));
      }
      if (random.nextBoolean()) {
        tasks.prepareTasks(random.nextInt(1, 5));
      }
      checkResults();
    }

    void checkResults() {
      PlanNode root = plan.root();
      List<List<Value>> expected =
          new PlanModel(sourceRows, timeMicros)
              .evaluateNode(root instanceof PlanNode.Union ? root.getInputs().getFirst() : root);
      ResultReads.assertSameRows(expected, readRows(plan, tasks));
      ResultReads.assertSameRows(
          expected,
          ResultReads.readRows(
              tasks.loadResults(),
              tasks.getEpoch(),
              ResultReads.createScan(plan, null, List.of(), -1)));
    }
  }
}
