package io.termflow.sql.normalizer;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.Numerics;
import io.termflow.sql.analysis.PlannerContext;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Splits the sum of a numeric whose scale depends on a condition, as in {@code CASE WHEN paid THEN
 * amount ELSE 0 END}, into one sum per scale. Those add up integers, and can slide.
 */
public final class ScaledBranches {
  private static final int MAX_SCALE_COUNT = 3;

  private final PlannerContext context;

  ScaledBranches(PlannerContext context) {
    this.context = context;
  }

  /** Returns the sum of {@code argument} from sums that {@code addSum} registers, or null. */
  @Nullable Expression splitSum(Expression argument, UnaryOperator<Expression> addSum) {
    List<Expression> branches = new ArrayList<>();
    UnaryOperator<Expression> collector =
        branch -> {
          branches.add(branch);
          return branch;
        };
    if (!context.isEnabled(ScaledBranches.class)
        || !argument.type().equals(DataType.NUMERIC)
        || mapBranches(argument, DataType.NUMERIC, collector) == null) {
      return null;
    }
    List<Integer> scales =
        branches.stream()
            .map(branch -> branch.type().scale())
            .distinct()
            .sorted(Comparator.reverseOrder())
            .toList();
    if (branches.isEmpty()
        || scales.size() > MAX_SCALE_COUNT
        || !branches.stream().allMatch(branch -> branch.type().isLong())) {
      return null;
    }
    context.appliedRules().add(ScaledBranches.class);
    Expression total = null;
    for (int scale : scales) {
      DataType type =
          branches.stream()
              .map(Expression::type)
              .filter(branchType -> branchType.scale() == scale)
              .max(Comparator.comparingInt(DataType::precision))
              .orElseThrow();
      Expression part =
          mapBranches(
              argument,
              type,
              branch ->
                  branch.type().scale() == scale
                      ? context.foldConstants(Expressions.createCast(branch, type))
                      : Expressions.createNull(type));
      Expression sum = addSum.apply(requireNonNull(part));
      // A zero changes neither the value nor the scale of a sum with a greater scale.
      boolean isZero =
          branches.stream().allMatch(branch -> branch.type().scale() != scale || isZero(branch));
      total =
          total == null
              ? sum
              : new Call(
                  Expressions.COALESCE,
                  isZero
                      ? List.of(total, sum)
                      : List.of(context.createCall("+", total, sum), total, sum),
                  DataType.NUMERIC);
    }
    return total;
  }

  /** Returns {@code value} as a choice of {@code type} among its mapped branches, or null. */
  private @Nullable Expression mapBranches(
      Expression value, DataType type, UnaryOperator<Expression> mapper) {
    if (value instanceof Literal literal && literal.value().isNull()) {
      return Expressions.createNull(type);
    }
    if (findFixedScale(value) instanceof Expression branch) {
      return mapper.apply(branch);
    }
    if (!(value instanceof Call call)) {
      return null;
    }
    List<Expression> operands = new ArrayList<>(call.arguments());
    switch (call.name()) {
      case Expressions.CAST -> {
        return call.type().equals(DataType.NUMERIC)
                && operands.getFirst().type().kind() == TypeKind.NUMERIC
            ? mapBranches(operands.getFirst(), type, mapper)
            : null;
      }
      case Expressions.COALESCE -> {
        Expression first = findFixedScale(operands.getFirst());
        return operands.size() != 2 || first == null
            ? null
            : mapBranches(
                Expressions.createIf(
                    Expressions.createIsNull(first), operands.getLast(), operands.getFirst()),
                type,
                mapper);
      }
      case "*" -> {
        int factorIndex = findFixedScale(operands.getFirst()) == null ? 1 : 0;
        Expression factor = findFixedScale(operands.get(factorIndex));
        return factor == null || Expressions.canFail(factor)
            ? null
            : mapBranches(
                operands.get(1 - factorIndex),
                type,
                branch -> mapper.apply(context.createCall("*", factor, branch)));
      }
      case Expressions.CASE -> {
        for (int index = 0; index < operands.size(); index++) {
          if (index % 2 == 1 || index == operands.size() - 1) {
            Expression result = mapBranches(operands.get(index), type, mapper);
            if (result == null) {
              return null;
            }
            operands.set(index, result);
          }
        }
        return new Call(Expressions.CASE, operands, type);
      }
      default -> {
        return null;
      }
    }
  }

  /** Returns {@code value} with a numeric type that has its scale, or null. */
  private static @Nullable Expression findFixedScale(Expression value) {
    DataType type = value.type();
    if (type.kind() == TypeKind.SMALLINT || type.kind() == TypeKind.INTEGER) {
      return Expressions.createCast(value, DataType.ofNumeric(10, 0));
    }
    if (type.kind() != TypeKind.NUMERIC) {
      return null;
    }
    if (type.scale() >= 0) {
      return value;
    }
    if (value instanceof Literal(Value.BytesValue bytes, _)) {
      BigDecimal number = Numerics.fromValue(bytes, type);
      int precision = Math.max(number.precision(), number.scale());
      return number.scale() < 0 || precision > DataType.MAX_LONG_PRECISION
          ? null
          : new Literal(
              Value.of(number.unscaledValue().longValue()),
              DataType.ofNumeric(precision, number.scale()));
    }
    return Expressions.isCall(value, Expressions.CAST)
        ? findFixedScale(Expressions.getArguments(value).getFirst())
        : null;
  }

  private static boolean isZero(Expression branch) {
    return branch instanceof Literal(Value.LongValue(long digits), _)
        ? digits == 0
        : (Expressions.isCall(branch, "*") || Expressions.isCall(branch, Expressions.CAST))
            && Expressions.getArguments(branch).stream().anyMatch(ScaledBranches::isZero);
  }
}
