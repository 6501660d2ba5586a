package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ValueOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the rows that can satisfy a filter's equalities, through an index of the result table. */
final class IndexLookup {
  private IndexLookup() {}

  /** Returns a superset of the matching row ids at {@code version}, or null if no index applies. */
  static int @Nullable [] findRows(ResultTable result, Expression filter, long version) {
    Batch key = result.table().isKeyPartial() ? null : findKey(result, filter, result.keyColumns());
    boolean isChainKey = key == null;
    if (isChainKey && result.table().hasChains()) {
      key = findKey(result, filter, result.readerColumns().subList(0, 1));
    }
    return key == null ? null : result.table().findCandidateRows(key, isChainKey, version);
  }

  /** Returns the one row of values that {@code filter} allows in {@code readerColumns}, or null. */
  static @Nullable Batch findKey(
      ResultTable result, Expression filter, List<Integer> readerColumns) {
    Map<Integer, Expression.Literal> literalsByReaderColumn = new HashMap<>();
    for (Expression conjunct : Expressions.splitConjuncts(filter)) {
      List<Expression> operands = Expressions.getArguments(conjunct);
      for (int side = 0; side < 2 && Expressions.isCall(conjunct, Expressions.EQUAL); side++) {
        if (operands.get(side) instanceof Expression.Column column
            && operands.get(1 - side) instanceof Expression.Literal literal
            && isPhysicalEquality(column.type(), literal.type())) {
          literalsByReaderColumn.put(result.readerColumns().get(column.index()), literal);
        }
      }
    }

    List<Vector> key = new ArrayList<>();
    for (int column : readerColumns) {
      Expression.Literal literal = literalsByReaderColumn.get(column);
      if (literal == null) {
        return null;
      }
      VectorBuilder builder = VectorBuilder.create(literal.type(), 1);
      builder.appendValue(literal.value());
      key.add(builder.build());
    }
    return new Batch(1, key, null);
  }

  private static boolean isPhysicalEquality(DataType left, DataType right) {
    return ValueOrder.isCanonical(left)
        && ValueOrder.isCanonical(right)
        && left.isLong() == right.isLong()
        && Math.max(0, left.scale()) == Math.max(0, right.scale());
  }
}
