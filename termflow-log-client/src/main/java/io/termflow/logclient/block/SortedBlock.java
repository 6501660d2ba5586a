package io.termflow.logclient.block;

import io.termflow.core.batch.Value;
import io.termflow.core.codec.EncodedVector;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a block that is sorted stably by a column with few values, so that the rows of each
 * filter {@code column = literal} are a range of it. All such filters then share one pass over each
 * column of the block. Thread-safe.
 */
final class SortedBlock {
  private final EncodedVector keyColumn;
  private final BlockSubset sortedRows;

  /** The rows of key {@code k} are {@code [keyStarts[k], keyStarts[k + 1])}. */
  private final int[] keyStarts = new int[EncodedVector.UNUSED_KEY + 3];

  private final AtomicReferenceArray<@Nullable Selection> selectionsByKey;
  private final int columnCount;

  /** {@code keyColumn} is a column of {@code block} with {@link EncodedVector#hasByteKeys}. */
  SortedBlock(Block block, EncodedVector keyColumn) {
    this.keyColumn = keyColumn;
    columnCount = block.getStored().rows().columns().size();
    int[] keys = keyColumn.readKeys();
    for (int key : keys) {
      keyStarts[key + 2]++;
    }
    int keyCount = 0;
    for (int key = 0; key <= EncodedVector.UNUSED_KEY; key++) {
      keyCount = keyStarts[key + 2] == 0 ? keyCount : key + 1;
      keyStarts[key + 2] += keyStarts[key + 1];
    }
    int[] rows = new int[keys.length];
    for (int row = 0; row < keys.length; row++) {
      rows[keyStarts[keys[row] + 1]++] = row;
    }
    sortedRows = new BlockSubset(block, rows);
    selectionsByKey = new AtomicReferenceArray<>(keyCount);
  }

  /** Returns the rows whose column has the physical {@code value}, or null if they are no range. */
  @Nullable Selection selectRows(Value value) {
    int key = keyColumn.findKey(value);
    if (key < 0) {
      return null;
    }
    if (key >= selectionsByKey.length()) {
      return new Selection(sortedRows, new int[0]);
    }
    Selection selection = selectionsByKey.get(key);
    if (selection == null) {
      selection =
          new Selection(new RowRange(keyStarts[key], keyStarts[key + 1] - keyStarts[key]), null);
      selectionsByKey.set(key, selection);
    }
    return selection;
  }

  final class RowRange implements ColumnSource {
    private final int startRow;
    private final int rowCount;
    private final AtomicReferenceArray<@Nullable EncodedVector> columns =
        new AtomicReferenceArray<>(columnCount);

    RowRange(int startRow, int rowCount) {
      this.startRow = startRow;
      this.rowCount = rowCount;
    }

    @Override
    public int getRowCount() {
      return rowCount;
    }

    @Override
    public EncodedVector getColumn(int column) {
      EncodedVector vector = columns.get(column);
      if (vector == null) {
        vector = sortedRows.getColumn(column).sliceRows(startRow, rowCount);
        columns.set(column, vector);
      }
      return vector;
    }

    @Override
    public @Nullable EncodedVector getWeights() {
      EncodedVector weights = sortedRows.getWeights();
      return weights == null ? null : weights.sliceRows(startRow, rowCount);
    }
  }
}
