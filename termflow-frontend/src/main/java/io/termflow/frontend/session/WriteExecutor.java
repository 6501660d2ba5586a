package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.frontend.copy.CopyDecoder;
import io.termflow.frontend.copy.CopyInput;
import io.termflow.frontend.limits.Limits;
import io.termflow.frontend.query.BatchSource;
import io.termflow.log.client.EncodedBatches;
import io.termflow.protocol.message.LogMessage.ConflictAction;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.InsertEncodedRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.StatementOutcome;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.binder.CopyOptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs INSERT, UPDATE, DELETE and COPY FROM. Each sends one mutation, after all rows are valid. */
final class WriteExecutor {
  private final Execution execution;
  private final Session session;
  private final @Nullable WriteId writeId;
  private final String timeZone;
  private final List<Batch> rows = new ArrayList<>();
  private long rowBytes;

  /** Consumes the session's termflow.write_id. */
  WriteExecutor(Execution execution) {
    this.execution = execution;
    session = execution.session;
    timeZone = session.getZone().getId();
    writeId = session.getPendingWriteId().takeId();
    if (session.transaction != null && session.transaction.writes.getTable() == null) {
      session.getPendingWriteId().checkIdIsNotCleared();
    }
  }

  Result executeInsert(BoundStatement.Insert insert) {
    Relation.Table table = insert.table();
    ConflictAction conflict = insert.onConflict();
    session.checkWritable("INSERT");
    boolean canMerge =
        session.transaction == null
            && writeId == null
            && insert.returning().isEmpty()
            && !(insert.source() instanceof BoundStatement.QueryRows);
    if (!canMerge) {
      session.writePipelinedRows();
    }

    BatchSource batches =
        switch (insert.source()) {
          case BoundStatement.ConstantRows(Batch constants) ->
              BatchSource.fromBatches(List.of(constants));
          case BoundStatement.ExpressionRows(List<List<Expression>> expressions) ->
              BatchSource.fromBatches(
                  List.of(
                      execution.memory.runStep(
                          () ->
                              Batch.fromRows(
                                  table.getColumnTypes(),
                                  expressions.stream()
                                      .map(row -> row.stream().map(this::evaluateValue).toList())
                                      .toList()))));
          case BoundStatement.QueryRows _ -> new QueryExecutor(execution).computeRows();
        };
    for (Batch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
      Batch complete =
          insert.source() instanceof BoundStatement.QueryRows query
              ? drawUuids(batch, query.randomUuidPositions())
              : batch;
      checkNotNull(table, complete);
      addRows(table, complete);
    }
    if (conflict != null && !table.primaryKey().isEmpty()) {
      return executeMutation(
          "INSERT ... ON CONFLICT",
          "INSERT 0",
          table,
          new InsertRows(
              List.of(),
              new ConflictAction(
                  substituteAll(conflict.newValues()), substituteFilter(conflict.filter())),
              timeZone));
    }
    if (!insert.returning().isEmpty()) {
      ReturningClause returning = createReturningClause();
      returning.evaluateRows(
          rows.stream().map(batch -> batch.selectColumns(returning.getReadColumns())).toList());
      return returning.createResult("INSERT 0 " + appendRows(table));
    }
    boolean isMerged = canMerge && session.pipelinedInserts.tryAddRows(table, rows, rowBytes);
    return Result.fromTag("INSERT 0 " + (isMerged ? countRows() : appendRows(table)));
  }

  private ReturningClause createReturningClause() {
    if (writeId != null
        || (session.transaction != null && session.transaction.writes.getWriteId() != null)) {
      // A repeat would return values that were not stored.
      throw TermflowException.createUnsupported("RETURNING in a write with termflow.write_id");
    }
    return new ReturningClause(execution);
  }

  private Value evaluateValue(Expression expression) {
    return expression.equals(Relation.ColumnDefinition.RANDOM_UUID)
        ? drawUuids(1).getValue(0)
        : execution.evaluateConstant(expression);
  }

  private static Batch drawUuids(Batch batch, List<Integer> positions) {
    List<Vector> columns = new ArrayList<>(batch.columns());
    positions.forEach(position -> columns.set(position, drawUuids(batch.rowCount())));
    return new Batch(batch.rowCount(), columns, null);
  }

  private static Vector drawUuids(int rowCount) {
    BytesVectorBuilder builder = new BytesVectorBuilder(rowCount);
    for (int row = 0; row < rowCount; row++) {
      UUID uuid = UUID.randomUUID();
      builder.appendBytes(
          ByteBuffer.allocate(2 * Long.BYTES)
              .putLong(uuid.getMostSignificantBits())
              .putLong(uuid.getLeastSignificantBits())
              .array());
    }
    return builder.build();
  }

