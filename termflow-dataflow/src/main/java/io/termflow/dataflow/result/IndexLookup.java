package io.termflow.dataflow.result;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.value.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conjuncts of a filter that equate a column with a constant. They find rows through an index
 * of the result table, and test them without the cost of compiling the filter.
 */
final class IndexLookup {
  private record Equality(int readerColumn, Expression.Literal literal) {}

  private final ResultTable result;
  private final List<Equality> equalities = new ArrayList<>();
  private final boolean isWholeFilter;

  IndexLookup(ResultTable result, Expression filter) {
    this.result = result;
    List<Expression> conjuncts =
        Expressions.isCall(filter, Expressions.EQUAL)
            ? List.of(filter)
            : Expressions.splitConjuncts(filter);
    for (Expression conjunct : conjuncts) {
      List<Expression> operands = Expressions.getArguments(conjunct);
      for (int side = 0; side < 2 && Expressions.isCall(conjunct, Expressions.EQUAL); side++) {
        if (operands.get(side) instanceof Expression.Column column
            && operands.get(1 - side) instanceof Expression.Literal literal
            && isPhysicalEquality(column.type(), literal.type())) {
          equalities.add(new Equality(result.readerColumns().get(column.index()), literal));
        }
      }
    }
    isWholeFilter = equalities.size() == conjuncts.size();
  }

  /** Returns whether the filter has no other conjunct. */
  boolean isWholeFilter() {
    return isWholeFilter;
  }

  /** Returns a superset of the matching row ids at {@code version}, or null if no index applies. */
  int @Nullable [] findRows(long version) {
    Batch key = result.table().isKeyPartial() ? null : findKey(result.keyColumns());
    boolean isChainKey = key == null;
    if (isChainKey && result.table().hasChains()) {
      key = findKey(result.readerColumns().subList(0, 1));
    }
    return key == null ? null : result.table().findCandidateRows(key, isChainKey, version);
  }

  /** Returns the one row of values that the filter allows in {@code readerColumns}, or null. */
  @Nullable Batch findKey(List<Integer> readerColumns) {
    List<Vector> key = new ArrayList<>();
    for (int column : readerColumns) {
      Expression.Literal literal = findLiteral(column);
      if (literal == null) {
        return null;
      }
      VectorBuilder builder = VectorBuilder.create(literal.type(), 1);
      builder.appendValue(literal.value());
      key.add(builder.build());
    }
    return new Batch(1, key, null);
  }

  /** Keeps those of {@code rows[0..rowCount)} that satisfy all equalities; returns their number. */
  int retainRows(RowStore store, int[] rows, int rowCount) {
    int count = rowCount;
    for (Equality equality : equalities) {
      Value expected = equality.literal().value();
      Vector values = result.reader().readColumn(equality.readerColumn(), store, rows, count);
      int matchCount = 0;
      for (int index = 0; index < count && !expected.isNull(); index++) {
        if (expected.equals(values.getValue(index))) {
          rows[matchCount++] = rows[index];
        }
      }
      count = matchCount;
    }
    return count;
  }

  private static boolean isPhysicalEquality(DataType left, DataType right) {
    return ValueOrder.isCanonical(left)
        && ValueOrder.isCanonical(right)
        && left.isLong() == right.isLong()
        && Math.max(0, left.scale()) == Math.max(0, right.scale());
  }

  private Expression.@Nullable Literal findLiteral(int readerColumn) {
    for (Equality equality : equalities) {
      if (equality.readerColumn() == readerColumn) {
        return equality.literal();
      }
    }
    return null;
  }
}
