package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.NUMERIC;
import static io.termflow.core.type.TypeKind.REAL;
import static io.termflow.core.type.TypeKind.TIMESTAMPTZ;
import static io.termflow.core.type.TypeKind.UNKNOWN;
import static io.termflow.core.type.TypeKind.VARCHAR;

import io.termflow.core.SqlState;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Types the operands of comparisons, IN and NULLIF. */
final class ComparisonResolver {
  private static final DataType CHAR = DataType.of(TypeKind.CHAR);

  private final FunctionResolver resolver;

  ComparisonResolver(FunctionResolver resolver) {
    this.resolver = resolver;
  }

  Expression resolveNullIf(List<Expression> arguments) {
    if (arguments.size() != 2) {
      throw OverloadSelector.createError(
          SqlState.UNDEFINED_FUNCTION, Expressions.NULLIF, arguments);
    }
    if (isCharComparison(arguments)) {
      return Expressions.createIf(
          resolver.resolveCall(Expressions.EQUAL, arguments),
          Expressions.createNull(CHAR),
          resolver.coerceTo(arguments.getFirst(), CHAR, CastContext.IMPLICIT));
    }
    DataType original = arguments.getFirst().type();
    List<Expression> aligned = alignOperands(Expressions.EQUAL, arguments);
    DataType type = aligned.getFirst().type();
    if (type.kind() == NUMERIC && type.scale() != TypeRules.toNumericType(original).scale()) {
      // The result keeps the display scale of the first argument.
      return new Call(
          Expressions.NULLIF, resolver.coerceAll(arguments, DataType.NUMERIC), DataType.NUMERIC);
    }
    if (type.kind() == TIMESTAMPTZ
        && original.kind() != TIMESTAMPTZ
        && original.kind() != UNKNOWN) {
      // A local time that the zone skips does not convert back to itself.
      return new Call(
          Expressions.NULLIF, List.of(arguments.getFirst(), aligned.getLast()), original);
    }
    Call call =
        new Call(Expressions.NULLIF, aligned, type.kind() == VARCHAR ? DataType.TEXT : type);
    return TypeRules.getPreferredKind(original.kind()) == TIMESTAMPTZ
        ? Expressions.createCast(call, original)
        : call;
  }

  /** Items without columns share one type with the value; any other item is a separate equality. */
  Expression resolveIn(List<Expression> arguments) {
    Expression value = arguments.getFirst();
    List<Expression> listed = new ArrayList<>(List.of(value));
    List<Expression> separate = new ArrayList<>();
    for (Expression item : arguments.subList(1, arguments.size())) {
      (Expressions.collectColumns(item).isEmpty() ? listed : separate).add(item);
    }
    if (listed.size() > 2 && findComparedKind(Expressions.EQUAL, listed) == TypeKind.INTERVAL) {
      // An untyped item has the type of the value, which can be time.
      listed.replaceAll(
          item ->
              item.type().kind() == UNKNOWN && value.type().kind() == TypeKind.TIME
                  ? resolver.coerceKind(item, TypeKind.TIME)
                  : item);
    }
    List<Expression> disjuncts = new ArrayList<>();
    if (listed.size() > 2) {
      TypeKind kind = findComparedKind(Expressions.EQUAL, listed);
      boolean areItemsChars =
          kind == TypeKind.TEXT
              && TypeRules.findCommonType(
                          Expressions.IN, listed.stream().map(Expression::type).toList())
                      .kind()
                  == TypeKind.CHAR;
      for (int index = 1; index < listed.size(); index++) {
        listed.set(
            index,
            areItemsChars
                ? resolver.coerceTo(listed.get(index), CHAR, CastContext.IMPLICIT)
                : resolver.coerceKind(listed.get(index), kind));
      }
      disjuncts.add(
          new Call(Expressions.IN, alignOperands(Expressions.EQUAL, listed), DataType.BOOLEAN));
    } else {
      separate.addAll(0, listed.subList(1, listed.size()));
    }
    separate.forEach(item -> disjuncts.add(resolver.resolveCall(Expressions.EQUAL, value, item)));
    return Expressions.joinDisjuncts(disjuncts);
  }

  /**
   * Gives the operands of a comparison one physical representation, with as few casts as possible.
   */
  List<Expression> alignOperands(String name, List<Expression> operands) {
    TypeKind kind = findComparedKind(name, operands);
    List<Expression> aligned = new ArrayList<>();
    for (Expression operand :
        isCharComparison(operands) ? resolver.coerceAll(operands, CHAR) : operands) {
      TypeKind source = operand.type().kind();
      if (TypeRules.INTEGER_KINDS.contains(kind) ? source != UNKNOWN : source == REAL) {
        aligned.add(operand);
      } else {
        aligned.add(
            resolver.coerceKind(operand, kind == REAL && source != UNKNOWN ? DOUBLE : kind));
      }
    }
    return kind == NUMERIC ? alignNumerics(aligned) : aligned;
  }

  /** Returns whether a comparison ignores the trailing spaces of all its operands. */
  private static boolean isCharComparison(List<Expression> operands) {
    return operands.stream().anyMatch(FunctionResolver::isChar)
        && operands.stream().noneMatch(operand -> operand.type().kind() == TypeKind.TEXT);
  }

  private static TypeKind findComparedKind(String name, List<Expression> operands) {
    List<DataType> types = operands.stream().map(Expression::type).toList();
    Set<TypeKind> categories =
        types.stream()
            .map(DataType::kind)
            .filter(kind -> kind != UNKNOWN)
            .map(kind -> kind.isArray() ? kind : TypeRules.getPreferredKind(kind))
            .collect(Collectors.toSet());
    if (categories.equals(Set.of(TypeKind.TIME, TypeKind.INTERVAL))) {
      return TypeKind.INTERVAL;
    }
    if (categories.size() > 1 || !types.stream().allMatch(FunctionResolver::isComparable)) {
      throw OverloadSelector.createError(
          SqlState.UNDEFINED_FUNCTION,
          name.equals(Expressions.IS_NOT_DISTINCT) ? Expressions.EQUAL : name,
          operands);
    }
    return TypeRules.getBaseKind(TypeRules.findCommonType(name, types));
  }

  private List<Expression> alignNumerics(List<Expression> operands) {
    int integerDigits = 0;
    int scale = 0;
    for (Expression operand : operands) {
      if (!operand.type().isLong()) {
        return resolver.coerceAll(operands, DataType.NUMERIC);
      }
      integerDigits = Math.max(integerDigits, TypeRules.getIntegerDigits(operand.type()));
      scale = Math.max(scale, operand.type().scale());
    }
    DataType common = TypeRules.createNumericType(integerDigits, scale);
    if (!common.isLong()) {
      return resolver.coerceAll(operands, DataType.NUMERIC);
    }
    return operands.stream()
        .map(
            operand ->
                operand.type().scale() == common.scale()
                    ? operand
                    : resolver.coerceTo(operand, common, CastContext.IMPLICIT))
        .toList();
  }
}
