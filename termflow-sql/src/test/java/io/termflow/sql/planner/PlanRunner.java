package io.termflow.sql.planner;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.protocol.model.Relation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a plan on several tasks, with their steps and batches interleaved at random. */
final class PlanRunner {
  private final TestDatabase database;
  private final DataflowPlan plan;
  private final Random random;
  private List<Task> tasks = List.of();
  private long epoch;
  private boolean recordsFailingRows;
  private long timeMicros;

  private final class Task implements TaskProgram.ExchangeOutput {
    TaskProgram program;
    @Nullable TaskProgram standby;
    final List<StateDelta.Chunk> chain = new ArrayList<>();
    final List<ArrayDeque<Batch>> inputs = new ArrayList<>();

    /** The barriers that each input still awaits; -1 once it is finished. */
    final int[] missingBarrierCounts;

    Task(int index, int count) {
      program = new TaskPrograms().createProgram(plan, index, count, this);
      missingBarrierCounts = new int[plan.sources().size() + program.getExchangeCount()];
      Arrays.stream(missingBarrierCounts).forEach(_ -> inputs.add(new ArrayDeque<>()));
    }

    @Override
    public boolean hasCapacity(int exchangeIndex) {
      return true;
    }

    @Override
    public void sendBatch(int exchangeIndex, int targetTask, Batch batch) {
      tasks.get(targetTask).inputs.get(plan.sources().size() + exchangeIndex).add(batch);
    }

    @Override
    public void sendBarrier(int exchangeIndex) {
      tasks.forEach(task -> task.missingBarrierCounts[plan.sources().size() + exchangeIndex]--);
    }

    /** Rolls back to the last epoch, or promotes the standby. */
    void recover(int index) {
      inputs.forEach(ArrayDeque::clear);
      if (standby == null) {
        standby = new TaskPrograms().createProgram(plan, index, tasks.size(), this);
        advanceStandby(chain);
      }
      if (random.nextInt(3) == 0) {
        program = standby;
        standby = null;
      }
      program = requireNonNull(program.createSuccessor(epoch, this));
      for (boolean isRestored = false; !isRestored; ) {
        isRestored = program.finishRestore(epoch, timeMicros);
      }
    }

    void advanceStandby(List<StateDelta.Chunk> chunks) {
      if (standby == null) {
        return;
      }
      for (StateDelta.Chunk chunk : chunks) {
        standby.restoreChunk(chunk.bytes());
        for (boolean hasWork = true; hasWork; ) {
          hasWork = standby.runStep();
        }
      }
      for (boolean isPublished = false; !isPublished; ) {
        isPublished = standby.publishRestoredEpoch(epoch, timeMicros);
      }
    }

    void runStep() {
      for (int input = 0; input < inputs.size(); input++) {
        if (random.nextBoolean()) {
          continue;
        }
        if (!inputs.get(input).isEmpty()) {
          if (program.canAcceptInput(input)) {
            program.addInput(input, inputs.get(input).poll());
          }
        } else if (missingBarrierCounts[input] == 0) {
          missingBarrierCounts[input] = -1;
          program.finishInput(input);
        }
      }
      program.runStep();
    }
  }

  PlanRunner(TestDatabase database, DataflowPlan plan, int taskCount, long seed) {
    this.database = database;
    this.plan = plan;
    random = new Random(seed);
    restoreTasks(taskCount);
  }

  /** Runs a one-off query, without its final order, offset and limit. */
  static List<List<Value>> runQuery(TestDatabase database, QueryPlan query, long nowMicros) {
    PlanRunner runner = new PlanRunner(database, query.plan(), 1, 0);
    runner.runEpoch(nowMicros);
    List<DataType> types = query.plan().root().getOutputTypes();
    Stream<List<Value>> rows =
        runner.readRows().stream()
            .sorted(ReferenceEvaluator.createComparator(query.order(), types))
            .skip(query.offset());
    return (query.limit() < 0 ? rows : rows.limit(query.limit()))
        .map(row -> row.subList(0, query.visibleColumnCount()))
        .toList();
  }

  /** Replaces the tasks by {@code taskCount} new ones, restored from the checkpoints. */
  void restoreTasks(int taskCount) {
    List<Task> writers = tasks;
    tasks = IntStream.range(0, taskCount).mapToObj(index -> new Task(index, taskCount)).toList();
    for (int index = 0; index < taskCount; index++) {
      Task task = tasks.get(index);
      task.chain.addAll(
          writers.size() == taskCount
              ? writers.get(index).chain
              : task.program
                  .createTranslator(writers.size())
                  .translateChains(writers.stream().map(writer -> writer.chain).toList()));
      task.chain.forEach(chunk -> task.program.restoreChunk(chunk.bytes()));
      boolean isRestored = false;
      while (!isRestored) {
        isRestored = task.program.finishRestore(epoch, timeMicros);
      }
    }
  }

