package io.termflow.sql.normalizer;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.logical.AggregateSignatures;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Expresses aggregates through count, sum, min and max, where that is possible. */
final class AggregateReducer {
  /** Registers the call of an aggregate that is not reduced further, and returns its column. */
  interface Sink {
    Expression addCall(String name, List<Expression> arguments, DataType type);
  }

  private static final int DOUBLE_DIGITS = 15;
  private static final Expression NAN = createDouble(Double.NaN);
  private static final Expression NULL_DOUBLE = Expressions.createNull(DataType.DOUBLE);

  private final PlannerContext context;
  private final BitSet notNullIds;
  private final Sink sink;

  AggregateReducer(PlannerContext context, BitSet notNullIds, Sink sink) {
    this.context = context;
    this.notNullIds = notNullIds;
    this.sink = sink;
  }

  /** Makes the arguments NULL, and so ignored, for the rows that {@code filter} rejects. */
  static List<Expression> applyFilter(List<Expression> arguments, @Nullable Expression filter) {
    if (filter == null) {
      return arguments;
    }
    return Lists.mapList(
        arguments.isEmpty() ? List.of(Expressions.TRUE) : arguments,
        (Expression argument) -> keepIf(filter, argument));
  }

  /**
   * Appends an argument that only a filter makes NULL, if the aggregate {@code name} keeps NULLs.
   */
  static List<Expression> addRowMarker(String name, List<Expression> arguments) {
    return AggregateSignatures.JSON_AGGREGATES.contains(name)
        ? Lists.concatenate(arguments, List.of(Expressions.TRUE))
        : arguments;
  }

  /** Returns the value of the aggregate {@code name} as an expression on the sink's columns. */
  Expression reduceFunction(String name, List<Expression> arguments, DataType type) {
    Expression result =
        switch (name) {
          case "count" ->
              arguments.isEmpty() || Expressions.canFail(arguments.getFirst())
                  ? sink.addCall(name, arguments, type)
                  : addCount(arguments.getFirst());
          case "bool_and", "every" -> sink.addCall("min", arguments, type);
          case "bool_or" -> sink.addCall("max", arguments, type);
          case "min", "max" -> reduceExtreme(name, arguments.getFirst(), type);
          case "jsonb_agg" -> reduceDocument("jsonb_build_array", arguments, "[", ",", "]");
          case "jsonb_object_agg" -> reduceDocument("jsonb_build_object", arguments, "{", ",", "}");
          case "json_agg" -> reduceDocument("json_build_array", arguments, "[", ", ", "]");
          case "json_object_agg" ->
              reduceDocument("json_build_object", arguments, "{ ", ", ", " }");
          case "sum" ->
              type.equals(DataType.NUMERIC)
                  ? addSum(arguments.getFirst())
                  : sink.addCall(name, arguments, type);
          case "avg" -> reduceAverage(arguments.getFirst(), type);
          case String _ when AggregateSignatures.VARIANCES.contains(name) ->
              reduceVariance(name, arguments.getFirst());
          case String _ when AggregateSignatures.REGRESSIONS.contains(name) ->
              reduceRegression(name, arguments.getFirst(), arguments.getLast());
          default -> sink.addCall(name, arguments, type);
        };
    return Expressions.createCast(result, type);
  }

  /** Joins the contents of the documents that {@code builder} creates from the marked rows. */
  private Expression reduceDocument(
      String builder, List<Expression> arguments, String prefix, String separator, String suffix) {
    Expression document =
        context
            .resolver()
            .resolveCast(
                context.resolver().resolveCall(builder, arguments.subList(0, arguments.size() - 1)),
                DataType.TEXT);
    Expression minusOne = Expressions.createNumber("-1");
    Expression content =
        context.createCall("left", context.createCall("right", document, minusOne), minusOne);
    Expression delimiter = Expressions.createText(separator);
    if (builder.equals("json_build_array") && arguments.getFirst().type().kind().isArray()) {
      // PostgreSQL starts a new line for each array after the first value.
      delimiter =
          Expressions.createIf(
              Expressions.createIsNull(arguments.getFirst()),
              delimiter,
              Expressions.createText(separator + "\n "));
    }
    Expression joined =
        sink.addCall(
            "string_agg", List.of(keepIf(arguments.getLast(), content), delimiter), DataType.TEXT);
    return context.createCall(
        "||",
        context.createCall("||", Expressions.createText(prefix), joined),
        Expressions.createText(suffix));
  }

