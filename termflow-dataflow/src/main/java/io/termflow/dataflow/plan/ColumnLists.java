package io.termflow.dataflow.plan;

import io.termflow.core.Checks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Operations on lists of column indexes. */
public final class ColumnLists {
  private ColumnLists() {}

  /** Returns 0 to {@code count - 1}. */
  public static List<Integer> createRange(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  public static <T> List<T> selectItems(List<T> items, List<Integer> indexes) {
    List<T> selected = new ArrayList<>(indexes.size());
    for (int index : indexes) {
      selected.add(items.get(index));
    }
    return selected;
  }

  /** Returns the index in {@code columns} of each of {@code members}. */
  public static List<Integer> findIndexes(List<Integer> columns, List<Integer> members) {
    Checks.checkState(
        columns.containsAll(members), "columns " + members + " are not all in " + columns);
    return members.stream().map(columns::indexOf).toList();
  }

  /** Returns {@code columns}, followed once by each of {@code others} that it lacks. */
  public static List<Integer> appendMissing(List<Integer> columns, List<Integer> others) {
    return Stream.concat(
            columns.stream(),
            others.stream().distinct().filter(column -> !columns.contains(column)))
        .toList();
  }
}
