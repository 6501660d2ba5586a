package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import org.jspecify.annotations.Nullable;

/** Yields the rows of {@code before} as retractions, and then the rows of {@code after}. */
final class ChangeCursor implements ResultStore.Cursor {
  private final ResultStore.Cursor before;
  private final ResultStore.Cursor after;
  private boolean areRetractionsRead;

  ChangeCursor(ResultStore.Cursor before, ResultStore.Cursor after) {
    this.before = before;
    this.after = after;
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch retracted = areRetractionsRead ? null : before.readBatch();
    areRetractionsRead = retracted == null;
    return retracted == null ? after.readBatch() : retracted.negateWeights();
  }

  @Override
  public void close() {
    before.close();
    after.close();
  }
}
