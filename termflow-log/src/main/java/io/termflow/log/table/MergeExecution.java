package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.log.limits.StatementMemory;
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
import java.util.List;

/** Computes what a {@link SourceMutation} changes in a table's rows and state. */
final class MergeExecution {
  private static final long MAX_CHECK_BYTES = 8 << 20;

  private final KeyedRows table;
  private final PendingRows rows;
  private final PendingRows state;

  MergeExecution(KeyedRows rows, KeyedRows state, StatementMemory memory) {
    table = rows;
    this.rows = new PendingRows(rows, memory);
    this.state = new PendingRows(state, memory);
  }

  List<RowChanges> listChanges() {
    return List.of(rows.getChanges(), state.getChanges());
  }

  private long getReservedBytes() {
    return rows.getReservedBytes() + state.getReservedBytes();
  }

  /** Returns the problems, each as {@link MergeProblem#toRow}. */
  ReturnedRows runMutation(SourceMutation mutation, InputRows input) {
    List<MergeProblem> problems =
        switch (mutation) {
          case MergeChanges merge ->
              ChangeMerger.mergeChanges(table.getTable(), rows, state, merge, input::takeRow);
          case MergeUpserts merge ->
              UpsertMerger.mergeUpserts(table.getTable(), rows, state, merge, input::takeRow);
          case CheckChanges check ->
              TableCheck.checkTable(
                  table.getTable(),
                  rows,
                  state,
                  check,
                  () -> getReservedBytes() >= MAX_CHECK_BYTES);
          case StoreState store -> storeState(store);
          case SweepRows _ ->
              throw new TermflowException(
                  SqlState.PROTOCOL_VIOLATION, "SweepRows must be a statement of its own");
        };
    return new ReturnedRows(problems.stream().map(MergeProblem::toRow).toList());
  }

  /** Advances {@code sweep} until its changes have {@code stepBytes}, or it is complete. */
  void runSweep(RowSweep sweep, long stepBytes) {
    sweep.runStep(table.getTable(), rows, state, () -> getReservedBytes() >= stepBytes);
  }

  private List<MergeProblem> storeState(StoreState store) {
    for (int index = 0; index < store.rows().rowCount(); index++) {
      Value[] row = KeyedRows.copyRow(store.rows().columns(), index);
      if (store.isDeletion()) {
        state.removeRow(row);
      } else {
        state.putRow(row);
      }
    }
    return List.of();
  }
}
