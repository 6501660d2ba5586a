package io.termflow.frontend.executor;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.formats.CopyDecoder;
import io.termflow.formats.CopyInput;
import io.termflow.frontend.definition.RestrictedViews;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.session.Transaction;
import io.termflow.frontend.session.TransactionBlock;
import io.termflow.frontend.statement.RequestDigest;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.TransactionLimitException;
import io.termflow.frontend.write.WriteCommitter;
import io.termflow.frontend.write.WriteRequest;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.ConflictAction;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.InsertEncodedRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WriteDigest;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.binder.CopyOptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs INSERT, UPDATE, DELETE and COPY FROM. Each sends one mutation, after all rows are valid. */
final class WriteExecutor {
  private final Execution execution;
  private final Session session;
  private final Transaction transaction;
  private final @Nullable TransactionBlock block;
  private final @Nullable WriteId writeId;

  /** Null unless a write id covers the statement. */
  private final @Nullable RequestDigest digest;

  private final String timeZone;
  private final List<Batch> rows = new ArrayList<>();
  private long rowBytes;

  /** Consumes the session's termflow.write_id. */
  WriteExecutor(Execution execution) {
    this.execution = execution;
    session = execution.session;
    transaction = session.getTransaction();
    block = transaction.findBlock();
    timeZone = session.getZone().getId();
    writeId = session.getPendingWriteId().takeId();
    boolean isCovered = writeId != null || transaction.isCoveredByWriteId();
    digest =
        isCovered ? RequestDigest.fromStatement(execution.writeText, execution.parameters) : null;
    if (block != null && !block.hasOwnWrites()) {
      session.getPendingWriteId().checkIdIsNotCleared();
    }
  }

  Result executeInsert(BoundStatement.Insert insert) {
    Relation.Table table = insert.table();
    ConflictAction conflict = insert.onConflict();
    session.checkWritable("INSERT");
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
          case BoundStatement.QueryRows _ -> {
            transaction.recordInputs(table, listInputs());
            yield new QueryExecutor(execution).computeRows();
          }
        };
    for (Batch batch = batches.readBatch(); batch != null; batch = batches.readBatch()) {
      Batch complete =
          insert.source() instanceof BoundStatement.QueryRows query
              ? drawUuids(batch, query.randomUuidPositions())
              : batch;
      checkNotNull(table, complete);
      addRows(table, complete);
    }
    if (insert.source() instanceof BoundStatement.QueryRows) {
      session.services.catalogCache().refreshIfReachable();
      RestrictedViews.checkViewsAreCurrent(
          execution.plan, session.services.catalogCache(), execution.cancellation);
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
    ReturningClause returning = insert.returning().isEmpty() ? null : createReturningClause();
    if (returning != null) {
      returning.evaluateRows(
          rows.stream().map(batch -> batch.selectColumns(returning.getReadColumns())).toList());
    }
    return appendRows("INSERT 0", table, returning);
  }

  /** Returns the relations that the statement's query reads, also through materialized views. */
  private List<Relation> listInputs() {
    List<Relation> inputs = new ArrayList<>(execution.getRelations());
    execution
        .views
        .views()
        .forEach(view -> inputs.addAll(execution.plan.catalog().listUpstream(view)));
    return inputs;
  }

