package io.termflow.dataflow.expression;

import io.termflow.core.batch.Value;
import io.termflow.core.budget.CancellationScope;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.function.Functions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.plan.Expression.Now;
import io.termflow.dataflow.plan.Expression.Parameter;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueOrder;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Builds, inspects and rewrites expressions. The builders here take operands that already have the
 * right types; {@code FunctionResolver} adds casts. Operators are calls named by their symbol, such
 * as "+"; functions have their lower-case PostgreSQL name.
 */
public final class Expressions {
  /** Two or more booleans. An operand is not evaluated for rows that earlier ones decide. */
  public static final String AND = "and";

  public static final String OR = "or";
  public static final String NOT = "not";

  /** Arguments: condition, result, ..., and the ELSE result. Results have the call's type. */
  public static final String CASE = "case";

  public static final String COALESCE = "coalesce";
  public static final String NULLIF = "nullif";
  public static final String GREATEST = "greatest";
  public static final String LEAST = "least";

  /** Converts its argument to the call's type. */
  public static final String CAST = "cast";

  /** IS NOT NULL is NOT of this call. */
  public static final String IS_NULL = "is_null";

  /** Arguments: the value, then the list items. */
  public static final String IN = "in";

  /**
   * The operands of a resolved comparison have one physical representation, so they can be hash
   * keys after {@link #canonicalizeKey}. Their types can differ, as for smallint and bigint.
   */
  public static final String EQUAL = "=";

  public static final String NOT_EQUAL = "<>";
  public static final String LESS = "<";
  public static final String LESS_OR_EQUAL = "<=";
  public static final String GREATER = ">";
  public static final String GREATER_OR_EQUAL = ">=";
  public static final String IS_NOT_DISTINCT = "is_not_distinct";

  /** True for the bigint row count of a scalar subquery; fails if that is above 1. */
  public static final String CHECK_SINGLE_ROW = "check_single_row";

  /**
   * Its boolean argument, except that it is true for a whole batch on which that fails. It discards
   * rows early, and leaves the error to a later filter with the same predicate.
   */
  public static final String PREFILTER = "prefilter";

  /** Whether the evaluation of its argument raises an error; never NULL. */
  public static final String IS_FAILING = "is_failing";

  /**
   * A limit of a coordinate of all points near a geometry or geography; NULL if that is empty.
   * Arguments: the shape, the axis, whether it is the upper limit, and the distance. With a
   * negative one, the limit of a point has no margin for rounding errors.
   */
  public static final String SHAPE_BOUND = "shape_bound";

  /** See {@link #canonicalizeKey}. */
  public static final String CANONICAL_KEY = "canonical_key";

  /** The square root of a numeric, rounded to the scale of that numeric. */
  public static final String SQRT_AT_SCALE = "sqrt_at_scale";

  /** Arguments: the count, the sum, the sum of squares, and whether they cover the population. */
  public static final String VARIANCE_OF_SUMS = "variance_of_sums";

  /**
   * The first timestamp minus the second, as a bigint. A third argument, if any, is the result for
   * an infinite operand.
   */
  public static final String MICROSECONDS_BETWEEN = "microseconds_between";

  /** Converts the result of {@link #MICROSECONDS_BETWEEN} to that of the operator {@code -}. */
  public static final String MICROSECONDS_TO_INTERVAL = "microseconds_to_interval";

  /** ARRAY[...], whose arguments have one type. */
  public static final String ARRAY = "array";

  /** Arguments: an array, and the integer subscript or the two bounds of a slice. */
  public static final String SUBSCRIPT = "array_subscript";

  /** Arguments: a value, an array, and the symbol of an operator as a text literal. */
  public static final String ANY_ELEMENT = "any";

  public static final String ALL_ELEMENTS = "all";

  /** Returns whether a text is valid input for the type of the second argument, a NULL. */
  public static final String IS_VALID_INPUT = "is_valid_input";

  /** Returns an array with the text form of each row of regexp_matches. */
  public static final String ALL_MATCHES = "regexp_to_matches";

  /** Returns an array with [element] for each element of a json array. */
  public static final String JSON_ELEMENTS = "json_to_elements";

  /** Returns an array with [key, value] for each member of a json object. */
  public static final String JSON_MEMBERS = "json_to_members";

  /** Returns its jsonb argument, and fails unless that is an array of objects. */
  public static final String CHECK_JSON_RECORDS = "check_json_records";

  /** Adds to a date or timestamp like {@code +}, but a result out of range is infinite. */
  public static final String ADD_SATURATING = "add_saturating";

  /**
   * Arguments: a value, and literals for a number of days and an index. Of the times t at which
   * {@code t + days >= value} changes on the local calendar, returns the one with that index, or
   * infinity. There is one such time, except near a change of the UTC offset.
   */
  public static final String TIME_BOUNDARY = "time_boundary";

