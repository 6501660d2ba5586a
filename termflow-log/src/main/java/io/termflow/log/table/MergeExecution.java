package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.log.index.PendingRows;
import io.termflow.log.merge.ChangeMerger;
import io.termflow.log.merge.RowSweep;
import io.termflow.log.merge.TableCheck;
import io.termflow.log.merge.UpsertMerger;
import io.termflow.protocol.message.LogMessage.CheckChanges;
import io.termflow.protocol.message.LogMessage.MergeChanges;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.message.LogMessage.MergeUpserts;
import io.termflow.protocol.message.LogMessage.ReturnedRows;
import io.termflow.protocol.message.LogMessage.SourceMutation;
import io.termflow.protocol.message.LogMessage.StoreState;
import io.termflow.protocol.message.LogMessage.SweepRows;
import io.termflow.protocol.model.Relation;
import java.util.List;

/** Computes what a {@link SourceMutation} changes in a table's rows and state. */
final class MergeExecution {
  private static final long MAX_CHECK_BYTES = 8 << 20;

  private final Relation.Table table;
  private final PendingRows rows;
  private final PendingRows state;

  MergeExecution(PendingRows rows, PendingRows state) {
    table = rows.getCodec().getTable();
    this.rows = rows;
    this.state = state;
  }

  List<PendingRows> listChanges() {
    return List.of(rows, state);
  }

  private long getReservedBytes() {
    return rows.getUsedBytes() + state.getUsedBytes();
  }

  /** Returns the problems, each as {@link MergeProblem#toRow}. */
  ReturnedRows runMutation(SourceMutation mutation, InputRows input) {
    List<MergeProblem> problems =
        switch (mutation) {
          case MergeChanges merge ->
              ChangeMerger.mergeChanges(table, rows, state, merge, input::takeRow);
          case MergeUpserts merge ->
              UpsertMerger.mergeUpserts(table, rows, state, merge, input::takeRow);
          case CheckChanges check ->
              TableCheck.checkTable(
                  table, rows, state, check, () -> getReservedBytes() >= MAX_CHECK_BYTES);
          case StoreState store -> storeState(store);
          case SweepRows _ ->
              throw new TermflowException(
                  SqlState.PROTOCOL_VIOLATION, "SweepRows must be a statement of its own");
        };
    return new ReturnedRows(problems.stream().map(MergeProblem::toRow).toList());
  }

  /** Advances {@code sweep} until its changes have {@code stepBytes}, or it is complete. */
  void runSweep(RowSweep sweep, long stepBytes) {
    sweep.runStep(table, rows, state, () -> getReservedBytes() >= stepBytes);
  }

  private List<MergeProblem> storeState(StoreState store) {
    for (int index = 0; index < store.rows().rowCount(); index++) {
      Value[] row = InputRows.copyRow(store.rows(), index);
      if (store.isDeletion()) {
        state.removeRow(row);
      } else {
        state.putRow(row);
      }
    }
    return List.of();
  }
}
