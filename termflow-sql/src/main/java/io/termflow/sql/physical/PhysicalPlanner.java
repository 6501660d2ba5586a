package io.termflow.sql.physical;

import static java.util.Objects.requireNonNull;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PartialAggregation;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.analysis.RankedRows;
import io.termflow.sql.analysis.TemporalBounds;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.Clock;
import io.termflow.sql.logical.LogicalPlan.DistinctOn;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Scan;
import io.termflow.sql.logical.LogicalPlan.SetOperation;
import io.termflow.sql.logical.LogicalPlan.Sort;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Union;
import io.termflow.sql.logical.LogicalPlan.Values;
import io.termflow.sql.logical.LogicalPlan.Window;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.parser.SqlLimits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the operators and exchanges of an optimized plan, and drops its unused columns. */
public final class PhysicalPlanner {
  private final PlannerContext context;
  private final boolean isOneOff;
  private final ScanPlanner scans;

  /** The columns that a join above uses as keys; an aggregate distributes its rows by them. */
  private final BitSet joinKeyIds = new BitSet();

  /** A one-off plan runs for a single epoch, so none of its operators retracts a row. */
  public PhysicalPlanner(PlannerContext context, boolean isOneOff) {
    this.context = context;
    this.isOneOff = isOneOff;
    scans = new ScanPlanner(context, !isOneOff);
  }

  public DataflowPlan planView(LogicalPlan root, List<Column> columns) {
    BitSet ids = Columns.collectIds(columns);
    Dataflow flow = planNode(root, ids).enforceBounds(null, ids);
    BitSet uniqueIds =
        PlanProperties.getUniqueKeys(root).stream()
            .filter(key -> Columns.containsAll(ids, key))
            .findFirst()
            .orElse(null);
    List<Integer> uniqueKey =
        uniqueIds == null
            ? null
            : IntStream.range(0, columns.size())
                .filter(index -> uniqueIds.get(columns.get(index).index()))
                .boxed()
                .toList();
    if (uniqueIds != null && context.isEnabled(KeyedTables.class)) {
      flow = KeyedTables.deferColumns(flow, columns, uniqueIds);
    }
    List<Expression> outputs = Lists.mapList(columns, flow::resolveColumns);
    List<DataType> types = flow.node().getOutputTypes();
    List<Integer> partitionKeys =
        flow.partitionings().stream()
            .map(
                keys ->
                    Lists.mapList(
                        keys, (Integer key) -> outputs.indexOf(new Column(key, types.get(key)))))
            .filter(keys -> !keys.contains(-1))
            .findFirst()
            .orElse(null);
    PlanNode node = Layout.createProjection(flow.node(), outputs);
    if (partitionKeys == null && !flow.isAppendOnly()) {
      partitionKeys =
          uniqueKey != null ? uniqueKey : IntStream.range(0, columns.size()).boxed().toList();
      node = new PlanNode.Exchange(node, partitionKeys);
    }
    checkDepth(node);
    return new DataflowPlan(
        scans.listSources(),
        node,
        uniqueKey,
        partitionKeys,
        context.zone().getId(),
        flow.isAppendOnly());
  }

  /**
   * Plans the rows of {@code input} as {@code outputs}, of which the caller needs only the first
   * {@code rowCount} in {@code order}, or all for -1.
   */
  public DataflowPlan planQuery(
      LogicalPlan input, List<Expression> outputs, List<OrderKey> order, long rowCount) {
    BitSet ids = Columns.collectIds(outputs);
    Dataflow flow = planNode(input, ids);
    if (rowCount >= 0 && !scans.pushLimit(flow, order, rowCount)) {
      flow =
          TopNPlanner.planTopN(
              flow, new TopN(input, List.of(), order, 0, rowCount, null), ids, context);
    }
    return new DataflowPlan(
        scans.listSources(),
        Layout.createProjection(flow.node(), Lists.mapList(outputs, flow::resolveColumns)),
        null,
        null,
        context.zone().getId());
  }

