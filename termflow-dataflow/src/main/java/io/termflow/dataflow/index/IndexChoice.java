package io.termflow.dataflow.index;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.value.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a scan finds the rows of a view.
 *
 * @param keys the columns of the ordered index; empty unless the scan uses one
 * @param score higher for a choice that usually reads fewer rows
 */
public record IndexChoice(Kind kind, List<SortKey> keys, int score) {
  public enum Kind {
    FULL_SCAN,
    /** The hash index of the view's unique key. */
    KEY_LOOKUP,
    /** The hash index of the view's first column. */
    FIRST_COLUMN_LOOKUP,
    /** The ordered index of the unique key, which the first read that needs it creates. */
    KEY_ORDER,
    DECLARED_INDEX
  }

  private static final IndexChoice FULL_SCAN = new IndexChoice(Kind.FULL_SCAN, List.of(), 0);
  private static final IndexChoice KEY_LOOKUP =
      new IndexChoice(Kind.KEY_LOOKUP, List.of(), Integer.MAX_VALUE);
  private static final IndexChoice FIRST_COLUMN_LOOKUP =
      new IndexChoice(Kind.FIRST_COLUMN_LOOKUP, List.of(), IndexPlan.EQUALITY_SCORE);

  /** {@code types} are the output types of {@code view}. */
  public static IndexChoice chooseIndex(
      DataflowPlan view, List<DataType> types, List<List<SortKey>> declaredIndexes, ScanSpec scan) {
    if (scan.filter() == null && (scan.limit() < 0 || scan.order().isEmpty())) {
      return FULL_SCAN;
    }
    List<Expression> conjuncts =
        scan.filter() == null ? List.of() : Expressions.splitConjuncts(scan.filter());
    if (view.uniqueKey() != null && listHashKeys(conjuncts, view.uniqueKey(), types) != null) {
      return KEY_LOOKUP;
    }
    IndexChoice best =
        types.isEmpty() || listHashKeys(conjuncts, List.of(0), types) == null
            ? FULL_SCAN
            : FIRST_COLUMN_LOOKUP;
    for (List<SortKey> index : declaredIndexes) {
      best = best.selectBetter(Kind.DECLARED_INDEX, index, types, scan);
    }
    List<SortKey> keyOrder = getKeyOrder(view.uniqueKey(), types);
    return keyOrder.isEmpty() ? best : best.selectBetter(Kind.KEY_ORDER, keyOrder, types, scan);
  }

  /** Returns the columns of {@link Kind#KEY_ORDER}; none if {@code uniqueKey} is null. */
  public static List<SortKey> getKeyOrder(@Nullable List<Integer> uniqueKey, List<DataType> types) {
    List<SortKey> keys = new ArrayList<>();
    for (int column : uniqueKey == null ? List.<Integer>of() : uniqueKey) {
      if (!KeyEncoder.canEncode(types.get(column))) {
        break;
      }
      keys.add(new SortKey(column, false, false));
    }
    return keys;
  }

  /**
   * Returns the physical values that {@code conjuncts} allow in {@code columns}, for a hash index;
   * null if they are not listed or too many.
   */
  public static @Nullable List<List<Value>> listHashKeys(
      List<Expression> conjuncts, List<Integer> columns, List<DataType> types) {
    List<List<Value>> keys = List.of(List.of());
    for (int column : columns) {
      DataType type = types.get(column);
      // A literal of these types can equal a stored value that has other padding or scales.
      boolean isHashable =
          ValueOrder.isCanonical(type) && type.kind() != TypeKind.CHAR && !type.kind().isArray();
      List<Value> values =
          isHashable ? new ColumnBounds(conjuncts, column, type).getValues() : null;
      if (values == null || (long) keys.size() * values.size() > IndexPlan.MAX_KEY_COUNT) {
        return null;
      }
      keys = IndexPlan.appendValues(keys, values);
    }
    return keys;
  }

  private IndexChoice selectBetter(
      Kind otherKind, List<SortKey> index, List<DataType> types, ScanSpec scan) {
    int otherScore = new IndexPlan(index, types, scan).getScore();
    return otherScore > score ? new IndexChoice(otherKind, index, otherScore) : this;
  }
}
