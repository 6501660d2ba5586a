package io.termflow.log.merge;

import io.termflow.core.batch.Value;
import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.log.merge.StateEntry.RowVersion;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.message.LogMessage.SweepRows;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Runs a {@link SweepRows} in steps, each of which sees the changes of the earlier ones. */
public final class RowSweep {
  private final SweepRows request;
  private final MergeContext context;
  private final KeyScan scan = new KeyScan();
  private boolean hasStarted;
  private boolean isComplete;

  public RowSweep(SweepRows request) {
    this.request = request;
    context = request.context();
  }

  public boolean isComplete() {
    return isComplete;
  }

  /** Deletes rows until {@code isFull}. After a failure, the earlier steps must be undone too. */
  public void runStep(
      Relation.Table table, SortedRows rows, SortedRows stateRows, BooleanSupplier isFull) {
    var state = new MergeState(stateRows, table.primaryKey().size());
    var versions = new VersionStore(table, rows, state, context);
    var deletedRows = new DeletedRows(state, versions, context);
    var bounds = new TableBounds(state, context);
    try {
      isComplete = !hasStarted && !beginSweep(state, bounds);
      hasStarted = true;
      while (!isComplete) {
        List<Value> key = scan.findNextKey(versions);
        isComplete = key == null;
        for (RowVersion version :
            key == null ? List.<RowVersion>of() : versions.listVersions(key)) {
          if (isDeleted(version, versions, bounds)) {
            deletedRows.removeVersion(version);
          }
        }
        versions.flushChanges();
        if (isFull.getAsBoolean()) {
          return;
        }
      }
    } catch (ProblemException refusal) {
      throw refusal.toStatementError();
    }
  }

  /** Returns whether any row can be affected. */
  private boolean beginSweep(MergeState state, TableBounds bounds) {
    SourceChange truncate = request.truncate();
    if (truncate == null) {
      // Another reader can have started to read a later snapshot since the request was sent.
      if (!(bounds.getSnapshot() instanceof StateEntry.Snapshot snapshot
          && context.nowMillis() - snapshot.latestRowMillis()
              >= TableCheck.SNAPSHOT_DELAY_MILLIS)) {
        return false;
      }
      bounds.markSnapshotChecked();
      return true;
    }
    var progress = new PartitionProgress(state, request.partition());
    progress.beginEvent(truncate);
    boolean isRepeat =
        ChangeMerger.hasFixedPartition(truncate, context)
            && progress.checkRepeat(truncate, context, () -> false);
    progress.storeProgress();
    return !isRepeat
        && bounds.recordTruncate(
            new Origin(truncate.position(), request.partition(), truncate.offset()));
  }

  private boolean isDeleted(RowVersion version, VersionStore versions, TableBounds bounds) {
    SourceChange truncate = request.truncate();
    if (truncate == null) {
      return bounds.isOmittedBySnapshot(version);
    }
    if (context.partitionCount() == 1) {
      return true;
    }
    if (version.origin() instanceof Origin origin) {
      return bounds.isTruncated(origin);
    }
    var truncateOrigin = new Origin(truncate.position(), request.partition(), truncate.offset());
    var bound = new Origin(versions.getUntracked().bound(), -1, 0);
    if (SourceOrder.compareEvents(bound, truncateOrigin) != SourceOrder.BEFORE) {
      throw new ProblemException(
          MergeProblem.Kind.UNKNOWN_ORDER,
          truncateOrigin,
          "an earlier release stored rows without their positions, and some can be later than this truncate event; create the table again");
    }
    return true;
  }
}
