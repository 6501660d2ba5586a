package io.termflow.sql.logical;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Resolves the argument and result types of aggregates and window functions as PostgreSQL does. */
public final class AggregateSignatures {
  /** The binder casts each argument to its entry of {@code argumentTypes}. */
  public record Signature(List<DataType> argumentTypes, DataType resultType) {}

  public static final Set<String> VARIANCES =
      Set.of("variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop");
  public static final Set<String> REGRESSIONS =
      Set.of(
          "corr",
          "covar_pop",
          "covar_samp",
          "regr_count",
          "regr_avgx",
          "regr_avgy",
          "regr_sxx",
          "regr_syy",
          "regr_sxy",
          "regr_slope",
          "regr_intercept",
          "regr_r2");

  /** The aggregates that also keep NULL arguments. */
  public static final Set<String> JSON_AGGREGATES =
      Set.of("array_agg", "json_agg", "json_object_agg", "jsonb_agg", "jsonb_object_agg");

  private static final Set<String> ORDERED_SETS =
      Set.of("percentile_cont", "percentile_disc", "mode");
  private static final Set<String> PLAIN_AGGREGATES =
      Set.of(
          "count",
          "sum",
          "avg",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "every",
          "string_agg",
          "bit_and",
          "bit_or",
          "bit_xor");
  private static final Set<String> UNSUPPORTED_AGGREGATES = Set.of("xmlagg", "range_agg");

  private static final Set<String> WINDOW_FUNCTIONS =
      Set.of(
          "row_number",
          "rank",
          "dense_rank",
          "percent_rank",
          "cume_dist",
          "ntile",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  private AggregateSignatures() {}

  public static boolean isAggregate(String name) {
    return PLAIN_AGGREGATES.contains(name)
        || JSON_AGGREGATES.contains(name)
        || VARIANCES.contains(name)
        || REGRESSIONS.contains(name)
        || ORDERED_SETS.contains(name)
        || UNSUPPORTED_AGGREGATES.contains(name);
  }

  /** Returns whether the aggregate requires WITHIN GROUP. */
  public static boolean isOrderedSetAggregate(String name) {
    return ORDERED_SETS.contains(name);
  }

  /** Returns whether the function requires OVER. */
  public static boolean isWindowFunction(String name) {
    return WINDOW_FUNCTIONS.contains(name);
  }

  /**
   * Resolves an aggregate.
   *
   * @param types none for count(*); for an ordered-set aggregate, the types of the direct arguments
   *     followed by that of the WITHIN GROUP key
   */
  public static Signature resolveAggregate(String name, List<DataType> types) {
    if (UNSUPPORTED_AGGREGATES.contains(name)) {
      throw TermflowException.createUnsupported("aggregate function " + name);
    }
    Signature signature =
        switch (types.size()) {
          case 0 -> name.equals("count") ? new Signature(types, DataType.BIGINT) : null;
          case 1 -> resolveUnary(name, types.getFirst());
          case 2 -> resolveBinary(name, types.getFirst(), types.getLast());
          default -> null;
        };
    return requireSignature(signature, name, types);
  }

  /** Resolves a window function, or an aggregate with an OVER clause. */
  public static Signature resolveWindowFunction(String name, List<DataType> types) {
    if (isOrderedSetAggregate(name)) {
      throw TermflowException.createUnsupported("OVER with ordered-set aggregate " + name);
    }
    if (isAggregate(name)) {
      return resolveAggregate(name, types);
    }
    int count = types.size();
    DataType value = count == 0 ? DataType.TEXT : resolveUnknown(types.getFirst());
    Signature signature =
        switch (name) {
          case "row_number", "rank", "dense_rank" ->
              count == 0 ? new Signature(types, DataType.BIGINT) : null;
          case "percent_rank", "cume_dist" ->
              count == 0 ? new Signature(types, DataType.DOUBLE) : null;
          case "ntile" ->
              count == 1 && isPosition(types.getFirst())
                  ? createSignature(DataType.INTEGER, DataType.INTEGER)
                  : null;
          case "first_value", "last_value" -> count == 1 ? createSignature(value, value) : null;
          case "nth_value" ->
              count == 2 && isPosition(types.get(1))
                  ? createSignature(value, value, DataType.INTEGER)
                  : null;
          case "lag", "lead" -> resolveShift(value, types);
          default -> null;
        };
    return requireSignature(signature, name, types);
  }

  private static @Nullable Signature resolveShift(DataType value, List<DataType> types) {
    if (types.size() == 1) {
      return createSignature(value, value);
    }
    if (types.isEmpty() || types.size() > 3 || !isPosition(types.get(1))) {
      return null;
    }
    if (types.size() == 2) {
      return createSignature(value, value, DataType.INTEGER);
    }
    DataType first = types.getFirst();
    DataType fallback = types.getLast();
    if (!isUnknown(first)
        && !isUnknown(fallback)
        && !FunctionResolver.canCast(first, fallback, CastContext.IMPLICIT)
        && !FunctionResolver.canCast(fallback, first, CastContext.IMPLICIT)) {
      return null;
    }
    DataType common =
        isUnknown(fallback)
            ? DataType.of(value.kind())
            : FunctionResolver.findCommonType("lag", List.of(first, fallback));
    return createSignature(common, common, DataType.INTEGER, common);
  }

  private static @Nullable Signature resolveUnary(String name, DataType given) {
    DataType type = resolveUnknown(given);
    TypeKind kind = type.kind();
    boolean isFloat = kind == TypeKind.REAL || kind == TypeKind.DOUBLE;
    if (VARIANCES.contains(name)) {
      return isNumber(given)
          ? createSignature(
              isFloat || isUnknown(given) ? DataType.DOUBLE : DataType.NUMERIC,
              isFloat || isUnknown(given) ? DataType.DOUBLE : type)
          : null;
    }
    return switch (name) {
      case "count" -> createSignature(DataType.BIGINT, type);
      case "jsonb_agg" -> createSignature(DataType.JSONB, type);
      case "json_agg" -> createSignature(DataType.JSON, type);
      case "array_agg" -> createSignature(type.getArrayType(), type);
      case "mode" -> createSignature(type, type);
      case "min", "max" ->
          switch (kind) {
            case BOOLEAN, UUID, BYTEA, JSONB, JSON, JSON_ARRAY, GEOMETRY, GEOGRAPHY -> null;
            case VARCHAR -> createSignature(DataType.TEXT, DataType.TEXT);
            default -> createSignature(type, type);
          };
      case "sum" ->
          switch (kind) {
            case SMALLINT, INTEGER -> createSignature(DataType.BIGINT, type);
            case BIGINT, NUMERIC -> createSignature(DataType.NUMERIC, type);
            case REAL, DOUBLE, INTERVAL -> createSignature(type, type);
            case TIME -> createSignature(DataType.INTERVAL, DataType.INTERVAL);
            default -> null;
          };
      case "avg" ->
          switch (kind) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC -> createSignature(DataType.NUMERIC, type);
            case REAL, DOUBLE -> createSignature(DataType.DOUBLE, DataType.DOUBLE);
            case INTERVAL, TIME -> createSignature(DataType.INTERVAL, DataType.INTERVAL);
            default -> null;
          };
      case "bool_and", "bool_or", "every" ->
          kind == TypeKind.BOOLEAN || isUnknown(given)
              ? createSignature(DataType.BOOLEAN, DataType.BOOLEAN)
              : null;
      case "bit_and", "bit_or", "bit_xor" -> isInteger(type) ? createSignature(type, type) : null;
      default -> null;
    };
  }

