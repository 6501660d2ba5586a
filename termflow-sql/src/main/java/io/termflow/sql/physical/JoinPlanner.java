package io.termflow.sql.physical;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.JoinCondition;
import io.termflow.sql.analysis.Lists;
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
    JoinCondition condition = JoinCondition.split(join);
    List<Expression> conjuncts = condition.residuals();
    Layout leftLayout = new Layout();
    Layout rightLayout = new Layout();
    List<Integer> leftKeys = leftLayout.addKeys(leftSource, condition.listLeftKeys());
    List<Integer> rightKeys = rightLayout.addKeys(rightSource, condition.listRightKeys());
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
    Map<Integer, Expression> definitions = definePairColumns(left, right);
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
            createInput(left, leftKeys, leftPartitionKeys, !join.kind().dependsOnMatches(true)),
            createInput(right, rightKeys, rightPartitionKeys, !join.kind().dependsOnMatches(false)),
            condition.listNullEqualities(),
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
   * Stores the columns {@code keptIds}. An expression that can fail stays pending, so rows without
   * a match raise no error.
   */
  static Dataflow materializeInput(
      Dataflow source, Layout layout, BitSet keptIds, boolean isNeverPadded) {
    Map<Integer, Expression> definitions = source.addColumns(layout, keptIds, true);
    if (!isNeverPadded) {
      // The marker is NULL in a padded row.
      definitions.replaceAll(
          (_, value) ->
              value instanceof Expression.Column
                  ? value
                  : Expressions.createIf(
                      new Expression.Column(layout.addColumn(Expressions.TRUE), DataType.BOOLEAN),
                      value,
                      Expressions.createNull(value.type())));
    }
    return source.materializeColumns(layout, new BitSet()).withDefinitions(definitions);
  }

  /** Returns the indexes of the keys to distribute by, preferring those that need no exchange. */
  static List<Integer> choosePartitioning(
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

  /** Returns the definitions of both inputs on the left columns followed by the right ones. */
  static Map<Integer, Expression> definePairColumns(Dataflow left, Dataflow right) {
    int leftWidth = left.node().getOutputTypes().size();
    Map<Integer, Expression> definitions = new TreeMap<>(left.definitions());
    right
        .definitions()
        .forEach(
            (id, value) ->
                definitions.put(
                    id, Expressions.remapColumns(value, position -> leftWidth + position)));
    return definitions;
  }

  static PlanNode.JoinInput createInput(
      Dataflow flow, List<Integer> keys, List<Integer> partitionKeys, boolean canSeal) {
    return new PlanNode.JoinInput(
        flow.node(),
        keys,
        flow.expiry(),
        partitionKeys,
        flow.isAppendOnly(),
        false,
        canSeal && flow.isExpiringStream());
  }
}
