package io.termflow.logclient.block;

import org.jspecify.annotations.Nullable;

/**
 * The rows of a block that satisfy a filter.
 *
 * @param source the block, or a subset of it
 * @param rows ascending indexes into {@code source}; null for all of its rows
 */
public record Selection(ColumnSource source, int @Nullable [] rows) {
  public int getRowCount() {
    return rows == null ? source.getRowCount() : rows.length;
  }
}
