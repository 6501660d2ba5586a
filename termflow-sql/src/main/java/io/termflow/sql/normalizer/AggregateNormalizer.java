package io.termflow.sql.normalizer;

import static java.util.Objects.requireNonNull;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PartialAggregation;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.AggregateSignatures;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Scan;
import io.termflow.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Rewrites an aggregate so that no function has DISTINCT or FILTER, and each Aggregate node has
 * either only count, sum, min and max, or only other functions that share one order.
 */
final class AggregateNormalizer {
  /** What functions must share to be computed by one branch of the plan. */
  private record Branch(
      List<Expression> distinctArguments,
      boolean isMergeable,
      boolean isMode,
      List<OrderKey> order) {
    static final Branch PLAIN = new Branch(List.of(), true, false, List.of());
  }

  private final PlannerContext context;
  private final Map<Branch, List<AggregateFunction>> branches = new LinkedHashMap<>();

  /** The further functions of a branch's lower aggregate, by its distinct arguments. */
  private final Map<List<Expression>, List<AggregateFunction>> matchMarks = new LinkedHashMap<>();

  AggregateNormalizer(PlannerContext context) {
    this.context = context;
  }

  LogicalPlan normalizeAggregate(Aggregate aggregate) {
    BitSet notNullIds = PlanProperties.getNotNullIds(aggregate.input());
    List<Assignment> results = Assignment.createIdentities(Assignment.getColumns(aggregate.keys()));
    results =
        Lists.concatenate(
            results,
            Lists.mapList(
                aggregate.functions(),
                function ->
                    new Assignment(
                        function.column(),
                        isFilteredDistinctCount(function, aggregate)
                            ? addFilteredDistinctCount(function)
                            : reduceFunction(function, aggregate, notNullIds))));
    List<AggregateFunction> plain =
        Objects.requireNonNullElse(branches.remove(Branch.PLAIN), List.of());
    // The plain functions share the first DISTINCT branch, so the usual query reads its input once,
    // unless they would then keep panes, or update a join, for each distinct value.

    Branch first =
        !plain.isEmpty()
                && (Streams.hasSlidingWindow(aggregate)
                    || distinguishesJoinedEvents(aggregate.input()))
            ? Branch.PLAIN
            : branches.keySet().stream()
                .filter(Branch::isMergeable)
                .findFirst()
                .orElse(Branch.PLAIN);
    List<AggregateFunction> firstFunctions =
        Objects.requireNonNullElse(branches.remove(first), List.of());

    boolean needsFirstBranch =
        !plain.isEmpty()
            || !firstFunctions.isEmpty()
            || aggregate.keys().isEmpty()
            || branches.isEmpty();
    LogicalPlan input =
        branches.isEmpty()
            ? aggregate.input()
            : TieBreaking.makeDeterministic(aggregate.input(), context::isUsed);
    if (branches.size() + (needsFirstBranch ? 1 : 0) > 1) {
      input =
          Failures.dropFailingRows(input, listOperands(aggregate.functions(), context), context);
    }
    LogicalPlan plan =
        needsFirstBranch
            ? createBranch(input, aggregate.keys(), first, firstFunctions, plain)
            : null;
    for (Map.Entry<Branch, List<AggregateFunction>> entry : branches.entrySet()) {
      List<Assignment> keys =
          plan == null
              ? aggregate.keys()
              : Lists.mapList(
                  Assignment.getExpressions(aggregate.keys()), context::createAssignment);
      LogicalPlan branch = createBranch(input, keys, entry.getKey(), entry.getValue(), List.of());
      plan =
          plan == null
              ? branch
              : new Join(
                  JoinKind.LEFT,
                  plan,
                  branch,
                  Expressions.joinConjuncts(
                      EquiCondition.createNotDistinct(
                          Assignment.getColumns(aggregate.keys()), Assignment.getColumns(keys))));
    }
    return new Project(requireNonNull(plan), results);
  }

