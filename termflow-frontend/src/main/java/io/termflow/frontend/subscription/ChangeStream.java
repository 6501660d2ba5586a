package io.termflow.frontend.subscription;

import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteWriter;

/** The protocol in which a subscriber receives changes. Any method but the encoder can block. */
public interface ChangeStream {
  /**
   * Returns a value that is equal for two streams of one selection if a {@link RowWriter} appends
   * the same bytes in both, once each has finished an epoch.
   */
  Object getFormatKey();

  /** Precedes all other output. An earlier error can still refuse the request. */
  void beginStream();

  /** Returns the encoder of {@code rows}, which belong to the client's epoch {@code epoch}. */
  RowWriter createRowWriter(long epoch, Batch rows);

  /** Encodes the rows of one batch. */
  interface RowWriter {
    void writeRow(int row, ByteWriter output);
  }

  /** Sends the first {@code length} bytes of {@code rows}, which are whole encoded rows. */
  void sendRows(byte[] rows, int length);

  void finishEpoch(long epoch);

  /** Tells the client that the stream is open although no epoch has arrived. */
  void sendHeartbeat();

  void flush();
}
