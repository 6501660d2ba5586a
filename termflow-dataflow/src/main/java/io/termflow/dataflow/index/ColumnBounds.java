package io.termflow.dataflow.index;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueOrder;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the values that some conjuncts allow in one column, in the representation of that
 * column's type.
 */
public final class ColumnBounds {
  record Bound(Value value, boolean isInclusive) {}

  private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);

  private final Column column;
  private @Nullable List<Value> values;
  @Nullable Bound lower;
  @Nullable Bound upper;
  boolean allowsNull = true;

  public ColumnBounds(List<Expression> conjuncts, int columnIndex, DataType type) {
    column = new Column(columnIndex, type);
    conjuncts.forEach(this::addConjunct);
  }

  /** Returns the allowed values, which can repeat and include NULL; null if they are not listed. */
  public @Nullable List<Value> getValues() {
    return values;
  }

  private void addConjunct(Expression conjunct) {
    List<Expression> operands = Expressions.getArguments(conjunct);
    if (isColumn(conjunct)) {
      values = List.of(Value.of(true));
    } else if (Expressions.isCall(conjunct, Expressions.NOT)) {
      if (isColumn(operands.getFirst())) {
        values = List.of(Value.of(false));
      }
      allowsNull &= !isNullTest(operands.getFirst());
    } else if (isNullTest(conjunct)) {
      values = List.of(Value.NULL);
    } else if (Expressions.isCall(conjunct, Expressions.IN) && isColumn(operands.getFirst())) {
      addValues(operands.subList(1, operands.size()));
    } else if (conjunct instanceof Call call && Expressions.isComparison(call.name())) {
      if (isColumn(operands.getFirst()) && operands.getLast() instanceof Literal literal) {
        addComparison(call.name(), literal);
      } else if (isColumn(operands.getLast()) && operands.getFirst() instanceof Literal literal) {
        addComparison(Expressions.commuteComparison(call.name()), literal);
      }
    }
  }

  private boolean isNullTest(Expression expression) {
    return Expressions.isCall(expression, Expressions.IS_NULL)
        && isColumn(Expressions.getArguments(expression).getFirst());
  }

  private void addComparison(String operator, Literal literal) {
    allowsNull = false;
    if (operator.equals(Expressions.EQUAL) || literal.value().isNull()) {
      addValues(List.of(literal));
    } else if (!operator.equals(Expressions.NOT_EQUAL)) {
      boolean isLower = operator.startsWith(">");
      Value floor = convertLiteral(literal, RoundingMode.FLOOR);
      Value ceiling = convertLiteral(literal, RoundingMode.CEILING);
      boolean isInclusive = operator.endsWith("=") || !floor.equals(ceiling) || isClamped(floor);
      if (isLower) {
        lower = selectTighter(lower, new Bound(ceiling, isInclusive), 1);
      } else {
        upper = selectTighter(upper, new Bound(floor, isInclusive), -1);
      }
    }
  }

  private Bound selectTighter(@Nullable Bound current, Bound added, int sign) {
    return current == null
            || sign * ValueOrder.of(column.type()).compareValues(added.value, current.value) > 0
        ? added
        : current;
  }

  private void addValues(List<? extends Expression> items) {
    List<Value> listed = new ArrayList<>(items.size());
    for (Expression item : items) {
      if (!(item instanceof Literal literal)) {
        return;
      }
      if (!literal.value().isNull()) {
        listed.add(convertLiteral(literal, RoundingMode.FLOOR));
      }
    }
    values = values == null || listed.size() < values.size() ? listed : values;
  }

  /** Accepts the casts that comparisons add, if they change neither the order nor the equality. */
  private boolean isColumn(Expression expression) {
    if (!Expressions.isCall(expression, Expressions.CAST)) {
      return expression instanceof Column other && other.index() == column.index();
    }
    DataType source = column.type();
    DataType target = expression.type();
    boolean isLossless =
        target.kind() == TypeKind.TEXT
            ? source.kind() == TypeKind.VARCHAR
            : isExactNumber(source)
                && isExactNumber(target)
                && (target.equals(DataType.NUMERIC)
                    || (source.isLong() && getScale(target) >= getScale(source)));
    return isLossless
        && Expressions.getArguments(expression).getFirst() instanceof Column operand
        && operand.index() == column.index();
  }

  private Value convertLiteral(Literal literal, RoundingMode rounding) {
    DataType type = column.type();
    if (!isExactNumber(type) || type.equals(literal.type())) {
      return literal.value();
    }
    BigDecimal number =
        literal.type().isLong()
            ? BigDecimal.valueOf(literal.value().getLong(), getScale(literal.type()))
            : Numerics.fromValue(literal.value(), literal.type());
    return type.isLong()
        ? Value.of(
            number
                .movePointRight(getScale(type))
                .setScale(0, rounding)
                .max(MIN_LONG)
                .min(MAX_LONG)
                .longValueExact())
        : Value.of(
            Numerics.encode(type.scale() < 0 ? number : number.setScale(type.scale(), rounding)));
  }

  /** Returns whether {@link #convertLiteral} may have replaced a number outside the long range. */
  private static boolean isClamped(Value value) {
    return value instanceof Value.LongValue(long number)
        && (number == Long.MIN_VALUE || number == Long.MAX_VALUE);
  }

  private static boolean isExactNumber(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, NUMERIC -> true;
      default -> false;
    };
  }

  private static int getScale(DataType type) {
    return type.kind() == TypeKind.NUMERIC ? type.scale() : 0;
  }
}
