package io.termflow.dataflow.task;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.codec.RecordCodec;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.state.ChunkTranslator;
import io.termflow.dataflow.state.StateDelta;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs all tasks of a plan on one thread, in a seeded random interleaving with backpressure. */
final class TaskGroup {
  private static final int EXCHANGE_CAPACITY = 3;

  private record PreparedTask(
      TaskProgram program, ChunkTranslator translator, List<StateDelta.Chunk> chain) {}

  private final DataflowPlan plan;
  private final Random random;
  private final Supplier<PageSpace> spaceFactory;
  private final List<TaskProgram> programs = new ArrayList<>();
  private final List<List<StateDelta.Chunk>> chains = new ArrayList<>();

  /** For each task and input, the undelivered batches. */
  private final List<List<ArrayDeque<Batch>>> queues = new ArrayList<>();

  /**
   * By task, the programs that follow the deltas; empty unless {@link #recoverTasks} was called.
   */
  private final List<TaskProgram> standbys = new ArrayList<>();

  /** The tasks of another parallelism, which follow the deltas. */
  private final List<PreparedTask> preparedTasks = new ArrayList<>();

  private int[] barrierCounts = new int[0];
  private long epoch;
  private long timeMicros;
  private long deltaBytes;
  private long reportedChainBytes;

  TaskGroup(DataflowPlan plan, int taskCount, Random random) {
    this(plan, taskCount, random, PageSpace::createResidentSpace);
  }

  TaskGroup(DataflowPlan plan, int taskCount, Random random, Supplier<PageSpace> spaceFactory) {
    this.spaceFactory = spaceFactory;
    this.plan = plan;
    this.random = random;
    restoreTasks(taskCount);
  }

  /** Makes the first programs, and their successors, record a failing row instead of throwing. */
  void recordFailingRows() {
    programs.forEach(TaskProgram::recordFailingRows);
  }

  long getEpoch() {
    return epoch;
  }

  int getTaskCount() {
    return programs.size();
  }

  /** Returns the size of the last epoch's deltas. */
  long getDeltaBytes() {
    return deltaBytes;
  }

  /** Returns the size that the last task gave for its chain after the last epoch. */
  long getReportedChainBytes() {
    return reportedChainBytes;
  }

  long getStateBytes() {
    return programs.stream().mapToLong(TaskProgram::getStateBytes).sum();
  }

  List<StateDelta.Chunk> getChain(int task) {
    return chains.get(task);
  }

  List<ResultStore> getResults() {
    return programs.stream().map(TaskProgram::getResult).toList();
  }

  /** Returns the results as holders build them from the chains. */
  List<ResultStore> loadResults() {
    List<ResultStore> results = new ArrayList<>();
    for (List<StateDelta.Chunk> chain : chains) {
      ResultStore.Loader loader = new TaskPrograms().createResultLoader(plan, spaceFactory.get());
      chain.stream()
          .filter(StateDelta.Chunk::isResult)
          .forEach(chunk -> loader.loadChunk(chunk.bytes()));
      results.add(loader.finishLoad(epoch));
    }
    return results;
  }

  /** Replaces the tasks by restored ones. */
  void restoreTasks(int taskCount) {
    List<List<StateDelta.Chunk>> writerChains = List.copyOf(chains);
    clearTasks();
    for (int task = 0; task < taskCount; task++) {
      TaskProgram program = createProgram(task, taskCount);
      List<StateDelta.Chunk> chain =
          writerChains.size() == taskCount
              ? writerChains.get(task)
              : program.createTranslator(writerChains.size()).translateChains(writerChains);
      chain.forEach(chunk -> program.restoreChunk(chunk.bytes()));
      addTask(program, chain);
    }
  }

  /** Replaces the chains by stored ones, which the next restore or prepared tasks then read. */
  void setChains(List<List<StateDelta.Chunk>> storedChains, long storedEpoch, long storedMicros) {
    clearTasks();
    chains.addAll(storedChains);
    epoch = storedEpoch;
    timeMicros = storedMicros;
  }

