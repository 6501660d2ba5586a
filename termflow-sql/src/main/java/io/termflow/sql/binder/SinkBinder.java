package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.StatementNode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Binds CREATE SINK, and the option retain_changes. */
final class SinkBinder {
  private static final long MILLIS_PER_DAY = 86_400_000;

  /** One column of the option key, as in SQL, and the comma after it. */
  private static final Pattern KEY_COLUMN =
      Pattern.compile("\\G\\s*+(?:\"((?:[^\"]|\"\")++)\"|([^\\s,\"]++))\\s*+(?:,(?!\\s*+$)|$)");

  private SinkBinder() {}

  static BoundStatement bindCreateSink(BindContext context, StatementNode.CreateSink create) {
    Relation.View view = new DefinitionBinder(context).getView(create.viewName());
    Options options = new Options(create.options(), SqlState.INVALID_PARAMETER_VALUE);
    String connector = options.takeText("connector");
    if (connector == null) {
      throw createError(SqlState.INVALID_PARAMETER_VALUE, "a sink needs the option \"connector\"");
    }
    String key = options.takeText("key");
    List<String> snapshot = options.takeList("snapshot");
    return new BoundStatement.CreateSink(
        create.name(),
        create.isIfNotExists(),
        view,
        connector.toLowerCase(Locale.ROOT),
        key == null ? List.of() : bindKey(key, view),
        snapshot == null || options.parseBoolean("snapshot", snapshot),
        options.takeRemaining());
  }

  private static List<Integer> bindKey(String key, Relation.View view) {
    List<Integer> positions = new ArrayList<>();
    Matcher column = KEY_COLUMN.matcher(key);
    int end = 0;
    while (column.find()) {
      String name =
          column.group(1) != null
              ? column.group(1).replace("\"\"", "\"")
              : column.group(2).toLowerCase(Locale.ROOT);
      int position = view.findPosition(name);
      if (position < 0) {
        throw createError(
            SqlState.UNDEFINED_COLUMN,
            "column "
                + quoteName(name)
                + " named in key does not exist in "
                + quoteName(view.name()));
      } else if (positions.contains(position)) {
        throw createError(
            SqlState.DUPLICATE_COLUMN, "column " + quoteName(name) + " appears twice in key");
      }
      positions.add(position);
      end = column.end();
    }
    if (positions.isEmpty() || end < key.length()) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value "
              + quoteName(key)
              + " for option \"key\": expected column names, separated by commas");
    }
    return positions;
  }

  /** Returns 0 if the option is absent. A month counts as 30 days. */
  static long takeRetention(Options options, ZoneId zone) {
    String text = options.takeText("retain_changes");
    if (text == null) {
      return 0;
    }
    Interval interval =
        Intervals.fromValue(
            ValueFormat.create(DataType.INTERVAL, zone).parseValue(Utf8.encode(text), false));
    long millis =
        ((long) interval.months() * Intervals.DAYS_PER_MONTH + interval.days()) * MILLIS_PER_DAY
            + interval.micros() / 1000;
    if (millis <= 0) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          "retain_changes " + quoteName(text) + " must be at least 1 millisecond");
    }
    return millis;
  }
}
