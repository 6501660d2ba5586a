package io.termflow.dataflow.join;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An input of a hash join in {@link SealedRows}. A row id is a position in the rows last read. */
final class SealedSide implements JoinSide {
  private final SealedRows rows;
  private final List<Integer> keys;
  private Batch currentRows = new Batch(0, List.of(), null);
  private @Nullable SegmentLookup lookup;
  private boolean isRetractionPass;

  SealedSide(OperatorContext context, PlanNode.JoinInput input) {
    rows = new SealedRows(context, input, input.partitionKeys());
    keys = input.keys();
  }

  @Override
  public void beginEpoch(long timeMicros) {
    rows.beginEpoch(timeMicros);
  }

  @Override
  public void addChanges(Batch batch) {
    rows.addRows(batch);
  }

  @Override
  public void startPass(boolean isRetraction) {
    rows.sealRows();
    isRetractionPass = isRetraction;
  }

  @Override
  public int applyChanges(int[] ids, long[] deltas) {
    int count =
        setCurrentRows(isRetractionPass ? rows.readExpiredRows() : rows.readInsertedRows(), ids);
    for (int id = 0; id < count; id++) {
      deltas[id] = isRetractionPass ? -getWeight(id) : getWeight(id);
    }
    if (isRetractionPass && count > 0) {
      currentRows = new Batch(count, currentRows.columns(), new long[count]);
    }
    return count;
  }

  @Override
  public void startLookup(Batch lookupKeys, List<ValueRange> ranges) {
    lookup = rows.startLookup(lookupKeys, ranges);
  }

  @Override
  public int collectPairs(int[] probes, int[] ids) {
    SegmentLookup current = requireNonNull(lookup);
    int count = setCurrentRows(current.readMatches(), ids);
    System.arraycopy(current.getProbes(), 0, probes, 0, Math.max(0, count));
    return count;
  }

  @Override
  public long getWeight(int id) {
    return currentRows.getWeight(id);
  }

  @Override
  public Batch gatherKeys(int[] ids, int count) {
    return currentRows.selectColumns(keys).gather(ids, count);
  }

  @Override
  public Batch gatherRows(int[] ids, int count) {
    return currentRows.gather(ids, count);
  }

  private int setCurrentRows(@Nullable Batch batch, int[] ids) {
    if (batch == null) {
      return -1;
    }
    currentRows = batch;
    for (int id = 0; id < batch.rowCount(); id++) {
      ids[id] = id;
    }
    return batch.rowCount();
  }
}