  Result executeUpdate(BoundStatement.Update update) {
    session.checkWritable("UPDATE");

    return executeMutation(
        "UPDATE",
        "UPDATE",
        update.table(),
        new UpdateRows(
            substituteFilter(update.filter()), substituteAll(update.newValues()), timeZone));
  }

  Result executeDelete(BoundStatement.Delete delete) {
    session.checkWritable("DELETE");

    return executeMutation(
        "DELETE",
        "DELETE",
        delete.table(),
        new DeleteRows(substituteFilter(delete.filter()), timeZone));
  }

  Result executeCopyFrom(BoundStatement.CopyFrom copy) {
    session.checkWritable("COPY FROM");
    Relation.Table table = copy.table();
    CopyInput input =
        session.client.beginCopyIn(
            copy.options().format() == CopyOptions.Format.BINARY, copy.columns().size());
    CopyDecoder decoder =
        new CopyDecoder(
            table.name(),
            copy.columns().stream().map(table.columns()::get).toList(),
            copy.options(),
            session.getZone(),
            input);
    decoder.setExpectedRowCount(session.lastCopyRowCount);
    List<EncodedBatch> encodedRows = new ArrayList<>();
    for (Batch fields = execution.memory.runStep(decoder::readBatch);
        fields != null;
        fields = execution.memory.runStep(decoder::readBatch)) {
      Batch batch = addDefaults(table, copy.columns(), fields);
      checkNotNull(table, batch);
      if (session.transaction == null) {
        encodedRows.addAll(encodeRows(table, batch));
      } else {
        addRows(table, batch);
      }
    }
    String warning = decoder.getHeaderWarning();
    if (warning != null) {
      session.client.sendWarning(SqlState.WARNING, warning);
    }
    session.lastCopyRowCount =
        session.transaction == null
            ? writeMutation(table, new InsertEncodedRows(encodedRows, timeZone))
            : appendRows(table);
    return Result.fromTag("COPY " + session.lastCopyRowCount);
  }

