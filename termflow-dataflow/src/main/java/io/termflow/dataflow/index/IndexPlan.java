package io.termflow.dataflow.index;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of one index that contain all rows that a scan selects. They can overlap. The first
 * rows of the scan are among the first rows of each range.
 */
public final class IndexPlan {
  /** The most keys that one scan looks up; a longer list is only a filter. */
  public static final int MAX_KEY_COUNT = 4096;

  /** The most alternatives into which the disjunctions of a filter are expanded. */
  private static final int MAX_ALTERNATIVE_COUNT = 32;

  /** Without statistics, these rank the conditions by how few rows they usually leave. */
  static final int EQUALITY_SCORE = 6;

  private static final int TWO_BOUNDS_SCORE = 3;
  private static final int ORDER_SCORE = 2;
  private static final int ONE_BOUND_SCORE = 1;

  private final List<SortKey> index;
  private final List<DataType> types;

  /** Empty if the scan has no limit. */
  private final List<SortKey> order;

  private final List<KeyRange> ranges = new ArrayList<>();
  private final KeyEncoder encoder = new KeyEncoder();
  private int alternativeCount = 1;
  private int score = Integer.MAX_VALUE;

  /** {@code types} are those of all columns of the scanned view. */
  public IndexPlan(List<SortKey> index, List<DataType> types, ScanSpec scan) {
    this.index = index;
    this.types = types;
    order = scan.limit() < 0 ? List.of() : scan.order();
    addAlternatives(scan.filter() == null ? List.of() : Expressions.splitConjuncts(scan.filter()));
  }

  public List<KeyRange> getRanges() {
    return ranges;
  }

  /** Returns the score of the least selective range; 0 if the index does not help the scan. */
  int getScore() {
    return score;
  }

  /** Expands the disjunctions on index columns, such as that of {@code (a, b) > (1, 2)}. */
  private void addAlternatives(List<Expression> conjuncts) {
    for (int position = 0; position < conjuncts.size(); position++) {
      List<Expression> disjuncts = Expressions.splitDisjuncts(conjuncts.get(position));
      if (disjuncts.size() > 1
          && alternativeCount + disjuncts.size() - 1 <= MAX_ALTERNATIVE_COUNT
          && disjuncts.stream().allMatch(this::readsIndexColumn)) {
        alternativeCount += disjuncts.size() - 1;
        for (Expression disjunct : disjuncts) {
          List<Expression> alternative = new ArrayList<>(conjuncts);
          alternative.remove(position);
          alternative.addAll(Expressions.splitConjuncts(disjunct));
          addAlternatives(alternative);
        }
        return;
      }
    }
    addConjunction(conjuncts);
  }

  private boolean readsIndexColumn(Expression expression) {
    List<Integer> columns = Expressions.listColumns(expression);
    return index.stream().anyMatch(key -> columns.contains(key.column()));
  }

  private void addConjunction(List<Expression> conjuncts) {
    List<List<Value>> prefixes = List.of(List.of());
    for (int position = 0; position < index.size(); position++) {
      int column = index.get(position).column();
      ColumnBounds bounds = new ColumnBounds(conjuncts, column, types.get(column));
      List<Value> values = bounds.getValues();
      if (values == null
          || ranges.size() + (long) prefixes.size() * values.size() > MAX_KEY_COUNT) {
        addRanges(prefixes, position, bounds);
        return;
      }
      prefixes = appendValues(prefixes, values);
    }
    score = Math.min(score, EQUALITY_SCORE * index.size());
    boolean isSorted = listOpenKeys(index.size()).isEmpty();
    for (List<Value> prefix : prefixes) {
      encodePrefix(prefix);
      addRange(
          encoder.getPositionBefore(), encoder.getPositionAfter(), false, index.size(), isSorted);
    }
  }

  /** Returns each of {@code prefixes} with each of {@code values} appended. */
  public static List<List<Value>> appendValues(List<List<Value>> prefixes, List<Value> values) {
    List<List<Value>> extended = new ArrayList<>(prefixes.size() * values.size());
    for (List<Value> prefix : prefixes) {
      for (Value value : values) {
        extended.add(new ArrayList<>(prefix));
        extended.getLast().add(value);
      }
    }
    return extended;
  }

