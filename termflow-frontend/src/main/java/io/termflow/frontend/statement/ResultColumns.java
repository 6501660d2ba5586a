package io.termflow.frontend.statement;

import io.termflow.core.type.DataType;
import io.termflow.frontend.settings.Settings;
import io.termflow.sql.binder.BoundStatement.ReturnedColumn;
import java.util.List;
import java.util.stream.Stream;

/** The result columns of the statements that return rows without a query. */
public final class ResultColumns {
  public static final List<ResultColumn> EXPLAIN =
      List.of(new ResultColumn("QUERY PLAN", DataType.TEXT));

  private ResultColumns() {}

  public static List<ResultColumn> describeShow(String name) {
    return (name.equals("all")
            ? Stream.of("name", "setting")
            : Stream.of(Settings.getDisplayName(name)))
        .map(column -> new ResultColumn(column, DataType.TEXT))
        .toList();
  }

  public static List<ResultColumn> describeReturning(List<ReturnedColumn> returning) {
    return returning.stream()
        .map(column -> new ResultColumn(column.name(), column.value().type()))
        .toList();
  }
}