  /**
   * A bigint from 1 to {@link #HASH_BUCKET_COUNT} that depends only on its arguments' stored
   * values.
   */
  public static final String HASH_BUCKET = "hash_bucket";

  public static final int HASH_BUCKET_COUNT = 16;

  /**
   * The product of an interval or floating-point value and a bigint, as the argument of a sum. An
   * overflow yields a marker of {@code SumOverflows}.
   */
  public static final String PARTIAL_SUM_OF_COPIES = "partial_sum_of_copies";

  /**
   * Like {@link #PARTIAL_SUM_OF_COPIES} of an interval, but an overflow fails. Only stored plans
   * have it.
   */
  public static final String SUM_OF_COPIES = "sum_of_copies";

  /** The shortest numeric that converts back to a given double; 0 unless that is finite. */
  public static final String SHORTEST_DECIMAL = "shortest_decimal";

  /**
   * The operator ^ of doubles, correctly rounded. Plans of earlier releases have the plain names of
   * this and the next two functions, whose last bit must not change.
   */
  public static final String ROUNDED_POWER = "rounded_power";

  public static final String ROUNDED_EXP = "rounded_exp";
  public static final String ROUNDED_LN = "rounded_ln";

  /** Starts the name of each function of doubles that replaces a less exact one of stored plans. */
  public static final String ROUNDED_PREFIX = "rounded_";

  /**
   * Marks to_char, to_timestamp or a json path operator whose result follows PostgreSQL for rare
   * arguments. The plain name keeps its results, so that a stored plan retracts the rows that it
   * added.
   */
  public static final String REVISED_PREFIX = "revised_";

  /**
   * Marks a function that refuses the input that PostgreSQL refuses. The plain name accepts some of
   * it, so that a stored plan retracts the rows that it added.
   */
  public static final String STRICT_PREFIX = "strict_";

  /** A cast of text to json, jsonb or a date or time type, or to an array of them. */
  public static final String STRICT_CAST = STRICT_PREFIX + CAST;

  /** Returns the name of a zone, unless its offset has over 59 minutes or 60 seconds. */
  public static final String STRICT_ZONE = STRICT_PREFIX + "zone";

  /**
   * Truncates text to 63 bytes. This and the next conversions of catalog types also take arrays.
   */
  public static final String CAST_TO_NAME = "cast_to_name";

  /** Truncates text to a single byte. */
  public static final String CAST_TO_CHAR = "cast_to_char";

  public static final String INTEGER_TO_CHAR = "integer_to_char";
  public static final String CHAR_TO_INTEGER = "char_to_integer";

  /** Refuses a "char" above 127, whose text is an escape that sorts differently. */
  public static final String CHECK_ASCII_CHAR = "check_ascii_char";

  /** Converts a signed or unsigned 32-bit number to an unsigned one. */
  public static final String CAST_TO_OID = "cast_to_oid";

  public static final String BIGINT_TO_OID = "bigint_to_oid";
  public static final String OID_TO_INTEGER = "oid_to_integer";

  /** Like a cast of a numeric to double precision, but an underflow yields 0. */
  public static final String NEAREST_DOUBLE = "nearest_double";

  public static final Literal TRUE = new Literal(Value.of(true), DataType.BOOLEAN);
  public static final Literal FALSE = new Literal(Value.of(false), DataType.BOOLEAN);

  private Expressions() {}

  public static Literal createNull(DataType type) {
    return new Literal(Value.NULL, type);
  }

  public static Literal createBigint(long value) {
    return new Literal(Value.of(value), DataType.BIGINT);
  }

  public static Literal createText(String value) {
    return new Literal(Value.of(value), DataType.TEXT);
  }

  /** Types an optionally signed SQL number token as integer, bigint or numeric. */
  public static Literal createNumber(String token) {
    BigDecimal value = Numerics.parseDecimal(token);
    if (token.matches("[+-]?[0-9]+") && value.unscaledValue().bitLength() < Long.SIZE) {
      long integer = value.longValueExact();
      return new Literal(
          Value.of(integer), integer == (int) integer ? DataType.INTEGER : DataType.BIGINT);
    }
    return createNumeric(value);
  }

  /** Returns a literal of the narrowest numeric type; the scale of {@code value} is at least 0. */
  public static Literal createNumeric(BigDecimal value) {
    DataType type = DataType.ofNumeric(Math.max(value.precision(), value.scale()), value.scale());
    return new Literal(Numerics.toValue(value, type), type);
  }

  public static Call createCall(String name, DataType type, Expression... arguments) {
    return new Call(name, List.of(arguments), type);
  }

