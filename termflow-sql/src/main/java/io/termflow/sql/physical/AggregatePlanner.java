package io.termflow.sql.physical;

import static java.util.Objects.requireNonNull;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PartialAggregation;
import io.termflow.sql.analysis.PartialSums;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.TemporalBounds;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Plans count, sum, min and max. If the input's expiry is a function of the keys, groups expire as
 * a whole. Otherwise a stream gets a sliding aggregate, and any other input is first reduced to
 * one-second panes, which expire as a whole.
 */
final class AggregatePlanner {
  private final PlannerContext context;
  private final boolean isOneOff;
  private final BitSet joinKeyIds;

  AggregatePlanner(PlannerContext context, boolean isOneOff, BitSet joinKeyIds) {
    this.joinKeyIds = joinKeyIds;
    this.context = context;
    this.isOneOff = isOneOff;
  }

  /** Returns the value of {@code function} for a group of exactly one row. */
  static Assignment aggregateSingleRow(AggregateFunction function) {
    Expression argument =
        function.arguments().isEmpty() ? Expressions.TRUE : function.arguments().getFirst();
    return new Assignment(
        function.column(),
        function.name().equals("count")
            ? Expressions.createIf(
                Expressions.createIsNull(argument),
                Expressions.createBigint(0),
                Expressions.createBigint(1))
            : Expressions.createCast(argument, function.column().type()));
  }

  Dataflow planAggregate(Dataflow input, Aggregate aggregate, BitSet usedIds) {
    if (aggregate.keys().stream()
        .anyMatch(key -> context.partialSums().isSubsetKey(key.column()))) {
      return planSubsets(input, aggregate);
    }
    // A canonical key can print differently, so the result shows one of the original values.
    List<Assignment> keys = new ArrayList<>();
    List<AggregateFunction> functions = new ArrayList<>(aggregate.functions());
    for (Assignment key : aggregate.keys()) {
      if (Layout.hasOneRepresentation(input.resolveColumns(key.expression()))
          || !usedIds.get(key.column().index())) {
        keys.add(key);
      } else {
        keys.add(context.createAssignment(key.expression()));
        functions.add(new AggregateFunction(key.column(), "min", List.of(key.expression())));
      }
    }
    Layout keyLayout = new Layout();
    keyLayout.addGroupKeys(input, Assignment.getExpressions(keys));
    Expression expiry = input.expiry();
    if (expiry == null
        || (!keys.isEmpty() && keyLayout.expressByColumns(expiry) != null)
        || (input.isAppendOnly() && functions.stream().allMatch(AggregatePlanner::canSlide))) {
      return createAggregate(input, keys, functions, keys.size());
    }
    List<AggregateFunction> others = new ArrayList<>(functions);
    List<AggregateFunction> unslidable =
        Lists.extractItems(others, function -> !canSlide(function));
    if (input.isAppendOnly() && !keys.isEmpty() && areExtremesOfOneValue(unslidable)) {
      return planExtremes(input, keys, unslidable, others);
    }
    Column pane = context.createColumn(DataType.TIMESTAMPTZ);
    Expression paneExpiry = TemporalBounds.roundUpToSecond(expiry);
    Dataflow panedInput = input.addDefinition(pane, paneExpiry).withExpiry(paneExpiry);

    PartialAggregation levels = PartialAggregation.split(functions, context);
    Dataflow panes =
        createAggregate(
            panedInput,
            Lists.concatenate(keys, List.of(new Assignment(pane, pane))),
            levels.partials(),
            keys.size());
    Dataflow merged =
        createAggregate(
            panes,
            Assignment.createIdentities(Assignment.getColumns(keys)),
            levels.merges(),
            keys.size());
    Map<Integer, Expression> results = new TreeMap<>(merged.definitions());
    for (AggregateFunction function : functions) {
      if (keys.isEmpty() && function.name().equals("count")) {
        results.put(
            function.column().index(),
            merged.resolveColumns(PartialAggregation.replaceNull(function.column())));
      }
    }
    return merged.withDefinitions(results);
  }

