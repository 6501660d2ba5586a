package io.termflow.dataflow.task;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.state.Partitioner;
import java.util.ArrayList;
import java.util.List;

/** Partitions rows among tasks, and coalesces them into full batches where an epoch has enough. */
final class ExchangeSender implements Operator {
  private static final int MIN_SENT_ROW_COUNT = Batch.TARGET_ROW_COUNT * 3 / 8;

  /** Keeps a message of large values far below the frame limit. */
  private static final long MAX_SENT_BYTES = 4 << 20;

  /** Pending rows hold no credit, so large ones are not coalesced. */
  private static final long MAX_PENDING_BYTES = 128 << 10;

  private final TaskProgram.ExchangeOutput output;
  private final int exchangeIndex;
  private final List<Integer> keys;
  private final List<List<Batch>> pendingBatches = new ArrayList<>();
  private final int[] pendingRowCounts;
  private final long[] pendingByteCounts;
  private final int[] positions = new int[Batch.TARGET_ROW_COUNT + 1];

  ExchangeSender(
      TaskProgram.ExchangeOutput output, int exchangeIndex, List<Integer> keys, int taskCount) {
    this.output = output;
    this.exchangeIndex = exchangeIndex;
    this.keys = keys;
    pendingRowCounts = new int[taskCount];
    pendingByteCounts = new long[taskCount];
    for (int task = 0; task < taskCount; task++) {
      pendingBatches.add(new ArrayList<>());
    }
  }

  @Override
  public boolean isBlocked() {
    return !output.hasCapacity(exchangeIndex);
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    if (keys.isEmpty()) {
      addBatch(0, batch);
      return;
    }
    int[] tasks = Partitioner.assignTasks(batch, keys, pendingRowCounts.length);
    for (int task = 0; task < pendingRowCounts.length; task++) {
      int count = Partitioner.selectRows(tasks, task, positions);
      if (count > 0) {
        addBatch(task, count == batch.rowCount() ? batch : batch.gather(positions, count));
      }
    }
  }

  @Override
  public void finishInputs() {
    for (int task = 0; task < pendingRowCounts.length; task++) {
      sendPendingRows(task);
    }
    output.sendBarrier(exchangeIndex);
  }

  private void addBatch(int task, Batch batch) {
    long byteCount = Batches.countValueBytes(batch);
    if (byteCount > MAX_SENT_BYTES && batch.rowCount() > 1) {
      addBatch(task, batch.slice(0, batch.rowCount() / 2));
      addBatch(task, batch.slice(batch.rowCount() / 2, batch.rowCount()));
      return;
    }
    List<Batch> pending = pendingBatches.get(task);
    // Reduced and bypassed rows can have different columns.
    if (pendingRowCounts[task] + batch.rowCount() > Batch.TARGET_ROW_COUNT
        || pendingByteCounts[task] + byteCount > MAX_SENT_BYTES
        || (!pending.isEmpty() && pending.getFirst().columns().size() != batch.columns().size())) {
      sendPendingRows(task);
    }
    pending.add(batch);
    pendingByteCounts[task] += byteCount;
    pendingRowCounts[task] += batch.rowCount();
    if (pendingRowCounts[task] >= MIN_SENT_ROW_COUNT
        || pendingByteCounts[task] >= MAX_PENDING_BYTES) {
      sendPendingRows(task);
    }
  }

  private void sendPendingRows(int task) {
    List<Batch> pending = pendingBatches.get(task);
    if (!pending.isEmpty()) {
      output.sendBatch(exchangeIndex, task, Batch.concatenate(pending));
      pending.clear();
      pendingRowCounts[task] = 0;
      pendingByteCounts[task] = 0;
    }
  }
}
