package io.termflow.dataflow.task;

import static java.util.Objects.requireNonNull;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.join.ExpireOperator;
import io.termflow.dataflow.join.FullLookupJoinOperator;
import io.termflow.dataflow.join.JoinOperator;
import io.termflow.dataflow.join.LookupJoinOperator;
import io.termflow.dataflow.join.TableChangesOperator;
import io.termflow.dataflow.join.TableFunctionOperator;
import io.termflow.dataflow.operator.DelayOperator;
import io.termflow.dataflow.operator.FailureSites;
import io.termflow.dataflow.operator.FailureTable;
import io.termflow.dataflow.operator.KeyedTableOperator;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.ProjectedReader;
import io.termflow.dataflow.operator.ResultWriter;
import io.termflow.dataflow.operator.RowMerger;
import io.termflow.dataflow.operator.SharedTable;
import io.termflow.dataflow.operator.StatelessOperators;
import io.termflow.dataflow.operator.TableOperator;
import io.termflow.dataflow.operator.TemporalFilterOperator;
import io.termflow.dataflow.operator.aggregate.AdditiveJoinOperator;
import io.termflow.dataflow.operator.aggregate.AggregateOperator;
import io.termflow.dataflow.operator.aggregate.PackedJoinOperator;
import io.termflow.dataflow.operator.aggregate.PartialAggregateOperator;
import io.termflow.dataflow.operator.aggregate.SlidingAggregateOperator;
import io.termflow.dataflow.operator.topn.FirstRowOperator;
import io.termflow.dataflow.operator.topn.RankFilterOperator;
import io.termflow.dataflow.operator.topn.TopNOperator;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.PlanTables;
import io.termflow.dataflow.result.ResultTable;
import io.termflow.dataflow.result.VersionedResultStore;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.window.NearestJoinOperator;
import io.termflow.dataflow.window.PercentileOperator;
import io.termflow.dataflow.window.WindowOperator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates the operators of one task from a plan, inputs before their consumers. */
final class ProgramBuilder {
  /** {@code table} is present if lookup joins read it, and {@code fanOut} then carries no rows. */
  private record RepeatedOutput(FanOutOperator fanOut, @Nullable SharedTable table) {}

  private final DataflowPlan plan;
  private final int taskIndex;
  private final int taskCount;
  private final TaskProgram.ExchangeOutput exchangeOutput;
  private final StateStore state;
  private final FailureSites failures;
  private final PlanProfile profile;
  private final RepeatedNodes repeatedNodes;
  private final Map<Object, RepeatedOutput> repeatedOutputs = new HashMap<>();
  private final List<BatchQueue> inputs = new ArrayList<>();
  private final List<OperatorDriver> drivers = new ArrayList<>();
  private final BitSet forwardedExchanges = new BitSet();

  ProgramBuilder(
      DataflowPlan plan,
      int taskIndex,
      int taskCount,
      TaskProgram.ExchangeOutput exchangeOutput,
      PageSpace space) {
    this(plan, taskIndex, taskCount, exchangeOutput, new StateStore(taskIndex, taskCount, space));
  }

  private ProgramBuilder(
      DataflowPlan plan,
      int taskIndex,
      int taskCount,
      TaskProgram.ExchangeOutput exchangeOutput,
      StateStore state) {
    this.plan = plan;
    this.taskIndex = taskIndex;
    this.taskCount = taskCount;
    this.exchangeOutput = exchangeOutput;
    this.state = state;
    profile = new PlanProfile(plan.root(), state);
    repeatedNodes = new RepeatedNodes(plan);
    failures = new FailureSites(plan.root(), plan.timeZone(), taskCount, new FailureTable(state));
    plan.sources().forEach(_ -> inputs.add(new BatchQueue()));
  }

  OperatorProgram buildProgram() {
    return createProgram(new VersionedResultStore(buildResult(), plan.uniqueKey(), state));
  }

  private OperatorProgram createProgram(VersionedResultStore result) {
    profile.assignOperators(plan.root(), new BatchQueue(), drivers);
    failures.getTable().createTables();
    drivers.add(new OperatorDriver(failures.getTable(), List.of(), new BatchQueue()));
    return new OperatorProgram(
        state,
        profile,
        failures.getTable(),
        inputs,
        plan.sources().size(),
        forwardedExchanges,
        drivers,
        result,
        output -> buildSuccessor(output, result));
  }

