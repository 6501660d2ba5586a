package io.termflow.log.merge;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange;
import io.termflow.protocol.model.SourceChange.Operation;
import io.termflow.protocol.model.SourceChange.SnapshotPart;
import io.termflow.protocol.model.SourcePosition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An event of a source table with the columns id, code and body.
 *
 * @param id the record key; null if the source has no key
 */
public record SourceEvent(
    Operation operation,
    SourcePosition position,
    @Nullable Long id,
    @Nullable List<Value> oldRow,
    @Nullable List<Value> newRow,
    SnapshotPart snapshotPart) {
  /** As the body of a new row: the event omits it. */
  public static final String OMITTED = "omitted";

  /** {@code keyColumn} is 0 for the source's key, and 1 for another. */
  public static Relation.Table createTable(int keyColumn) {
    return new Relation.Table(
        1,
        "orders",
        List.of(
            new Relation.ColumnDefinition("id", DataType.BIGINT, false, null),
            new Relation.ColumnDefinition("code", DataType.BIGINT, false, null),
            new Relation.ColumnDefinition("body", DataType.TEXT, false, null)),
        List.of(keyColumn),
        1,
        -1);
  }

  public static List<Value> createRow(long id, long code, @Nullable String body) {
    return List.of(Value.of(id), Value.of(code), Value.of(body));
  }

  /** Returns the rows that travel with {@link #toChange}. */
  public List<List<Value>> listRows() {
    return Stream.concat(Stream.ofNullable(oldRow), Stream.ofNullable(newRow)).toList();
  }

  public SourceChange toChange(Relation.Table table, long offset) {
    byte[] recordKey =
        id == null
            ? null
            : table.primaryKey().equals(List.of(0))
                ? new byte[0]
                : ByteBuffer.allocate(12).putInt(1).putLong(id).array();
    return new SourceChange(
        operation,
        offset,
        position,
        recordKey,
        id == null ? 0 : id,
        Objects.hash(operation.ordinal(), id, String.valueOf(oldRow), String.valueOf(newRow)),
        oldRow != null,
        newRow != null && newRow.get(2).equals(Value.of(OMITTED)) ? List.of(2) : List.of(),
        snapshotPart);
  }

  SourceEvent withEmission(long emissionNanos) {
    if (operation == Operation.TOMBSTONE) {
      return this;
    }
    var emitted =
        new SourcePosition(
            position.log(),
            position.offset(),
            position.commitOffset(),
            position.transactionId(),
            position.timeMicros(),
            emissionNanos,
            position.gtidSource(),
            position.gtidSequence());
    return new SourceEvent(operation, emitted, id, oldRow, newRow, snapshotPart);
  }
}