  /** Starts tasks that follow the deltas until {@link #promotePreparedTasks}. */
  void prepareTasks(int taskCount) {
    for (int task = 0; task < taskCount; task++) {
      TaskProgram program = createProgram(task, taskCount);
      ChunkTranslator translator = program.createTranslator(chains.size());
      preparedTasks.add(new PreparedTask(program, translator, new ArrayList<>()));
    }
    advancePreparedTasks(chains);
  }

  boolean hasPreparedTasks() {
    return !preparedTasks.isEmpty();
  }

  void promotePreparedTasks() {
    List<PreparedTask> promoted = List.copyOf(preparedTasks);
    clearTasks();
    promoted.forEach(
        task ->
            addTask(requireNonNull(task.program.createSuccessor(epoch, new Output())), task.chain));
  }

  private void advancePreparedTasks(List<List<StateDelta.Chunk>> writerChunks) {
    for (PreparedTask task : preparedTasks) {
      List<StateDelta.Chunk> chunks = task.translator.translateChains(writerChunks);
      task.chain.addAll(chunks);
      advanceStandby(task.program, chunks, () -> {});
    }
  }

  private TaskProgram createProgram(int task, int taskCount) {
    return new TaskPrograms()
        .createProgram(plan, task, taskCount, new Output(), spaceFactory.get());
  }

  private void clearTasks() {
    List.of(programs, standbys, queues, chains, preparedTasks).forEach(List::clear);
  }

  private void addTask(TaskProgram program, List<StateDelta.Chunk> chain) {
    for (boolean isRestored = false; !isRestored; ) {
      isRestored = program.finishRestore(epoch, timeMicros);
    }
    programs.add(program);
    chains.add(new ArrayList<>(chain));
    queues.add(
        Stream.generate(ArrayDeque<Batch>::new)
            .limit(plan.sources().size() + program.getExchangeCount())
            .toList());
  }

  List<ResultStore> getStandbyResults() {
    return standbys.stream().map(TaskProgram::getResult).toList();
  }

  /**
   * Runs up to two epochs, the first with {@code batches}, and aborts them at a random step. Each
   * task then rolls back or is replaced by its standby. The last epoch must have run at this
   * parallelism.
   */
  void recoverTasks(List<Batch> batches) {
    programs.forEach(program -> program.createSavepoint(epoch));
    int stepLimit = random.nextInt(1 << random.nextInt(12));
    for (int count = 1;
        count <= 2
            && runSteps(
                epoch + count,
                timeMicros + count * RandomPlans.SECOND,
                count == 1 ? batches : List.of(),
                stepLimit,
                () -> {});
        count++) {
      programs.forEach(TaskProgram::takeDelta);
      programs.forEach(program -> program.createSavepoint(epoch));
    }
    queues.forEach(inputs -> inputs.forEach(ArrayDeque::clear));
    for (int task = 0; task < programs.size(); task++) {
      if (task == standbys.size()) {
        standbys.add(createStandby(task));
      }
      TaskProgram program = programs.get(task);
      if (random.nextBoolean()) {
        program = standbys.set(task, createStandby(task));
      }
      program = requireNonNull(program.createSuccessor(epoch, new Output()));
      while (!program.finishRestore(epoch, timeMicros)) {
        // A further reset supersedes the restore.
        if (random.nextInt(32) == 0) {
          program = requireNonNull(program.createSuccessor(epoch, new Output()));
        }
      }
      programs.set(task, program);
    }
  }

  private TaskProgram createStandby(int task) {
    TaskProgram standby = createProgram(task, programs.size());
    advanceStandby(standby, chains.get(task), () -> {});

    return standby;
  }