  /** Returns a floating-point sum that does not depend on the order of its rows. */
  Expression reduceToDecimalSum(Expression argument, DataType type) {
    Expression value = Expressions.createCast(argument, DataType.DOUBLE);
    Expression nonFiniteSum = addSum(keepIf(Expressions.createNot(isFinite(value)), value));
    Expression decimalSum = addSum(context.createCall(Expressions.SHORTEST_DECIMAL, value));
    return Expressions.createCall(
        Expressions.COALESCE,
        type,
        Expressions.createCast(nonFiniteSum, type),
        Expressions.createCast(decimalSum, type));
  }

  private Expression addCount(Expression argument) {
    return sink.addCall(
        "count",
        PlanProperties.isNotNull(argument, notNullIds) ? List.of() : List.of(argument),
        DataType.BIGINT);
  }

  private Expression addSum(Expression argument) {
    return new ScaledBranches(context).splitSum(argument, this::addWholeSum)
            instanceof Expression sum
        ? sum
        : addWholeSum(argument);
  }

  private Expression addWholeSum(Expression argument) {
    return sink.addCall(
        "sum",
        List.of(argument),
        AggregateSignatures.resolveAggregate("sum", List.of(argument.type())).resultType());
  }

  /**
   * A difference of timestamps is compared as an integer, which is far cheaper than an interval.
   */
  private Expression reduceExtreme(String name, Expression argument, DataType type) {
    List<Expression> operands = Expressions.getArguments(argument);
    if (type.kind() != TypeKind.INTERVAL
        || !Expressions.isCall(argument, "-")
        || !operands.getFirst().type().isLong()
        || operands.getFirst().type().kind() == TypeKind.TIME) {
      return sink.addCall(name, List.of(argument), type);
    }
    // An infinite operand yields a mark that becomes the extreme, and fails only in the result. The
    // argument can then be aggregated before a join that may discard its row.
    Expression mark =
        Expressions.createBigint(
            name.equals("min") ? -DateTimes.INFINITE_MICROS : DateTimes.INFINITE_MICROS);
    Expression micros =
        Expressions.createCall(
            Expressions.MICROSECONDS_BETWEEN,
            DataType.BIGINT,
            operands.getFirst(),
            operands.getLast(),
            mark);
    return Expressions.createCall(
        Expressions.MICROSECONDS_TO_INTERVAL,
        type,
        sink.addCall(name, List.of(micros), DataType.BIGINT));
  }

  private Expression reduceAverage(Expression argument, DataType type) {
    Expression sum = addSum(argument);
    // The count is 0 only if the sum is NULL, but excluding 0 proves that the division cannot fail.
    return createQuotient(
        type.kind() == TypeKind.NUMERIC ? toNumeric(sum) : sum, addCount(argument));
  }

  private Expression reduceVariance(String name, Expression argument) {
    Expression value = toExactValue(argument);
    boolean isDeviation = name.startsWith("stddev");
    boolean isFloat = argument.type().kind() == TypeKind.DOUBLE;
    if (!isFloat) {
      context.avoidedDefects().add(PlanDefect.VARIANCE_SCALE);
    }
    Expression variance =
        context.createCall(
            Expressions.VARIANCE_OF_SUMS,
            addCount(argument),
            toNumeric(addSum(value)),
            addProducts(value, value),
            name.endsWith("_pop") ? Expressions.TRUE : Expressions.FALSE);
    if (isFloat) {
      variance =
          propagateNonFinite(
              variance,
              List.of(argument),
              createSampleNaN(addCount(argument), name.endsWith("_samp") || !name.contains("_")));
    }
    return isDeviation
        ? context.createCall(isFloat ? "sqrt" : Expressions.SQRT_AT_SCALE, variance)
        : variance;
  }

