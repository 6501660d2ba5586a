package io.termflow.frontend.changelog;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.result.KeyCounts;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.message.SinkMessage.SourceEpoch;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Sink;
import java.time.ZoneOffset;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the keys of a view whose plan does not prove a sink's key to be unique. Without it, the
 * deletion of one of two rows with a key would delete the other in the target.
 */
final class UniqueKeyCheck implements AutoCloseable {
  private static final String CONSUMER = "sink_keys";
  private static final int MAX_VALUE_LENGTH = 100;

  private final Sink sink;
  private final EpochSource source;
  private final Budget budget;
  private final Reservation reservation;
  private @Nullable KeyCounts counts;

  /** The epoch whose keys {@link #counts} has. */
  private @Nullable SourceEpoch countedEpoch;

  UniqueKeyCheck(Sink sink, EpochSource source, Budget budget) {
    this.sink = sink;
    this.source = source;
    this.budget = budget;
    reservation = budget.createReservation(CONSUMER);
  }

  /** Epochs must ascend. */
  boolean hasDuplicate(SourceEpoch epoch) {
    if (epoch.hasUniqueKey()) {
      counts = null;
      countedEpoch = null;
      reservation.setReservedBytes(0);
      return false;
    }
    List<DataType> types = sink.keyIndexes().stream().map(epoch.types()::get).toList();
    KeyCounts current = counts != null ? counts : new KeyCounts(types);
    List<CompiledExpression> canonicalKeys = compileCanonicalKeys(types);
    source.readChanges(
        countedEpoch,
        epoch,
        sink.keyIndexes(),
        keys -> {
          current.addKeys(
              new Batch(
                  keys.rowCount(),
                  canonicalKeys.stream().map(key -> key.evaluate(keys, 0)).toList(),
                  keys.weights()));
          reserveMemory(current.getMemoryBytes());
        });
    counts = current;
    countedEpoch = epoch;
    return current.hasDuplicate();
  }

  /** Values that are equal in SQL, such as 1.5 and 1.50, are one key. */
  private static List<CompiledExpression> compileCanonicalKeys(List<DataType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(
            index -> Expressions.canonicalizeKey(new Expression.Column(index, types.get(index))))
        .map(key -> ExpressionCompiler.compile(key, ZoneOffset.UTC))
        .toList();
  }

  private void reserveMemory(long byteCount) {
    if (byteCount > budget.getCapacityBytes() / 2) {
      throw new RecordingStoppedException(
          "the check that the key is unique needs over half of the frontend's memory; raise its --memory, or make the key the view's GROUP BY or DISTINCT ON columns");
    }
    long addedBytes = byteCount - reservation.getReservedBytes();
    if (addedBytes > 0
        && budget.getUsedBytes(CONSUMER) + addedBytes > budget.getCapacityBytes() / 2) {
      throw new TermflowException(
          SqlState.OUT_OF_MEMORY, "the keys of other sinks take half of the frontend's memory");
    }
    reservation.reserveBytes(addedBytes);
  }

  /** Follows a call of {@link #hasDuplicate} that has returned true. */
  String describeDuplicate() {
    List<Value> key = requireNonNull(counts).findDuplicate();
    StringJoiner names = new StringJoiner(", ", "(", ")");
    StringJoiner values = new StringJoiner(", ", "(", ")");
    for (int index = 0; index < key.size(); index++) {
      Relation.ColumnDefinition column = sink.columns().get(sink.keyIndexes().get(index));
      String text =
          key.get(index).isNull()
              ? "null"
              : ValueFormat.create(column.type(), ZoneOffset.UTC).formatValue(key.get(index));
      names.add(column.name());
      values.add(
          text.length() > MAX_VALUE_LENGTH ? text.substring(0, MAX_VALUE_LENGTH) + "..." : text);
    }
    SourceEpoch epoch = requireNonNull(countedEpoch);
    return "the key is not unique: epoch "
        + epoch.clientEpoch()
        + " of \""
        + epoch.viewName()
        + "\" has duplicate rows with "
        + names
        + "="
        + values;
  }

  @Override
  public void close() {
    reservation.close();
  }
}
