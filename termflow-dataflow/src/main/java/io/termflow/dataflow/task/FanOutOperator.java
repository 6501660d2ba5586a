package io.termflow.dataflow.task;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.operator.Operator;
import java.util.ArrayList;
import java.util.List;

/** Passes the output of one operator to several consumers, at the pace of the slowest. */
final class FanOutOperator implements Operator {
  private record Consumer(BatchQueue queue, int columnCount) {}

  private final List<Consumer> consumers = new ArrayList<>();
  private final BatchQueue input;

  FanOutOperator(BatchQueue input) {
    this.input = input;
  }

  /** Returns a new queue, which receives the first {@code columnCount} columns. */
  BatchQueue addConsumer(int columnCount) {
    BatchQueue queue = new BatchQueue();
    queue.sourceExchanges.or(input.sourceExchanges);
    consumers.add(new Consumer(queue, columnCount));
    return queue;
  }

  @Override
  public void beginEpoch(long epoch, long timeMicros) {
    consumers.forEach(consumer -> consumer.queue.isFinished = false);
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    consumers.forEach(
        consumer ->
            consumer.queue.batches.add(Batches.selectFirstColumns(batch, consumer.columnCount)));
  }

  @Override
  public void finishInputs() {
    consumers.forEach(consumer -> consumer.queue.isFinished = true);
  }

  @Override
  public boolean isBlocked() {
    for (Consumer consumer : consumers) {
      if (!consumer.queue.batches.isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
