package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.budget.ByteSizes;
import io.termflow.sql.ast.StatementNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The options of one statement. Reading an option consumes it, so that unknown ones remain. */
final class Options {
  private final Map<String, List<String>> values = new LinkedHashMap<>();
  private final SqlState errorState;

  /** {@code errorState} is for unknown, repeated and malformed options. */
  Options(List<StatementNode.Option> options, SqlState errorState) {
    this.errorState = errorState;
    for (StatementNode.Option option : options) {
      if (values.put(option.name(), option.values()) != null) {
        throw createError(
            errorState, "option " + quoteName(option.name()) + " specified more than once");
      }
    }
  }

  @Nullable List<String> takeList(String name) {
    return values.remove(name);
  }

  @Nullable String takeText(String name) {
    List<String> list = takeList(name);
    if (list != null && list.size() != 1) {
      throw createError(errorState, "option " + quoteName(name) + " requires one value");
    }
    return list == null ? null : list.getFirst();
  }

  /** Returns a value from 1 to {@code maximum}, or {@code defaultValue} if the option is absent. */
  int takeCount(String name, int maximum, int defaultValue) {
    String text = takeText(name);
    if (text == null) {
      return defaultValue;
    }
    int count = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    if (count < 1 || count > maximum) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value "
              + quoteName(text)
              + " for option "
              + quoteName(name)
              + ": expected an integer from 1 to "
              + maximum);
    }
    return count;
  }

  /** Returns a size of at least 1 MB in bytes, or 0 if the option is absent. */
  long takeSize(String name) {
    String text = takeText(name);
    return text == null ? 0 : ByteSizes.parseSize(name, text, 1 << 20);
  }

  /** Returns false if the option is absent, and true if it has no value. */
  boolean takeBoolean(String name) {
    List<String> list = takeList(name);
    return list != null && parseBoolean(name, list);
  }

  boolean parseBoolean(String name, List<String> list) {
    return switch (String.join(",", list).toLowerCase(Locale.ROOT)) {
      case "", "true", "on", "1" -> true;
      case "false", "off", "0" -> false;
      default ->
          throw createError(
              errorState, "option " + quoteName(name) + " requires a Boolean value, not " + list);
    };
  }

  /** Takes all options that remain; each must have one value. */
  Map<String, String> takeRemaining() {
    Map<String, String> remaining = new TreeMap<>();
    List.copyOf(values.keySet()).forEach(name -> remaining.put(name, takeText(name)));
    return remaining;
  }

  void checkAllTaken() {
    if (!values.isEmpty()) {
      throw createError(
          errorState, "option " + quoteName(values.keySet().iterator().next()) + " not recognized");
    }
  }
}
