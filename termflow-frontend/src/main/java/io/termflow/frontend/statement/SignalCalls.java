package io.termflow.frontend.statement;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The calls of pg_cancel_backend and pg_terminate_backend in a statement. Each must be a whole item
 * of the outermost select list. The query computes only their arguments, and the signals are sent
 * for its final rows, so no plan can signal a session that a filter or LIMIT removes.
 */
public final class SignalCalls {
  private static final String CANCEL = "pg_cancel_backend";
  private static final String TERMINATE = "pg_terminate_backend";

  /** The call in the result column {@code columnIndex}. */
  public record SignalCall(int columnIndex, boolean terminates) {}

  private SignalCalls() {}

  public static List<SignalCall> findCalls(StatementNode statement) {
    if (!(statement instanceof StatementNode.Query(QueryNode query))
        || !(query.body() instanceof QueryNode.Select select)) {
      return List.of();
    }
    List<SignalCall> calls = new ArrayList<>();
    for (int index = 0; index < select.items().size() && !select.isDistinct(); index++) {
      ExpressionNode item = select.items().get(index).expression();
      if (item instanceof ExpressionNode.Star) {
        break;
      }
      if (item instanceof ExpressionNode.FunctionCall call
          && isSignalFunction(call.name().getName())
          && Objects.requireNonNullElse(call.name().getQualifier(), "pg_catalog")
              .equals("pg_catalog")
          && call.arguments().size() == 1
          && call.modifiers().equals(ExpressionNode.CallModifiers.NONE)) {
        calls.add(new SignalCall(index, call.name().getName().equals(TERMINATE)));
      }
    }
    return calls;
  }

  /** Fails for a call that {@link #replaceWithArguments} has left in the statement. */
  static void checkFunction(String name) {
    if (isSignalFunction(name)) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          name
              + " is supported only with one argument, as an item of the outermost select list, before any * and without DISTINCT; write SELECT "
              + name
              + "(pid) FROM pg_stat_activity WHERE ...");
    }
  }

  static StatementNode replaceWithArguments(StatementNode statement, List<SignalCall> calls) {
    if (calls.isEmpty()) {
      return statement;
    }
    QueryNode query = ((StatementNode.Query) statement).query();
    QueryNode.Select select = (QueryNode.Select) query.body();
    List<QueryNode.SelectItem> items = new ArrayList<>(select.items());
    for (SignalCall call : calls) {
      QueryNode.SelectItem item = items.get(call.columnIndex());
      ExpressionNode.FunctionCall function = (ExpressionNode.FunctionCall) item.expression();
      items.set(
          call.columnIndex(),
          new QueryNode.SelectItem(
              new ExpressionNode.Cast(function.arguments().getFirst(), TypeName.of("int4")),
              Objects.requireNonNullElse(item.alias(), function.name().getName())));
    }
    return new StatementNode.Query(
        new QueryNode(
            query.commonTables(),
            new QueryNode.Select(
                false,
                List.of(),
                items,
                select.from(),
                select.where(),
                select.groupBy(),
                select.having(),
                select.windows()),
            query.order(),
            query.limit(),
            query.offset(),
            query.isWithTies()));
  }

  /** Gives the columns of {@code calls} the type of the functions' results. */
  static List<ResultColumn> describeResults(List<ResultColumn> columns, List<SignalCall> calls) {
    List<ResultColumn> results = new ArrayList<>(columns);
    for (SignalCall call : calls) {
      results.set(
          call.columnIndex(),
          new ResultColumn(columns.get(call.columnIndex()).name(), DataType.BOOLEAN));
    }
    return List.copyOf(results);
  }

  private static boolean isSignalFunction(String name) {
    return name.equals(CANCEL) || name.equals(TERMINATE);
  }
}
