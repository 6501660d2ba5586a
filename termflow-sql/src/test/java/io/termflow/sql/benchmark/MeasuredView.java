package io.termflow.sql.benchmark;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.core.codec.BatchCodec;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.protocol.model.Relation;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs the tasks of one view on the calling thread, and records what they cost. */
final class MeasuredView {
  final Relation.View view;
  long inputRowCount;
  long cpuNanos;
  long exchangeBytes;
  long deltaBytes;
  private final List<TaskProgram> programs = new ArrayList<>();
  private final List<List<byte[]>> chains = new ArrayList<>();
  private final List<List<ArrayDeque<Batch>>> queues = new ArrayList<>();
  private final ByteWriter encoded = new ByteWriter(1024);
  private final int sourceCount;
  private int[] barrierCounts = new int[0];

  MeasuredView(Relation.View view, int taskCount) {
    this.view = view;
    sourceCount = view.plan().sources().size();
    for (int task = 0; task < taskCount; task++) {
      programs.add(restoreTask(task, taskCount, List.of(), 0));
      chains.add(new ArrayList<>());
      queues.add(
          Stream.generate(ArrayDeque<Batch>::new)
              .limit(sourceCount + programs.getFirst().getExchangeCount())
              .toList());
    }
  }

  static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  void resetCounters() {
    inputRowCount = cpuNanos = exchangeBytes = deltaBytes = 0;
  }

  void runEpoch(
      long epoch, long timeMicros, Map<DataflowPlan.Source, List<Batch>> batchesBySource) {
    for (int source = 0; source < sourceCount; source++) {
      int task = (int) epoch;
      for (Batch batch : requireNonNull(batchesBySource.get(view.plan().sources().get(source)))) {
        queues.get(task++ % queues.size()).get(source).add(batch);
        inputRowCount += batch.rowCount();
      }
    }
    long startNanos = getCpuNanos();
    barrierCounts = new int[programs.getFirst().getExchangeCount()];
    programs.forEach(program -> program.beginEpoch(epoch, timeMicros));
    while (!programs.stream().allMatch(TaskProgram::isEpochComplete)) {
      for (int task = 0; task < programs.size(); task++) {
        deliverInput(programs.get(task), queues.get(task));
        programs.get(task).runStep();
      }
    }
    for (int task = 0; task < programs.size(); task++) {
      StateDelta delta = programs.get(task).takeDelta();
      programs.get(task).getResult().releaseEpochsBefore(epoch - 2);
      List<byte[]> chain = chains.get(task);
      for (StateDelta.Chunk chunk : delta.chunks()) {
        chain.add(chunk.bytes());
        deltaBytes += chunk.bytes().length;
      }
      chain.subList(0, chain.size() - (int) delta.chainLength()).clear();
    }
    cpuNanos += getCpuNanos() - startNanos;
  }

  long getStateBytes() {
    return programs.stream().mapToLong(TaskProgram::getStateBytes).sum();
  }

  long getChainBytes() {
    return chains.stream().flatMap(List::stream).mapToLong(chunk -> chunk.length).sum();
  }

  /** Returns the CPU time of restoring task 0. */
  long measureRestore(long epoch) {
    long startNanos = getCpuNanos();
    restoreTask(0, programs.size(), chains.getFirst(), epoch);
    return getCpuNanos() - startNanos;
  }

  /** Returns the CPU time of reading the first 100 rows in the order of the first two columns. */
  long measureTopRead(long epoch) {
    List<Integer> columns = ColumnLists.createRange(view.columns().size());
    ScanSpec scan =
        new ScanSpec(
            columns,
            null,
            columns.stream().limit(2).map(column -> new SortKey(column, false, false)).toList(),
            100,
            "UTC");
    long startNanos = getCpuNanos();
    for (TaskProgram program : programs) {
      try (ResultStore.Cursor cursor = program.getResult().openCursor(epoch, scan)) {
        for (boolean hasMore = true; hasMore; ) {
          hasMore = cursor.readBatch() != null;
        }
      }
    }
    return getCpuNanos() - startNanos;
  }

  private TaskProgram restoreTask(int task, int taskCount, List<byte[]> chain, long epoch) {
    TaskProgram program =
        new TaskPrograms().createProgram(view.plan(), task, taskCount, new Output(task));
    chain.forEach(chunk -> program.restoreChunk(chunk));
    for (boolean isRestored = false; !isRestored; ) {
      isRestored = program.finishRestore(epoch, 0);
    }
    return program;
  }

  private void deliverInput(TaskProgram program, List<ArrayDeque<Batch>> inputs) {
    for (int input = 0; input < inputs.size(); input++) {
      if (!program.canAcceptInput(input)) {
        continue;
      }
      if (!inputs.get(input).isEmpty()) {
        program.addInput(input, inputs.get(input).removeFirst());
      } else if (input < sourceCount || barrierCounts[input - sourceCount] == programs.size()) {
        program.finishInput(input);
      }
    }
  }

  /** Encodes and decodes the batches that leave a task, as a channel does. */
  private final class Output implements TaskProgram.ExchangeOutput {
    private final int task;

    Output(int task) {
      this.task = task;
    }

    @Override
    public boolean hasCapacity(int exchangeIndex) {
      return queues.get(task).get(sourceCount + exchangeIndex).size() < 4;
    }

    @Override
    public void sendBatch(int exchangeIndex, int targetTask, Batch batch) {
      Batch received = batch;
      if (targetTask != task) {
        encoded.truncate(0);
        BatchCodec.writeBatch(encoded, batch);
        exchangeBytes += encoded.getLength();
        received = BatchCodec.readBatch(new ByteReader(encoded.getBuffer()));
      }
      queues.get(targetTask).get(sourceCount + exchangeIndex).add(received);
    }

    @Override
    public void sendBarrier(int exchangeIndex) {
      barrierCounts[exchangeIndex]++;
    }
  }
}
