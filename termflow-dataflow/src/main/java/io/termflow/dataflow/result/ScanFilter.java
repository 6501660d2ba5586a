package io.termflow.dataflow.result;

import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.value.ValueOrder;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Removes the stored rows that readers do not see, and those that a scan's filter rejects. */
final class ScanFilter implements ResultTable.RowFilter {
  /** For so few rows, testing an equality value by value costs less than compiling it. */
  private static final int MAX_INTERPRETED_ROW_COUNT = 16;

  private final ResultTable result;
  private final ScanSpec scan;
  private @Nullable CompiledPredicate predicate;
  private List<Integer> predicateColumns = List.of();

  ScanFilter(ResultTable result, ScanSpec scan) {
    this.result = result;
    this.scan = scan;
  }

  @Override
  public int retainRows(RowStore store, int[] rows, int candidateCount) {
    int count = result.validRows().retainRows(store, rows, candidateCount);
    Expression filter = scan.filter();
    if (filter == null || count == 0) {
      return count;
    }
    if (predicate == null && count <= MAX_INTERPRETED_ROW_COUNT) {
      List<Expression> conjuncts = Expressions.splitConjuncts(filter);
      if (conjuncts.stream().allMatch(ScanFilter::isPhysicalEquality)) {
        for (int index = 0; index < conjuncts.size() && count > 0; index++) {
          count =
              retainEqualRows(Expressions.getArguments(conjuncts.get(index)), store, rows, count);
        }
        return count;
      }
    }
    if (predicate == null) {
      List<Integer> columns = Expressions.listColumns(filter);
      predicateColumns = ColumnLists.selectItems(result.readerColumns(), columns);
      predicate =
          ExpressionCompiler.compilePredicate(
              Expressions.remapColumns(filter, columns::indexOf), ZoneId.of(scan.timeZone()));
    }
    int[] selected = new int[count];
    count =
        predicate.selectRows(
            result.reader().readRows(predicateColumns, store, rows, count), 0, selected);
    for (int index = 0; index < count; index++) {
      rows[index] = rows[selected[index]];
    }
    return count;
  }

  private int retainEqualRows(List<Expression> operands, RowStore store, int[] rows, int count) {
    int column = result.readerColumns().get(((Expression.Column) operands.getFirst()).index());
    Value expected = ((Expression.Literal) operands.getLast()).value();
    Vector values = result.reader().readColumn(column, store, rows, count);
    int matchCount = 0;
    for (int index = 0; index < count && !expected.isNull(); index++) {
      if (expected.equals(values.getValue(index))) {
        rows[matchCount++] = rows[index];
      }
    }
    return matchCount;
  }

  private static boolean isPhysicalEquality(Expression conjunct) {
    List<Expression> operands = Expressions.getArguments(conjunct);
    return Expressions.isCall(conjunct, Expressions.EQUAL)
        && operands.getFirst() instanceof Expression.Column(int _, DataType left)
        && operands.getLast() instanceof Expression.Literal(Value _, DataType right)
        && ValueOrder.isCanonical(left)
        && ValueOrder.isCanonical(right)
        && left.isLong() == right.isLong()
        && Math.max(0, left.scale()) == Math.max(0, right.scale());
  }
}
