package io.termflow.frontend.executor;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.frontend.read.ResultRows;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.ResultColumns;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.frontend.write.WriteCommitter;
import io.termflow.frontend.write.WriteStep;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.ReturnedRows;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.BoundStatement.ReturnedColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * Computes RETURNING before the write commits, so that its failure leaves nothing behind, and a
 * write whose response is lost has its result all the same. The rows of an UPDATE, DELETE or upsert
 * come from a dry run, and the log applies the write only if it affects the same rows.
 */
final class ReturningClause {

  private static final long MAX_BACKOFF_NANOS = 5_000_000;
  private static final int MAX_CONFLICT_COUNT = 8;

  /** By a hash of table and key. They only keep this frontend's statements from conflicting. */
  private static final List<ReentrantLock> LOCKS =
      Stream.generate(() -> new ReentrantLock(true)).limit(1024).toList();

  private final Execution execution;
  private final List<ReturnedColumn> columns;
  private final List<Integer> readColumns;
  private final List<CompiledExpression> values;
  private final List<Batch> result = new ArrayList<>();

  ReturningClause(Execution execution) {
    this.execution = execution;
    columns = execution.plan.binding().statement().returning();
    readColumns =
        columns.stream()
            .flatMap(column -> Expressions.listColumns(column.value()).stream())
            .distinct()
            .toList();
    values =
        columns.stream()
            .map(
                column ->
                    Expressions.remapColumns(
                        execution.substituteValues(column.value()), readColumns::indexOf))
            .map(value -> ExpressionCompiler.compile(value, execution.session.getZone()))
            .toList();
  }

  List<Integer> getReadColumns() {
    return readColumns;
  }

  /** Computes the result from {@code rows}, which have the columns {@link #getReadColumns}. */
  void evaluateRows(List<Batch> rows) {
    result.clear();
    for (Batch batch : rows) {
      result.add(
          execution.memory.runStep(
              () ->
                  new Batch(
                      batch.rowCount(),
                      values.stream()
                          .map(value -> value.evaluate(batch, execution.nowMicros))
                          .toList(),
                      null)));
      execution.memory.reserveBytes(result.getLast().estimateBytes());
    }
  }

  private long evaluateRows(Relation.Table table, ReturnedRows returned) {
    List<DataType> types = readColumns.stream().map(table.getColumnTypes()::get).toList();
    evaluateRows(returned.toBatches(types));
    return returned.rows().size();
  }

  Result createResult(String commandTag) {
    return new Result(
        commandTag, ResultColumns.describeReturning(columns), new ResultRows(result), null);
  }

  /** Adds {@code mutation} of {@code rows} to {@code writes}, and returns its row count. */
  long addStep(PendingWrites writes, Relation.Table table, Mutation mutation, List<Batch> rows) {
    return evaluateRows(table, writes.addReturningStatement(mutation, rows, readColumns));
  }

  /** Commits the statement, and repeats it while concurrent writes change its rows. */
  long writeMutation(Relation.Table table, Mutation mutation, List<Batch> rows) {
    Stream<List<Value>> found = WriteStep.findKeys(table, mutation, rows);
    List<List<Value>> keys = found == null ? List.of() : found.limit(2).toList();
    ReentrantLock lock =
        LOCKS.get(
            Math.floorMod(Objects.hash(table.id(), keys.size() == 1 ? keys : null), LOCKS.size()));
    execution.cancellation.acquireLock(lock);
    try {
      for (long conflictCount = 0; ; conflictCount++) {
        execution.memory.releaseAll();
        if (conflictCount == MAX_CONFLICT_COUNT) {
          return writeWithoutDryRun(table, mutation, rows);
        }
        PendingWrites writes =
            new PendingWrites(
                execution.session.services,
                execution.session.getTransaction().getDefinitions(),
                execution.session.getTransaction().getFences(),
                execution.memory,
                execution.cancellation,
                false);
        writes.beginStatement(table, null);
        long rowCount = addStep(writes, table, mutation, rows);
        execution.cancellation.throwIfCanceled();
        try {
          execution
              .session
              .getSettings()
              .setLastWrite(writes.commitWrites(execution.session.getZone().getId()));
          return rowCount;
        } catch (TermflowException failure) {
          if (failure.getSqlState() != SqlState.WRITE_CONFLICT) {
            throw failure;
          }
          LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_BACKOFF_NANOS));
        }
      }
    } finally {
      lock.unlock();
    }
  }

  /**
   * Cannot conflict, but a lost response loses the result. The log evaluates the clause too, so
   * that its error changes nothing.
   */
  private long writeWithoutDryRun(Relation.Table table, Mutation mutation, List<Batch> rows) {
    List<Expression> checks =
        columns.stream().map(column -> execution.substituteValues(column.value())).toList();
    var step =
        new MutationStep(
            new ReturnRows(mutation, readColumns, null, checks, List.of()),
            rows.stream().mapToLong(Batch::rowCount).sum(),
            -1);
    execution.cancellation.throwIfCanceled();
    WriteResult written =
        WriteCommitter.commitWrite(
            execution.session.services,
            table,
            table.name(),
            new MutationSequence(rows, List.of(step)),
            null,
            execution.cancellation);
    execution.session.getSettings().setLastWrite(written);
    try {
      if (written.returned() == null) {
        throw new TermflowException(SqlState.CONNECTION_FAILURE, "the log's response was lost");
      }
      return evaluateRows(table, written.returned());
    } catch (TermflowException failure) {
      throw UnknownOutcomes.createError(
          "the write was applied, but RETURNING has no result", failure);
    }
  }
}
