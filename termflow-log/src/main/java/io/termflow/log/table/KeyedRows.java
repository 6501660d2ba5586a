package io.termflow.log.table;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The current rows of a table with a primary key, ordered by SQL comparison of that key. */
final class KeyedRows {
  private final Relation.Table table;
  private final int[] keyColumns;
  private final ValueOrder[] keyOrders;
  private final NavigableMap<Value[], Value[]> rows = new TreeMap<>(this::compareKeys);
  private long byteCount;

  KeyedRows(Relation.Table table) {
    this.table = table;
    keyColumns = table.primaryKey().stream().mapToInt(Integer::intValue).toArray();
    keyOrders =
        table.primaryKey().stream()
            .map(column -> ValueOrder.of(table.columns().get(column).type()))
            .toArray(ValueOrder[]::new);
  }

  Relation.Table getTable() {
    return table;
  }

  long getByteCount() {
    return byteCount;
  }

  Collection<Value[]> getRows() {
    return rows.values();
  }

  /** Returns the row that has the key of {@code probe}, whose other columns are ignored. */
  Value @Nullable [] findRow(Value[] probe) {
    return rows.get(probe);
  }

  /** Returns an empty set in which rows with equal keys are equal. */
  NavigableSet<Value[]> createKeySet() {
    return new TreeSet<>(this::compareKeys);
  }

  void addRow(Value[] row) {
    Checks.checkState(rows.put(row, row) == null, "the log adds a primary key that exists");
    byteCount += estimateBytes(row);
  }

  void removeRow(Value[] row) {
    Checks.checkState(
        rows.remove(row) != null, "the log removes a primary key that does not exist");
    byteCount -= estimateBytes(row);
  }

  static long estimateBytes(Value[] row) {
    long rowBytes = 56;
    for (Value value : row) {
      rowBytes += value instanceof Value.BytesValue bytes ? 40 + bytes.value().length : 24;
    }
    return rowBytes;
  }

  static Value[] copyRow(List<Vector> columns, int row) {
    Value[] values = new Value[columns.size()];
    Arrays.setAll(values, column -> columns.get(column).getValue(row));
    return values;
  }

  /** Converts {@code source} to batches, and passes each with its rows to {@code consumer}. */
  static void forEachBatch(
      Collection<Value[]> source, List<DataType> types, BiConsumer<Batch, List<Value[]>> consumer) {
    for (Iterator<Value[]> iterator = source.iterator(); iterator.hasNext(); ) {
      List<Value[]> chunk = new ArrayList<>();
      while (iterator.hasNext() && chunk.size() < Batch.TARGET_ROW_COUNT) {
        chunk.add(iterator.next());
      }
      consumer.accept(Batch.fromRows(types, chunk.stream().map(Arrays::asList).toList()), chunk);
    }
  }

  private int compareKeys(Value[] left, Value[] right) {
    for (int index = 0; index < keyColumns.length; index++) {
      int order = keyOrders[index].compareValues(left[keyColumns[index]], right[keyColumns[index]]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
