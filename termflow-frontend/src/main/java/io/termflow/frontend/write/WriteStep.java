package io.termflow.frontend.write;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.model.KeyLookup;
import io.termflow.protocol.model.Relation;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's statement on a table with a primary key.
 *
 * @param rowOffset where its input rows start in the {@link RowBuffer}
 */
public record WriteStep(MutationStep request, long rowOffset) {
  /** Returns the mutation without its RETURNING clause. */
  Mutation getMutation() {
    return request.mutation() instanceof ReturnRows returning
        ? returning.mutation()
        : request.mutation();
  }

  long getEndOffset() {
    return rowOffset + request.inputRowCount();
  }

  /** Returns whether this is an INSERT or COPY without ON CONFLICT. */
  boolean isPlainInsert() {
    return request.mutation() instanceof InsertRows insert && insert.onConflict() == null;
  }

  boolean canChangeKey(Relation.Table table) {
    return table.primaryKey().stream().anyMatch(this::canChangeColumn);
  }

  /** Returns whether it assigns to the column at {@code position} of an existing row. */
  boolean canChangeColumn(int position) {
    List<Expression> newValues =
        switch (getMutation()) {
          case UpdateRows update -> update.newValues();
          case InsertRows insert when insert.onConflict() != null ->
              insert.onConflict().newValues();
          default -> List.of();
        };
    return position < newValues.size()
        && !(newValues.get(position) instanceof Expression.Column column
            && column.index() == position);
  }

  /**
   * Returns the key of each of {@code rows}, or the keys to which the filter of {@code mutation}
   * restricts it; null if it can affect any key.
   */
  public static @Nullable Stream<List<Value>> findKeys(
      Relation.Table table, Mutation mutation, List<Batch> rows) {
    return switch (mutation) {
      case UpdateRows update -> findFilteredKeys(table, update.filter());
      case DeleteRows delete -> findFilteredKeys(table, delete.filter());
      default ->
          rows.stream()
              .map(batch -> batch.selectColumns(table.primaryKey()))
              .flatMap(keys -> IntStream.range(0, keys.rowCount()).mapToObj(keys::getRow));
    };
  }

  private static @Nullable Stream<List<Value>> findFilteredKeys(
      Relation.Table table, @Nullable Expression filter) {
    List<Value[]> keys = KeyLookup.findKeys(table, filter);
    return keys == null
        ? null
        : keys.stream()
            .map(row -> table.primaryKey().stream().map(Arrays.asList(row)::get).toList());
  }

  WriteStep withRowCount(long rowCount) {
    return new WriteStep(
        new MutationStep(
            request.mutation(), request.inputRowCount(), rowCount, request.expectedDigest()),
        rowOffset);
  }

  WriteStep withDigest(String digest) {
    return new WriteStep(
        new MutationStep(
            request.mutation(), request.inputRowCount(), request.expectedRowCount(), digest),
        rowOffset);
  }
}
