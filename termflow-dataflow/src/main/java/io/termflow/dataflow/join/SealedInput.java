package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The left input of a lookup join, if it is append-only and expires. */
final class SealedInput implements VersionedInput {
  private final SealedRows rows;
  private @Nullable SegmentLookup lookup;

  SealedInput(OperatorContext context, PlanNode.JoinInput input) {
    rows = new SealedRows(context, input, input.partitionKeys());
  }

  @Override
  public void beginEpoch(long timeMicros) {
    rows.beginEpoch(timeMicros);
  }

  @Override
  public void addRows(Batch batch) {
    rows.addRows(batch);
  }

  @Override
  public void finishInput() {
    rows.sealRows();
  }

  @Override
  public boolean readChanges(ChangeConsumer consumer) {
    Batch expired = rows.readExpiredRows();
    if (expired != null && expired.rowCount() > 0) {
      consumer.accept(expired, null);
    }
    return expired != null;
  }

  @Override
  public void startLookup(Batch keys, List<ValueRange> ranges) {
    lookup = rows.startLookup(keys, ranges);
  }

  @Override
  public @Nullable Batch readUnchangedRows() {
    Batch matches = lookup == null ? null : lookup.readMatches();
    lookup = matches == null ? null : lookup;
    return matches;
  }

  @Override
  public @Nullable Batch readRemainingInsertions() {
    return rows.readInsertedRows();
  }
}
