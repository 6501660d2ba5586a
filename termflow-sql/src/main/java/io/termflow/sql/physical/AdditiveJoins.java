package io.termflow.sql.physical;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Lists;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the joins of an aggregate's counts and sums, which another aggregate only adds up. */
public final class AdditiveJoins {
  private AdditiveJoins() {}

  /** Returns {@code input} with such a join marked, for an aggregate with these keys and calls. */
  static PlanNode markJoin(PlanNode input, List<Integer> groupKeys, List<AggregateCall> calls) {
    List<DataType> types = input.getOutputTypes();
    List<Expression> expressions =
        IntStream.range(0, types.size())
            .<Expression>mapToObj(index -> new Column(index, types.get(index)))
            .toList();
    PlanNode node = input;
    // A lookup join has a projection of its own.
    for (int depth = 0; depth < 2 && node instanceof PlanNode.Project project; depth++) {
      node = project.input();
      expressions =
          Lists.mapList(
              expressions,
              value ->
                  Expressions.substituteColumns(
                      value, column -> project.expressions().get(column.index())));
    }
    if (!(toHashJoin(node) instanceof PlanNode.Join join)) {
      return input;
    }
    BitSet sumColumns = findSumColumns(join);
    return isOnlyAddedUp(sumColumns, expressions, groupKeys, calls)
        ? Layout.createProjection(new PlanNode.AdditiveJoin(join), expressions)
        : input;
  }

  private static PlanNode toHashJoin(PlanNode node) {
    if (!(node instanceof PlanNode.LookupJoin join
        && join.right().node() instanceof PlanNode.KeyedTable table)) {
      return node;
    }
    return new PlanNode.Join(
        join.kind(),
        join.left(),
        new PlanNode.JoinInput(table.input(), join.right().keys(), null, table.partitionKeys()),
        join.areNullsEqual(),
        join.residual());
  }

  private static boolean isOnlyAddedUp(
      BitSet sumColumns,
      List<Expression> expressions,
      List<Integer> groupKeys,
      List<AggregateCall> calls) {
    // The join can emit a pair that belongs to no epoch, so nothing may fail on it.
    return !sumColumns.isEmpty()
        && expressions.stream().noneMatch(Expressions::canFail)
        && groupKeys.stream().noneMatch(key -> Columns.readsAny(expressions.get(key), sumColumns))
        && calls.stream()
            .allMatch(
                call ->
                    call.kind() == AggregateCall.Kind.SUM
                        && expressions.get(call.argumentColumn()) instanceof Column column
                        && sumColumns.get(column.index()));
  }

  /** Returns the columns of {@code join} that hold the sums; none if it cannot be additive. */
  private static BitSet findSumColumns(PlanNode.Join join) {
    PlanNode left = join.left().node();
    if (left instanceof PlanNode.Project project
        && project.expressions().stream().allMatch(Column.class::isInstance)) {
      left = project.input();
    }
    BitSet columns = new BitSet();
    if (join.kind() != JoinKind.INNER
        || join.residual() != null
        || join.left().expiry() != null
        || join.areNullsEqual().contains(true)
        || !(left instanceof PlanNode.Aggregate aggregate)
        || !aggregate.isInputAppendOnly()
        || aggregate.groupKeys().isEmpty()
        || !aggregate.calls().stream().allMatch(AdditiveJoins::isAdditive)) {
      return columns;
    }
    List<Integer> leftColumns = new PlanNode.AdditiveJoin(join).getLeftColumns();
    for (int position = 0; position < leftColumns.size(); position++) {
      columns.set(position, leftColumns.get(position) >= aggregate.groupKeys().size());
    }
    return join.left().keys().stream().anyMatch(columns::get) ? new BitSet() : columns;
  }

  private static boolean isAdditive(AggregateCall call) {
    return (call.kind() == AggregateCall.Kind.COUNT || call.kind() == AggregateCall.Kind.SUM)
        && call.type().equals(DataType.BIGINT);
  }
}