  /** The successor keeps the result store, so readers keep their epochs and cursors. */
  private OperatorProgram buildSuccessor(
      TaskProgram.ExchangeOutput output, VersionedResultStore result) {
    ProgramBuilder builder = new ProgramBuilder(plan, taskIndex, taskCount, output, state);
    builder.buildResult();
    return builder.createProgram(result);
  }

  /** If the result is a cheap projection of the last operator's table, it is read from there. */
  private ResultTable buildResult() {
    PlanNode node = plan.root();
    List<Expression> resultColumns = listColumns(node);
    PlanNode.Project project =
        node instanceof PlanNode.Project root
                && !(root.input() instanceof PlanNode.LookupJoin)
                && root.expressions().stream().allMatch(ProjectedReader::canCompute)
            ? root
            : null;
    BatchQueue changes =
        project == null
            ? buildNode(node, resultColumns)
            : buildNode(project.input(), project.expressions());
    if (!drivers.isEmpty()
        && drivers.getLast().operator instanceof TableOperator last
        && last.getResultTable() != null) {
      return last.getResultTable();
    }
    if (project != null) {
      changes =
          addOperator(
              List.of(changes),
              null,
              context -> StatelessOperators.createProject(context, project));
    }
    ResultWriter writer = new ResultWriter(createContext(new BatchQueue(), null), plan);
    drivers.add(new OperatorDriver(writer, List.of(changes), new BatchQueue()));
    return writer.getResultTable();
  }

  private static List<Expression> listColumns(PlanNode node) {
    List<DataType> types = node.getOutputTypes();
    return IntStream.range(0, types.size())
        .<Expression>mapToObj(column -> new Expression.Column(column, types.get(column)))
        .toList();
  }

  private BatchQueue buildNode(PlanNode node, @Nullable List<Expression> resultColumns) {
    RepeatedOutput repeated = obtainRepeatedOutput(node);
    BatchQueue output =
        repeated == null
            ? buildOperators(node, resultColumns, null)
            : addConsumer(repeated, node.getOutputTypes().size());
    profile.assignOperators(node, output, drivers);
    return output;
  }

  /** Builds {@code node} at its first occurrence; returns null if it has no other. */
  private @Nullable RepeatedOutput obtainRepeatedOutput(PlanNode node) {
    Object identity = repeatedNodes.findIdentity(node);
    if (identity != null && !repeatedOutputs.containsKey(identity)) {
      List<Integer> lookupKeys = repeatedNodes.findLookupKeys(node);
      BatchQueue output = buildOperators(node, null, lookupKeys);
      var repeated =
          new RepeatedOutput(
              new FanOutOperator(output),
              lookupKeys == null ? null : getLastTableOperator().getSharedTable());
      addOperator(List.of(output), null, _ -> repeated.fanOut);
      repeatedOutputs.put(identity, repeated);
    }
    return repeatedOutputs.get(identity);
  }

  private BatchQueue addConsumer(RepeatedOutput repeated, int columnCount) {
    BatchQueue queue = repeated.fanOut.addConsumer(columnCount);
    SharedTable table = repeated.table;
    return table == null
        ? queue
        : addOperator(
            List.of(queue), null, context -> new TableChangesOperator(context, table, columnCount));
  }

  private TableOperator getLastTableOperator() {
    return (TableOperator) drivers.getLast().operator;
  }

  /**
   * Builds {@code input} and appends its queue; returns null if it is sealed, and so emits rows.
   */
  private @Nullable SharedTable buildSharedTable(
      PlanNode.JoinInput input, List<BatchQueue> queues) {
    if (input.isSealed()) {
      queues.add(buildNode(input.node(), null));
      return null;
    }
    RepeatedOutput repeated =
        input.keys().equals(repeatedNodes.findLookupKeys(input.node()))
            ? obtainRepeatedOutput(input.node())
            : null;
    queues.add(
        repeated == null
            ? buildOperators(input.node(), null, input.keys())
            : repeated.fanOut.addConsumer(0));
    profile.assignOperators(input.node(), queues.getLast(), drivers);
    return repeated == null ? getLastTableOperator().getSharedTable() : repeated.table;
  }

  private BatchQueue buildLookupJoin(PlanNode.LookupJoin join, List<Expression> columns) {
    List<BatchQueue> queues = new ArrayList<>();
    SharedTable left = buildSharedTable(join.left(), queues);
    SharedTable right = requireNonNull(buildSharedTable(join.right(), queues));
    return addOperator(
        queues,
        null,
        context ->
            join.kind() == JoinKind.FULL
                ? new FullLookupJoinOperator(context, join, columns, requireNonNull(left), right)
                : new LookupJoinOperator(context, join, columns, left, right));
  }

