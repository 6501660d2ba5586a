package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.read.ResultRows;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.ResultColumn;
import io.termflow.sql.ast.UtilityStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The result of DECLARE, and the position of its next row. It moves only forward. */
final class Cursor implements AutoCloseable {
  private final String name;
  private final Result result;
  private final BatchSource source;

  /** The batch that has the next row, unless {@link #nextRow} is at its end. */
  private @Nullable Batch batch;

  private int nextRow;

  /** As in PostgreSQL: 0 before the first row, and the row count plus 1 after the last. */
  private long position;

  private boolean isAfterLastRow;

  Cursor(String name, Result result) {
    this.name = name;
    this.result = result;
    source = result.rows().openSource();
  }

  List<ResultColumn> getColumns() {
    return Objects.requireNonNull(result.columns());
  }

  /** Runs FETCH or MOVE. {@code memory} accounts for the returned rows. */
  Result fetchRows(
      UtilityStatement.FetchCursor fetch,
      MemoryPool.Reservation memory,
      Cancellation cancellation) {
    long count = fetch.count();
    boolean isAbsolute = fetch.mode() == UtilityStatement.FetchMode.ABSOLUTE;
    long distance = isAbsolute ? count - position : count;
    if (count < 0
        || distance < 0
        || (distance == 0 && position > 0 && !fetch.isMove() && (isAbsolute || !isAfterLastRow))) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cursor \"" + name + "\" can only scan forward");
    }
    if (distance == 0 && fetch.isMove()) {
      return Result.fromTag(position > 0 && !isAfterLastRow ? "MOVE 1" : "MOVE 0");
    }
    if (fetch.mode() != UtilityStatement.FetchMode.FORWARD && distance > 1) {
      readRows(distance - 1, _ -> {}, cancellation);
      distance = 1;
    }
    if (fetch.isMove()) {
      return Result.fromTag("MOVE " + readRows(distance, _ -> {}, cancellation));
    }
    List<Batch> rows = new ArrayList<>();
    long rowCount =
        readRows(
            distance,
            part -> {
              // The cursor's own reservation covers a result that is buffered whole.
              memory.reserveBytes(result.rows().hasRemainder() ? part.estimateBytes() : 0);
              rows.add(part);
            },
            cancellation);
    return new Result("FETCH " + rowCount, getColumns(), new ResultRows(rows), memory);
  }

  /** Passes up to {@code maxRowCount} rows to {@code consumer}, and returns their number. */
  private long readRows(long maxRowCount, Consumer<Batch> consumer, Cancellation cancellation) {
    long rowCount = 0;
    while (rowCount < maxRowCount && !isAfterLastRow) {
      cancellation.throwIfCanceled();
      if (batch == null || nextRow == batch.rowCount()) {
        batch = source.readBatch();
        nextRow = 0;
        isAfterLastRow = batch == null;
        position += isAfterLastRow ? 1 : 0;
      } else {
        int partCount = (int) Math.min(maxRowCount - rowCount, batch.rowCount() - nextRow);
        consumer.accept(batch.slice(nextRow, nextRow + partCount));
        nextRow += partCount;
        rowCount += partCount;
        position += partCount;
      }
    }
    return rowCount;
  }

  @Override
  public void close() {
    result.close();
  }
}
