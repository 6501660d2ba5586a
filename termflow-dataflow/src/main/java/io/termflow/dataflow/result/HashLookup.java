package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.index.IndexChoice;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.state.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds rows through the hash indexes of the result table: its unique key and its first column. */
final class HashLookup {
  private HashLookup() {}

  /** Returns a superset of the row ids that pass at {@code version}; null if no index applies. */
  static int @Nullable [] findRows(ResultTable result, @Nullable Expression filter, long version) {
    if (filter == null) {
      return null;
    }
    List<Expression> conjuncts = Expressions.splitConjuncts(filter);
    List<Integer> keyColumns =
        result.keyColumns().stream().map(result.readerColumns()::indexOf).toList();
    int[] rows =
        result.table().isKeyPartial() || keyColumns.contains(-1)
            ? null
            : findRows(result, conjuncts, keyColumns, /* isChainKey= */ false, version);
    return rows == null && result.table().hasChains()
        ? findRows(result, conjuncts, List.of(0), /* isChainKey= */ true, version)
        : rows;
  }

  private static int @Nullable [] findRows(
      ResultTable result,
      List<Expression> conjuncts,
      List<Integer> columns,
      boolean isChainKey,
      long version) {
    List<List<Value>> keys = IndexChoice.listHashKeys(conjuncts, columns, result.types());
    if (keys == null) {
      return null;
    }
    List<DataType> types = ColumnLists.selectItems(result.types(), columns);
    if (keys.size() == 1) {
      return result.table().findCandidateRows(Batch.fromRows(types, keys), isChainKey, version);
    }
    IntList rows = new IntList();
    for (List<Value> key : keys) {
      for (int row :
          result
              .table()
              .findCandidateRows(Batch.fromRows(types, List.of(key)), isChainKey, version)) {
        rows.add(row);
      }
    }
    return rows.toSortedSet();
  }
}