  private BatchQueue buildOperators(
      PlanNode node, @Nullable List<Expression> resultColumns, @Nullable List<Integer> lookupKeys) {
    if (node instanceof PlanNode.LookupJoin join) {
      return buildLookupJoin(join, listColumns(join));
    }
    if (node instanceof PlanNode.Project(PlanNode.LookupJoin join, List<Expression> columns)
        && columns.stream().allMatch(column -> LookupJoinOperator.canCompute(join, column))) {
      return buildLookupJoin(join, columns);
    }
    if (node instanceof PlanNode.Scan scan) {
      return inputs.get(scan.sourceIndex());
    }
    if (node instanceof PlanNode.Exchange exchange) {
      return addExchange(buildNode(exchange.input(), null), exchange.keys());
    }
    // Some nodes execute the node below them themselves.
    PlanNode executed = node instanceof PlanNode.Candidates candidates ? candidates.input() : node;
    PlanNode consumer =
        switch (executed) {
          case PlanNode.AdditiveJoin join -> join.getAggregate();
          case PlanNode.SlidingAggregate aggregate -> aggregate.getPanes();
          case PlanNode.Project project ->
              Objects.<PlanNode>requireNonNullElse(findGuard(project), node);
          default -> executed;
        };
    // A sliding aggregate merges its input itself.
    BatchQueue reducedInput =
        taskCount == 1 && executed instanceof PlanNode.SlidingAggregate
            ? null
            : buildReducedInput(consumer);
    List<BatchQueue> nodeInputs = new ArrayList<>();
    for (PlanNode input : consumer.getInputs()) {
      nodeInputs.add(reducedInput == null ? buildNode(input, null) : reducedInput);
    }
    if ((node instanceof PlanNode.Project
            || (node instanceof PlanNode.Filter filter
                && !Expressions.containsNow(filter.predicate())))
        && PlanTables.findKeyColumns(node.getInputs().getFirst()) != null
        && repeatedNodes.findIdentity(node.getInputs().getFirst()) == null) {
      getLastTableOperator().setConsumer((PlanNode.Unary) node);
    } else if (node instanceof PlanNode.AdditiveJoin join) {
      nodeInputs.add(buildNode(join.input().right().node(), null));
    } else if (node instanceof PlanNode.TableFunction || node instanceof PlanNode.Delay) {
      nodeInputs.set(
          0,
          addOperator(
              List.copyOf(nodeInputs),
              null,
              context ->
                  new RowMerger(
                      context,
                      node.getInputs().getFirst().getOutputTypes(),
                      TableFunctionOperator.expandsValues(node))));
    }
    return addOperator(
        nodeInputs,
        resultColumns,
        context -> createOperator(context.withLookupKeys(lookupKeys), node, reducedInput != null));
  }

  private static Operator createOperator(
      OperatorContext context, PlanNode node, boolean isInputReduced) {
    return switch (node) {
      case PlanNode.Values values -> StatelessOperators.createValues(context, values);
      case PlanNode.Clock _ -> StatelessOperators.createClock(context);
      case PlanNode.Filter filter -> StatelessOperators.createFilter(context, filter);
      case PlanNode.Project project -> StatelessOperators.createProject(context, project);
      case PlanNode.Union union -> StatelessOperators.createUnion(context, union);
      case PlanNode.TemporalFilter filter -> new TemporalFilterOperator(context, filter);
      case PlanNode.Aggregate aggregate ->
          new AggregateOperator(context, aggregate, null, isInputReduced);
      case PlanNode.TopCandidates candidates ->
          new AggregateOperator(
              context.withResultColumns(null), candidates.input(), candidates, isInputReduced);
      case PlanNode.AdditiveJoin join -> new AdditiveJoinOperator(context, join, isInputReduced);
      case PlanNode.SlidingAggregate aggregate ->
          new SlidingAggregateOperator(context, aggregate, null, isInputReduced);
      case PlanNode.TableCandidates candidates ->
          candidates.input() instanceof PlanNode.SlidingAggregate aggregate
              ? new SlidingAggregateOperator(
                  context.withResultColumns(null), aggregate, candidates, isInputReduced)
              : new KeyedTableOperator(
                  context.withResultColumns(null),
                  (PlanNode.KeyedTable) candidates.input(),
                  candidates);
      case PlanNode.PartialAggregate aggregate -> new PartialAggregateOperator(context, aggregate);
      case PlanNode.Delay delay -> new DelayOperator(context, delay);
      case PlanNode.PackedJoin join -> new PackedJoinOperator(context, join);
      case PlanNode.RankFilter filter -> new RankFilterOperator(context, filter);
      case PlanNode.TopN topN ->
          PlanTables.storesOnlyFirstRows(topN)
              ? new FirstRowOperator(context, topN)
              : new TopNOperator(context, topN, false);
      case PlanNode.Join join ->
          join.nearestColumn() >= 0
              ? new NearestJoinOperator(context, join)
              : new JoinOperator(context, join);
      case PlanNode.Window window ->
          PercentileOperator.canExecute(window)
              ? new PercentileOperator(context, window)
              : new WindowOperator(context, window);
      case PlanNode.TableFunction function -> new TableFunctionOperator(context, function);
      case PlanNode.Expire expire -> new ExpireOperator(context, expire);
      case PlanNode.KeyedTable table -> new KeyedTableOperator(context, table, null);
      case PlanNode.Scan _, PlanNode.Exchange _, PlanNode.LookupJoin _ ->
          throw new IllegalArgumentException(
              node.getClass().getSimpleName() + " is built with its inputs");
    };
  }