  /** Returns what those of {@code functions} whose results are used evaluate on each input row. */
  static List<Expression> listOperands(List<AggregateFunction> functions, PlannerContext context) {
    return functions.stream()
        .filter(function -> context.isUsed(function.column()))
        .flatMap(
            function ->
                AggregateReducer.applyFilter(
                    Lists.concatenate(
                        function.arguments(),
                        Lists.mapList(function.order(), OrderKey::expression)),
                    function.filter())
                    .stream())
        .toList();
  }

  /** Returns whether DISTINCT reads the one stream of a join, by columns that are no join keys. */
  private boolean distinguishesJoinedEvents(LogicalPlan input) {
    List<Scan> scans = new ArrayList<>();
    Plans.visitNodes(
        input,
        node -> {
          if (node instanceof Scan scan && !scan.isKeyedTable()) {
            scans.add(scan);
          }
        });
    if (scans.size() != 1 || Streams.isStream(input) || !Streams.hasRowPerEvent(input)) {
      return false;
    }
    BitSet ids = Columns.getOutputIds(scans.getFirst());
    ids.andNot(Plans.collectReferences(input));
    return branches.keySet().stream()
        .anyMatch(branch -> Columns.collectIds(branch.distinctArguments()).intersects(ids));
  }

  /** Returns whether another call counts the same distinct values without the filter. */
  private static boolean isFilteredDistinctCount(AggregateFunction function, Aggregate aggregate) {
    return function.filter() != null
        && isDistinctCount(function)
        && !function.arguments().stream().allMatch(Columns::readsNone)
        && aggregate.functions().stream()
            .anyMatch(
                other ->
                    other.filter() == null
                        && isDistinctCount(other)
                        && other.arguments().equals(function.arguments()));
  }

  private static boolean isDistinctCount(AggregateFunction function) {
    return function.isDistinct() && function.name().equals("count");
  }

  /** Marks the values of the unfiltered branch that have a matching row, and counts those. */
  private Expression addFilteredDistinctCount(AggregateFunction function) {
    AggregateFunction matches =
        new AggregateFunction(
            context.createColumn(DataType.BOOLEAN),
            "max",
            AggregateReducer.applyFilter(
                List.of(Expressions.createIsNotNull(function.arguments().getFirst())),
                function.filter()));
    matchMarks.computeIfAbsent(function.arguments(), _ -> new ArrayList<>()).add(matches);

    return addCall(
        "count",
        AggregateReducer.applyFilter(List.of(), matches.column()),
        DataType.BIGINT,
        function.arguments(),
        List.of());
  }

  private Expression reduceFunction(
      AggregateFunction function, Aggregate aggregate, BitSet notNullIds) {
    List<Expression> arguments =
        AggregateReducer.addRowMarker(function.name(), function.arguments());
    List<OrderKey> order = function.order();
    if (AggregateSignatures.isOrderedSetAggregate(function.name())) {
      arguments = Lists.concatenate(List.of(order.getFirst().expression()), arguments);
    }
    List<Expression> filtered = AggregateReducer.applyFilter(arguments, function.filter());
    // An extreme ignores duplicates, so it reads the distinct values if they are computed anyway.
    boolean isDistinct =
        Set.of("min", "max", "bool_and", "bool_or", "every").contains(function.name())
            ? ValueOrder.isCanonical(function.column().type())
                && aggregate.functions().stream()
                    .anyMatch(
                        other ->
                            isDistinctCount(other)
                                && other.filter() == null
                                && other.arguments().equals(filtered))
            : function.isDistinct() || Set.of("bit_and", "bit_or").contains(function.name());
    List<Expression> distinctArguments = isDistinct ? filtered : List.of();
    // DISTINCT requires each order key to be an argument, and the key must stay one.
    List<OrderKey> filteredOrder =
        Lists.mapList(
            order,
            key ->
                key.withExpression(
                    AggregateReducer.applyFilter(List.of(key.expression()), function.filter())
                        .getFirst()));
    // Only whole distinct arguments are available to the calls, so the reducer must not split them.
    List<Assignment> placeholders = Lists.mapList(distinctArguments, context::createAssignment);
    BitSet knownIds =
        Columns.addIds(
            notNullIds,
            placeholders.stream()
                .filter(value -> PlanProperties.isNotNull(value.expression(), notNullIds))
                .map(Assignment::column)
                .toList());
    return new AggregateReducer(
            context,
            knownIds,
            (name, callArguments, type) ->
                addCall(
                    name,
                    Lists.mapList(callArguments, Columns.createInliner(placeholders)),
                    type,
                    distinctArguments,
                    filteredOrder))
        .reduceFunction(
            function.name(),
            isDistinct ? List.copyOf(Assignment.getColumns(placeholders)) : filtered,
            function.column().type());
  }

