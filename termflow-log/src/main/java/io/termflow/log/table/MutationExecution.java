package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.log.index.PendingRows;
import io.termflow.log.limits.StatementMemory;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.InsertEncodedRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.PreviousMutation;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.ReturnedRows;
import io.termflow.protocol.message.LogMessage.SourceMutation;
import io.termflow.protocol.message.LogMessage.StepReport;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Computes what an SQL statement or a transaction block changes in a table's rows. */
final class MutationExecution {
  private static final String NO_TIME_ZONE = "Z";

  private final PendingRows rows;
  private final Relation.Table table;
  private final InputRows input;
  private final StatementMemory memory;
  private final Map<String, RowEvaluator> evaluatorsByZone = new HashMap<>();
  private int stepCount;

  MutationExecution(PendingRows rows, InputRows input, StatementMemory memory) {
    this.rows = rows;
    this.input = input;
    this.memory = memory;
    table = rows.getCodec().getTable();
  }

  /** {@code mutation} takes at most {@code inputRowCount} of the remaining input. */
  StepResult runMutation(Mutation mutation, long inputRowCount) {
    ChangeSet changes;
    switch (mutation) {
      case InsertRows insert -> {
        changes = beginStep(insert.timeZone());
        changes.insertRows(
            input, inputRowCount, AddedColumns.extendAction(insert.onConflict(), table));
      }
      case UpdateRows update -> {
        changes = beginStep(update.timeZone());
        changes.replaceRows(update.filter(), AddedColumns.extendValues(update.newValues(), table));
      }
      case DeleteRows delete -> {
        changes = beginStep(delete.timeZone());
        changes.replaceRows(delete.filter(), List.of());
      }
      case MergeRows merge -> {
        changes = beginStep(NO_TIME_ZONE);
        changes.mergeRows(input, inputRowCount, merge);
      }
      case RecordWriteId _, LogMessage.StartPartition _ -> changes = beginStep(NO_TIME_ZONE);
      case MutationSequence sequence -> {
        return runSequence(sequence);
      }
      case ReturnRows returning -> {
        StepResult result = runMutation(returning.mutation(), inputRowCount);
        result.collectReturnedRows(returning);
        return result;
      }
      case CheckedMutation checked -> {
        return runMutation(checked.mutation(), inputRowCount);
      }
      case SourceMutation _ ->
          throw new TermflowException(
              SqlState.PROTOCOL_VIOLATION, "a SourceMutation must be a statement of its own");
      case InsertEncodedRows _ ->
          throw new TermflowException(
              SqlState.PROTOCOL_VIOLATION, "InsertEncodedRows must be sent as InsertRows");
      case PreviousMutation _ ->
          throw new TermflowException(
              SqlState.PROTOCOL_VIOLATION, "PreviousMutation must follow a step of its sequence");
    }
    return changes.getResult();
  }

  private StepResult runSequence(MutationSequence sequence) {
    List<List<Value>> report = new ArrayList<>();
    ReturnedRows returned = new ReturnedRows(List.of());
    long affectedRowCount = 0;
    Mutation mutation = new PreviousMutation();
    for (MutationStep step : sequence.steps()) {
      mutation = step.mutation() instanceof PreviousMutation ? mutation : step.mutation();
      StepResult result = runMutation(mutation, step.inputRowCount());
      result.checkRowCount(step.expectedRowCount());
      result.checkDigest(mutation, step.expectedDigest());
      if (sequence.report() != StepReport.NONE) {
        report.add(
            List.of(
                sequence.report() == StepReport.DIGESTS
                    ? Value.of(result.computeDigest(mutation))
                    : Value.of(result.getAffectedRowCount())));
      }
      affectedRowCount += result.getAffectedRowCount();
      returned = result.getReturnedRows();
    }
    if (sequence.report() == StepReport.DIGESTS) {
      report.addAll(0, returned.rows());
    }
    var total =
        new StepResult(rows.getCodec(), obtainEvaluator(NO_TIME_ZONE), List.of(), affectedRowCount);
    total.setReturnedRows(
        sequence.report() == StepReport.NONE ? returned : new ReturnedRows(report));
    return total;
  }

  private ChangeSet beginStep(String timeZone) {
    return new ChangeSet(rows, obtainEvaluator(timeZone), ++stepCount);
  }

  private RowEvaluator obtainEvaluator(String timeZone) {
    return evaluatorsByZone.computeIfAbsent(timeZone, _ -> new RowEvaluator(timeZone, memory));
  }
}