  /** Such a filter need not run, because the failures of expired rows are not recorded. */
  private static PlanNode.@Nullable Filter findGuard(PlanNode.Project project) {
    return project.input() instanceof PlanNode.Filter filter
            && Expressions.containsNow(filter.predicate())
        ? filter
        : null;
  }

  /** Builds the exchange below {@code node} with a reduction before it; null if none applies. */
  private @Nullable BatchQueue buildReducedInput(PlanNode node) {
    // Without an exchange, only the buffers of an append-only aggregate pay for the reduction.
    boolean isBuffered =
        node instanceof PlanNode.Aggregate candidate && candidate.isInputAppendOnly();
    if ((taskCount == 1 && !isBuffered)
        || !(node instanceof PlanNode.Unary unary)
        || !(unary.input() instanceof PlanNode.Exchange exchange)) {
      return null;
    }
    List<Integer> keys = exchange.keys();
    Function<OperatorContext, Operator> reduction;
    if (node instanceof PlanNode.Aggregate aggregate && AggregateOperator.canPreReduce(aggregate)) {
      keys = ColumnLists.findIndexes(aggregate.groupKeys(), keys);
      reduction = context -> AggregateOperator.createPreReduction(context, aggregate);
    } else if (node instanceof PlanNode.TopN topN && PlanTables.storesOnlyFirstRows(topN)) {
      reduction = context -> FirstRowOperator.createPreReduction(context, topN);
    } else if (node instanceof PlanNode.TopN topN
        && topN.isInputAppendOnly()
        && !topN.isExpiryUnordered()
        && topN.limit() >= 0
        && topN.groupKeys().isEmpty()) {
      reduction = context -> new TopNOperator(context, topN, true);
    } else {
      return null;
    }
    return addExchange(
        addOperator(List.of(buildNode(exchange.input(), null)), null, reduction), keys);
  }

  private BatchQueue addExchange(BatchQueue input, List<Integer> keys) {
    if (taskCount == 1) {
      return input;
    }
    int exchangeIndex = inputs.size() - plan.sources().size();
    addOperator(
        List.of(input),
        null,
        _ -> new ExchangeSender(exchangeOutput, exchangeIndex, keys, taskCount));
    forwardedExchanges.or(input.sourceExchanges);
    inputs.add(new BatchQueue());
    inputs.getLast().sourceExchanges.set(exchangeIndex);
    return inputs.getLast();
  }

  private BatchQueue addOperator(
      List<BatchQueue> operatorInputs,
      @Nullable List<Expression> resultColumns,
      Function<OperatorContext, Operator> factory) {
    BatchQueue output = new BatchQueue();
    operatorInputs.forEach(input -> output.sourceExchanges.or(input.sourceExchanges));
    drivers.add(
        new OperatorDriver(
            factory.apply(createContext(output, resultColumns)), operatorInputs, output));
    return output;
  }

  private OperatorContext createContext(
      BatchQueue output, @Nullable List<Expression> resultColumns) {
    return new OperatorContext(
        state,
        failures,
        taskIndex,
        plan.timeZone(),
        output.batches,
        output.evaluations,
        resultColumns,
        null);
  }
}