  private Expression reduceRegression(String name, Expression dependent, Expression independent) {
    Expression x = keepIf(Expressions.createIsNotNull(dependent), independent);
    Expression y = keepIf(Expressions.createIsNotNull(independent), dependent);
    if (name.equals("regr_count")) {
      return addCount(x);
    }
    if (name.equals("regr_avgx") || name.equals("regr_avgy")) {
      return reduceAverage(name.endsWith("x") ? x : y, DataType.DOUBLE);
    }
    Expression count = toNumeric(addCount(x));
    Expression exactX = toExactValue(x);
    Expression exactY = toExactValue(y);
    Expression xx = addCoMoment(count, exactX, exactX);
    Expression yy = addCoMoment(count, exactY, exactY);
    Expression xy = addCoMoment(count, exactX, exactY);
    Expression result =
        switch (name) {
          case "regr_sxx" -> createQuotient(xx, count);
          case "regr_syy" -> createQuotient(yy, count);
          case "regr_sxy" -> createQuotient(xy, count);
          case "regr_slope" -> createQuotient(xy, xx);
          case "regr_intercept" ->
              createQuotient(
                  context.createCall(
                      "-", createProduct(addSum(exactY), xx), createProduct(addSum(exactX), xy)),
                  createProduct(count, xx));
          case "corr" -> createQuotient(xy, context.createCall("sqrt", createProduct(xx, yy)));
          case "regr_r2" ->
              context.createCall(
                  Expressions.COALESCE,
                  createQuotient(createProduct(xy, xy), createProduct(xx, yy)),
                  createQuotient(xx, xx));
          default -> createQuotient(xy, getPairCount(count, name.equals("covar_pop")));
        };
    // PostgreSQL checks for a constant argument before it uses the other one.
    Expression nonFiniteResult =
        switch (name) {
          case "regr_slope", "regr_intercept" -> replaceIfConstant(x, xx, NULL_DOUBLE, NAN);
          case "corr" ->
              replaceIfConstant(x, xx, NULL_DOUBLE, replaceIfConstant(y, yy, NULL_DOUBLE, NAN));
          case "regr_r2" ->
              replaceIfConstant(x, xx, NULL_DOUBLE, replaceIfConstant(y, yy, createDouble(1), NAN));
          default -> createSampleNaN(count, name.equals("covar_samp"));
        };
    return propagateNonFinite(
        result,
        name.equals("regr_sxx") ? List.of(x) : name.equals("regr_syy") ? List.of(y) : List.of(x, y),
        nonFiniteResult);
  }

  /** A statistic of a sample is NULL for one row. */
  private Expression createSampleNaN(Expression count, boolean isSample) {
    return isSample
        ? keepIf(context.createCall(">", count, Expressions.createBigint(1)), NAN)
        : NAN;
  }

  /** Returns {@code replacement} if all values of {@code argument} are one finite number. */
  private Expression replaceIfConstant(
      Expression argument, Expression moment, Expression replacement, Expression otherwise) {
    Expression isConstant = context.createCall("=", moment, Expressions.createBigint(0));
    return Expressions.createIf(
        Expressions.joinConjuncts(
            List.of(Expressions.createNot(containsNonFinite(List.of(argument))), isConstant)),
        replacement,
        otherwise);
  }

  /** Returns n * sum(x * y) - sum(x) * sum(y), which numeric arithmetic computes exactly. */
  private Expression addCoMoment(Expression count, Expression x, Expression y) {
    Expression products = addProducts(x, y);
    return context.createCall(
        "-",
        createProduct(count, products),
        createProduct(toNumeric(addSum(x)), toNumeric(addSum(y))));
  }

