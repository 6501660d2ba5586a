package io.termflow.sql.physical;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.expression.Inequality;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.PlanTables;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.JoinCondition;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a join in which one input has at most one row per key. The join reads the table of an
 * aggregate or a top-1 below it in place; any other input gets a table of its own.
 */
public final class LookupJoinPlanner {
  /** An input before it is distributed; {@code keys} are the positions of its join keys. */
  private record Input(Dataflow flow, List<Integer> keys) {}

  private final LogicalPlan.Join join;
  private final JoinCondition condition;
  private final BitSet usedIds;

  private LookupJoinPlanner(LogicalPlan.Join join, BitSet usedIds) {
    this.join = join;
    this.usedIds = usedIds;
    condition = JoinCondition.split(join);
  }

  /** Returns null if neither input is known to be unique. */
  static @Nullable Dataflow planJoin(
      Dataflow left, Dataflow right, LogicalPlan.Join join, BitSet usedIds) {
    Dataflow flow = new LookupJoinPlanner(join, usedIds).planLookup(left, right);
    return flow != null || join.kind() != JoinKind.INNER
        ? flow
        : new LookupJoinPlanner(
                new LogicalPlan.Join(JoinKind.INNER, join.right(), join.left(), join.condition()),
                usedIds)
            .planLookup(right, left);
  }

  private @Nullable Dataflow planLookup(Dataflow probingSource, Dataflow uniqueSource) {
    if (join.kind().isRightPreserved()
        && (join.kind() != JoinKind.FULL
            || !condition.residuals().isEmpty()
            || probingSource.expiry() != null
            || !PlanProperties.isUnique(join.left(), condition.listLeftKeys()))) {
      return null;
    }
    if (!PlanProperties.isUnique(join.right(), condition.listRightKeys())
        || uniqueSource.expiry() != null
        || (probingSource.isAppendOnly()
            && uniqueSource.isAppendOnly()
            && probingSource.expiry() == null)) {
      return null;
    }
    Layout leftLayout = new Layout();
    Input leftCopy = project(probingSource, leftLayout, true);
    Input rightCopy = project(uniqueSource, new Layout(), false);
    if (Stream.of(leftCopy, rightCopy)
        .anyMatch(input -> Set.copyOf(input.keys).size() < input.keys.size())) {
      return null;
    }
    Input leftTable = findTable(probingSource, true);
    Input rightTable = findTable(uniqueSource, false);
    List<Integer> keyIndexes =
        JoinPlanner.choosePartitioning(
            leftCopy.flow, leftCopy.keys, rightCopy.flow, rightCopy.keys);
    Input left =
        leftTable != null && isDistributed(leftTable, keyIndexes)
            ? leftTable
            : storeRows(
                leftCopy,
                keyIndexes,
                join.kind() == JoinKind.FULL
                    ? List.of()
                    : findUniqueKey(probingSource, leftLayout));
    Input right =
        rightTable != null && isDistributed(rightTable, keyIndexes)
            ? rightTable
            : storeRows(rightCopy, keyIndexes, List.of());
    return createJoin(left, right, keyIndexes);
  }

  private Input project(Dataflow source, Layout layout, boolean isLeft) {
    List<Integer> keys =
        layout.addKeys(source, isLeft ? condition.listLeftKeys() : condition.listRightKeys());
    boolean isClock =
        source.node() instanceof PlanNode.Clock
            && source.definitions().values().stream()
                .allMatch(value -> value instanceof Column || JoinOperands.isShiftedTime(value));
    return new Input(
        isClock
            ? source.materializeColumns(layout, listKeptIds(isLeft))
            : JoinPlanner.materializeInput(source, layout, listKeptIds(isLeft), !isPadded(isLeft)),
        keys);
  }

  private boolean isPadded(boolean isLeft) {
    return join.kind() == JoinKind.FULL || (join.kind() == JoinKind.LEFT && !isLeft);
  }

  private BitSet listKeptIds(boolean isLeft) {
    BitSet ids =
        Columns.addIds(
            isLeft || join.kind().hasRightColumns() ? usedIds : new BitSet(),
            condition.residuals());
    ids.and(Columns.getOutputIds(isLeft ? join.left() : join.right()));
    return ids;
  }