  private void advanceStandby(
      TaskProgram standby, List<StateDelta.Chunk> chunks, Runnable observer) {
    for (StateDelta.Chunk chunk : chunks) {
      standby.restoreChunk(chunk.bytes());
      while (standby.runStep()) {
        observer.run();
      }
    }
    while (!standby.publishRestoredEpoch(epoch, timeMicros)) {
      observer.run();
    }
  }

  void runEpoch(long newTimeMicros, List<Batch> batches) {
    runEpoch(newTimeMicros, batches, () -> {});
  }

  /** Gives each batch to a random task of each source, and calls {@code observer} between steps. */
  void runEpoch(long newTimeMicros, List<Batch> batches, Runnable observer) {
    epoch++;
    timeMicros = newTimeMicros;
    runSteps(epoch, timeMicros, batches, Integer.MAX_VALUE, observer);
    deltaBytes = 0;
    List<List<StateDelta.Chunk>> deltas = new ArrayList<>();
    for (int task = 0; task < programs.size(); task++) {
      StateDelta delta = programs.get(task).takeDelta();
      deltaBytes += delta.countBytes();
      List<StateDelta.Chunk> chain = chains.get(task);
      chain.addAll(delta.chunks());
      chain.subList(0, chain.size() - (int) delta.chainLength()).clear();
      reportedChainBytes = programs.get(task).getChainBytes();
      if (!standbys.isEmpty()) {
        advanceStandby(standbys.get(task), delta.chunks(), observer);
      }
      deltas.add(delta.chunks());
    }
    advancePreparedTasks(deltas);
  }

  /** Returns whether the epoch completed within {@code stepLimit} steps. */
  private boolean runSteps(
      long newEpoch, long epochTimeMicros, List<Batch> batches, int stepLimit, Runnable observer) {
    for (int source = 0; source < plan.sources().size(); source++) {
      for (Batch batch : batches) {
        queues.get(random.nextInt(queues.size())).get(source).add(batch);
      }
    }
    barrierCounts = new int[programs.getFirst().getExchangeCount()];
    boolean[][] isFinished = new boolean[programs.size()][queues.getFirst().size()];
    programs.forEach(program -> program.beginEpoch(newEpoch, epochTimeMicros));
    for (int idleCount = 0, step = 0;
        !programs.stream().allMatch(TaskProgram::isEpochComplete);
        idleCount++) {
      if (step++ == stepLimit) {
        return false;
      }
      assertTrue(idleCount < 10_000, "the tasks make no progress");
      int task = random.nextInt(programs.size());
      deliverInput(task, isFinished[task]);
      idleCount = programs.get(task).runStep() ? 0 : idleCount;
      observer.run();
    }
    return true;
  }

  private void deliverInput(int task, boolean[] isFinished) {
    TaskProgram program = programs.get(task);
    for (int input = 0; input < isFinished.length; input++) {
      ArrayDeque<Batch> queue = queues.get(task).get(input);
      int exchange = input - plan.sources().size();
      if (isFinished[input] || !program.canAcceptInput(input) || random.nextBoolean()) {
        continue;
      }
      if (!queue.isEmpty()) {
        program.addInput(input, queue.removeFirst());
      } else if (exchange < 0 || barrierCounts[exchange] == programs.size()) {
        program.finishInput(input);
        isFinished[input] = true;
      }
    }
  }

  private final class Output implements TaskProgram.ExchangeOutput {
    @Override
    public boolean hasCapacity(int exchangeIndex) {
      return queues.stream()
          .allMatch(
              inputs ->
                  inputs.get(plan.sources().size() + exchangeIndex).size() < EXCHANGE_CAPACITY);
    }

    @Override
    public void sendBatch(int exchangeIndex, int targetTask, Batch batch) {
      queues
          .get(targetTask)
          .get(plan.sources().size() + exchangeIndex)
          .add(RecordCodec.decode(Batch.class, RecordCodec.encode(Batch.class, batch)));
    }

    @Override
    public void sendBarrier(int exchangeIndex) {
      barrierCounts[exchangeIndex]++;
    }
  }
}
