package io.termflow.dataflow.task;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Hashing;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.paging.BufferPool;
import io.termflow.dataflow.paging.MemorySpillFile;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.result.NetChanges;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.result.RowSlice;
import io.termflow.dataflow.state.Thresholds;
import io.termflow.dataflow.value.ValueOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs random changes through random plans on 1 to 4 tasks, with restores, rollbacks, standbys and
 * changes of parallelism, and compares every way of reading the result with a model.
 */
class RandomPlanTest {
  private static final int SEED_COUNT = Integer.getInteger("termflow.seedCount", 400);

  @Test
  void matchesModelWithSmallEpochs() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new Scenario(seed, 60, 6, PageSpace::createResidentSpace).runEpochs(14);
    }
  }

  @Test
  void matchesModelWithSeveralBatchesAndPages() {
    for (int seed = 0; seed < SEED_COUNT / 20; seed++) {
      new Scenario(-1 - seed, 12_000, 5_000, PageSpace::createResidentSpace).runEpochs(6);
    }
  }

  @Test
  void matchesModelWithLongWindowsOfFewGroups() {
    for (int seed = 0; seed < SEED_COUNT / 8; seed++) {
      new Scenario(seed, 60, 2, 8, PageSpace::createResidentSpace).runEpochs(40);
    }
  }

  @Test
  void joinsMatchModel() {
    checkPlans(RandomPlans::createJoinPlan);
  }

  @Test
  void orderedOperatorsMatchModel() {
    checkPlans(RandomPlans::createOrderedPlan);
  }

  @Test
  void runningWindowsMatchModelWithFewChangesPerEpoch() {
    for (int seed = 0; seed < SEED_COUNT / 4; seed++) {
      new Scenario(
              seed, 8, 2, 4, PageSpace::createResidentSpace, RandomPlans::createRunningWindowPlan)
          .runEpochs(60);
    }
  }

  private static void checkPlans(Function<RandomPlans, DataflowPlan> planFactory) {
    for (int seed = 0; seed < SEED_COUNT / 4; seed++) {
      Supplier<PageSpace> spaceFactory =
          seed % 32 == 0
              ? new MemorySpillFile().createPool(0)::createSpace
              : PageSpace::createResidentSpace;
      new Scenario(seed, 60, 2 + seed % 5, seed % 3 == 0 ? 4 : 1, spaceFactory, planFactory)
          .runEpochs(14);
    }
    for (int seed = 0; seed < SEED_COUNT / 100; seed++) {
      new Scenario(-1 - seed, 12_000, 500, 1, PageSpace::createResidentSpace, planFactory)
          .runEpochs(5);
    }
  }

  @Test
  void matchesModelWhileAllPagesAreSpilled() {
    for (int seed = 0; seed < SEED_COUNT / 4; seed++) {
      BufferPool pool = new MemorySpillFile().createPool(0);
      new Scenario(seed, 60, 6, pool::createSpace).runEpochs(14);
      assertTrue(pool.getStatistics().writtenBlockCount() > 0);
    }
  }

  @Test
  void matchesModelWhileSomePagesAreSpilled() {
    long readBlockCount = 0;
    for (int seed = 0; seed < SEED_COUNT / 80; seed++) {
      BufferPool pool = new MemorySpillFile().createPool(1L << (20 + seed % 4));
      new Scenario(-1 - seed, 12_000, 5_000, pool::createSpace).runEpochs(6);
      readBlockCount += pool.getStatistics().readBlockCount();
    }
    assertTrue(readBlockCount > 0);
  }

  private static final class Scenario {
    private final int seed;
    private final int maxChangeCount;
    private final Random random;
    private final boolean isAppendOnly;
    private final boolean restoresEveryEpoch;
    private final RandomPlans generator;
    private final DataflowPlan plan;
    private final ScanSpec fullScan;
    private final TaskGroup tasks;
    private final List<List<Value>> sourceRows = new ArrayList<>();
    private final TreeMap<Long, List<List<Value>>> expectedRows = new TreeMap<>();
    private long timeMicros;

    Scenario(int seed, int maxChangeCount, int keyCount, Supplier<PageSpace> spaceFactory) {
      this(seed, maxChangeCount, keyCount, 1, spaceFactory);
    }

    Scenario(
        int seed,
        int maxChangeCount,
        int keyCount,
        int timeFactor,
        Supplier<PageSpace> spaceFactory) {
      this(seed, maxChangeCount, keyCount, timeFactor, spaceFactory, RandomPlans::createRandomPlan);
    }

    Scenario(
        int seed,
        int maxChangeCount,
        int keyCount,
        int timeFactor,
        Supplier<PageSpace> spaceFactory,
        Function<RandomPlans, DataflowPlan> planFactory) {
      this.seed = seed;
      restoresEveryEpoch = Thresholds.ARE_SMALL && seed % 4 == 1;
      this.maxChangeCount = maxChangeCount;
      random = new Random(Hashing.combineHash(1, seed));
      isAppendOnly = timeFactor > 1 || random.nextBoolean();
      generator = new RandomPlans(random, isAppendOnly, keyCount, timeFactor);
      plan = planFactory.apply(generator);
      fullScan = ResultReads.createScan(plan, null, List.of(), -1);
      tasks = new TaskGroup(plan, random.nextInt(1, 5), random, spaceFactory);
      expectedRows.put(0L, List.of());
    }

    void runEpochs(int epochCount) {
      try {
        for (int index = 0; index < epochCount; index++) {
          runEpoch();
          checkReads(tasks.loadResults(), tasks.getEpoch());
          checkSlices();
          checkChangesOfOneColumn();
          if (restoresEveryEpoch || random.nextInt(4) == 0) {
            int taskCount = random.nextBoolean() ? tasks.getTaskCount() : random.nextInt(1, 5);
            tasks.restoreTasks(taskCount);
            expectedRows.headMap(tasks.getEpoch()).clear();
          } else if (tasks.hasPreparedTasks() && random.nextInt(3) == 0) {
            tasks.promotePreparedTasks();
            expectedRows.headMap(tasks.getEpoch()).clear();
          } else if (!tasks.hasPreparedTasks() && random.nextInt(3) == 0) {
            tasks.prepareTasks(random.nextInt(1, 5));
          }
          expectedRows.headMap(tasks.getEpoch() - random.nextInt(3)).clear();
          tasks.getResults().forEach(result -> result.releaseEpochsBefore(expectedRows.firstKey()));
          expectedRows.keySet().forEach(epoch -> checkReads(tasks.getResults(), epoch));
        }
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + ", epoch " + tasks.getEpoch() + ", " + plan, e);
      }
    }

    /** Each slice is read in another way, so they must have the same rows on owner and holder. */
    private void checkSlices() {
      long epoch = tasks.getEpoch();
      long oldEpoch = expectedRows.firstKey();
      NetChanges sum = new NetChanges(plan.root().getOutputTypes());
      List<ResultStore> loaded = tasks.loadResults();
      for (int task = 0; task < tasks.getTaskCount(); task++) {
        ResultStore owner = tasks.getResults().get(task);
        addRows(sum, owner.openCursor(epoch, fullScan, new RowSlice(0, 4)));
        addRows(sum, loaded.get(task).openCursor(epoch, fullScan, new RowSlice(2, 4)));
        addRows(sum, owner.openCursor(oldEpoch, fullScan, new RowSlice(1, 2)));
        addRows(sum, owner.openChangeCursor(oldEpoch, epoch, fullScan, new RowSlice(1, 2)));
      }
      List<List<Value>> rows = new ArrayList<>();
      sum.emitBatches(batch -> ResultReads.appendRows(batch, rows));
      ResultReads.assertSameRows(requireNonNull(expectedRows.get(epoch)), rows);
    }

    /** The epoch selects the column that the scan returns, and the column that its filter reads. */
    private void checkChangesOfOneColumn() {
      List<DataType> types = plan.root().getOutputTypes();
      long oldEpoch = expectedRows.firstKey();
      int column = (int) (tasks.getEpoch() % types.size());
      int filterColumn = (int) (tasks.getEpoch() / 2 % types.size());
      Expression filter =
          Expressions.createIsNotNull(new Expression.Column(filterColumn, types.get(filterColumn)));
      ScanSpec scan = new ScanSpec(List.of(column), filter, List.of(), -1, "UTC");
      expectedRows.forEach(
          (epoch, expected) -> {
            NetChanges sum = new NetChanges(List.of(types.get(column)));
            for (ResultStore result : tasks.getResults()) {
              addRows(sum, result.openCursor(oldEpoch, scan));
              addRows(sum, result.openChangeCursor(oldEpoch, epoch, scan, RowSlice.ALL));
            }
            List<List<Value>> rows = new ArrayList<>();
            sum.emitBatches(batch -> ResultReads.appendRows(batch, rows));
            ResultReads.assertSameRows(
                expected.stream()
                    .filter(row -> !row.get(filterColumn).isNull())
                    .map(row -> List.of(row.get(column)))
                    .toList(),
                rows);
          });
    }

    private static void addRows(NetChanges sum, ResultStore.Cursor cursor) {
      try (cursor) {
        for (Batch batch; (batch = cursor.readBatch()) != null; ) {
          sum.addBatch(batch);
        }
      }
    }

    /** Runs an epoch while cursors read the oldest one, which is released meanwhile. */
    private void runEpoch() {
      timeMicros += random.nextInt(3) * RandomPlans.SECOND;
      Map.Entry<Long, List<List<Value>>> oldest = expectedRows.firstEntry();
      List<ResultStore.Cursor> cursors =
          tasks.getResults().stream()
              .map(
                  result ->
                      result.openCursor(
                          oldest.getKey(), random.nextBoolean() ? fullScan : withIndex(fullScan)))
              .toList();
      expectedRows.headMap(tasks.getEpoch()).clear();
      tasks.getResults().forEach(result -> result.releaseEpochsBefore(tasks.getEpoch()));
      List<List<Value>> oldRows = new ArrayList<>();
      List<Batch> changes = createChanges();
      if (tasks.getEpoch() > 0 && random.nextBoolean()) {
        tasks.recoverTasks(changes);
      }
      tasks.runEpoch(
          timeMicros,
          changes,
          () -> {
            if (random.nextInt(4) == 0) {
              tasks.getResults().forEach(ResultStore::runIndexStep);
              tasks.getStandbyResults().forEach(ResultStore::runIndexStep);
            }
            if (!tasks.getStandbyResults().isEmpty() && random.nextInt(maxChangeCount / 4) == 0) {
              checkReads(tasks.getStandbyResults(), tasks.getEpoch() - 1);
            }
            if (random.nextInt(8) == 0) {
              ResultReads.readBatch(cursors.get(random.nextInt(cursors.size())), oldRows);
            }
          });
      for (ResultStore.Cursor cursor : cursors) {
        for (boolean hasMore = true; hasMore; ) {
          hasMore = ResultReads.readBatch(cursor, oldRows);
        }
        cursor.close();
      }
      ResultReads.assertSameRows(oldest.getValue(), oldRows);
      expectedRows.put(
          tasks.getEpoch(), new PlanModel(sourceRows, timeMicros).evaluateNode(plan.root()));
    }

    /** Shuffles the changes, so a retraction can precede its insertion. */
    private List<Batch> createChanges() {
      List<Map.Entry<List<Value>, Long>> changes = new ArrayList<>();
      int retractionPercent = isAppendOnly ? 0 : random.nextInt(80);
      for (int count = random.nextInt(maxChangeCount); count > 0; count--) {
        if (random.nextInt(100) < retractionPercent && !sourceRows.isEmpty()) {
          Collections.swap(sourceRows, random.nextInt(sourceRows.size()), sourceRows.size() - 1);
          changes.add(Map.entry(sourceRows.removeLast(), -1L));
        } else {
          List<Value> row = createRow();
          int weight = random.nextInt(10) == 0 ? 3 : 1;
          sourceRows.addAll(Collections.nCopies(weight, row));
          changes.add(Map.entry(row, (long) weight));
        }
      }
      Collections.shuffle(changes, random);
      List<Batch> batches = new ArrayList<>();
      for (int start = 0, end; start < changes.size(); start = end) {
        end = Math.min(changes.size(), start + random.nextInt(1, maxChangeCount / 2));
        List<Map.Entry<List<Value>, Long>> part = changes.subList(start, end);
        Batch batch =
            Batch.fromRows(RandomPlans.TYPES, part.stream().map(Map.Entry::getKey).toList());
        batches.add(
            new Batch(
                part.size(),
                batch.columns(),
                part.stream().mapToLong(Map.Entry::getValue).toArray()));
      }
      return batches;
    }

    /** With small thresholds, some rows repeat a recent one, which a table may then store twice. */
    private List<Value> createRow() {
      return Thresholds.ARE_SMALL && !sourceRows.isEmpty() && random.nextInt(6) == 0
          ? sourceRows.get(sourceRows.size() - 1 - random.nextInt(Math.min(sourceRows.size(), 40)))
          : generator.createRow(timeMicros);
    }

    private void checkReads(List<ResultStore> results, long epoch) {
      List<List<Value>> expected = requireNonNull(expectedRows.get(epoch));
      ResultReads.assertSameRows(expected, ResultReads.readRows(results, epoch, fullScan));
      List<DataType> types = plan.root().getOutputTypes();

      boolean followsIndex = random.nextBoolean();
      boolean isBackward = random.nextBoolean();
      List<SortKey> order = new ArrayList<>();
      for (int count = 0; count < 2; count++) {
        order.add(
            followsIndex
                ? new SortKey(
                    Math.floorMod(seed + count, types.size()), isBackward, random.nextBoolean())
                : new SortKey(
                    random.nextInt(types.size()), random.nextBoolean(), random.nextBoolean()));
      }
      int limit = random.nextInt(1, 8);
      Comparator<List<Value>> comparator = PlanModel.createOrder(types, order);
      List<List<Value>> first = expected.stream().sorted(comparator).limit(limit).toList();
      ScanSpec sortedScan = ResultReads.createScan(plan, null, order, limit);
      for (ScanSpec scan : List.of(sortedScan, withIndex(sortedScan))) {
        List<List<Value>> actual =
            ResultReads.readRows(results, epoch, scan).stream().sorted(comparator).toList();
        for (int index = 0; index < first.size(); index++) {
          assertEquals(
              0, comparator.compare(first.get(index), actual.get(index)), "position " + index);
        }
      }

      if (!expected.isEmpty()) {
        checkLookup(results, epoch, expected, List.of(0), false);
        checkLookup(results, epoch, expected, List.of(order.getFirst().column()), true);
        checkLookup(
            results,
            epoch,
            expected,
            plan.uniqueKey() == null ? fullScan.columns() : plan.uniqueKey(),
            false);
      }
    }

    /** Returns {@code scan} with an index on two columns, which the seed selects. */
    private ScanSpec withIndex(ScanSpec scan) {
      List<DataType> types = plan.root().getOutputTypes();
      return scan.withIndex(
          IntStream.range(0, Math.min(2, types.size()))
              .mapToObj(
                  count -> new SortKey(Math.floorMod(seed + count, types.size()), false, false))
              .toList());
    }

    private void checkLookup(
        List<ResultStore> results,
        long epoch,
        List<List<Value>> expected,
        List<Integer> keys,
        boolean usesIndex) {
      List<DataType> types = plan.root().getOutputTypes();
      List<Value> sample = expected.get(random.nextInt(expected.size()));
      List<Integer> columns =
          keys.stream()
              .filter(key -> !sample.get(key).isNull() && ValueOrder.isCanonical(types.get(key)))
              .toList();
      Expression filter =
          Expressions.joinConjuncts(
              columns.stream()
                  .<Expression>map(
                      key ->
                          Expressions.createCall(
                              Expressions.EQUAL,
                              DataType.BOOLEAN,
                              new Expression.Column(key, types.get(key)),
                              new Expression.Literal(sample.get(key), types.get(key))))
                  .toList());
      ScanSpec scan = ResultReads.createScan(plan, filter, List.of(), -1);
      ResultReads.assertSameRows(
          expected.stream()
              .filter(
                  row ->
                      ColumnLists.selectItems(row, columns)
                          .equals(ColumnLists.selectItems(sample, columns)))
              .toList(),
          ResultReads.readRows(results, epoch, usesIndex ? withIndex(scan) : scan));
    }
  }
}