  public static Expression createNot(Expression operand) {
    return isCall(operand, NOT)
        ? getArguments(operand).getFirst()
        : createCall(NOT, DataType.BOOLEAN, operand);
  }

  public static Expression createIsNull(Expression operand) {
    return createCall(IS_NULL, DataType.BOOLEAN, operand);
  }

  public static Expression createIsNotNull(Expression operand) {
    return createNot(createIsNull(operand));
  }

  /** Returns {@code CASE WHEN condition THEN result ELSE otherwise END}. */
  public static Expression createIf(Expression condition, Expression result, Expression otherwise) {
    return createCall(CASE, result.type(), condition, result, otherwise);
  }

  /** Converts {@code operand} to exactly {@code type}; the cast must exist. */
  public static Expression createCast(Expression operand, DataType type) {
    return operand.type().equals(type) ? operand : createCall(CAST, type, operand);
  }

  /** Returns the operands of nested ANDs; none for TRUE. */
  public static List<Expression> splitConjuncts(Expression predicate) {
    return flattenOperands(AND, TRUE, List.of(predicate));
  }

  /** Returns the AND of {@code conjuncts}; TRUE for none. */
  public static Expression joinConjuncts(List<Expression> conjuncts) {
    return joinOperands(AND, TRUE, conjuncts);
  }

  /** Returns the operands of nested ORs; none for FALSE. */
  public static List<Expression> splitDisjuncts(Expression predicate) {
    return flattenOperands(OR, FALSE, List.of(predicate));
  }

  /** Returns the OR of {@code disjuncts}; FALSE for none. */
  public static Expression joinDisjuncts(List<Expression> disjuncts) {
    return joinOperands(OR, FALSE, disjuncts);
  }

  /** Returns the column of a predicate of the form {@code column = literal}, and otherwise -1. */
  public static int findEqualityColumn(Expression predicate) {
    List<Expression> operands = getArguments(predicate);
    return isCall(predicate, EQUAL)
            && operands.getFirst() instanceof Expression.Column column
            && operands.getLast() instanceof Literal
        ? column.index()
        : -1;
  }

  public static boolean isCall(Expression expression, String name) {
    return expression instanceof Call call && call.name().equals(name);
  }

  /** Returns whether {@code name} is one of =, &lt;&gt;, &lt;, &lt;=, &gt; and &gt;=. */
  public static boolean isComparison(String name) {
    return switch (name) {
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
      default -> false;
    };
  }

  /** Returns the comparison that gives the same result for swapped operands. */
  public static String commuteComparison(String name) {
    return switch (name) {
      case LESS -> GREATER;
      case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
      case GREATER -> LESS;
      case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
      default -> name;
    };
  }

  /** Returns the arguments of a call; none for any other expression. */
  public static List<Expression> getArguments(Expression expression) {
    CancellationScope.checkCurrent();
    return expression instanceof Call call ? call.arguments() : List.of();
  }

  /** Visits every node, parents first. */
  public static void visitNodes(Expression expression, Consumer<Expression> visitor) {
    visitor.accept(expression);
    getArguments(expression).forEach(argument -> visitNodes(argument, visitor));
  }

  public static boolean containsNode(Expression expression, Predicate<Expression> condition) {
    if (condition.test(expression)) {
      return true;
    }
    for (Expression argument : getArguments(expression)) {
      if (containsNode(argument, condition)) {
        return true;
      }
    }
    return false;
  }

  public static boolean containsNow(Expression expression) {
    return containsNode(expression, node -> node instanceof Now);
  }

  /** Returns the indexes of the columns that {@code expression} reads. */
  public static BitSet collectColumns(Expression expression) {
    BitSet columns = new BitSet();
    visitNodes(
        expression,
        node -> {
          if (node instanceof Column column) {
            columns.set(column.index());
          }
        });
    return columns;
  }