  private static @Nullable Signature resolveBinary(String name, DataType first, DataType second) {
    if (REGRESSIONS.contains(name)) {
      return isNumber(first) && isNumber(second)
          ? createSignature(
              name.equals("regr_count") ? DataType.BIGINT : DataType.DOUBLE,
              DataType.DOUBLE,
              DataType.DOUBLE)
          : null;
    }
    if (name.endsWith("_object_agg")) {
      return createSignature(
          name.startsWith("jsonb") ? DataType.JSONB : DataType.JSON,
          resolveUnknown(first),
          resolveUnknown(second));
    }
    if (name.equals("string_agg")) {
      return isText(first) && isText(second)
          ? createSignature(DataType.TEXT, DataType.TEXT, DataType.TEXT)
          : null;
    }
    if (name.startsWith("percentile_") && first.kind().isArray()) {
      Signature single = resolveBinary(name, first.getElementType(), DataType.of(second.kind()));
      return single == null
          ? null
          : createSignature(
              single.resultType().getArrayType(),
              DataType.DOUBLE.getArrayType(),
              single.argumentTypes().getLast());
    }
    if (name.equals("percentile_disc") && isNumber(first)) {
      return createSignature(resolveUnknown(second), DataType.DOUBLE, resolveUnknown(second));
    }
    if (name.equals("percentile_cont")
        && isNumber(first)
        && (isNumber(second) || second.kind() == TypeKind.INTERVAL)) {
      DataType value = isNumber(second) ? DataType.DOUBLE : second;
      return createSignature(value, DataType.DOUBLE, value);
    }
    return null;
  }

  private static Signature requireSignature(
      @Nullable Signature signature, String name, List<DataType> types) {
    if (signature == null) {
      String typeNames =
          types.stream().map(type -> type.kind().getSqlName()).collect(Collectors.joining(", "));
      throw new TermflowException(
          SqlState.UNDEFINED_FUNCTION, "function " + name + "(" + typeNames + ") does not exist");
    }
    return signature;
  }

  private static Signature createSignature(DataType resultType, DataType... argumentTypes) {
    return new Signature(List.of(argumentTypes), resultType);
  }

  private static DataType resolveUnknown(DataType type) {
    return isUnknown(type) ? DataType.TEXT : type;
  }

  private static boolean isUnknown(DataType type) {
    return type.kind() == TypeKind.UNKNOWN;
  }

  private static boolean isText(DataType type) {
    return isUnknown(type)
        || type.kind() == TypeKind.TEXT
        || type.kind() == TypeKind.VARCHAR
        || type.kind() == TypeKind.CHAR;
  }

  private static boolean isPosition(DataType type) {
    return isUnknown(type) || type.kind() == TypeKind.SMALLINT || type.kind() == TypeKind.INTEGER;
  }

  private static boolean isInteger(DataType type) {
    return type.kind() == TypeKind.SMALLINT
        || type.kind() == TypeKind.INTEGER
        || type.kind() == TypeKind.BIGINT;
  }

  private static boolean isNumber(DataType type) {
    return isInteger(type)
        || isUnknown(type)
        || type.kind() == TypeKind.NUMERIC
        || type.kind() == TypeKind.REAL
        || type.kind() == TypeKind.DOUBLE;
  }
}
