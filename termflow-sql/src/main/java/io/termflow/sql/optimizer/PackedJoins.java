package io.termflow.sql.optimizer;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Inequality;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.sql.logical.LogicalPlan.Join;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Stores the events of a join as packed rows, if only the rare changes of a table probe them. */
final class PackedJoins {
  private PackedJoins() {}

  /**
   * Returns {@code flow}, which plans {@code logical}, or its replacement. {@code groupKeyIds} are
   * the columns that an aggregate above groups by, whose values are therefore expected to repeat.
   * With {@code isBelowTopOne}, an inequality join is left to {@link NearestJoins}.
   */
  static Dataflow packEvents(
      Dataflow flow, Join logical, BitSet groupKeyIds, boolean isBelowTopOne) {
    boolean isStreamLeft = Streams.readsOnlyKeyedTables(logical.right());
    if (!(flow.node() instanceof PlanNode.Join join)
        || join.kind() != JoinKind.INNER
        || join.areNullsEqual().contains(true)
        || (isBelowTopOne
            && IntStream.range(0, join.getOutputTypes().size())
                .anyMatch(column -> Inequality.matchJoin(join, column) != null))
        || !(isStreamLeft || Streams.readsOnlyKeyedTables(logical.left()))) {
      return flow;
    }
    var packed =
        new PlanNode.PackedJoin(
            isStreamLeft ? join.left() : join.right(), isStreamLeft ? join.right() : join.left());
    List<DataType> types = packed.getOutputTypes();
    int streamWidth = packed.stream().node().getOutputTypes().size();
    int streamOffset = isStreamLeft ? 0 : types.size() - streamWidth;
    BitSet groupColumns =
        Columns.collectIds(
            groupKeyIds.stream()
                .mapToObj(flow.definitions()::get)
                .filter(Objects::nonNull)
                .toList());
    if (!packed.stream().isAppendOnly()
        || packed.stream().expiry() == null
        || packed.table().expiry() != null
        || packed.listPackedColumns().size() > PlanNode.PackedJoin.MAX_PACKED_COLUMN_COUNT
        || !IntStream.range(0, streamWidth)
            .allMatch(
                column ->
                    types.get(column).isLong()
                        || packed.stream().keys().contains(column)
                        || groupColumns.get(streamOffset + column))) {
      return flow;
    }
    PlanNode pairs =
        Layout.createProjection(
            packed,
            IntStream.range(0, types.size())
                .map(column -> Math.floorMod(column - streamOffset, types.size()))
                .<Expression>mapToObj(column -> new Column(column, types.get(column)))
                .toList());
    Expression residual = join.residual();
    return flow.withNode(residual == null ? pairs : new PlanNode.Filter(pairs, residual));
  }
}
