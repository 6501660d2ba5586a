package io.termflow.frontend.wire;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.read.ResultRows;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.statement.PreparedStatement;
import io.termflow.frontend.statement.RawParameter;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.ResultColumn;
import io.termflow.frontend.write.UnknownOutcomes;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters. It runs once, and its rows can be fetched in parts. */
final class Portal implements AutoCloseable {
  /** What the encoding of rows depends on, besides their types. */
  private record Encoding(FormatCodes formats, ZoneId zone) {}

  private final Session session;
  private final PreparedStatement statement;
  private final List<RawParameter> parameters;
  private final FormatCodes resultFormats;
  private final MemoryPool.Reservation parameterMemory;
  private @Nullable Result result;

  /** Null before the first row is sent. */
  private @Nullable BatchSource source;

  /** The batch that has the next row to send; null if there is none. */
  private @Nullable Batch batch;

  private int nextRow;
  private boolean hasStarted;
  private boolean isResultFixed;
  private long savepointCount;

  Portal(
      Session session,
      PreparedStatement statement,
      List<RawParameter> parameters,
      FormatCodes resultFormats) {
    this.session = session;
    this.statement = statement;
    this.parameters = parameters;
    this.resultFormats = resultFormats;
    savepointCount = session.getSavepointCount();
    long parameterBytes = 0;
    for (RawParameter parameter : parameters) {
      byte[] value = parameter.bytes();
      parameterBytes += value == null ? 0 : value.length;
    }
    parameterMemory = session.createReservation();
    parameterMemory.reserveBytes(2 * parameterBytes);
  }

  boolean returnsRows() {
    return statement.returnsRows();
  }

  /**
   * A query runs now, so that one check of the catalog version covers its description and its rows.
   */
  void sendDescription(MessageWriter writer) {
    writer.sendRowDescription(
        statement.hasReturning() || statement.isFetch()
            ? session.describeStatement(statement)
            : returnsRows() ? computeResult(true).columns() : null,
        resultFormats);
  }

  boolean isPendingQuery() {
    return result == null && statement.isQuery();
  }

  /** Runs a query before its Execute, which then sends the rows. */
  void runQuery() {
    computeResult(false);
  }

  /**
   * Precedes another portal's statement. Returns true the first time that this portal has computed
   * a result for a later Execute, where running it again could give other rows.
   */
  boolean tryFixResult() {
    if (result == null || hasStarted || isResultFixed) {
      return false;
    }
    isResultFixed = true;
    return true;
  }

  boolean isResultFixed() {
    return isResultFixed;
  }

