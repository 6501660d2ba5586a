package io.termflow.log.merge;

import io.termflow.core.batch.Value;
import org.jspecify.annotations.Nullable;

/**
 * Rows in the SQL order of their primary key, in which NULL precedes every value. Only the key
 * columns of a probe count. No array that is passed or returned may be changed afterwards.
 */
public interface SortedRows {
  long getRowCount();

  Value @Nullable [] findRow(Value[] probe);

  /** Returns the first row above {@code probe}, or the first of all if that is null. */
  Value @Nullable [] findRowAfter(Value @Nullable [] probe);

  /** Adds {@code row}, or replaces the row with its key. */
  void putRow(Value[] row);

  /** Does nothing if there is no such row. */
  void removeRow(Value[] probe);
}