  /**
   * Returns a dataflow that defines at least those of {@code plan}'s columns in {@code usedIds}.
   */
  private Dataflow planNode(LogicalPlan plan, BitSet usedIds) {
    Dataflow flow =
        switch (plan) {
          case Scan scan -> scans.planScan(scan, List.of(), usedIds);
          case Values values ->
              new Dataflow(
                  new PlanNode.Values(
                      Lists.mapList(
                          values.rows(),
                          row -> Lists.mapList(row, value -> ((Expression.Literal) value).value())),
                      Lists.mapList(values.columns(), Column::type)),
                  Dataflow.definePositions(values.columns(), 0),
                  null,
                  true,
                  Dataflow.SINGLE_TASK);
          case Clock clock ->
              new Dataflow(
                  new PlanNode.Clock(List.of(DataType.TIMESTAMPTZ)),
                  Dataflow.definePositions(clock.getColumns(), 0),
                  null,
                  false,
                  Dataflow.SINGLE_TASK);
          case Filter filter -> planFilter(filter, usedIds);
          case Project project -> planProject(project, usedIds);
          case Union union -> planUnion(union, usedIds);
          case Join join -> planJoin(join, usedIds);
          case Aggregate aggregate -> planAggregate(aggregate, usedIds);
          case TopN fence when fence.isFence() -> planNode(fence.input(), usedIds);
          case TopN topN
              when topN.offset() == 0
                  && topN.limit() > 0
                  && PlanProperties.isUnique(topN.input(), topN.keys()) ->
              planNode(
                  Plans.addColumns(
                      topN.input(),
                      topN.rowNumber() == null
                          ? List.of()
                          : List.of(new Assignment(topN.rowNumber(), Expressions.createBigint(1)))),
                  usedIds);
          case TopN topN -> planTopN(topN, usedIds);
          case Window window -> planWindow(window, usedIds);
          case TableFunction function -> planTableFunction(function, usedIds);
          case Apply _, Sort _, DistinctOn _, SetOperation _ ->
              throw new IllegalArgumentException(
                  "plan is not normalized: " + plan.getClass().getSimpleName());
        };
    return isOneOff
        ? new Dataflow(flow.node(), flow.definitions(), null, true, Dataflow.SINGLE_TASK)
        : flow;
  }

  private Dataflow planInput(LogicalPlan input, LogicalPlan parent, BitSet usedIds) {
    return planNode(input, Columns.addIds(usedIds, Plans.getExpressions(parent)));
  }

  private Dataflow planTopN(TopN topN, BitSet usedIds) {
    RankedRows ranked =
        isOneOff || !context.isEnabled(RankedRows.class) ? null : RankedRows.find(topN, context);
    Dataflow input =
        ranked == null
            ? planInput(topN.input(), topN, usedIds)
            : planInput(ranked.input(), topN, Columns.addIds(usedIds, ranked.listUniqueColumns()));
    if (isOneOff
        && topN.keys().isEmpty()
        && topN.ranking() == Ranking.ROW_NUMBER
        && topN.limit() >= 0) {
      scans.pushLimit(input, topN.order(), topN.offset() + topN.limit());
    }
    Dataflow pruned =
        context.isEnabled(TopNPruning.class) ? TopNPruning.pruneGroups(input, topN) : input;
    if (!pruned.equals(input)
        && !Failures.allowsPruning(
            Lists.mapList(Plans.getExpressions(topN), input::resolveColumns), context)) {
      pruned = input;
    }
    if (ranked != null && pruned.equals(input)) {
      pruned =
          KeyedTables.pruneRows(
              input, topN, ranked.uniqueIds(), Columns.addIds(usedIds, Plans.getExpressions(topN)));
    }
    return TopNPlanner.planTopN(pruned, topN, usedIds, context);
  }

