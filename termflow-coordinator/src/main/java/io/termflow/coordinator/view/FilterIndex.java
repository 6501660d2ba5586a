package io.termflow.coordinator.view;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the readers whose {@link ScanKey} a row of one table matches. A row takes one lookup for
 * each distinct set of key columns, however many readers there are.
 */
final class FilterIndex<T> {
  private final Map<List<Integer>, Map<List<Value>, Set<T>>> readersByColumns =
      new LinkedHashMap<>();

  void addReader(ScanKey key, T reader) {
    readersByColumns
        .computeIfAbsent(key.columns(), _ -> new HashMap<>())
        .computeIfAbsent(key.values(), _ -> new LinkedHashSet<>())
        .add(reader);
  }

  void removeReader(ScanKey key, T reader) {
    readersByColumns.computeIfPresent(
        key.columns(),
        (_, readersByValues) -> {
          readersByValues.computeIfPresent(
              key.values(),
              (_, readers) -> readers.remove(reader) && readers.isEmpty() ? null : readers);
          return readersByValues.isEmpty() ? null : readersByValues;
        });
  }

  /** Returns the columns of all keys, in ascending order. */
  List<Integer> listColumns() {
    return readersByColumns.keySet().stream().flatMap(List::stream).distinct().sorted().toList();
  }

  /** Returns the number of lookups that {@link #collectMatches} takes for each row. */
  int countLookups() {
    return readersByColumns.size() - (readersByColumns.containsKey(List.<Integer>of()) ? 1 : 0);
  }

  /** Returns the readers that every row matches. */
  Set<T> getUnfilteredReaders() {
    return readersByColumns
        .getOrDefault(List.<Integer>of(), Map.of())
        .getOrDefault(List.<Value>of(), Set.of());
  }

  /**
   * Adds to {@code matches} the readers with key columns that a row of {@code batch} matches.
   *
   * @param batchColumns the table's column at each index of {@code batch}; must include {@link
   *     #listColumns}
   */
  void collectMatches(Batch batch, List<Integer> batchColumns, Set<T> matches) {
    readersByColumns.forEach(
        (columns, readersByValues) -> {
          if (!columns.isEmpty()) {
            List<Vector> vectors =
                columns.stream()
                    .map(column -> batch.getColumn(batchColumns.indexOf(column)))
                    .toList();
            for (List<Value> values :
                listMatchingKeys(vectors, batch.rowCount(), readersByValues.keySet())) {
              matches.addAll(readersByValues.getOrDefault(values, Set.of()));
            }
          }
        });
  }

  private static Set<List<Value>> listMatchingKeys(
      List<Vector> vectors, int rowCount, Set<List<Value>> keys) {
    Set<List<Value>> matchingKeys = new LinkedHashSet<>();
    for (int row = 0; row < rowCount; row++) {
      Value[] values = new Value[vectors.size()];
      for (int index = 0; index < values.length; index++) {
        values[index] = vectors.get(index).getValue(row);
      }
      List<Value> key = Arrays.asList(values);
      if (keys.contains(key)) {
        matchingKeys.add(key);
      }
    }
    return matchingKeys;
  }
}
