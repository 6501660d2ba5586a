package io.termflow.sql.binder;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.FromNode;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Binds SUBSCRIBE, whose query may only filter and project the rows of one materialized view. */
final class SubscriptionBinder {
  private final Map<Integer, Expression> expressionsByColumnId = new HashMap<>();
  private final List<Expression> conjuncts = new ArrayList<>();

  private SubscriptionBinder() {}

  static BoundStatement.Subscribe bindSubscribe(
      BindContext context, StatementNode.Subscribe subscribe) {
    QueryNode query = subscribe.query();
    if (!query.hasOnlyBody()) {
      throw createUnsupported("WITH, ORDER BY, LIMIT or OFFSET");
    }
    if (!(query.body() instanceof QueryNode.Select select)
        || select.from().size() != 1
        || !(select.from().getFirst() instanceof FromNode.NamedTable table)) {
      throw createUnsupported("anything but one materialized view in FROM");
    }
    Relation.View view = new DefinitionBinder(context).getView(table.name());
    BoundRelation relation = QueryBinder.bindQuery(query, Environment.createRoot(context));
    if (context.hasCalledFunction()) {
      // A subscriber resumes with only its text, which would then mean a replaced body.
      throw createUnsupported("a SQL function");
    }
    SubscriptionBinder binder = new SubscriptionBinder();
    binder.addNode(relation.plan());
    return new BoundStatement.Subscribe(
        view,
        new RowSelection(
            binder.conjuncts.isEmpty() ? null : Expressions.joinConjuncts(binder.conjuncts),
            relation.plan().getColumns().stream().map(binder::inlineColumns).toList(),
            relation.names()),
        subscribe.fromEpoch(),
        DefinitionBinder.bindMergeEpochs(subscribe.subscriptionOptions()),
        new CopyOptionsBinder(subscribe.options(), List.of(), false).bindOptions());
  }

  private void addNode(LogicalPlan node) {
    switch (node) {
      case LogicalPlan.Scan scan -> {
        for (int position = 0; position < scan.columns().size(); position++) {
          Expression.Column column = scan.columns().get(position);
          expressionsByColumnId.put(column.index(), new Expression.Column(position, column.type()));
        }
      }
      case LogicalPlan.Filter(LogicalPlan input, Expression predicate) -> {
        addNode(input);
        conjuncts.add(inlineColumns(predicate));
      }
      case LogicalPlan.Project(LogicalPlan input, List<Assignment> assignments) -> {
        addNode(input);
        for (Assignment assignment : assignments) {
          expressionsByColumnId.put(
              assignment.column().index(), inlineColumns(assignment.expression()));
        }
      }
      case LogicalPlan.Aggregate _, LogicalPlan.DistinctOn _ ->
          throw createUnsupported("an aggregate, GROUP BY or DISTINCT");
      case LogicalPlan.Window _ -> throw createUnsupported("a window function");
      case LogicalPlan.TableFunction _ -> throw createUnsupported("a set-returning function");
      default -> throw createUnsupported("a subquery");
    }
  }

  private Expression inlineColumns(Expression expression) {
    if (Expressions.containsNow(expression)) {
      throw createUnsupported("now()");
    }
    return Expressions.rewriteNodes(
        expression,
        node ->
            node instanceof Expression.Column column
                ? requireNonNull(expressionsByColumnId.get(column.index()))
                : node);
  }

  private static TermflowException createUnsupported(String construct) {
    return new TermflowException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "a subscription's query does not support "
            + construct
            + "; create a materialized view with it, and subscribe to that view");
  }
}
