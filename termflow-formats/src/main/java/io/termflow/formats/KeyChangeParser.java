package io.termflow.formats;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.protocol.model.KafkaPosition.ChangePosition;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the keys of Debezium's events, without adding a row to any batch. */
public final class KeyChangeParser {
  /** {@code omittedColumns} are those for which the new row has a placeholder. */
  public record KeyEvent(
      String operation, List<Value> key, List<Integer> omittedColumns, ChangePosition position) {
    public boolean isDeletion() {
      return operation.equals("d");
    }

    public boolean isCreation() {
      return operation.equals("c");
    }

    public boolean isPartialCreation() {
      return isCreation() && !omittedColumns.isEmpty();
    }
  }

  private final RecordDecoder rows;
  private final DebeziumDecoder debezium;
  private final @Nullable JsonConverter jsonConverter;

  public KeyChangeParser(Relation.Table table, @Nullable JsonConverter jsonConverter) {
    this.jsonConverter = jsonConverter;
    rows = new RecordDecoder(table, requireNonNull(table.kafka()));
    debezium = new DebeziumDecoder(table, rows);
  }

  /** Returns null for a truncate, and for a malformed event. */
  public @Nullable KeyEvent parseEvent(ByteBuffer value) {
    try {
      DebeziumDecoder.Event event =
          DebeziumDecoder.parseEvent(ChangeDecoder.readText(value, jsonConverter));
      if (event.isTruncate()) {
        return null;
      }
      List<Integer> omittedColumns = new ArrayList<>();
      List<Value> key = rows.decodeKey(debezium.convertEvent(event, omittedColumns));
      return new KeyEvent(event.operation(), key, omittedColumns, event.getPosition());
    } catch (TermflowException _) {
      return null;
    }
  }

  /**
   * Returns the key in a header of the event {@code value}, whose schema also describes it. Returns
   * null unless {@code json} is an object with the key columns.
   */
  public @Nullable List<Value> parseHeaderKey(byte[] json, ByteBuffer value) {
    try {
      DebeziumDecoder.Event event =
          DebeziumDecoder.parseEvent(ChangeDecoder.readText(value, jsonConverter));
      Map<String, JsonConverter.FieldType> fieldTypes =
          jsonConverter == null
              ? Map.of()
              : jsonConverter.mapFieldTypes(ChangeDecoder.copyBytes(value), event.getRowMember());
      return rows.decodeKey(debezium.convertKey(json, event.getRowSchema(), fieldTypes));
    } catch (TermflowException
        | ArithmeticException
        | DateTimeException
        | IllegalArgumentException _) {
      return null;
    }
  }
}