  private Expression addProducts(Expression x, Expression y) {
    // The square of an integer fits a bigint, which is far cheaper to add up than a wide numeric.
    UnaryOperator<Expression> widen =
        value ->
            value.type().kind() == TypeKind.INTEGER
                ? Expressions.createCast(value, DataType.BIGINT)
                : toNumeric(value);
    return addSum(createProduct(widen.apply(x), widen.apply(y)));
  }

  private Expression getPairCount(Expression count, boolean isPopulation) {
    return createProduct(
        count, isPopulation ? count : context.createCall("-", count, Expressions.createBigint(1)));
  }

  /** Sums of floating-point squares would cancel catastrophically, so they are kept as numeric. */
  private Expression toExactValue(Expression value) {
    Expression source = findExactSource(value);
    if (source != null) {
      return source;
    }
    if (value.type().kind() != TypeKind.DOUBLE) {
      return value;
    }
    context.avoidedDefects().add(PlanDefect.ROUNDED_STATISTICS);
    return context.createCall(Expressions.SHORTEST_DECIMAL, value);
  }

  /**
   * Converts {@code result} to double precision, or returns {@code nonFiniteResult} if any argument
   * was not finite.
   */
  private Expression propagateNonFinite(
      Expression result, List<Expression> arguments, Expression nonFiniteResult) {
    if (arguments.stream().allMatch(argument -> findExactSource(argument) != null)) {
      return Expressions.createCast(result, DataType.DOUBLE);
    }
    return Expressions.createIf(
        containsNonFinite(arguments),
        nonFiniteResult,
        context.createCall(Expressions.NEAREST_DOUBLE, result));
  }

  private Expression containsNonFinite(List<Expression> arguments) {
    List<Expression> conditions =
        arguments.stream()
            .filter(argument -> findExactSource(argument) == null)
            .map(argument -> Expressions.createNot(isFinite(argument)))
            .toList();
    return conditions.isEmpty()
        ? Expressions.FALSE
        : context.createCall(
            ">",
            addCount(keepIf(Expressions.joinDisjuncts(conditions), Expressions.TRUE)),
            Expressions.createBigint(0));
  }

  /**
   * Returns the integer or numeric that {@code value} converts to a double without loss, or null.
   */
  private static @Nullable Expression findExactSource(Expression value) {
    List<Expression> operands = Expressions.getArguments(value);
    if (Expressions.isCall(value, Expressions.CASE)
        && operands.size() == 3
        && operands.getLast().equals(Expressions.createNull(DataType.DOUBLE))) {
      Expression source = findExactSource(operands.get(1));
      return source == null ? null : keepIf(operands.getFirst(), source);
    }
    if (!Expressions.isCall(value, Expressions.CAST) || value.type().kind() != TypeKind.DOUBLE) {
      return null;
    }
    DataType type = operands.getFirst().type();
    boolean isLossless =
        switch (type.kind()) {
          case SMALLINT, INTEGER -> true;
          case NUMERIC -> type.isLong() && type.precision() <= DOUBLE_DIGITS;
          default -> false;
        };
    return isLossless ? operands.getFirst() : null;
  }

  private Expression isFinite(Expression value) {
    return context.createCall(
        "<", context.createCall("abs", value), createDouble(Double.POSITIVE_INFINITY));
  }

  private Expression createProduct(Expression left, Expression right) {
    return context.createCall("*", left, right);
  }

  /** Returns NULL for a divisor of 0. */
  private Expression createQuotient(Expression dividend, Expression divisor) {
    return context.createCall(
        "/",
        dividend,
        context.createCall(Expressions.NULLIF, divisor, Expressions.createBigint(0)));
  }

  private Expression toNumeric(Expression value) {
    return context.resolver().resolveCast(value, DataType.NUMERIC);
  }

  private static Expression createDouble(double value) {
    return new Expression.Literal(Value.of(Double.doubleToLongBits(value)), DataType.DOUBLE);
  }

  private static Expression keepIf(Expression condition, Expression value) {
    return Expressions.createIf(condition, value, Expressions.createNull(value.type()));
  }
}