  /** Returns the scan's order without the first {@code fixedCount} index columns. */
  private List<SortKey> listOpenKeys(int fixedCount) {
    List<SortKey> openKeys = new ArrayList<>(order);
    for (SortKey fixed : index.subList(0, fixedCount)) {
      openKeys.removeIf(key -> key.column() == fixed.column());
    }
    return openKeys;
  }

  /** Each prefix has {@code fixedCount} values, and {@code bounds} are of the next column. */
  private void addRanges(List<List<Value>> prefixes, int fixedCount, ColumnBounds bounds) {
    SortKey key = index.get(fixedCount);
    List<SortKey> openKeys = listOpenKeys(fixedCount);
    boolean isOrdered = !openKeys.isEmpty() && openKeys.getFirst().column() == key.column();
    boolean isBackward = isOrdered && openKeys.getFirst().isDescending() != key.isDescending();
    // The NULLs of the first sorted column are a range of their own, so either NULL order is
    // served.
    int sortedCount = isOrdered ? 1 : 0;
    while (isOrdered
        && sortedCount < Math.min(openKeys.size(), index.size() - fixedCount)
        && isSameOrder(
            openKeys.get(sortedCount), index.get(fixedCount + sortedCount), isBackward)) {
      sortedCount++;
    }
    int boundScore =
        bounds.lower != null && bounds.upper != null
            ? TWO_BOUNDS_SCORE
            : bounds.lower != null || bounds.upper != null ? ONE_BOUND_SCORE : 0;
    score =
        Math.min(score, EQUALITY_SCORE * fixedCount + boundScore + (isOrdered ? ORDER_SCORE : 0));
    boolean isSorted = sortedCount == openKeys.size();
    for (List<Value> prefix : prefixes) {
      addRange(
          findBoundary(prefix, key.isDescending() ? bounds.upper : bounds.lower, false),
          findBoundary(prefix, key.isDescending() ? bounds.lower : bounds.upper, true),
          isBackward,
          fixedCount + sortedCount,
          isSorted);
      if (bounds.allowsNull) {
        encodePrefix(prefix);
        encoder.appendColumn(key, types.get(key.column()), Value.NULL);
        addRange(
            encoder.getPositionBefore(),
            encoder.getPositionAfter(),
            isBackward,
            fixedCount + sortedCount,
            isSorted);
      }
    }
  }

  private static boolean isSameOrder(SortKey requested, SortKey indexed, boolean isBackward) {
    return requested.column() == indexed.column()
        && requested.isDescending() == (indexed.isDescending() != isBackward)
        && requested.areNullsFirst() == (indexed.areNullsFirst() != isBackward);
  }

  /** Returns the first or last position of the values after {@code prefix} within {@code bound}. */
  private IndexEntry findBoundary(
      List<Value> prefix, ColumnBounds.@Nullable Bound bound, boolean isLast) {
    encodePrefix(prefix);
    SortKey key = index.get(prefix.size());
    if (bound == null) {
      encoder.appendValueBoundary(isLast);
    } else {
      encoder.appendColumn(key, types.get(key.column()), bound.value());
    }
    boolean isInclusive = bound == null || bound.isInclusive() || encoder.isTruncated();
    return isLast == isInclusive ? encoder.getPositionAfter() : encoder.getPositionBefore();
  }

  private void encodePrefix(List<Value> prefix) {
    encoder.clearKey();
    for (int position = 0; position < prefix.size(); position++) {
      SortKey key = index.get(position);
      encoder.appendColumn(key, types.get(key.column()), prefix.get(position));
    }
  }

  private void addRange(
      IndexEntry first, IndexEntry last, boolean isBackward, int sortedKeyCount, boolean isSorted) {
    if (first.compareTo(last) <= 0) {
      ranges.add(
          new KeyRange(
              isBackward ? last : first,
              isBackward ? first : last,
              isBackward,
              sortedKeyCount,
              isSorted));
    }
  }
}