  private Column addCall(
      String name,
      List<Expression> arguments,
      DataType type,
      List<Expression> distinctArguments,
      List<OrderKey> order) {
    AggregateFunction call = new AggregateFunction(context.createColumn(type), name, arguments);
    boolean isMergeable = PartialAggregation.isMergeable(call);
    Branch branch =
        new Branch(
            distinctArguments, isMergeable, name.equals("mode"), isMergeable ? List.of() : order);
    List<AggregateFunction> calls = branches.computeIfAbsent(branch, _ -> new ArrayList<>());
    for (AggregateFunction existing : calls) {
      if (existing.name().equals(name) && existing.arguments().equals(arguments)) {
        return existing.column();
      }
    }
    calls.add(new AggregateFunction(call.column(), name, arguments, false, null, branch.order()));
    return call.column();
  }

  private LogicalPlan createBranch(
      LogicalPlan input,
      List<Assignment> keys,
      Branch branch,
      List<AggregateFunction> functions,
      List<AggregateFunction> plain) {
    if (plain.isEmpty() && functions.size() == 1 && functions.getFirst().name().equals("mode")) {
      return createMode(input, keys, functions.getFirst());
    }
    if (branch.distinctArguments().isEmpty()) {
      return new Aggregate(input, keys, Lists.concatenate(plain, functions));
    }
    List<Assignment> values = Lists.mapList(branch.distinctArguments(), context::createAssignment);
    PartialAggregation levels = PartialAggregation.split(plain, context);
    Aggregate lower =
        new Aggregate(
            input,
            Lists.concatenate(keys, values),
            Lists.concatenate(
                levels.partials(),
                branch.isMergeable()
                    ? matchMarks.getOrDefault(branch.distinctArguments(), List.of())
                    : List.of()));
    Aggregate upper =
        (Aggregate)
            Plans.mapExpressions(
                new Aggregate(lower, List.of(), functions),
                argument -> replaceValues(argument, values));
    return levels.createAggregate(
        lower, Assignment.createIdentities(Assignment.getColumns(keys)), upper.functions());
  }

  /** Counts each value, and selects the most frequent one. The count of NULL is 0. */
  private LogicalPlan createMode(LogicalPlan input, List<Assignment> keys, AggregateFunction mode) {
    Assignment value =
        new Assignment(
            mode.column(),
            Expressions.createCast(mode.arguments().getFirst(), mode.column().type()));
    Column count = context.createColumn(DataType.BIGINT);
    return new LogicalPlan.TopN(
        new Aggregate(
            input,
            Lists.concatenate(keys, List.of(value)),
            List.of(new AggregateFunction(count, "count", List.of(value.expression())))),
        List.copyOf(Assignment.getColumns(keys)),
        List.of(
            new OrderKey(count, true, true), mode.order().getFirst().withExpression(mode.column())),
        0,
        1,
        null);
  }

  /** Replaces the outermost occurrences of the assigned expressions by their columns. */
  private static Expression replaceValues(Expression expression, List<Assignment> values) {
    for (Assignment value : values) {
      if (value.expression().equals(expression)) {
        return value.column();
      }
    }
    return expression instanceof Expression.Call call
        ? new Expression.Call(
            call.name(),
            Lists.mapList(call.arguments(), argument -> replaceValues(argument, values)),
            call.type())
        : expression;
  }
}
