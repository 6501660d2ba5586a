package io.termflow.log.leader;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.LongVector;
import io.termflow.core.codec.EncodedVector;
import io.termflow.log.limits.StatementMemory;
import io.termflow.log.state.LogCommand.ProducerKey;
import io.termflow.log.storage.PartitionId;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.WriteStatement;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RowTimes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A write request with all of its rows, checked against the table's definition.
 *
 * @param rowCount the number of rows in {@code input}
 * @param refusal why {@code input} was discarded; it is the outcome unless the write id has one
 */
public record Statement(
    WriteStatement request,
    List<EncodedBatch> input,
    long rowCount,
    StatementMemory memory,
    @Nullable TermflowException refusal) {
  private static final int MAX_PRODUCER_LENGTH = 256;

  /** Refuses anything that could not be applied once it is committed. */
  public static Statement validateRequest(
      WriteStatement request,
      List<EncodedBatch> input,
      StatementMemory memory,
      @Nullable TermflowException refusal) {

    Relation.Table table = request.table();
    int partitionCount = table.primaryKey().isEmpty() ? table.partitionCount() : 1;
    if (request.partition() < 0 || request.partition() >= partitionCount) {
      throw new TermflowException(
          SqlState.PROTOCOL_VIOLATION,
          "table \"" + table.name() + "\" has no partition " + request.partition());
    }
    if (request.writeId().producer().length() > MAX_PRODUCER_LENGTH) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the producer of termflow.write_id has "
              + request.writeId().producer().length()
              + " characters, and the limit is "
              + MAX_PRODUCER_LENGTH);
    }
    if (table.primaryKey().isEmpty() && !isAppend(request.mutation())) {
      throw TermflowException.createUnsupported(
          "UPDATE or DELETE on table \"" + table.name() + "\", which has no primary key,");
    }

    for (EncodedBatch batch : input) {
      if (batch.rowCount() < 1
          || batch.rowCount() > EncodedBatches.MAX_ROW_COUNT
          || batch.weights() != null
          || batch.columns().size() != table.columns().size()) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "a batch of "
                + batch.rowCount()
                + " rows and "
                + batch.columns().size()
                + " columns is not a valid insert into table \""
                + table.name()
                + "\"");
      }
    }
    return new Statement(
        request, input, input.stream().mapToLong(EncodedBatch::rowCount).sum(), memory, refusal);
  }

  private static boolean isAppend(Mutation mutation) {
    return mutation instanceof MutationSequence sequence
        ? sequence.steps().stream().allMatch(step -> isAppend(step.mutation()))
        : mutation instanceof InsertRows
            || mutation instanceof RecordWriteId
            || mutation instanceof LogMessage.StartPartition;
  }

  /**
   * Returns {@link RowTimes#maxMicros} of the inserted rows; null for a table with a primary key.
   */
  @Nullable List<Long> findMaxMicros() {
    Relation.Table table = getTable();
    if (!table.primaryKey().isEmpty()) {
      return null;
    }
    List<Long> maxMicros = new ArrayList<>();
    for (int column : RowTimes.listTimeColumns(table)) {
      long maximum = Long.MIN_VALUE;
      for (EncodedBatch batch : input) {
        var values =
            (LongVector)
                new EncodedVector(batch.columns().get(column), batch.rowCount())
                    .readRows(0, batch.rowCount(), new long[batch.rowCount()]);
        for (int row = 0; row < batch.rowCount(); row++) {
          maximum = values.isNull(row) ? maximum : Math.max(maximum, values.values()[row]);
        }
      }
      maxMicros.add(RowTimes.toMicros(maximum, table.columns().get(column).type()));
    }
    return maxMicros;
  }

  Relation.Table getTable() {
    return request.table();
  }

  PartitionId getPartition() {
    return new PartitionId(getTable().id(), request.partition());
  }

  ProducerKey getProducer() {
    return new ProducerKey(
        request.isGeneratedId() ? ProducerKey.GENERATED : getTable().id(),
        request.writeId().producer());
  }
}
