package io.termflow.sql.analysis;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** List operations whose results are mutable. */
public final class Lists {
  private Lists() {}

  public static <T, R> List<R> mapList(List<? extends T> items, Function<T, R> mapper) {
    List<R> mapped = new ArrayList<>(items.size());
    items.forEach(item -> mapped.add(mapper.apply(item)));
    return mapped;
  }

  public static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
    List<T> items = new ArrayList<>(first);
    items.addAll(second);
    return items;
  }

  /** Removes the items that satisfy {@code condition} from {@code items}, and returns them. */
  public static <T> List<T> extractItems(List<T> items, Predicate<T> condition) {
    Map<Boolean, List<T>> partitions = items.stream().collect(Collectors.partitioningBy(condition));
    items.clear();
    items.addAll(requireNonNull(partitions.get(false)));
    return new ArrayList<>(requireNonNull(partitions.get(true)));
  }
}
