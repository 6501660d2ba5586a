package io.termflow.dataflow.result;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.RowReader;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The versioned table that holds a task's result. If it has chains, they index the first result
 * column.
 *
 * @param types the types of the result columns
 * @param readerColumns for each result column, the column of {@code reader}
 * @param keyColumns for each column of the table's unique key, the column of {@code reader}
 * @param canHideRows false while {@code validRows} retains every row
 */
public record ResultTable(
    StateTable table,
    RowReader reader,
    List<DataType> types,
    List<Integer> readerColumns,
    List<Integer> keyColumns,
    RowFilter validRows,
    BooleanSupplier canHideRows) {
  /** Selects rows; {@code validRows} hides those whose output cannot be computed. */
  public interface RowFilter {
    /** Compacts {@code rows[0..count)}, and returns the number that remain. */
    int retainRows(RowStore store, int[] rows, int count);
  }
}