  /** Like {@link #collectColumns}, as an ascending list. */
  public static List<Integer> listColumns(Expression expression) {
    BitSet columns = collectColumns(expression);
    List<Integer> indexes = new ArrayList<>(columns.cardinality());
    for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
      indexes.add(column);
    }
    return indexes;
  }

  /** Replaces every node by the result of {@code rewriter}, children first. */
  public static Expression rewriteNodes(Expression expression, UnaryOperator<Expression> rewriter) {
    CancellationScope.checkCurrent();
    if (!(expression instanceof Call call)) {
      return rewriter.apply(expression);
    }
    List<Expression> arguments = new ArrayList<>(call.arguments().size());
    for (Expression argument : call.arguments()) {
      arguments.add(rewriteNodes(argument, rewriter));
    }
    return rewriter.apply(new Call(call.name(), arguments, call.type()));
  }

  /** Replaces each column by an expression of the same type. */
  public static Expression substituteColumns(
      Expression expression, Function<Column, Expression> substitute) {
    return rewriteNodes(
        expression, node -> node instanceof Column column ? substitute.apply(column) : node);
  }

  public static Expression remapColumns(Expression expression, IntUnaryOperator newIndex) {
    return substituteColumns(
        expression, column -> new Column(newIndex.applyAsInt(column.index()), column.type()));
  }

  /** Replaces parameter {@code i} by {@code values.get(i)}, a value of the parameter's type. */
  public static Expression substituteParameters(Expression expression, List<Value> values) {
    return rewriteNodes(
        expression,
        node ->
            node instanceof Parameter(int index, DataType type)
                ? new Literal(values.get(index), type)
                : node);
  }

  public static Expression substituteNow(Expression expression, long nowMicros) {
    return rewriteNodes(
        expression,
        node -> node instanceof Now ? new Literal(Value.of(nowMicros), node.type()) : node);
  }

  /**
   * Evaluates the calls whose arguments are literals, and simplifies AND, OR, NOT, CASE and
   * COALESCE. A call that fails is kept, so it fails only if a row reaches it.
   */
  public static Expression foldConstants(Expression expression, ZoneId zone) {
    return rewriteNodes(
        expression, node -> node instanceof Call call ? ConstantFolder.foldCall(call, zone) : node);
  }

  /** Returns false only if no input makes {@code expression} raise an error. */
  public static boolean canFail(Expression expression) {
    if (!(expression instanceof Call call)
        || call.name().equals(PREFILTER)
        || call.name().equals(IS_FAILING)
        || isGuardedShapeBound(call)) {
      return false;
    }
    if (!isConditional(call) && Functions.getOverload(call).canFail(call)) {
      return true;
    }
    for (Expression argument : call.arguments()) {
      if (canFail(argument)) {
        return true;
      }
    }
    return false;
  }

  /** Recognizes a {@link #SHAPE_BOUND} that yields a constant for the rows on which it fails. */
  private static boolean isGuardedShapeBound(Call call) {
    List<Expression> arguments = call.arguments();
    return call.name().equals(CASE)
        && arguments.size() == 3
        && isCall(arguments.getLast(), SHAPE_BOUND)
        && arguments.get(1) instanceof Literal
        && arguments
            .getFirst()
            .equals(createCall(IS_FAILING, DataType.BOOLEAN, arguments.getLast()));
  }

  /** Returns whether {@code expression} costs at most a few nanoseconds per row and node. */
  public static boolean isCheap(Expression expression) {
    return !containsNode(
        expression,
        node ->
            node instanceof Call call
                && !isConditional(call)
                && !Functions.getOverload(call).isCheap(call)
                && !collectColumns(call).isEmpty());
  }

  /** Returns whether {@code call} is NULL whenever one of its arguments is. */
  public static boolean isStrict(Call call) {
    return !isConditional(call) && Functions.getOverload(call).isStrict();
  }

  /**
   * Returns an expression of the same type and SQL value, whose physical values are equal exactly
   * when the SQL values are; {@code key} itself if {@link ValueOrder#isCanonical} holds for its
   * type. The result can print differently (1.50 as 1.5, '1 mon' as '30 days'), so a query's output
   * should show one of the original values.
   */
  public static Expression canonicalizeKey(Expression key) {
    return ValueOrder.isCanonical(key.type()) || isCall(key, CANONICAL_KEY)
        ? key
        : createCall(CANONICAL_KEY, key.type(), key);
  }

  /** Returns SQL-like text for EXPLAIN; {@code columnName} maps a column index to its name. */
  public static String formatExpression(Expression expression, IntFunction<String> columnName) {
    return ExpressionFormatter.formatExpression(expression, columnName);
  }

  /** Returns whether {@code call} decides for itself which rows its arguments are evaluated for. */
  static boolean isConditional(Call call) {
    return switch (call.name()) {
      case AND, OR, CASE, COALESCE, IN, PREFILTER, IS_FAILING -> true;
      default -> false;
    };
  }

  private static Expression joinOperands(String name, Literal identity, List<Expression> operands) {
    List<Expression> flattened = flattenOperands(name, identity, operands);
    return switch (flattened.size()) {
      case 0 -> identity;
      case 1 -> flattened.getFirst();
      default -> new Call(name, flattened, DataType.BOOLEAN);
    };
  }

  private static List<Expression> flattenOperands(
      String name, Literal identity, List<Expression> operands) {
    List<Expression> flattened = new ArrayList<>();
    for (Expression operand : operands) {
      if (isCall(operand, name)) {
        flattened.addAll(flattenOperands(name, identity, getArguments(operand)));
      } else if (!operand.equals(identity)) {
        flattened.add(operand);
      }
    }
    return flattened;
  }
}
