package io.termflow.dataflow.operator.topn;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.Partitioner;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.state.Thresholds;
import io.termflow.dataflow.value.ValueOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Executes {@link PlanNode.RankFilter}. Each group hashes its members into {@code rankCount}
 * buckets that keep their best value. Different buckets hold different members, so that many
 * members are at least as good as the worst bucket. Evicting a group only passes more rows, so
 * nothing is checkpointed.
 */
public final class RankFilterOperator implements Operator {
  private static final int MAX_BUCKET_COUNT = Thresholds.selectValue(1 << 17, 32);

  private final OperatorContext context;
  private final PlanNode.RankFilter node;
  private final StateTable groups;
  private final ValueOrder order;

  /** Complementing values reverses their order, so a greater rank always precedes. */
  private final long rankMask;

  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final int[] positions = new int[Batch.TARGET_ROW_COUNT];
  private long[] thresholds = {};
  private long[] buckets = {};

  public RankFilterOperator(OperatorContext context, PlanNode.RankFilter node) {
    this.context = context;
    this.node = node;
    List<DataType> types = node.getOutputTypes();
    groups =
        context
            .state()
            .createTransientTable(
                new TableSpec(ColumnLists.selectItems(types, node.groupKeys()))
                    .setKeyCount(node.groupKeys().size()));
    order = ValueOrder.of(types.get(node.valueColumn()));
    rankMask = node.isDescending() ? 0 : -1;
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    if (!findGroups(batch)) {
      context.emitBatch(batch);
      return;
    }
    long[] values = ((LongVector) batch.getColumn(node.valueColumn())).values();
    int count = 0;
    for (int position = 0; position < batch.rowCount(); position++) {
      int group = rows[position];
      positions[count] = position;
      rows[count] = group;
      // A NULL never improves a member, so it may be dropped once its group has a threshold.
      count += (order.toSortKey(values[position]) ^ rankMask) >= thresholds[group] ? 1 : 0;
    }
    if (count > 0) {
      Batch selected = count == batch.rowCount() ? batch : batch.gather(positions, count);
      raiseThresholds(selected);
      context.emitBatch(selected);
    }
  }

  /** Stores the group of each row; returns false if there were too many, and evicts them all. */
  private boolean findGroups(Batch batch) {
    int oldCount = groups.getRowCount();
    groups.findOrInsertRows(batch.selectColumns(node.groupKeys()), rows);
    int groupCount = groups.getRowCount();
    if ((long) groupCount * node.rankCount() > MAX_BUCKET_COUNT) {
      groups.clear();
      return false;
    }
    if (groupCount > thresholds.length) {
      thresholds = Arrays.copyOf(thresholds, 2 * groupCount);
      buckets = Arrays.copyOf(buckets, 2 * groupCount * node.rankCount());
    }
    Arrays.fill(thresholds, oldCount, groupCount, Long.MIN_VALUE);
    Arrays.fill(
        buckets, oldCount * node.rankCount(), groupCount * node.rankCount(), Long.MIN_VALUE);
    return true;
  }

  private void raiseThresholds(Batch batch) {
    LongVector values = (LongVector) batch.getColumn(node.valueColumn());
    int[] bucketIndexes = Partitioner.assignTasks(batch, node.memberKeys(), node.rankCount());
    for (int position = 0; position < batch.rowCount(); position++) {
      int group = rows[position];
      int start = group * node.rankCount();
      long rank = order.toSortKey(values.values()[position]) ^ rankMask;
      long oldRank = buckets[start + bucketIndexes[position]];
      if (rank <= oldRank || values.isNull(position)) {
        continue;
      }
      buckets[start + bucketIndexes[position]] = rank;
      if (oldRank == thresholds[group]) {
        long worst = rank;
        for (int bucket = 0; bucket < node.rankCount() && worst > oldRank; bucket++) {
          worst = Math.min(worst, buckets[start + bucket]);
        }
        thresholds[group] = worst;
      }
    }
  }
}