  /** Runs the statement, or continues it. {@link #sendResult} follows. */
  void startStatement() {
    if (result != null && result.columns() == null) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal has already run");
    }
    computeResult(false);
    hasStarted = true;
  }

  /**
   * Returns whether a new portal would produce all of the output that the next execution of this
   * one does, or that output can be kept because {@link #isResultFixed}.
   */
  boolean isRepeatable() {
    return !hasStarted && !statement.readsClientData() && !statement.changesCursor();
  }

  /** The result does not retain this portal's rows. */
  Supplier<Portal> createFactory() {
    return createFactory(session, statement, parameters, resultFormats);
  }

  private static Supplier<Portal> createFactory(
      Session session,
      PreparedStatement statement,
      List<RawParameter> parameters,
      FormatCodes resultFormats) {
    return () -> new Portal(session, statement, parameters, resultFormats);
  }

  long getParameterBytes() {
    return parameterMemory.getReservedBytes();
  }

  /**
   * Returns how many savepoints the session had created when this portal was bound, or when it ran.
   */
  long getSavepointCount() {
    return savepointCount;
  }

  boolean isWrite() {
    return statement.isWrite();
  }

  boolean hasDeferredTag() {
    return result != null && result.deferredTag() != null;
  }

  boolean isSuspended() {
    return batch != null;
  }

  /**
   * Sends up to {@code maxRowCount} rows, or all if that is not positive. If the result has a
   * deferred tag, this returns it instead of sending CommandComplete.
   */
  @Nullable Supplier<String> sendResult(MessageWriter writer, int maxRowCount) {
    Result current = requireNonNull(result);
    Supplier<String> deferredTag = current.deferredTag();
    if (deferredTag != null
        && current.columns() != null
        && maxRowCount > 0
        && current.rows().getRowCount() > maxRowCount) {
      // A suspended portal has no CommandComplete, in whose place an error could be reported.
      var _ = deferredTag.get();
    }
    String tag = current.commandTag();
    if (current.columns() != null) {
      long rowCount;
      try {
        rowCount =
            sendRows(
                writer,
                current.columns(),
                current.rows(),
                maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE);
      } catch (TermflowException failure) {
        throw statement.hasReturning()
                && !session.isInBlock()
                && !session.getTransaction().hasWrites()
                && !(failure instanceof FatalException)
            ? UnknownOutcomes.createError(
                "the write was applied, but its result cannot be sent", failure)
            : failure;
      }
      if (batch != null) {
        writer.sendEmptyMessage('s');
        return null;
      }
      tag = tag.equals(Result.SELECT_TAG) ? tag + " " + rowCount : tag;
      result = new Result(current.commandTag(), current.columns(), ResultRows.NONE, null);
      current.close();
    }
    if (deferredTag != null) {
      return deferredTag;
    }
    if (tag.isEmpty()) {
      writer.sendEmptyMessage('I');
    } else {
      writer.sendCommandComplete(tag);
    }
    return null;
  }

  private Result computeResult(boolean isDescribing) {
    if (result == null) {
      result = session.executeStatement(statement, parameters, isDescribing);
      savepointCount = session.getSavepointCount();
    } else {
      session.resumeStatement(statement);
    }
    return result;
  }

  private long sendRows(
      MessageWriter writer, List<ResultColumn> columns, ResultRows resultRows, long maxRowCount) {
    resultFormats.checkCount(columns.size(), "result columns");
    if (source == null) {
      if (resultRows.isCached() && resultRows.getRowCount() <= maxRowCount) {
        writer.sendMessages(
            resultRows.getEncoding(
                new Encoding(resultFormats, session.getZone()),
                () -> encodeRows(columns, resultRows.getBatches())));
        return resultRows.getRowCount();
      }
      source = resultRows.openSource();
      batch = source.readBatch();
    }
    List<ValueFormat> valueFormats = createFormats(columns);
    long rowCount = 0;
    for (; batch != null; batch = source.readBatch()) {
      // The write of a statement with RETURNING can no longer be canceled.
      if (!statement.hasReturning()) {
        session.getCancellation().throwIfCanceled();
      }
      for (; nextRow < batch.rowCount(); nextRow++) {
        if (rowCount == maxRowCount) {
          return rowCount;
        }
        writer.sendDataRow(batch, nextRow, valueFormats, resultFormats);
        rowCount++;
      }
      nextRow = 0;
    }
    // This releases the rows, although the portal stays open.
    source = null;
    return rowCount;
  }

  private byte[] encodeRows(List<ResultColumn> columns, List<Batch> rows) {
    List<ValueFormat> valueFormats = createFormats(columns);
    ByteWriter output = new ByteWriter(256);
    for (Batch part : rows) {
      for (int row = 0; row < part.rowCount(); row++) {
        MessageWriter.writeDataRow(part, row, valueFormats, resultFormats, output);
      }
    }
    return output.toByteArray();
  }

  private List<ValueFormat> createFormats(List<ResultColumn> columns) {
    List<ValueFormat> formats = new ArrayList<>(columns.size());
    for (ResultColumn column : columns) {
      formats.add(ValueFormat.create(column.type(), session.getZone()));
    }
    return formats;
  }

  @Override
  public void close() {
    parameterMemory.close();
    if (result != null) {
      result.close();
    }
  }
}
