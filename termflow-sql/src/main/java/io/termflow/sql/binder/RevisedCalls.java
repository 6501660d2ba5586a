package io.termflow.sql.binder;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.sql.analysis.PlanDefect;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Selects the calls that need the implementation with {@link Expressions#REVISED_PREFIX} or {@link
 * Expressions#STRICT_PREFIX}.
 */
final class RevisedCalls {
  /** The suffix SP of a time template, or a number template without integer digits. */
  private static final Pattern REVISED_TEMPLATE =
      Pattern.compile("SP|^(?i:FM)?[$%# (sS]*[.dD][09]");

  /** A part of an offset, or milliseconds beside another fraction. */
  private static final Pattern REVISED_INPUT_TEMPLATE =
      Pattern.compile("(?is)TZ[HM]|MS.*(US|FF)|(US|FF).*MS");

  /** Two fields without a separator. */
  private static final String ADJACENT_FIELDS =
      "(?:YYYY|(?<!Y)YY(?!Y)|MM|DDD?+|HH(?:12|24)?+|MI|SS|MS|US|FF\\d|TZ[HM])[YMDHSUFT]";

  private static final Pattern STRICT_TIMESTAMP_TEMPLATE =
      Pattern.compile("(?i)" + ADJACENT_FIELDS);
  private static final Pattern STRICT_DATE_TEMPLATE =
      Pattern.compile("(?i)HH|MI|SS|TZ|" + ADJACENT_FIELDS);
  private static final Pattern HEX_FORMAT = Pattern.compile("(?i)hex");
  private static final Pattern GLOBAL_FLAG = Pattern.compile("g");
  private static final Pattern NUMERIC_ZONE = Pattern.compile("^[-+0-9]");
  private static final Pattern LARGE_OFFSET_FIELD = Pattern.compile(":[6-9][0-9]");

  private RevisedCalls() {}

  static Call selectImplementation(
      Call call, boolean hasStrictInput, Set<PlanDefect> avoidedDefects) {
    String prefix = "";
    if (needsRevision(call)) {
      avoidedDefects.add(PlanDefect.RARE_ARGUMENT);
      prefix = Expressions.REVISED_PREFIX;
    }
    if (hasStrictInput && acceptsInvalidInput(call)) {
      prefix = Expressions.STRICT_PREFIX;
    }
    return new Call(
        prefix + call.name(), hasStrictInput ? addZoneCheck(call) : call.arguments(), call.type());
  }

  /** Returns the arguments of {@code call}, with a check of its zone if that can be invalid. */
  private static List<Expression> addZoneCheck(Call call) {
    int zoneIndex =
        switch (call.name()) {
          case "timezone" -> 0;
          case "date_trunc" -> 2;
          case "make_timestamptz" -> 6;
          default -> Integer.MAX_VALUE;
        };
    if (zoneIndex >= call.arguments().size()) {
      return call.arguments();
    }
    List<Expression> arguments = new ArrayList<>(call.arguments());
    Expression zone = arguments.get(zoneIndex);
    if (zone.type().kind() != TypeKind.INTERVAL && canContain(zone, LARGE_OFFSET_FIELD)) {
      arguments.set(
          zoneIndex, Expressions.createCall(Expressions.STRICT_ZONE, DataType.TEXT, zone));
    }
    return List.copyOf(arguments);
  }

  private static boolean acceptsInvalidInput(Call call) {
    List<Expression> arguments = call.arguments();
    return switch (call.name()) {
      case "to_date" -> canContain(arguments.getLast(), STRICT_DATE_TEMPLATE);
      case "to_timestamp" ->
          arguments.size() == 2 && canContain(arguments.getLast(), STRICT_TIMESTAMP_TEMPLATE);
      case "decode" -> canContain(arguments.getLast(), HEX_FORMAT);
      case "regexp_like" -> canContain(arguments.getLast(), GLOBAL_FLAG);
      case "make_timestamptz" ->
          arguments.size() == 7 && canContain(arguments.getLast(), NUMERIC_ZONE);
      default -> false;
    };
  }

  /** Returns whether the original implementation can differ from PostgreSQL for {@code call}. */
  private static boolean needsRevision(Call call) {
    return switch (call.name()) {
      case "to_char" -> canContain(call.arguments().getLast(), REVISED_TEMPLATE);
      case "to_timestamp" ->
          call.arguments().size() == 2
              && canContain(call.arguments().getLast(), REVISED_INPUT_TEMPLATE);
      case "#>", "#>>" ->
          call.arguments().getFirst().type().kind() == TypeKind.JSON
              && canBeEmpty(call.arguments().getLast());
      default -> false;
    };
  }

  private static boolean canContain(Expression template, Pattern pattern) {
    return !(template instanceof Literal(Value text, _))
        || (!text.isNull() && pattern.matcher(text.getString()).find());
  }

  private static boolean canBeEmpty(Expression array) {
    return array instanceof Literal(Value value, DataType _)
        ? !value.isNull() && ArrayValue.fromValue(value).isEmpty()
        : !Expressions.isCall(array, Expressions.ARRAY);
  }
}
