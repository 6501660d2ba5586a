package io.termflow.testkit.differential;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.codec.RecordCodec;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.state.Partitioner;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of a plan on one thread, with steps and batches interleaved at random. */
final class InProcessTasks {
  private static final int EXCHANGE_CAPACITY = 4;
  private static final int MAX_IDLE_STEP_COUNT = 100_000;
  private static final long MAX_STATE_BYTES = 256 << 20;

  private final DataflowPlan plan;
  private final Random random;
  private List<Task> tasks = List.of();
  private long epoch;
  private long timeMicros;
  private long restoredEpoch;

  private final class Task implements TaskProgram.ExchangeOutput {
    TaskProgram program;

    /** Follows the deltas; null until the first aborted epoch. */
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
      return tasks.stream()
          .allMatch(
              task ->
                  task.inputs.get(plan.sources().size() + exchangeIndex).size()
                      < EXCHANGE_CAPACITY);
    }

    @Override
    public void sendBatch(int exchangeIndex, int targetTask, Batch batch) {
      tasks
          .get(targetTask)
          .inputs
          .get(plan.sources().size() + exchangeIndex)
          .add(RecordCodec.decode(Batch.class, RecordCodec.encode(Batch.class, batch)));
    }

    @Override
    public void sendBarrier(int exchangeIndex) {
      tasks.forEach(task -> task.missingBarrierCounts[plan.sources().size() + exchangeIndex]--);
    }

    boolean runStep() {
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
      return program.runStep();
    }
  }

  InProcessTasks(DataflowPlan plan, int taskCount, Random random) {
    this.plan = plan;
    this.random = random;
    restoreTasks(taskCount);
  }

  /** Replaces the tasks by restored ones; an epoch must run before the next restore. */
  void restoreTasks(int taskCount) {
    List<Task> writers = tasks;
    restoredEpoch = epoch;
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
      finishRestore(task.program);
    }
  }

  /** Queues the rows of a source's partition for the next epoch. */
  void addBatch(int sourceIndex, int partition, Batch batch) {
    tasks.get(partition % tasks.size()).inputs.get(sourceIndex).add(batch);
  }

  /** A third of the epochs are aborted once before they run to their end. */
  void runEpoch(long newTimeMicros) {
    if (epoch > restoredEpoch && random.nextInt(3) == 0) {
      abortEpoch(newTimeMicros);
    }
    runSteps(newTimeMicros, Long.MAX_VALUE);
    timeMicros = newTimeMicros;
    epoch++;
    for (Task task : tasks) {
      StateDelta delta = task.program.takeDelta();
      task.chain.addAll(delta.chunks());
      task.chain.subList(0, task.chain.size() - (int) delta.chainLength()).clear();
      task.program.getResult().releaseEpochsBefore(epoch);
      if (task.standby != null) {
        advanceStandby(task.standby, delta.chunks());
      }
    }
  }

  /** Runs a part of the next epoch. Each task then rolls back, or is replaced by its standby. */
  private void abortEpoch(long newTimeMicros) {
    List<List<List<Batch>>> queuedBatches =
        tasks.stream().map(task -> task.inputs.stream().map(List::copyOf).toList()).toList();
    tasks.forEach(task -> task.program.createSavepoint(epoch));
    runSteps(newTimeMicros, random.nextInt(1 << random.nextInt(12)));
    for (int index = 0; index < tasks.size(); index++) {
      Task task = tasks.get(index);
      TaskProgram predecessor = task.program;
      if (task.standby == null || random.nextBoolean()) {
        predecessor = Objects.requireNonNullElse(task.standby, predecessor);
        task.standby = new TaskPrograms().createProgram(plan, index, tasks.size(), task);
        advanceStandby(task.standby, task.chain);
      }
      task.program = requireNonNull(predecessor.createSuccessor(epoch, task));
      finishRestore(task.program);
      for (int input = 0; input < task.inputs.size(); input++) {
        task.inputs.set(input, new ArrayDeque<>(queuedBatches.get(index).get(input)));
      }
    }
  }

  private void finishRestore(TaskProgram program) {
    for (boolean isRestored = false; !isRestored; ) {
      isRestored = program.finishRestore(epoch, timeMicros);
    }
  }

  private void advanceStandby(TaskProgram standby, List<StateDelta.Chunk> chunks) {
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

  /** Begins the next epoch, and runs it for at most {@code stepLimit} steps. */
  private void runSteps(long newTimeMicros, long stepLimit) {
    for (Task task : tasks) {
      task.program.beginEpoch(epoch + 1, newTimeMicros);
      task.program.recordFailingRows();
      Arrays.setAll(
          task.missingBarrierCounts, input -> input < plan.sources().size() ? 0 : tasks.size());
    }
    for (long idleStepCount = 0, stepCount = 0;
        stepCount < stepLimit && !tasks.stream().allMatch(task -> task.program.isEpochComplete());
        stepCount++) {
      Task task = tasks.get(random.nextInt(tasks.size()));
      idleStepCount = task.runStep() ? 0 : idleStepCount + 1;
      Checks.checkState(idleStepCount < MAX_IDLE_STEP_COUNT, "the tasks make no progress");
      if (random.nextInt(64) == 0 && task.program.getStateBytes() > MAX_STATE_BYTES) {
        throw new TermflowException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the state of a task exceeds the test's limit of " + MAX_STATE_BYTES + " bytes");
      }
    }
  }

  FailureReport getFailureReport() {
    return FailureReport.mergeReports(
        tasks.stream().map(task -> task.program.getFailureReport()).toList());
  }

  /** Reads each task's result from its program or, as a checkpoint holder does, from its chain. */
  List<Batch> readResult() {
    ScanSpec scan =
        new ScanSpec(
            IntStream.range(0, plan.root().getOutputTypes().size()).boxed().toList(),
            null,
            List.of(),
            -1,
            plan.timeZone());
    List<Batch> batches = new ArrayList<>();
    for (Task task : tasks) {
      ResultStore result =
          random.nextInt(4) == 0 ? loadResult(task.chain) : task.program.getResult();
      try (ResultStore.Cursor cursor = result.openCursor(epoch, scan)) {
        for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
          batches.add(batch);
          checkPartitioning(batch, tasks.indexOf(task));
        }
      }
    }
    return batches;
  }

  /** A lookup by the partition keys reads only the task that they select. */
  private void checkPartitioning(Batch rows, int taskIndex) {
    if (plan.partitionKeys() != null) {
      Checks.checkState(
          Arrays.stream(Partitioner.assignTasks(rows, plan.partitionKeys(), tasks.size()))
              .allMatch(owner -> owner == taskIndex),
          "a result row is not on the task that its partition keys select");
    }
  }

  private ResultStore loadResult(List<StateDelta.Chunk> chain) {
    ResultStore.Loader loader =
        new TaskPrograms().createResultLoader(plan, PageSpace.createResidentSpace());
    chain.stream()
        .filter(StateDelta.Chunk::isResult)
        .forEach(chunk -> loader.loadChunk(chunk.bytes()));
    return loader.finishLoad(epoch);
  }
}
