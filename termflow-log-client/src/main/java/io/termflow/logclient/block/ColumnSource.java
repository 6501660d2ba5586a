package io.termflow.logclient.block;

import io.termflow.core.codec.EncodedVector;
import org.jspecify.annotations.Nullable;

/** Rows whose columns can be gathered: a block, or a subset of its rows. Thread-safe. */
public sealed interface ColumnSource permits Block, BlockSubset, SortedBlock.RowRange {
  int getRowCount();

  EncodedVector getColumn(int column);

  /** Returns null if every weight is 1. */
  @Nullable EncodedVector getWeights();
}
