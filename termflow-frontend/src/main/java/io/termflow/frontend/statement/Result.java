package io.termflow.frontend.statement;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.read.ResultRows;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a statement. The receiver closes it once the rows are sent.
 *
 * @param commandTag empty for an empty statement; {@link #SELECT_TAG} lacks its row count
 * @param columns null if the statement returns no rows
 * @param deferredTag for a statement whose outcome is not known yet, replaces {@code commandTag};
 *     it throws the statement's error
 */
public record Result(
    String commandTag,
    @Nullable List<ResultColumn> columns,
    ResultRows rows,
    MemoryPool.@Nullable Reservation memory,
    @Nullable Supplier<String> deferredTag)
    implements AutoCloseable {
  public static final String SELECT_TAG = "SELECT";

  public Result(
      String commandTag,
      @Nullable List<ResultColumn> columns,
      ResultRows rows,
      MemoryPool.@Nullable Reservation memory) {
    this(commandTag, columns, rows, memory, null);
  }

  public Result withDeferredTag(Supplier<String> tag) {
    return new Result(commandTag, columns, rows, memory, tag);
  }

  public static Result fromTag(String commandTag) {
    return new Result(commandTag, null, ResultRows.NONE, null);
  }

  public static Result fromRows(
      String commandTag, List<ResultColumn> columns, List<List<Value>> rows) {
    return new Result(
        commandTag,
        columns,
        new ResultRows(
            List.of(Batch.fromRows(columns.stream().map(ResultColumn::type).toList(), rows))),
        null);
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.close();
    }
  }
}
