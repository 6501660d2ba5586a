package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.PageSpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The immutable columns of all rows of one writer's table. An update lacks them, but a task needs
 * them if the update moves the row to it, by changing a partition column.
 */
final class ImmutableColumns {
  private final StateTable table;
  private final int columnCount;
  private final RowSet knownRows = new RowSet();

  ImmutableColumns(TableSpec spec, PageSpace space) {
    columnCount = spec.immutableCount;
    List<DataType> types = new ArrayList<>(spec.types.subList(0, columnCount));
    // A table needs at least one column.
    types.add(TableSpec.WORD);
    table = new StateTable(new TableSpec(types), new BytesPool(space), new KeyBatch());
  }

  void storeRows(int[] writerRows, Batch rows) {
    table.reserveRowIds(writerRows[writerRows.length - 1] + 1);
    for (int column = 0; column < columnCount; column++) {
      table.scatterColumn(column, writerRows, writerRows.length, rows.getColumn(column));
    }
    Arrays.stream(writerRows).forEach(knownRows::add);
  }

  /** Returns false for a row whose insertion precedes the chain; the sweep writes it later. */
  boolean containsRow(int writerRow) {
    return knownRows.contains(writerRow);
  }

  /**
   * Returns the whole rows for {@code updates}, which has the mutable columns of {@code
   * writerRows}.
   */
  Batch completeRows(int[] writerRows, Batch updates) {
    List<Vector> columns =
        new ArrayList<>(
            table.gatherRows(columnCount, writerRows, writerRows.length, null).columns());
    columns.addAll(updates.columns());
    return new Batch(writerRows.length, columns, null);
  }

  void freePages() {
    table.freePages();
    table.pool.freePages();
  }
}
