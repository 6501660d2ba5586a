package io.termflow.connector.sink;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Net changes of one epoch. With both batches, each row of {@code before} is replaced by the row of
 * {@code after} that has its index. Retracted rows have negative weights. In a {@code ChangeMode}
 * with a unique key, a key occurs once per epoch.
 */
public record RowChanges(@Nullable Batch before, @Nullable Batch after) {
  /** Returns {@code after}, or {@code before} for deletions. */
  public Batch getLatestRows() {
    return requireNonNull(after == null ? before : after);
  }

  public long estimateBytes() {
    return (before == null ? 0 : before.estimateBytes())
        + (after == null ? 0 : after.estimateBytes());
  }

  /** Returns the changes {@code [startRow, endRow)}. */
  public RowChanges sliceRows(int startRow, int endRow) {
    return new RowChanges(
        before == null ? null : before.slice(startRow, endRow),
        after == null ? null : after.slice(startRow, endRow));
  }
}