  /** Returns {@code source} with its projection pending, or null if its table does not suit. */
  private @Nullable Input findTable(Dataflow source, boolean isLeft) {
    List<Integer> tableKeys = PlanTables.findKeyColumns(source.node());
    List<Integer> keys =
        Lists.mapList(
            isLeft ? condition.listLeftKeys() : condition.listRightKeys(),
            key ->
                Expressions.canonicalizeKey(source.resolveColumns(key)) instanceof Column column
                    ? column.index()
                    : -1);
    if (tableKeys == null
        || source.expiry() != null
        || !tableKeys.containsAll(keys)
        || !((isLeft && join.kind() != JoinKind.FULL) || keys.containsAll(tableKeys))) {
      return null;
    }
    BitSet keptIds = listKeptIds(isLeft);
    BitSet operandIds = Columns.collectIds(condition.residuals());
    boolean isOneToOne = PlanProperties.isUnique(join.left(), condition.listLeftKeys());
    Map<Integer, Expression> definitions = new TreeMap<>(source.definitions());
    definitions.keySet().removeIf(id -> !keptIds.get(id));
    for (Map.Entry<Integer, Expression> entry : definitions.entrySet()) {
      Expression value = entry.getValue();
      boolean isRepeated = !isOneToOne && (!isLeft || operandIds.get(entry.getKey()));

      if ((isRepeated
              && !(Inequality.removeWidening(value) instanceof Column)
              && !Failures.canFailInRange(value))
          || (isPadded(isLeft)
              && (Expressions.canFail(value)
                  || !Columns.propagatesNulls(value, Expressions.collectColumns(value))))) {
        return null;
      }
    }
    return new Input(source.withDefinitions(definitions), keys);
  }

  private static boolean isDistributed(Input input, List<Integer> keyIndexes) {
    return input.flow.partitionings().contains(Lists.mapList(keyIndexes, input.keys::get));
  }

  /** Returns positions of {@code layout} that identify a left row, or null. */
  private @Nullable List<Integer> findUniqueKey(Dataflow source, Layout layout) {
    List<Expression> stored = new ArrayList<>(layout.getExpressions());
    return PlanProperties.getUniqueKeys(join.left()).stream()
        .map(
            key ->
                key.stream().mapToObj(id -> stored.indexOf(source.definitions().get(id))).toList())
        .filter(positions -> !positions.contains(-1))
        .findFirst()
        .orElse(null);
  }

  /** With the join keys, {@code uniqueKey} identifies a row; it is null if rows can repeat. */
  private static Input storeRows(
      Input input, List<Integer> keyIndexes, @Nullable List<Integer> uniqueKey) {
    List<Integer> partitionKeys = Lists.mapList(keyIndexes, input.keys::get);
    Dataflow flow = input.flow.exchangeRows(partitionKeys);
    if (flow.isExpiringStream()) {
      return new Input(flow, input.keys);
    }
    PlanNode table =
        uniqueKey == null || flow.expiry() != null
            ? new PlanNode.TemporalFilter(flow.node(), null, flow.expiry(), partitionKeys)
            : new PlanNode.KeyedTable(
                flow.node(),
                Lists.concatenate(input.keys, uniqueKey).stream().distinct().toList(),
                partitionKeys);
    return new Input(
        new Dataflow(table, flow.definitions(), null, false, flow.partitionings()), input.keys);
  }

  private Dataflow createJoin(Input left, Input right, List<Integer> keyIndexes) {
    int leftWidth = left.flow.node().getOutputTypes().size();
    Dataflow pairs =
        left.flow.withDefinitions(JoinPlanner.definePairColumns(left.flow, right.flow));
    PlanNode node =
        new PlanNode.LookupJoin(
            switch (join.kind()) {
              case SEMI -> JoinKind.INNER;
              case MARK -> JoinKind.LEFT;
              default -> join.kind();
            },
            createInput(left, keyIndexes),
            createInput(right, keyIndexes),
            condition.listNullEqualities(),
            condition.residuals().isEmpty()
                ? null
                : pairs.resolveColumns(Expressions.joinConjuncts(condition.residuals())));
    Map<Integer, Expression> definitions =
        new TreeMap<>((join.kind().hasRightColumns() ? pairs : left.flow).definitions());
    if (join.markColumn() != null) {
      definitions.putAll(
          Dataflow.definePositions(List.of(join.markColumn()), node.getOutputTypes().size() - 1));
    }
    definitions.keySet().removeIf(id -> !usedIds.get(id));

    // The join emits only the changes of the columns that the projection above it selects.
    Layout outputs = new Layout();
    List<DataType> types = node.getOutputTypes();
    definitions.replaceAll(
        (_, value) ->
            Expressions.substituteColumns(
                value,
                column -> {
                  int key =
                      join.kind() == JoinKind.INNER
                          ? right.keys.indexOf(column.index() - leftWidth)
                          : -1;
                  boolean equalsLeftKey =
                      key >= 0 && types.get(left.keys.get(key)).equals(column.type());
                  return new Column(
                      outputs.addColumn(
                          equalsLeftKey ? new Column(left.keys.get(key), column.type()) : column),
                      column.type());
                }));
    return new Dataflow(
        outputs.createProjection(node),
        definitions,
        null,
        false,
        isPadded(true) ? List.of() : left.flow.translatePartitionings(outputs));
  }

  private static PlanNode.JoinInput createInput(Input input, List<Integer> keyIndexes) {
    return JoinPlanner.createInput(
        input.flow, input.keys, Lists.mapList(keyIndexes, input.keys::get), true);
  }
}
