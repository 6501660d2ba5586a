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
}
