package io.termflow.sql.physical;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.ExpressionCosts;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.logical.ColumnAllocator;
import io.termflow.sql.logical.LogicalPlan.Scan;
import io.termflow.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Collects the sources of one plan, and decides which filters and limits they apply. */
public final class ScanPlanner {
  /** Bounds the time of a source's filter per row. An IN list is one call. */
  private static final int MAX_PUSHED_CALL_COUNT = 1024;

  private final PlannerContext context;
  private final boolean sharesSources;
  private final List<DataflowPlan.Source> sources = new ArrayList<>();

  /** With {@code sharesSources}, the scans of one relation with one filter have one source. */
  ScanPlanner(PlannerContext context, boolean sharesSources) {
    this.sharesSources = sharesSources;
    this.context = context;
  }

  List<DataflowPlan.Source> listSources() {
    return List.copyOf(sources);
  }

  /**
   * Returns the filter of {@code scan}'s source, and removes from {@code conjuncts} those that it
   * replaces.
   */
  static List<Expression> extractPushedConjuncts(Scan scan, List<Expression> conjuncts) {
    AtomicInteger callCount = new AtomicInteger();
    Predicate<Expression> isWithinCallLimit =
        conjunct ->
            callCount.addAndGet(ExpressionCosts.countCalls(conjunct)) <= MAX_PUSHED_CALL_COUNT;
    List<Expression> pushed =
        Lists.extractItems(
            conjuncts,
            conjunct ->
                canPushToSource(hideParameterCalls(conjunct)) && isWithinCallLimit.test(conjunct));
    if (scan.isAppendOnly()) {
      // The plan keeps these conjuncts; their copies only reduce the rows that are fetched.
      conjuncts.stream()
          .filter(
              conjunct ->
                  !Expressions.containsNode(
                      conjunct, node -> node instanceof Expression.Call && Columns.readsNone(node)))
          .map(
              conjunct -> Expressions.createCall(Expressions.PREFILTER, DataType.BOOLEAN, conjunct))
          .filter(ScanPlanner::canPushToSource)
          .filter(isWithinCallLimit)
          .forEach(pushed::add);
    }
    return pushed;
  }

  /** Removes from {@code conjuncts} those that a read of a view can evaluate, and returns them. */
  public static List<Expression> extractPushedConjuncts(
      Relation.View view, List<Expression> conjuncts) {
    return extractPushedConjuncts(Scan.create(view, new ColumnAllocator()), conjuncts);
  }

  Dataflow planScan(Scan scan, List<Expression> conjuncts, BitSet usedIds) {
    List<Column> columns =
        scan.columns().stream().filter(column -> usedIds.get(column.index())).toList();
    Expression filter =
        conjuncts.isEmpty()
            ? null
            : Expressions.substituteColumns(
                Expressions.joinConjuncts(conjuncts),
                column -> new Column(scan.columns().indexOf(column), column.type()));
    int sourceIndex =
        IntStream.range(0, sharesSources ? sources.size() : 0)
            .filter(
                index ->
                    sources.get(index).relationId() == scan.relationId()
                        && Objects.equals(sources.get(index).scan().filter(), filter))
            .findFirst()
            .orElse(sources.size());
    List<Integer> usedColumns = Lists.mapList(columns, scan.columns()::indexOf);
    List<Integer> fetchedColumns =
        ColumnLists.appendMissing(
            sourceIndex < sources.size() ? sources.remove(sourceIndex).scan().columns() : List.of(),
            usedColumns);
    sources.add(
        sourceIndex,
        new DataflowPlan.Source(
            scan.relationId(),
            new ScanSpec(fetchedColumns, filter, List.of(), -1, context.zone().getId())));
    Map<Integer, Expression> definitions = new TreeMap<>();
    int columnCount = 0;
    for (int index = 0; index < columns.size(); index++) {
      int position = fetchedColumns.indexOf(usedColumns.get(index));
      definitions.put(columns.get(index).index(), new Column(position, columns.get(index).type()));
      columnCount = Math.max(columnCount, position + 1);
    }
    return new Dataflow(
        new PlanNode.Scan(
            sourceIndex,
            Lists.mapList(
                fetchedColumns.subList(0, columnCount),
                column -> scan.columns().get(column).type())),
        definitions,
        null,
        scan.isAppendOnly(),
        List.of());
  }

  /** Returns whether {@code flow} is a scan whose source now applies the order and the limit. */
  boolean pushLimit(Dataflow flow, List<OrderKey> order, long rowCount) {
    if (!(flow.node() instanceof PlanNode.Scan scan)) {
      return false;
    }
    DataflowPlan.Source source = sources.get(scan.sourceIndex());
    ScanSpec spec = source.scan();
    List<SortKey> keys = new ArrayList<>();
    for (OrderKey key : order) {
      int position = Columns.findValueColumn(flow.resolveColumns(key.expression()));
      if (position < 0) {
        return false;
      }
      keys.add(new SortKey(spec.columns().get(position), key.isDescending(), key.areNullsFirst()));
    }
    sources.set(
        scan.sourceIndex(),
        new DataflowPlan.Source(
            source.relationId(),
            new ScanSpec(spec.columns(), spec.filter(), keys, rowCount, spec.timeZone())));
    return true;
  }

  /**
   * A source's filter runs on a node that other views share, so it must be cheap and infallible.
   */
  public static boolean canPushToSource(Expression conjunct) {
    return !Expressions.containsNode(
            conjunct, node -> Expressions.isCall(node, Expressions.IS_FAILING))
        && !Expressions.containsNow(conjunct)
        && !Expressions.canFail(conjunct)
        && Expressions.isCheap(conjunct)
        && ExpressionCosts.countCalls(conjunct) <= MAX_PUSHED_CALL_COUNT;
  }

  /** Treats calls on parameters as the literals that they become when the parameters are bound. */
  private static Expression hideParameterCalls(Expression conjunct) {
    return Expressions.rewriteNodes(
        conjunct,
        node ->
            Columns.readsNone(node)
                    && Expressions.getArguments(node).stream()
                        .anyMatch(argument -> argument instanceof Expression.Parameter)
                ? new Expression.Parameter(0, node.type())
                : node);
  }
}
