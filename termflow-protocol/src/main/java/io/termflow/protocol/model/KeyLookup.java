package io.termflow.protocol.model;

import io.termflow.core.batch.Value;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the keys to which a filter's equalities and IN lists restrict a statement. */
public final class KeyLookup {
  public static final int MAX_KEY_COUNT = 1024;

  private KeyLookup() {}

  /** Returns rows that hold only the candidate keys, or null if the whole table must be scanned. */
  public static @Nullable List<Value[]> findKeys(
      Relation.Table table, @Nullable Expression filter) {
    if (filter == null) {
      return null;
    }
    if (Expressions.isCall(filter, Expressions.OR)) {
      List<Value[]> union = new ArrayList<>();
      for (Expression disjunct : Expressions.getArguments(filter)) {
        List<Value[]> disjunctKeys = findKeys(table, disjunct);
        if (disjunctKeys == null || union.size() + disjunctKeys.size() > MAX_KEY_COUNT) {
          return null;
        }
        union.addAll(disjunctKeys);
      }
      return union;
    }
    List<Expression> conjuncts = Expressions.splitConjuncts(filter);
    List<Value[]> keys = new ArrayList<>();
    keys.add(new Value[table.columns().size()]);
    for (int column : table.primaryKey()) {
      List<Value> values = findValues(conjuncts, column);
      if (values == null || (long) keys.size() * values.size() > MAX_KEY_COUNT) {
        return null;
      }
      List<Value[]> extended = new ArrayList<>();
      for (Value[] prefix : keys) {
        for (Value value : values) {
          extended.add(prefix.clone());
          extended.getLast()[column] = value;
        }
      }
      keys = extended;
    }
    return keys;
  }

  private static @Nullable List<Value> findValues(List<Expression> conjuncts, int column) {
    for (Expression conjunct : conjuncts) {
      List<Expression> operands = Expressions.getArguments(conjunct);
      if (Expressions.isCall(conjunct, Expressions.EQUAL)) {
        operands = isColumn(operands.getLast(), column) ? operands.reversed() : operands;
      } else if (!Expressions.isCall(conjunct, Expressions.IN)) {
        continue;
      }
      List<Expression> items = operands.subList(1, operands.size());
      if (isColumn(operands.getFirst(), column)
          && items.stream().allMatch(item -> item instanceof Expression.Literal)) {
        return items.stream()
            .map(item -> ((Expression.Literal) item).value())
            .filter(value -> !value.isNull())
            .toList();
      }
    }
    return null;
  }

  /** Also accepts the column under a cast that keeps every physical value. */
  private static boolean isColumn(Expression operand, int index) {
    if (Expressions.isCall(operand, Expressions.CAST)) {
      Expression source = Expressions.getArguments(operand).getFirst();
      TypeKind from = source.type().kind();
      TypeKind to = operand.type().kind();
      boolean isWidening =
          (from == TypeKind.VARCHAR && to == TypeKind.TEXT)
              || (from == TypeKind.SMALLINT && to == TypeKind.INTEGER)
              || ((from == TypeKind.SMALLINT || from == TypeKind.INTEGER) && to == TypeKind.BIGINT);
      return isWidening && isColumn(source, index);
    }
    return operand instanceof Expression.Column column && column.index() == index;
  }
}