  static void checkWriteSize(Relation.Table table, long byteCount) {
    if (byteCount > Limits.MAX_WRITE_BYTES) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "write to table \""
              + table.name()
              + "\" exceeds the limit of "
              + (Limits.MAX_WRITE_BYTES >> 20)
              + " MiB of decoded rows; split it into several statements or transactions");
    }
  }

  private void countBatch(Relation.Table table, Batch batch) {
    execution.cancellation.throwIfCanceled();
    rowBytes += batch.estimateBytes();
    checkWriteSize(table, rowBytes);
  }

  /** Decoded rows that waited for the log would survive collections, at three times the size. */
  private List<EncodedBatch> encodeRows(Relation.Table table, Batch batch) {
    countBatch(table, batch);
    execution.memory.reserveWrittenRows(batch);
    return EncodedBatches.encodeRows(List.of(batch));
  }

  private void addRows(Relation.Table table, Batch batch) {
    countBatch(table, batch);
    execution.memory.reserveWrittenRows(batch);
    rows.add(batch);
  }

  /** Writes the rows, or buffers them until COMMIT, and returns their number. */
  private long appendRows(Relation.Table table) {
    if (session.transaction == null) {
      return writeMutation(table, new InsertRows(rows, null, timeZone));
    }
    execution.memory.releaseAll();
    session.transaction.beginWrite(table, writeId);
    session.transaction.writes.appendRows(rows);
    return resolveInsertedRowCount(table, session.transaction.writes);
  }

  /** The query of a repeated INSERT can yield other rows than that of its original. */
  private long resolveInsertedRowCount(Relation.Table table, PendingWrites writes) {
    return writes.getWriteId() != null
            && execution.plan.binding().statement() instanceof BoundStatement.Insert insert
            && insert.source() instanceof BoundStatement.QueryRows
        ? resolveRowCount(table, writes, this::countRows)
        : countRows();
  }

  private long countRows() {
    return rows.stream().mapToLong(Batch::rowCount).sum();
  }

  /** Runs an UPDATE, DELETE or upsert, whose {@code mutation} lacks {@link #rows}. */
  private Result executeMutation(
      String command, String tag, Relation.Table table, Mutation mutation) {
    Transaction transaction = session.transaction;
    ReturningClause returning =
        execution.plan.binding().statement().returning().isEmpty() ? null : createReturningClause();
    long rowCount;
    if (transaction != null) {
      transaction.checkDeferrable(command, table, session.getSettings());
      transaction.beginWrite(table, writeId);
      execution.memory.releaseAll();
      rowCount =
          returning == null
              ? deferMutation(transaction.writes, table, mutation)
              : returning.addStep(transaction.writes, table, mutation, rows);
    } else if (returning != null) {
      rowCount = returning.writeMutation(table, mutation, rows);
    } else {
      rowCount =
          writeMutation(
              table,
              mutation instanceof InsertRows insert
                  ? new InsertRows(rows, insert.onConflict(), timeZone)
                  : mutation);
    }
    return returning == null
        ? Result.fromTag(tag + " " + rowCount)
        : returning.createResult(tag + " " + rowCount);
  }

  /** A dry run yields the row count, which COMMIT then requires. */
  private long deferMutation(PendingWrites writes, Relation.Table table, Mutation mutation) {
    ConflictAction conflict = mutation instanceof InsertRows insert ? insert.onConflict() : null;
    // An unconditional upsert affects each of its rows, so a batch of them needs no dry runs.
    boolean affectsAllRows =
        conflict != null && conflict.filter() == null && !conflict.newValues().isEmpty();
    return writes.addStep(
        mutation,
        rows,
        (step, dryRunSupplier) -> {
          KeySteps.DryRun dryRun = affectsAllRows ? null : dryRunSupplier.get();
          long rowCount =
              dryRun == null
                  ? resolveInsertedRowCount(table, writes)
                  : resolveRowCount(
                      table,
                      writes,
                      () ->
                          dryRun.execute(execution.cluster, table).rowCount()
                              + dryRun.omittedRowCount()
                              - writes.getRowCount());
          return new MutationStep(mutation, step.inputRowCount(), rowCount);
        });
  }

  /**
   * A repeat reports its original's count or error, because its dry run sees the original's
   * changes. The id is looked up last, so that an original which commits meanwhile is found too.
   */
  private long resolveRowCount(
      Relation.Table table, PendingWrites writes, LongSupplier prediction) {

    StatementOutcome outcome;
    TermflowException failure = null;
    try {
      outcome = new StatementOutcome(prediction.getAsLong(), null);
    } catch (TermflowException thrown) {
      failure = thrown;
      outcome = new StatementOutcome(0, thrown.getSqlState());
    }
    outcome = findOriginalOutcome(table, writes).orElse(outcome);
    writes.addOutcome(outcome);
    SqlState error = outcome.error();
    if (error == null) {
      return outcome.rowCount();
    }
    throw failure != null && failure.getSqlState() == error
        ? failure
        : new TermflowException(
            error,
            "this statement on table \""
                + table.name()
                + "\" failed in the original transaction block with the same termflow.write_id");
  }

  /** Returns what the statement being added reported in the block's original. */
  private Optional<StatementOutcome> findOriginalOutcome(
      Relation.Table table, PendingWrites writes) {
    WriteId blockId = writes.getWriteId();
    // The original of a block that creates the table has created the one with that name.
    if (blockId != null
        && execution.plan.catalog().getCommitted().findRelation(table.name())
            instanceof Relation.Table stored) {
      for (ProducerPosition position :
          execution.cluster.getPositions(List.of(stored), execution.cancellation).producers()) {
        if (position.producer().equals(blockId.producer())
            && position.sequence() == blockId.sequence()) {
          return Optional.of(position.getOutcome(writes.getOutcomeCount()));
        }
      }
    }
    return Optional.empty();
  }

  private long writeMutation(Relation.Table table, Mutation mutation) {
    execution.cancellation.throwIfCanceled();
    WriteResult result = execution.cluster.write(table, mutation, writeId);
    session.getSettings().setLastWrite(result);
    return result.rowCount();
  }

  /**
   * Expands the copied {@code fields}, which belong to the table's {@code columns}, to whole rows.
   */
  private Batch addDefaults(Relation.Table table, List<Integer> columns, Batch fields) {
    List<Vector> vectors = new ArrayList<>();
    for (int column = 0; column < table.columns().size(); column++) {
      int field = columns.indexOf(column);
      Relation.ColumnDefinition definition = table.columns().get(column);
      if (field >= 0) {
        vectors.add(fields.getColumn(field));
      } else if (Relation.ColumnDefinition.RANDOM_UUID.equals(definition.defaultValue())) {
        vectors.add(drawUuids(fields.rowCount()));
      } else {
        Expression value =
            Objects.requireNonNullElse(
                definition.defaultValue(), Expressions.createNull(definition.type()));
        vectors.add(
            ExpressionCompiler.compile(value, session.getZone())
                .evaluate(fields, execution.nowMicros));
      }
    }
    return new Batch(fields.rowCount(), vectors, null);
  }

  private static void checkNotNull(Relation.Table table, Batch batch) {
    for (int column = 0; column < table.columns().size(); column++) {
      boolean[] nulls = batch.getColumn(column).nulls();
      if (nulls != null && table.columns().get(column).isNotNull()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          if (nulls[row]) {
            throw CopyDecoder.createNotNullViolation(
                table.name(), table.columns().get(column).name());
          }
        }
      }
    }
  }

  private List<Expression> substituteAll(List<Expression> expressions) {
    return expressions.stream().map(execution::substituteValues).toList();
  }

  private @Nullable Expression substituteFilter(@Nullable Expression filter) {
    return filter == null ? null : execution.substituteValues(filter);
  }
}
