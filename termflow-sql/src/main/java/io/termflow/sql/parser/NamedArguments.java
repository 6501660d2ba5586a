package io.termflow.sql.parser;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.sql.ast.ExpressionNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Converts the named arguments of a call to positional ones. */
final class NamedArguments {
  /** All of its parameters have the default 0. */
  private static final String MAKE_INTERVAL = "make_interval";

  /** The supported functions whose parameters have names in PostgreSQL. */
  private static final Map<String, List<String>> PARAMETERS =
      Map.of(
          MAKE_INTERVAL,
          List.of("years", "months", "weeks", "days", "hours", "mins", "secs"),
          "make_date",
          List.of("year", "month", "day"),
          "make_time",
          List.of("hour", "min", "sec"),
          "make_timestamp",
          List.of("year", "month", "mday", "hour", "min", "sec"),
          "make_timestamptz",
          List.of("year", "month", "mday", "hour", "min", "sec", "timezone"));

  private NamedArguments() {}

  /**
   * {@code names} has the name of each of {@code arguments}, which is empty for a positional one.
   */
  static List<ExpressionNode> orderArguments(
      String function, List<String> names, List<ExpressionNode> arguments) {
    if (names.stream().allMatch(String::isEmpty)) {
      return arguments;
    }
    List<String> parameters = PARAMETERS.getOrDefault(function, List.of());
    TreeMap<Integer, ExpressionNode> ordered = new TreeMap<>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      if (name.isEmpty() && index > 0 && !names.get(index - 1).isEmpty()) {
        throw new TermflowException(
            SqlState.SYNTAX_ERROR, "positional argument cannot follow named argument");
      }
      int position = name.isEmpty() ? index : parameters.indexOf(name);
      if (position < 0) {
        throw new TermflowException(
            SqlState.UNDEFINED_FUNCTION,
            "function " + function + " has no parameter named " + name);
      }
      if (ordered.put(position, arguments.get(index)) != null) {
        throw new TermflowException(
            SqlState.SYNTAX_ERROR,
            "parameter " + name + " of function " + function + " has more than one argument");
      }
    }
    for (int position = 0; position < ordered.lastKey(); position++) {
      if (ordered.putIfAbsent(position, new ExpressionNode.NumberConstant("0")) == null
          && !function.equals(MAKE_INTERVAL)) {
        throw new TermflowException(
            SqlState.UNDEFINED_FUNCTION,
            "function " + function + " needs the argument " + parameters.get(position));
      }
    }
    return List.copyOf(ordered.values());
  }
}
