package io.termflow.dataflow.operator.aggregate;

import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Where the calls of a {@link PlanNode.SlidingAggregate} are in its input, panes and groups. */
final class SlidingLayout {
  final AggregateLayout input;
  final AggregateLayout groups;

  /** The calls in the order of their fields. */
  final List<PaneCall> paneCalls = new ArrayList<>();

  final PaneSums sums;

  /** The minima and maxima that the expiry of a row can change. */
  final List<PaneExtreme> extremes = new ArrayList<>();

  final List<PaneExtreme> monotonicExtremes = new ArrayList<>();

  SlidingLayout(PlanNode.SlidingAggregate node) {
    PlanNode.Aggregate panes = node.getPanes();
    input = new AggregateLayout(panes);
    groups =
        new AggregateLayout(
            new PlanNode.Aggregate(
                node.input(),
                node.groupKeys(),
                node.calls(),
                true,
                panes.expiry(),
                node.partitionKeys()),
            /* hasExactFloatSums= */ true);
    List<PaneCall.Additive> additiveCalls = new ArrayList<>();
    int field = 0;
    for (int call = 0; call < node.calls().size(); call++) {
      Accumulator source = input.outputs.get(call);
      Accumulator target = groups.outputs.get(call);
      if (!(target instanceof ExtremeAccumulator)) {
        additiveCalls.add(
            switch (target) {
              case CountAccumulator _ -> new PaneCount(field, source, target);
              case ExactFloatSum _ -> new PaneFloatSum(field, source, target);
              default -> new PaneSum(field, source, target);
            });
        field += additiveCalls.getLast().getFieldCount();
      }
    }
    sums = new PaneSums(additiveCalls);
    paneCalls.addAll(additiveCalls);
    for (int call = 0; call < node.calls().size(); call++) {
      if (groups.outputs.get(call) instanceof ExtremeAccumulator target) {
        PaneExtreme extreme = new PaneExtreme(field, input.outputs.get(call), target);
        (node.monotonicCalls().contains(call) ? monotonicExtremes : extremes).add(extreme);
        paneCalls.add(extreme);
        field += extreme.getFieldCount();
      }
    }
  }

  /** Returns the specification of a table that has {@code extraWordCount} more columns. */
  TableSpec createGroupSpec(int extraWordCount) {
    return groups
        .createSlidingSpec(extraWordCount, ExtremeCandidates.GROUP_WORD_COUNT * extremes.size())
        .setDerivedColumns(
            paneCalls.stream()
                .filter(call -> !monotonicExtremes.contains(call))
                .map(call -> call.output)
                .flatMapToInt(
                    output ->
                        IntStream.range(
                            output.column, output.column + output.getStateTypes().size()))
                .boxed()
                .toList());
  }
}