  /**
   * Processes all rows in the first epoch, and the database's changes in later ones. Some epochs
   * are first aborted at a random step.
   */
  void runEpoch(long newTimeMicros) {
    if (epoch > 0 && random.nextBoolean()) {
      tasks.forEach(task -> task.program.createSavepoint(epoch));
      runSteps(newTimeMicros, random.nextInt(1 << random.nextInt(9)));
      for (int index = 0; index < tasks.size(); index++) {
        tasks.get(index).recover(index);
      }
    }
    runSteps(newTimeMicros, Integer.MAX_VALUE);
    timeMicros = newTimeMicros;
    epoch++;
    for (Task task : tasks) {
      StateDelta delta = task.program.takeDelta();
      task.chain.addAll(delta.chunks());
      task.chain.subList(0, task.chain.size() - (int) delta.chainLength()).clear();
      task.advanceStandby(delta.chunks());
    }
  }

  private void runSteps(long newTimeMicros, int stepLimit) {
    for (Task task : tasks) {
      if (recordsFailingRows) {
        task.program.recordFailingRows();
      }
      task.program.beginEpoch(epoch + 1, newTimeMicros);
      Arrays.setAll(
          task.missingBarrierCounts, input -> input < plan.sources().size() ? 0 : tasks.size());
    }
    for (int source = 0; source < plan.sources().size(); source++) {
      distributeInput(source);
    }
    for (int step = 0;
        step < stepLimit && !tasks.stream().allMatch(task -> task.program.isEpochComplete());
        step++) {
      tasks.get(random.nextInt(tasks.size())).runStep();
    }
  }

  /** Reads the result, and checks that the plan's unique key holds. */
  List<List<Value>> readRows() {
    List<Integer> columns =
        IntStream.range(0, plan.root().getOutputTypes().size()).boxed().toList();
    List<List<Value>> rows = new ArrayList<>();
    for (Task task : tasks) {
      try (ResultStore.Cursor cursor =
          task.program
              .getResult()
              .openCursor(epoch, new ScanSpec(columns, null, List.of(), -1, plan.timeZone()))) {
        for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
          for (int row = 0; row < batch.rowCount(); row++) {
            rows.addAll(Collections.nCopies((int) batch.getWeight(row), batch.getRow(row)));
          }
        }
      }
    }
    if (plan.uniqueKey() != null) {
      assertEquals(
          rows.size(),
          rows.stream()
              .map(row -> plan.uniqueKey().stream().map(row::get).toList())
              .distinct()
              .count(),
          "distinct values of the unique key");
    }
    return rows;
  }

  private void distributeInput(int sourceIndex) {
    DataflowPlan.Source source = plan.sources().get(sourceIndex);
    Map<List<Value>, Long> changes =
        epoch > 0
            ? database.getChanges(source.relationId())
            : database.getRows(source.relationId()).stream()
                .collect(
                    Collectors.groupingBy(row -> row, LinkedHashMap::new, Collectors.counting()));
    Relation.Table table = database.getTable(source.relationId());
    List<List<Value>> rows = new ArrayList<>(changes.keySet());
    for (int start = 0; start < rows.size(); ) {
      List<List<Value>> part = rows.subList(start, start + 1 + random.nextInt(rows.size() - start));
      start += part.size();
      Batch batch =
          new Batch(
              part.size(),
              Batch.fromRows(table.getColumnTypes(), part).columns(),
              part.stream().mapToLong(changes::get).toArray());
      if (source.scan().filter() != null) {
        batch =
            ExpressionCompiler.compilePredicate(source.scan().filter(), database.zone)
                .filterBatch(batch, 0);
      }
      if (batch.rowCount() > 0) {
        // A table with a primary key has one partition, which one task reads.
        tasks
            .get(table.primaryKey().isEmpty() ? random.nextInt(tasks.size()) : tasks.size() - 1)
            .inputs
            .get(sourceIndex)
            .add(batch.selectColumns(source.scan().columns()));
      }
    }
  }

  /** Runs an epoch in which rows may fail, and returns those that fail at its end. */
  FailureReport runFailingEpoch(long newTimeMicros) {
    recordsFailingRows = true;
    runEpoch(newTimeMicros);
    return FailureReport.mergeReports(
        tasks.stream().map(task -> task.program.getFailureReport()).toList());
  }
}
