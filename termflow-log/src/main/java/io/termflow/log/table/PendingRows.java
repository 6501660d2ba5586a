package io.termflow.log.table;

import io.termflow.core.batch.Value;
import io.termflow.log.limits.StatementMemory;
import io.termflow.log.merge.SortedRows;
import java.util.Arrays;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;

/** The rows of a table as a statement has changed them so far, without changing the table. */
final class PendingRows implements SortedRows {
  private final KeyedRows rows;
  private final StatementMemory memory;
  private final NavigableSet<Value[]> removed;
  private final NavigableSet<Value[]> added;
  private long reservedBytes;

  PendingRows(KeyedRows rows, StatementMemory memory) {
    this.rows = rows;
    this.memory = memory;
    removed = rows.createKeySet();
    added = rows.createKeySet();
  }

  RowChanges getChanges() {
    return new RowChanges(rows, removed, added);
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  @Override
  public long getRowCount() {
    return rows.getRowCount() + added.size() - removed.size();
  }

  @Override
  public Value @Nullable [] findRow(Value[] probe) {
    Value[] row = findAddedRow(probe);
    return row != null || removed.contains(probe) ? row : rows.findRow(probe);
  }

  @Override
  public Value @Nullable [] findRowAfter(Value @Nullable [] probe) {
    Value[] addedRow = probe != null ? added.higher(probe) : added.isEmpty() ? null : added.first();
    for (Value[] row = rows.findRowAfter(probe);
        row != null && (addedRow == null || rows.compareKeys(row, addedRow) < 0);
        row = rows.findRowAfter(row)) {
      if (!removed.contains(row)) {
        return row;
      }
    }
    return addedRow;
  }

  @Override
  public void putRow(Value[] row) {
    Value[] stored = removeCurrentRow(row);
    if (Arrays.equals(stored, row)) {
      removed.remove(row);
      reserveBytes(-KeyedRows.estimateBytes(row));
    } else {
      added.add(row);
      reserveBytes(KeyedRows.estimateBytes(row));
    }
  }

  @Override
  public void removeRow(Value[] probe) {
    removeCurrentRow(probe);
  }

  /** Returns the row that the table had before the statement. */
  private Value @Nullable [] removeCurrentRow(Value[] probe) {
    Value[] addedRow = findAddedRow(probe);
    if (addedRow != null) {
      added.remove(addedRow);
      reserveBytes(-KeyedRows.estimateBytes(addedRow));
    }
    Value[] stored = rows.findRow(probe);
    if (stored != null && removed.add(stored)) {
      reserveBytes(KeyedRows.estimateBytes(stored));
    }
    return stored;
  }

  private Value @Nullable [] findAddedRow(Value[] probe) {
    Value[] row = added.floor(probe);
    return row != null && rows.compareKeys(row, probe) == 0 ? row : null;
  }

  private void reserveBytes(long byteCount) {
    memory.reserveBytes(byteCount);
    reservedBytes += byteCount;
  }
}
