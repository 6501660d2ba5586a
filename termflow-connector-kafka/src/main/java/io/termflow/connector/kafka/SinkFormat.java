package io.termflow.connector.kafka;

import io.termflow.connector.sink.RowChanges;
import io.termflow.connector.sink.SinkWriter;
import io.termflow.core.batch.Batch;

/** Encodes the keys and values of a sink's records, on one thread. */
interface SinkFormat {
  /** {@code keys} has only the key columns. */
  byte[] encodeKey(Batch keys, int row);

  byte[] encodeRow(Batch rows, int row);

  /** Returns Debezium's envelope, with its {@code op}. */
  byte[] encodeEvent(RowChanges changes, int row, String operation, SinkWriter.Origin origin);
}