  private ReturningClause createReturningClause() {
    if (writeId != null || (block != null && transaction.isCoveredByWriteId())) {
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
    boolean commitsAlone =
        block == null && hasNoEarlierChanges() && session.batch.isKnownLastStatement();
    CopyInput input =
        addDigest(
            session.client.beginCopyIn(
                copy.options().format() == CopyOptions.Format.BINARY, copy.columns().size()));
    CopyDecoder decoder =
        new CopyDecoder(
            table.name(),
            copy.columns().stream().map(table.columns()::get).toList(),
            copy.options(),
            session.getZone(),
            input);
    decoder.setExpectedRowCount(session.getLastCopyRowCount());
    List<EncodedBatch> encodedRows = new ArrayList<>();
    for (Batch fields = execution.memory.runStep(decoder::readBatch);
        fields != null;
        fields = execution.memory.runStep(decoder::readBatch)) {
      Batch batch = addDefaults(table, copy.columns(), fields);
      checkNotNull(table, batch);
      if (commitsAlone) {
        encodedRows.addAll(encodeRows(table, batch));
      } else {
        addRows(table, batch);
      }
    }
    // The client can have taken any time to send the rows.
    session.services.catalogCache().refreshIfReachable();
    String warning = decoder.getHeaderWarning();
    if (warning != null) {
      session.client.sendWarning(SqlState.WARNING, warning);
    }
    if (!commitsAlone) {
      session.setLastCopyRowCount(countRows());
      return appendRows("COPY", table, null);
    }
    long rowCount = writeMutation(table, new InsertEncodedRows(encodedRows, timeZone));
    session.setLastCopyRowCount(rowCount);
    return Result.fromTag("COPY " + rowCount);
  }

  private CopyInput addDigest(CopyInput input) {
    RequestDigest dataDigest = digest;
    return dataDigest == null
        ? input
        : (target, offset, maxLength) -> {
          int length = input.readBytes(target, offset, maxLength);
          dataDigest.addBytes(target, offset, Math.max(length, 0));
          return length;
        };
  }

  private void countBatch(Relation.Table table, Batch batch) {
    execution.cancellation.throwIfCanceled();
    rowBytes += batch.estimateBytes();
    WriteCommitter.checkWriteSize(table, rowBytes);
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

  /**
   * Writes the rows, or buffers them until their transaction commits. {@code returning} has its
   * result already.
   */
  private Result appendRows(String tag, Relation.Table table, @Nullable ReturningClause returning) {
    Function<String, Result> resultFactory =
        returning == null ? Result::fromTag : returning::createResult;
    return commitsAlone(table)
        ? resultFactory.apply(
            tag + " " + writeMutation(table, new InsertRows(rows, null, timeZone)))
        : bufferWrite(
            tag,
            table,
            /* isMutation= */ false,
            writes ->
                addStatement(
                    writes, new InsertRows(List.of(), null, timeZone), tag, resultFactory));
  }

  private long countRows() {
    return rows.stream().mapToLong(Batch::rowCount).sum();
  }

  /** Runs an UPDATE, DELETE or upsert, whose {@code mutation} lacks {@link #rows}. */
  private Result executeMutation(
      String command, String tag, Relation.Table table, Mutation mutation) {
    ReturningClause returning =
        execution.plan.binding().statement().returning().isEmpty() ? null : createReturningClause();
    transaction.checkMutation(command, table);
    if (block != null && returning != null) {
      block.unpinTable(table);
    }
    if (!commitsAlone(table)) {
      return bufferWrite(
          tag,
          table,
          /* isMutation= */ true,
          writes ->
              returning == null
                  ? addStatement(writes, mutation, tag, Result::fromTag)
                  : returning.createResult(
                      tag + " " + returning.addStep(writes, table, mutation, rows)));
    }
    if (returning != null) {
      return returning.createResult(tag + " " + returning.writeMutation(table, mutation, rows));
    }
    return Result.fromTag(
        tag
            + " "
            + writeMutation(
                table,
                mutation instanceof InsertRows insert
                    ? new InsertRows(rows, insert.onConflict(), timeZone)
                    : mutation));
  }

  /** Returns whether the statement is the only write of its transaction, and its last statement. */
  private boolean commitsAlone(Relation.Table table) {
    if (block != null) {
      return false;
    }
    runEarlyCommit(() -> transaction.prepareWrite(table, writeId));
    return hasNoEarlierChanges() && session.batch.isLastStatement();
  }

  /** The statement needs the implicit transaction also if an earlier write id covers it. */
  private boolean hasNoEarlierChanges() {
    return !transaction.hasImplicitChanges()
        && (writeId == null ? !transaction.isCoveredByWriteId() : !transaction.isRetry());
  }

  private void runEarlyCommit(Runnable commit) {
    if (hasQueryInput()) {
      transaction.runAfterRead(commit);
    } else {
      commit.run();
    }
  }

  private boolean hasQueryInput() {
    return execution.plan.binding().statement() instanceof BoundStatement.Insert insert
        && insert.source() instanceof BoundStatement.QueryRows;
  }

  /**
   * Passes the transaction's writes to {@code statement}. An implicit transaction that reaches a
   * limit commits, and another one starts.
   */
  private Result bufferWrite(
      String tag,
      Relation.Table table,
      boolean isMutation,
      Function<PendingWrites, Result> statement) {
    boolean hasReturning = !execution.plan.binding().statement().returning().isEmpty();
    List<Relation> inputs = hasQueryInput() ? listInputs() : List.of();
    WriteRequest request = digest == null ? null : createRequest(digest, inputs);
    Supplier<Result> addition =
        () -> {
          if (request != null
              && transaction.tryRepeatWrite(table, writeId, request, inputs)
                  instanceof Long rowCount) {
            if (hasReturning) {
              throw TermflowException.createUnsupported(
                  "RETURNING in the repeat of a query or pipeline with termflow.write_id");
            }
            return Result.fromTag(tag + " " + rowCount);
          }
          PendingWrites writes = transaction.beginWrite(table, writeId);
          if (hasReturning) {
            writes.markExclusive();
          }
          Result result = statement.apply(writes);
          transaction.finishWrite(writes, request, inputs, isMutation);
          return result;
        };
    execution.cancellation.throwIfCanceled();
    execution.memory.releaseAll();
    boolean hasEarlierWrites = block == null && transaction.hasWrites();
    try {
      return addition.get();
    } catch (TransactionLimitException excess) {
      if (!hasEarlierWrites) {
        throw excess;
      }
      runEarlyCommit(transaction::commitWritesEarly);
      return addition.get();
    }
  }

  private WriteRequest createRequest(RequestDigest statementDigest, List<Relation> inputs) {
    return new WriteRequest(
        statementDigest.getValue(),
        WriteRequest.computeTypeValue(
            execution.parameters, execution.plan.binding().parameterTypes()),
        transaction.getFences().computeInputValue(inputs));
  }

  private Result addStatement(
      PendingWrites writes, Mutation mutation, String tag, Function<String, Result> resultFactory) {
    // The query of a repeated INSERT can yield other rows than that of its original.
    LongSupplier rowCount = writes.addStatement(mutation, rows, !hasQueryInput());
    Result result = resultFactory.apply(tag + " " + countRows());
    return rowCount == null
        ? result
        : result.withDeferredTag(() -> tag + " " + rowCount.getAsLong());
  }

  private long writeMutation(Relation.Table table, Mutation mutation) {
    execution.cancellation.throwIfCanceled();
    WriteId id = null;
    if (writeId != null) {
      WriteRequest request = createRequest(Objects.requireNonNull(digest), List.of());
      id =
          writeId.withDigest(
              WriteDigest.fromStatement(request.value()).withContext(request.typeValue(), 0));
    }
    if (id != null && !session.getCreatedTables().containsTable(table)) {
      session
          .services
          .renamedTableWrites()
          .checkWrite(session.services.catalogCache().getCached(), table, id);
    }
    WriteResult result =
        WriteCommitter.commitWrite(
            session.services, table, table.name(), mutation, id, execution.cancellation);
    if (id != null && result.returned() != null && !hasQueryInput()) {
      switch (mutation) {
        case InsertRows insert when insert.onConflict() == null ->
            UnverifiedRepeat.checkRows(execution, table, insert.rows(), id, result);
        case InsertEncodedRows copy ->
            UnverifiedRepeat.checkRows(
                execution,
                table,
                copy.rows().stream().map(EncodedBatches::decodeBatch).toList(),
                id,
                result);
        default -> {}
      }
    }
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
    // A key lookup needs literals, and clients cast their parameters.
    return filter == null
        ? null
        : execution.memory.runStep(
            () -> Expressions.foldConstants(execution.substituteValues(filter), session.getZone()));
  }
}