  private Dataflow planJoin(Join join, BitSet usedIds) {
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      EquiCondition key = EquiCondition.matchJoinKey(conjunct, Columns.getOutputIds(join.left()));
      if (key != null && key.inside() instanceof Column && key.outside() instanceof Column) {
        joinKeyIds.or(Expressions.collectColumns(conjunct));
      }
    }
    Dataflow left = planInput(join.left(), join, usedIds);
    Dataflow right = planInput(join.right(), join, usedIds);
    List<Expression> condition = new ArrayList<>(List.of(join.condition()));
    if (join.kind().isRightPreserved()) {
      condition.addAll(listChecks(join.left(), left, usedIds));
    }
    if (join.kind().isLeftPreserved() && join.kind().hasRightColumns()) {
      condition.addAll(listChecks(join.right(), right, usedIds));
    }
    JoinOperands inputs =
        new JoinOperands(
            context,
            left,
            right,
            new Join(
                join.kind(),
                join.left(),
                join.right(),
                Expressions.joinConjuncts(condition),
                join.markColumn()));
    Dataflow lookupJoin =
        isOneOff || !context.isEnabled(LookupJoinPlanner.class)
            ? null
            : LookupJoinPlanner.planJoin(inputs.left, inputs.right, inputs.join, usedIds);
    return lookupJoin != null
        ? lookupJoin
        : JoinPlanner.planJoin(inputs.left, inputs.right, inputs.join, usedIds);
  }

  /**
   * Returns conditions that evaluate the columns of a padded join input that can fail. A failing
   * row then counts only if it has a match, and if it is skipped, its match is padded.
   */
  private List<Expression> listChecks(LogicalPlan input, Dataflow flow, BitSet usedIds) {
    List<Column> columns =
        input.getColumns().stream()
            .filter(
                column ->
                    usedIds.get(column.index())
                        && Failures.canFailInRange(flow.resolveColumns(column)))
            .toList();
    if (columns.stream().map(flow::resolveColumns).anyMatch(Failures::hasPartialFunction)) {
      context.avoidedDefects().add(PlanDefect.NEEDLESS_EVALUATION);
    }
    return Lists.mapList(columns, Failures::createCheck);
  }

  private Dataflow planFilter(Filter filter, BitSet usedIds) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(filter.predicate()));
    Dataflow flow;
    if (filter.input() instanceof Scan scan) {
      List<Expression> pushed = ScanPlanner.extractPushedConjuncts(scan, conjuncts);
      if (isOneOff) {
        pushed = Lists.concatenate(pushed, PatternBounds.deriveBounds(conjuncts));
      }
      flow = scans.planScan(scan, pushed, Columns.addIds(usedIds, conjuncts));
    } else {
      flow = planInput(filter.input(), filter, usedIds);
    }
    return FilterPlanner.applyConjuncts(flow, conjuncts, usedIds, context);
  }

  private Dataflow planProject(Project project, BitSet usedIds) {
    List<Assignment> assignments =
        project.assignments().stream()
            .filter(assignment -> usedIds.get(assignment.column().index()))
            .toList();
    BitSet inputIds = Columns.collectIds(Assignment.getExpressions(assignments));
    for (Assignment assignment : assignments) {
      if (joinKeyIds.get(assignment.column().index())
          && assignment.expression() instanceof Column column) {
        joinKeyIds.set(column.index());
      }
    }
    Dataflow input = planNode(project.input(), inputIds);
    if (input.definitions().values().stream()
        .anyMatch(definition -> Columns.countNodes(definition) > Columns.MAX_INLINED_NODE_COUNT)) {
      input = input.materializeColumns(new Layout(), inputIds);
    }
    Map<Integer, Expression> definitions = new TreeMap<>();
    for (Assignment assignment : assignments) {
      definitions.put(assignment.column().index(), input.resolveColumns(assignment.expression()));
    }
    return input.withDefinitions(definitions);
  }

  private Dataflow planUnion(Union union, BitSet usedIds) {
    List<Integer> positions =
        IntStream.range(0, union.columns().size())
            .filter(position -> usedIds.get(union.columns().get(position).index()))
            .boxed()
            .toList();
    List<List<Column>> inputColumns =
        Lists.mapList(union.inputColumns(), columns -> Lists.mapList(positions, columns::get));
    List<Dataflow> inputs =
        IntStream.range(0, inputColumns.size())
            .mapToObj(
                index ->
                    planNode(
                        union.inputs().get(index), Columns.collectIds(inputColumns.get(index))))
            .toList();
    boolean hasExpiry = inputs.stream().allMatch(input -> input.expiry() != null);
    boolean isAppendOnly = true;
    List<PlanNode> nodes = new ArrayList<>();
    for (int index = 0; index < inputs.size(); index++) {
      Dataflow input =
          hasExpiry
              ? inputs.get(index)
              : inputs.get(index).retractExpiredRows(Columns.collectIds(inputColumns.get(index)));
      List<Expression> outputs = Lists.mapList(inputColumns.get(index), input::resolveColumns);
      PlanNode node = input.skipExpiredRows(outputs).node();
      if (hasExpiry) {
        outputs.add(TemporalBounds.roundUpToSecond(requireNonNull(input.expiry())));
      }
      nodes.add(Layout.createProjection(node, outputs));
      isAppendOnly &= input.isAppendOnly();
    }
    boolean isSingleTask =
        inputs.stream().allMatch(input -> input.partitionings().contains(List.<Integer>of()));
    return new Dataflow(
        new PlanNode.Union(nodes, List.of()),
        Dataflow.definePositions(Lists.mapList(positions, union.columns()::get), 0),
        hasExpiry ? new Column(positions.size(), DataType.TIMESTAMPTZ) : null,
        isAppendOnly,
        isSingleTask ? Dataflow.SINGLE_TASK : List.of());
  }

  private Dataflow planAggregate(Aggregate original, BitSet usedIds) {
    Aggregate aggregate =
        (Aggregate) Plans.removeUnusedOutputs(original, column -> usedIds.get(column.index()));
    boolean isMergeable = aggregate.functions().stream().allMatch(PartialAggregation::isMergeable);
    if (isMergeable
        && !aggregate.keys().isEmpty()
        && aggregate.functions().stream().noneMatch(context.partialSums()::isFinalMerge)
        && PlanProperties.isUnique(
            aggregate.input(), Assignment.getExpressions(aggregate.keys()))) {
      return planProject(
          new Project(
              aggregate.input(),
              Lists.concatenate(
                  aggregate.keys(),
                  Lists.mapList(aggregate.functions(), AggregatePlanner::aggregateSingleRow))),
          usedIds);
    }

    Dataflow input = planInput(aggregate.input(), aggregate, new BitSet());
    if (isOneOff && findExtremeOrder(aggregate) instanceof OrderKey order) {
      scans.pushLimit(input, List.of(order), 1);
    }
    return isMergeable
        ? new AggregatePlanner(context, isOneOff, joinKeyIds)
            .planAggregate(input, aggregate, usedIds)
        : new WindowPlanner(context).planOrderedAggregate(input, aggregate);
  }

  /** Returns the order whose first row decides {@code aggregate}, if that is one min() or max(). */
  private static @Nullable OrderKey findExtremeOrder(Aggregate aggregate) {
    if (!aggregate.keys().isEmpty() || aggregate.functions().size() != 1) {
      return null;
    }
    AggregateFunction function = aggregate.functions().getFirst();
    boolean isMaximum = function.name().equals("max");
    return (isMaximum || function.name().equals("min")) && function.filter() == null
        ? new OrderKey(function.arguments().getFirst(), isMaximum, /* areNullsFirst= */ false)
        : null;
  }

  private Dataflow planWindow(Window original, BitSet usedIds) {
    Window window =
        (Window) Plans.removeUnusedOutputs(original, column -> usedIds.get(column.index()));
    return window.functions().isEmpty()
        ? planNode(window.input(), usedIds)
        : new WindowPlanner(context)
            .planWindow(planInput(window.input(), window, usedIds), window, usedIds);
  }

  private Dataflow planTableFunction(TableFunction function, BitSet usedIds) {
    Dataflow source = planInput(function.input(), function, usedIds);
    Layout layout = new Layout();
    List<Integer> arguments =
        Lists.mapList(
            function.arguments(), argument -> layout.addColumn(source.resolveColumns(argument)));
    Dataflow input = source.materializeColumns(layout, usedIds);
    int position = layout.getExpressions().size();
    Map<Integer, Expression> definitions = new TreeMap<>(input.definitions());
    definitions.putAll(
        Dataflow.definePositions(
            function.ordinality() == null
                ? List.of(function.column())
                : List.of(function.column(), function.ordinality()),
            position));
    PlanNode.TableFunction.Kind kind =
        PlanNode.TableFunction.Kind.valueOf(function.name().toUpperCase(Locale.ROOT));
    return input
        .withNode(
            new PlanNode.TableFunction(input.node(), kind, arguments, function.column().type()))
        .withDefinitions(definitions);
  }

  private static void checkDepth(PlanNode root) {
    List<PlanNode> level = List.of(root);
    for (int depth = 1; !level.isEmpty(); depth++) {
      if (depth > SqlLimits.MAX_PLAN_DEPTH) {
        throw SqlLimits.createTooComplex(
            SqlLimits.MAX_PLAN_DEPTH,
            "levels of operators; each DISTINCT or ordered aggregate adds some");
      }
      level = level.stream().flatMap(node -> node.getInputs().stream()).toList();
    }
  }
}
