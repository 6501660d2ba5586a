package io.termflow.sql.parser;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.sql.ast.ExpressionNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Converts the named arguments of built-in functions to positional ones; the binder does the rest.
 */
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
    for (int index = 1; index < names.size(); index++) {
      if (names.get(index).isEmpty() && !names.get(index - 1).isEmpty()) {
        throw new TermflowException(
            SqlState.SYNTAX_ERROR, "positional argument cannot follow named argument");
      }
    }
    List<String> parameters = PARAMETERS.get(function);
    if (parameters == null) {
      return IntStream.range(0, names.size())
          .mapToObj(
              index ->
                  names.get(index).isEmpty()
                      ? arguments.get(index)
                      : new ExpressionNode.NamedArgument(names.get(index), arguments.get(index)))
          .toList();
    }
    TreeMap<Integer, ExpressionNode> ordered = new TreeMap<>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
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