  /** Aggregates rows that expire in the same second, as far as one task and epoch have them. */
  private Dataflow planSubsets(Dataflow source, Aggregate aggregate) {
    Map<Integer, Expression> definitions = new TreeMap<>();
    if (!source.isExpiringStream()) {
      Lists.concatenate(
              aggregate.keys(),
              Lists.mapList(aggregate.functions(), AggregatePlanner::aggregateSingleRow))
          .forEach(
              output ->
                  definitions.put(
                      output.column().index(), source.resolveColumns(output.expression())));
      return source.withDefinitions(definitions);
    }
    Layout layout = new Layout();
    for (Assignment key : aggregate.keys()) {
      // Equal keys with different representations may stay apart, so none is canonicalized.
      Expression value = source.resolveColumns(key.expression());
      definitions.put(
          key.column().index(),
          value instanceof Expression.Literal
              ? value
              : new Column(layout.addColumn(value), value.type()));
    }
    Column expiry =
        new Column(
            layout.addColumn(TemporalBounds.roundUpToSecond(requireNonNull(source.expiry()))),
            DataType.TIMESTAMPTZ);
    int keyCount = layout.getExpressions().size();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateFunction function : aggregate.functions()) {
      addCall(function, source, layout, keyCount, calls, definitions);
    }
    return new Dataflow(
        new PlanNode.PartialAggregate(
            source.materializeColumns(layout, new BitSet()).node(),
            ColumnLists.createRange(keyCount),
            calls),
        definitions,
        expiry,
        true,
        List.of());
  }

  /** Appends the call unless {@code calls} has it, and defines its column. */
  private void addCall(
      AggregateFunction function,
      Dataflow source,
      Layout layout,
      int keyCount,
      List<AggregateCall> calls,
      Map<Integer, Expression> definitions) {
    int argument =
        function.arguments().isEmpty()
            ? -1
            : layout.addColumn(source.resolveColumns(function.arguments().getFirst()));
    AggregateCall call =
        new AggregateCall(
            AggregateCall.Kind.valueOf(function.name().toUpperCase(Locale.ROOT)),
            argument,
            function.column().type(),
            /* hasCompactState= */ function.name().equals("sum"),
            context.isEnabled(PartialSums.class) && context.partialSums().isPartial(function));
    if (!calls.contains(call)) {
      calls.add(call);
    }
    definitions.put(
        function.column().index(), new Column(keyCount + calls.indexOf(call), call.type()));
  }

  private static boolean areExtremesOfOneValue(List<AggregateFunction> functions) {
    return functions.stream()
        .allMatch(
            function ->
                Set.of("min", "max").contains(function.name())
                    && ValueOrder.isCanonical(function.arguments().getFirst().type())
                    && function.arguments().equals(functions.getFirst().arguments()));
  }

  /** Slides a group per distinct argument of {@code extremes}, of which there are usually few. */
  private Dataflow planExtremes(
      Dataflow input,
      List<Assignment> keys,
      List<AggregateFunction> extremes,
      List<AggregateFunction> others) {
    Assignment value = context.createAssignment(extremes.getFirst().arguments().getFirst());
    PartialAggregation levels = PartialAggregation.split(others, context);
    return createAggregate(
        createAggregate(
            input, Lists.concatenate(keys, List.of(value)), levels.partials(), keys.size()),
        Assignment.createIdentities(Assignment.getColumns(keys)),
        Lists.concatenate(
            levels.merges(),
            Lists.mapList(
                extremes,
                extreme ->
                    new AggregateFunction(
                        extreme.column(), extreme.name(), List.of(value.column())))),
        keys.size());
  }

  private static boolean canSlide(AggregateFunction function) {
    return function.name().equals("count") || function.arguments().getFirst().type().isLong();
  }

  /** Returns the indexes of the max calls whose argument determines the order of expiry. */
  private static List<Integer> findMonotonicCalls(
      List<AggregateCall> calls, Layout layout, Expression expiry) {
    return IntStream.range(0, calls.size())
        .filter(
            index ->
                calls.get(index).kind() == AggregateCall.Kind.MAX
                    && TemporalBounds.isMonotonic(
                        expiry, layout.getExpressions().get(calls.get(index).argumentColumn())))
        .boxed()
        .toList();
  }

  /** Distributes the rows by some of the first {@code partitionKeyCount} keys. */
  private Dataflow createAggregate(
      Dataflow source,
      List<Assignment> keys,
      List<AggregateFunction> functions,
      int partitionKeyCount) {
    Layout layout = new Layout();
    List<Integer> keyPositions = layout.addGroupKeys(source, Assignment.getExpressions(keys));
    // The keys are the first columns of both the input and the output.
    List<Integer> groupKeys = keyPositions.stream().distinct().toList();
    Expression expiry =
        source.expiry() == null || keys.isEmpty() ? null : layout.expressByColumns(source.expiry());
    Map<Integer, Expression> definitions = new TreeMap<>();
    for (int index = 0; index < keys.size(); index++) {
      Column column = keys.get(index).column();
      definitions.put(column.index(), new Column(keyPositions.get(index), column.type()));
    }
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateFunction function : functions) {
      addCall(function, source, layout, groupKeys.size(), calls, definitions);
    }
    Expression rowExpiry =
        source.expiry() == null || expiry != null
            ? null
            : TemporalBounds.roundUpToSecond(source.expiry());
    int expiryColumn = rowExpiry == null ? -1 : layout.addColumn(rowExpiry);
    Dataflow input = source.materializeColumns(layout, new BitSet());
    if (context.isEnabled(IgnoredDuplicates.class)
        && functions.stream()
            .allMatch(function -> Set.of("min", "max").contains(function.name()))) {
      BitSet usedColumns = new BitSet();
      usedColumns.set(0, layout.getExpressions().size());
      input = input.withNode(IgnoredDuplicates.markJoins(input.node(), usedColumns));
    }
    if (!input.isAppendOnly() && context.isEnabled(AdditiveJoins.class)) {
      input = input.withNode(AdditiveJoins.markJoin(input.node(), groupKeys, calls));
    }
    List<Integer> partitionKeys =
        keyPositions.stream().limit(partitionKeyCount).distinct().toList();
    List<Integer> joinKeys =
        IntStream.range(0, partitionKeyCount)
            .filter(index -> joinKeyIds.get(keys.get(index).column().index()))
            .mapToObj(keyPositions::get)
            .distinct()
            .toList();
    input =
        input.colocateRows(
            joinKeys.isEmpty() || input.findPartitioning(partitionKeys) != null
                ? partitionKeys
                : joinKeys);
    PlanNode node =
        rowExpiry != null
            ? new PlanNode.SlidingAggregate(
                input.node(),
                groupKeys,
                calls,
                expiryColumn,
                keys.isEmpty() ? List.of() : findMonotonicCalls(calls, layout, rowExpiry),
                input.partitionings().getFirst())
            : new PlanNode.Aggregate(
                input.node(),
                groupKeys,
                calls,
                input.isAppendOnly(),
                expiry,
                input.partitionings().getFirst());
    boolean isAppendOnly =
        isOneOff || (input.isAppendOnly() && calls.isEmpty() && source.expiry() == null);
    return new Dataflow(
        node,
        definitions,
        null,
        isAppendOnly,
        input.partitionings().stream().filter(groupKeys::containsAll).toList());
  }
}
