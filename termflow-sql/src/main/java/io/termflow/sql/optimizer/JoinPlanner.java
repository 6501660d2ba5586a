package io.termflow.sql.optimizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Plans a hash join. It takes over its inputs' expiry, so their rows are stored only once. */
final class JoinPlanner {
  private JoinPlanner() {}

  static Dataflow planJoin(
      Dataflow leftSource, Dataflow rightSource, LogicalPlan.Join join, BitSet usedIds) {
    BitSet leftIds = Columns.getOutputIds(join.left());
    List<EquiCondition> equalities = new ArrayList<>();
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      EquiCondition equality = EquiCondition.matchJoinKey(conjunct, leftIds);
      if (equality == null) {
        conjuncts.add(conjunct);
      } else {
        equalities.add(equality);
      }
    }
    Layout leftLayout = new Layout();
    Layout rightLayout = new Layout();
    List<Integer> leftKeys =
        leftLayout.addKeys(leftSource, Lists.mapList(equalities, EquiCondition::inside));
    List<Integer> rightKeys =
        rightLayout.addKeys(rightSource, Lists.mapList(equalities, EquiCondition::outside));
    BitSet leftKeptIds = Columns.addIds(usedIds, conjuncts);
    leftKeptIds.and(leftIds);
    BitSet rightKeptIds =
        Columns.addIds(join.kind().hasRightColumns() ? usedIds : new BitSet(), conjuncts);
    rightKeptIds.and(Columns.getOutputIds(join.right()));
    Dataflow left =
        materializeInput(leftSource, leftLayout, leftKeptIds, !join.kind().isRightPreserved());
    Dataflow right =
        materializeInput(rightSource, rightLayout, rightKeptIds, !join.kind().isLeftPreserved());

    List<Integer> keyIndexes = choosePartitioning(left, leftKeys, right, rightKeys);
    List<Integer> leftPartitionKeys = Lists.mapList(keyIndexes, leftKeys::get);
    List<Integer> rightPartitionKeys = Lists.mapList(keyIndexes, rightKeys::get);
    left = left.exchangeRows(leftPartitionKeys);
    right = right.exchangeRows(rightPartitionKeys);

    int leftWidth = left.node().getOutputTypes().size();
    Map<Integer, Expression> definitions = new TreeMap<>(left.definitions());
    right
        .definitions()
        .forEach(
            (id, value) ->
                definitions.put(
                    id, Expressions.remapColumns(value, position -> leftWidth + position)));
    Expression residual =
        conjuncts.isEmpty()
            ? null
            : left.withDefinitions(definitions)
                .resolveColumns(Expressions.joinConjuncts(conjuncts));
    if (!join.kind().hasRightColumns()) {
      definitions.keySet().removeAll(right.definitions().keySet());
    }
    if (join.markColumn() != null) {
      definitions.putAll(Dataflow.definePositions(List.of(join.markColumn()), leftWidth));
    }
    List<List<Integer>> partitionings =
        new ArrayList<>(join.kind().isRightPreserved() ? List.of() : left.partitionings());
    if (keyIndexes.isEmpty() || join.kind() == JoinKind.INNER || join.kind() == JoinKind.RIGHT) {
      partitionings.add(Lists.mapList(rightPartitionKeys, position -> leftWidth + position));
    }
    PlanNode node =
        new PlanNode.Join(
            join.kind(),
            new PlanNode.JoinInput(
                left.node(), leftKeys, left.expiry(), leftPartitionKeys, left.isAppendOnly()),
            new PlanNode.JoinInput(
                right.node(), rightKeys, right.expiry(), rightPartitionKeys, right.isAppendOnly()),
            Lists.mapList(equalities, EquiCondition::areNullsEqual),
            residual);
    boolean isAppendOnly =
        (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)
            && left.isAppendOnly()
            && right.isAppendOnly()
            && left.expiry() == null
            && right.expiry() == null;
    return new Dataflow(
        node, definitions, null, isAppendOnly, partitionings.stream().distinct().toList());
  }

  /**
   * Stores the columns {@code keptIds}. On a side that is never padded with NULLs, an expression
   * that can fail stays pending, so rows without a match raise no error.
   */
  private static Dataflow materializeInput(
      Dataflow source, Layout layout, BitSet keptIds, boolean isNeverPadded) {
    Map<Integer, Expression> definitions = source.addColumns(layout, keptIds, isNeverPadded);
    return source.materializeColumns(layout, new BitSet()).withDefinitions(definitions);
  }

  /** Returns the indexes of the keys to distribute by, preferring those that need no exchange. */
  private static List<Integer> choosePartitioning(
      Dataflow left, List<Integer> leftKeys, Dataflow right, List<Integer> rightKeys) {
    List<Integer> leftExisting = left.findPartitioning(leftKeys);
    List<Integer> rightExisting = right.findPartitioning(rightKeys);
    if (leftExisting != null && (!leftExisting.isEmpty() || leftExisting.equals(rightExisting))) {
      return Lists.mapList(leftExisting, leftKeys::indexOf);
    }
    if (rightExisting != null && !rightExisting.isEmpty()) {
      return Lists.mapList(rightExisting, rightKeys::indexOf);
    }
    return IntStream.range(0, leftKeys.size()).boxed().toList();
  }
}
