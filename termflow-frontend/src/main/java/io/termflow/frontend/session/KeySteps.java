package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.read.TaskSelector;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A transaction block's statements by primary key. While each statement can affect only one key, a
 * dry run needs only the earlier statements on that key.
 */
final class KeySteps {
  /** {@code omittedRowCount} is the number of rows that the block's other statements affect. */
  record DryRun(MutationSequence sequence, long omittedRowCount) {
    WriteResult execute(ClusterGateway cluster, Relation.Table table) {
      if (PendingTables.isProvisional(table)) {
        throw new TermflowException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            "the result of this statement depends on table \""
                + table.name()
                + "\", whose creation is not committed; commit first");
      }
      return cluster.write(table, new CheckedMutation(sequence, CheckedMutation.DRY_RUN), null);
    }
  }

  private record Entry(MutationStep step, List<Batch> rows) {}

  private final Map<List<Value>, List<Entry>> entriesByKey = new HashMap<>();
  private boolean isComplete = true;

  /** Returns the only key that the statement can affect, or null. */
  static @Nullable List<Value> findKey(Relation.Table table, Mutation mutation, List<Batch> rows) {
    return switch (mutation) {
      case ReturnRows returning -> findKey(table, returning.mutation(), rows);
      case DeleteRows delete -> findFilteredKey(table, delete.filter());
      case UpdateRows update when keepsKey(table, update.newValues()) ->
          findFilteredKey(table, update.filter());
      case InsertRows insert
          when keepsKey(table, requireNonNull(insert.onConflict()).newValues())
              && rows.size() == 1
              && rows.getFirst().rowCount() == 1
              && table.primaryKey().stream()
                  .map(table.getColumnTypes()::get)
                  .allMatch(ValueOrder::isCanonical) ->
          rows.getFirst().selectColumns(table.primaryKey()).getRow(0);
      default -> null;
    };
  }

  void addStep(@Nullable List<Value> key, MutationStep step, List<Batch> rows) {
    if (key == null) {
      markIncomplete();
    } else if (isComplete) {
      entriesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(new Entry(step, rows));
    }
  }

  /** From now on, a dry run needs all statements. */
  void markIncomplete() {
    isComplete = false;
    entriesByKey.clear();
  }

  /** Returns null if {@code step} needs all statements, which affect {@code blockRowCount} rows. */
  @Nullable DryRun findDryRun(
      @Nullable List<Value> key, MutationStep step, List<Batch> rows, long blockRowCount) {
    if (key == null || !isComplete) {
      return null;
    }
    List<Entry> entries = new ArrayList<>(entriesByKey.getOrDefault(key, List.of()));
    long keyRowCount = entries.stream().mapToLong(entry -> entry.step().expectedRowCount()).sum();
    entries.add(new Entry(step, rows));
    return new DryRun(
        new MutationSequence(
            entries.stream().flatMap(entry -> entry.rows().stream()).toList(),
            entries.stream().map(Entry::step).toList()),
        blockRowCount - keyRowCount);
  }

  private static boolean keepsKey(Relation.Table table, List<Expression> newValues) {
    return newValues.isEmpty()
        || table.primaryKey().stream()
            .allMatch(
                position ->
                    newValues.get(position) instanceof Expression.Column column
                        && column.index() == position);
  }

  private static @Nullable List<Value> findFilteredKey(
      Relation.Table table, @Nullable Expression filter) {
    List<Expression.Literal> key = TaskSelector.findRequiredValues(filter, table.primaryKey());
    return key == null ? null : key.stream().map(Expression.Literal::value).toList();
  }
}
