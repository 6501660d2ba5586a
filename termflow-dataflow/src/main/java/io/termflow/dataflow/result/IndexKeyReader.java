package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.index.KeyEncoder;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.UndoLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the index keys that rows of a result have at a version. */
final class IndexKeyReader {
  private interface Visitor {
    /** {@code positions} are those of {@code storeRows} among the requested rows. */
    void visitRows(RowStore store, int[] storeRows, int[] positions, int count);
  }

  private final ResultTable result;
  private final List<SortKey> keys;
  private final List<Integer> readerColumns = new ArrayList<>();
  private final List<DataType> types = new ArrayList<>();
  private final KeyEncoder encoder = new KeyEncoder();

  IndexKeyReader(ResultTable result, List<SortKey> keys) {
    this.result = result;
    this.keys = keys;
    for (SortKey key : keys) {
      readerColumns.add(result.readerColumns().get(key.column()));
      types.add(result.types().get(key.column()));
    }
  }

  /** Returns the key of each of {@code rows}, or null for one that {@code version} lacks. */
  long[] @Nullable [] readKeys(int[] rows, long version) {
    long[] @Nullable [] rowKeys = new long[rows.length][];
    visitRows(
        rows,
        version,
        result.validRows(),
        (store, storeRows, positions, count) -> {
          Batch columns = result.reader().readRows(readerColumns, store, storeRows, count);
          for (int index = 0; index < count; index++) {
            encodeRow(columns, index, keys.size());
            rowKeys[positions[index]] = encoder.getKey();
          }
        });
    return rowKeys;
  }

  /** Returns for each of {@code rows} whether it passes {@code filter} at {@code version}. */
  boolean[] testRows(int[] rows, long version, ResultTable.RowFilter filter) {
    boolean[] isSelected = new boolean[rows.length];
    visitRows(
        rows,
        version,
        filter,
        (_, _, positions, count) -> {
          for (int index = 0; index < count; index++) {
            isSelected[positions[index]] = true;
          }
        });
    return isSelected;
  }

  private void visitRows(int[] rows, long version, ResultTable.RowFilter filter, Visitor visitor) {
    UndoLog undoLog = result.table().getUndoLog();
    int[] tableRows = new int[rows.length];
    int[] tablePositions = new int[rows.length];
    int[] imageRows = new int[rows.length];
    int[] imagePositions = new int[rows.length];
    result.table().prefetchRows(rows, rows.length);
    for (int position = 0; position < rows.length; ) {
      GatherLimit limit = new GatherLimit(result.table());
      int tableCount = 0;
      int imageCount = 0;
      for (; position < rows.length && !limit.isReached(); position++) {
        int image = undoLog.findVersion(rows[position], version);
        if (image == UndoLog.CURRENT) {
          tableRows[tableCount] = rows[position];
          tablePositions[tableCount++] = position;
          limit.addRow(result.table(), rows[position]);
        } else if (image != UndoLog.ABSENT) {
          imageRows[imageCount] = image;
          imagePositions[imageCount++] = position;
          limit.addRow(undoLog.getImages(), image);
        }
      }
      visitStore(result.table(), tableRows, tablePositions, tableCount, filter, visitor);
      visitStore(undoLog.getImages(), imageRows, imagePositions, imageCount, filter, visitor);
    }
  }

  /**
   * Returns an encoder with the first {@code keyCount} columns of a row that {@code version} has.
   */
  KeyEncoder encodePrefix(int row, long version, int keyCount) {
    UndoLog undoLog = result.table().getUndoLog();
    int image = undoLog.findVersion(row, version);
    Batch columns =
        image == UndoLog.CURRENT
            ? result.reader().readRows(readerColumns, result.table(), new int[] {row}, 1)
            : result.reader().readRows(readerColumns, undoLog.getImages(), new int[] {image}, 1);
    encodeRow(columns, 0, keyCount);
    return encoder;
  }

  private static void visitStore(
      RowStore store,
      int[] storeRows,
      int[] positions,
      int count,
      ResultTable.RowFilter filter,
      Visitor visitor) {
    int[] retainedRows = Arrays.copyOf(storeRows, count);
    int retainedCount = count == 0 ? 0 : filter.retainRows(store, retainedRows, count);
    for (int index = 0, retained = 0; retained < retainedCount; index++) {
      if (storeRows[index] == retainedRows[retained]) {
        positions[retained++] = positions[index];
      }
    }
    if (retainedCount > 0) {
      visitor.visitRows(store, retainedRows, positions, retainedCount);
    }
  }

  private void encodeRow(Batch columns, int row, int keyCount) {
    encoder.clearKey();
    for (int key = 0; key < keyCount; key++) {
      encoder.appendColumn(keys.get(key), types.get(key), columns.getColumn(key), row);
    }
  }
}
