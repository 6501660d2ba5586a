package io.termflow.peer.connector;

import io.termflow.peer.events.Counters;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.table.data.RowData;

/** Discards rows, and publishes their number at each checkpoint. Replayed rows count again. */
record CountingSink(String directory, int counterGroup) implements Sink<RowData> {
  @Override
  public SinkWriter<RowData> createWriter(WriterInitContext context) {
    Counters counters = Counters.open(directory);
    int task = context.getTaskInfo().getIndexOfThisSubtask();
    return new SinkWriter<>() {
      private long rowCount = counters.getValue(counterGroup, task);

      @Override
      public void write(RowData row, Context rowContext) {
        rowCount++;
      }

      @Override
      public void flush(boolean isEndOfInput) {
        counters.setValue(counterGroup, task, rowCount);
      }

      @Override
      public void close() {}
    };
  }
}
