package io.termflow.frontend.write;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The primary key values of rows for which a {@link KeyIndex} does not fit in memory. They are
 * sorted at the first lookup, into one of the copies that are reserved for written rows.
 */
final class SortedKeys {
  /** Bounds the temporary memory of a sort. */
  private static final int RUN_ROW_COUNT = 1 << 19;

  private final List<Integer> keyColumns;
  private final List<ValueOrder> orders;
  private final List<Batch> rows;
  private @Nullable List<Batch> sortedRuns;

  SortedKeys(Relation.Table table, List<Batch> rows) {
    keyColumns = table.primaryKey();
    orders = keyColumns.stream().map(table.getColumnTypes()::get).map(ValueOrder::of).toList();
    this.rows = rows;
  }

  /** Returns the positions of those {@code keys} that none of the rows has. */
  int[] findOtherKeys(Batch keys) {
    if (sortedRuns == null) {
      sortedRuns = sortRuns();
    }
    List<Batch> runs = sortedRuns;
    return IntStream.range(0, keys.rowCount())
        .filter(row -> runs.stream().noneMatch(run -> containsKey(run, keys, row)))
        .toArray();
  }

  private List<Batch> sortRuns() {
    List<Batch> runs = new ArrayList<>();
    for (int index = 0; index < rows.size(); ) {
      List<Batch> parts = new ArrayList<>();
      for (int rowCount = 0; rowCount < RUN_ROW_COUNT && index < rows.size(); index++) {
        parts.add(rows.get(index).selectColumns(keyColumns));
        rowCount += parts.getLast().rowCount();
      }
      Batch keys = Batch.concatenate(parts);
      int[] order =
          IntStream.range(0, keys.rowCount())
              .boxed()
              .sorted((left, right) -> compareKeys(keys, left, keys, right))
              .mapToInt(Integer::intValue)
              .toArray();
      runs.add(keys.gather(order, order.length));
    }
    return runs;
  }

  private boolean containsKey(Batch run, Batch keys, int row) {
    int start = 0;
    int end = run.rowCount();
    while (start < end) {
      int middle = (start + end) >>> 1;
      int order = compareKeys(run, middle, keys, row);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return false;
  }

  private int compareKeys(Batch left, int leftRow, Batch right, int rightRow) {
    int order = 0;
    for (int column = 0; order == 0 && column < orders.size(); column++) {
      order =
          orders
              .get(column)
              .compareRows(left.getColumn(column), leftRow, right.getColumn(column), rightRow);
    }
    return order;
  }
}
