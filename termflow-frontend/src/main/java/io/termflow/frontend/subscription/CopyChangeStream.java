package io.termflow.frontend.subscription;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.formats.CopyEncoder;
import io.termflow.frontend.session.Session;
import io.termflow.sql.binder.CopyOptions;
import io.termflow.sql.binder.RowSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Changes as COPY rows: the epoch, a weight, and the selected columns. A row with weight 0 ends an
 * epoch.
 */
public final class CopyChangeStream implements ChangeStream {
  private static final int PREFIX_COLUMN_COUNT = 2;

  private final Session session;
  private final CopyOptions options;
  private final CopyEncoder encoder;
  private final Batch nullRow;

  public CopyChangeStream(Session session, RowSelection selection, CopyOptions options) {
    this.session = session;
    this.options = options;
    List<DataType> types = selection.getColumnTypes();
    nullRow = Batch.fromRows(types, List.of(Collections.nCopies(types.size(), Value.NULL)));
    encoder =
        new CopyEncoder(
            Stream.concat(Stream.of("epoch", "weight"), selection.columnNames().stream()).toList(),
            Stream.concat(Stream.of(DataType.BIGINT, DataType.BIGINT), types.stream()).toList(),
            options,
            session.getZone());
  }

  @Override
  public Object getFormatKey() {
    return options;
  }

  @Override
  public void beginStream() {
    session.getTransaction().commitDeferredDrops();
    session.client.beginCopyOut(
        options.format() == CopyOptions.Format.BINARY,
        PREFIX_COLUMN_COUNT + nullRow.columns().size());
    session.client.sendCopyData(encoder::writeHeader);
  }

  @Override
  public RowWriter createRowWriter(long epoch, Batch rows) {
    long[] weights = new long[rows.rowCount()];
    Arrays.setAll(weights, rows::getWeight);
    Batch prefixed = addPrefix(epoch, weights, rows);
    return (row, output) -> {
      // The type and length of a CopyData message.
      output.writeByte('d');
      int lengthPosition = output.reserveBytes(Integer.BYTES);
      encoder.writeRow(prefixed, row, output);
      output.setInt(lengthPosition, Integer.reverseBytes(output.getLength() - lengthPosition));
    };
  }

  private static Batch addPrefix(long epoch, long[] weights, Batch rows) {
    long[] epochs = new long[rows.rowCount()];
    Arrays.fill(epochs, epoch);
    List<Vector> columns = new ArrayList<>(PREFIX_COLUMN_COUNT + rows.columns().size());
    columns.add(new LongVector(epochs, null));
    columns.add(new LongVector(weights, null));
    columns.addAll(rows.columns());
    return new Batch(rows.rowCount(), columns, null);
  }

  @Override
  public void sendRows(byte[] rows, int length) {
    session.client.sendCopyMessages(rows, length);
  }

  @Override
  public void finishEpoch(long epoch) {
    Batch endRow = addPrefix(epoch, new long[1], nullRow);
    session.client.sendCopyData(output -> encoder.writeRow(endRow, 0, output));
  }

  /** COPY has no message for it. */
  @Override
  public void sendHeartbeat() {}

  @Override
  public void flush() {
    session.client.flush();
  }
}
