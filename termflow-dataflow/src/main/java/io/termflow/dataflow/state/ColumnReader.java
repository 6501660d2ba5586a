package io.termflow.dataflow.state;

import io.termflow.core.batch.Vector;
import java.util.List;

/** Reads output column {@code i} from the table's column {@code tableColumns[i]}. */
public record ColumnReader(List<Integer> tableColumns, int weightColumn) implements RowReader {
  @Override
  public Vector readColumn(int column, RowStore store, int[] rows, int count) {
    return store.gatherColumn(tableColumns.get(column), rows, count);
  }

  @Override
  public boolean hasSameValue(
      int column, RowStore store, int row, RowStore otherStore, int otherRow) {
    return store.hasSameValue(row, tableColumns.get(column), otherStore, otherRow);
  }

  @Override
  public int getWeightColumn() {
    return weightColumn;
  }
}
