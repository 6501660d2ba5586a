package io.termflow.formats;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.Utf8;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads Debezium's change events, and converts their encodings of values to SQL's text formats. */
final class DebeziumDecoder {
  /** Stands for a large value that an UPDATE has not changed, and that PostgreSQL does not log. */
  private static final String UNAVAILABLE = "__debezium_unavailable_value";

  private static final Set<String> UNAVAILABLE_TEXTS =
      Set.of(
          UNAVAILABLE,
          "{\"" + UNAVAILABLE + "\":\"" + UNAVAILABLE + "\"}",
          Base64.getEncoder().encodeToString(Utf8.encode(UNAVAILABLE)),
          DebeziumValues.formatBytes(Utf8.encode(UNAVAILABLE)),
          UUID.nameUUIDFromBytes(Utf8.encode(UNAVAILABLE)).toString());

  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * The placeholder in an array of integers, and in one of dates after the conversion from Avro.
   */
  private static final Set<JsonNode> UNAVAILABLE_ARRAYS =
      Set.of(
          JSON.valueToTree(UNAVAILABLE.chars().toArray()),
          JSON.valueToTree(UNAVAILABLE.chars().mapToObj(TemporalNumbers::formatDate).toList()));

  private final Relation.Table table;
  private final RecordDecoder rows;
  private final DebeziumValues values;

  DebeziumDecoder(Relation.Table table, RecordDecoder rows) {
    this.table = table;
    this.rows = rows;
    values = new DebeziumValues(Objects.requireNonNull(table.kafka()));
  }

  /** A change event; {@code schema} is missing unless the record is JSON with its schema. */
  record Event(String operation, JsonNode payload, JsonNode schema) {
    /** Returns the schemas of the fields of the row {@code member}, by name. */
    Map<String, JsonNode> mapRowFields(String member) {
      return mapFields(mapFields(schema).getOrDefault(member, MissingNode.getInstance()));
    }

    boolean isDeletion() {
      return operation.equals("d");
    }
  }

  static Event parseEvent(byte[] text) {
    JsonNode record = parseRecord(text);
    JsonNode payload = getPayload(record);
    String operation = getMember(payload, "op").asText();
    if (!Set.of("c", "r", "u", "d", "t").contains(operation)) {
      throw TermflowException.createUnsupported("a Debezium operation other than c, r, u, d and t");
    }
    return new Event(operation, payload, record.path("schema"));
  }

  /** Returns the JSON of the key columns in {@code member}, or null unless it has all of them. */
  @Nullable String findKey(Event event, String member) {
    JsonNode row = event.payload().path(member);
    ObjectNode key = JSON.createObjectNode();
    for (Map.Entry<String, JsonNode> field : row.properties()) {
      if (isKeyColumn(field.getKey())
          && !field.getValue().isNull()
          && !isUnavailable(field.getValue())) {
        key.set(field.getKey(), field.getValue());
      }
    }
    return key.size() < table.primaryKey().size() ? null : key.toString();
  }

  boolean isKeyColumn(String member) {
    return table.primaryKey().contains(rows.getMemberHistory().findColumn(member));
  }

  /** Returns whether {@code event} is an update that changes the table's key. */
  boolean isKeyUpdate(Event event) {
    return event.operation().equals("u")
        && findKey(event, "before") instanceof String oldKey
        && (hasNullKey(event, "after")
            || (findKey(event, "after") instanceof String newKey && !oldKey.equals(newKey)));
  }

  /**
   * Returns whether a key column is NULL in {@code member}, so that the table cannot have that row.
   */
  boolean hasNullKey(Event event, String member) {
    return event.payload().path(member).properties().stream()
            .anyMatch(field -> field.getValue().isNull() && isKeyColumn(field.getKey()))
        && findKey(event, member) == null;
  }

  /** See {@link #convertRow}. */
  byte[] convertMember(Event event, String member, boolean isKeyOnly, List<Integer> unavailable) {
    JsonNode row = getMember(event.payload(), member);
    JsonNode source = event.payload().path("source");
    JsonNode schema = mapFields(event.schema()).getOrDefault(member, MissingNode.getInstance());
    if (member.equals("after") && !isKeyOnly) {
      rows.getMemberHistory().recordDebeziumRow(event.payload(), schema);
    }
    return convertRow(row, schema, source, isKeyOnly, unavailable);
  }

  byte[] convertKey(byte[] text) {
    JsonNode record = parseRecord(text);
    boolean hasSchema = record.path("payload").isObject() && record.has("schema");
    return convertRow(
        hasSchema ? record.path("payload") : record,
        hasSchema ? record.path("schema") : MissingNode.getInstance(),
        MissingNode.getInstance(),
        true,
        new ArrayList<>());
  }

  /**
   * Adds the columns whose value is a placeholder to {@code unavailable}. {@code isKeyOnly} omits
   * the other columns, which a delete event fills with arbitrary values.
   */
  private byte[] convertRow(
      JsonNode row,
      JsonNode schema,
      JsonNode source,
      boolean isKeyOnly,
      List<Integer> unavailable) {
    Map<String, JsonNode> fields = mapFields(schema);
    ObjectNode converted = JSON.createObjectNode();
    for (Map.Entry<String, JsonNode> member : row.properties()) {
      String name = member.getKey();
      int column = rows.getMemberHistory().findColumn(name);
      if (column < 0 || (isKeyOnly && !table.primaryKey().contains(column))) {
        continue;
      }
      if (isUnavailable(member.getValue())) {
        unavailable.add(column);
      } else {
        try {
          converted.set(
              rows.getMemberHistory().resolveAlias(name),
              values.convertValue(
                  member.getValue(),
                  fields.getOrDefault(name, MissingNode.getInstance()),
                  table.columns().get(column).type(),
                  source));
        } catch (IllegalArgumentException
            | ArithmeticException
            | DateTimeException
            | TermflowException failure) {
          throw RowSplitter.createFormatError("column \"" + name + "\": " + failure.getMessage());
        }
      }
    }
    return Utf8.encode(converted.toString());
  }

  /** Returns the approximate size of the values in {@code node}. A placeholder counts as large. */
  static long estimateBytes(JsonNode node) {
    if (isUnavailable(node)) {
      return SourceChange.WIDE_ROW_BYTES;
    } else if (!node.isContainerNode()) {
      return node.isTextual() ? node.asText().length() : node.isNull() ? 0 : Long.BYTES;
    }
    long byteCount = 0;
    for (JsonNode child : node) {
      byteCount += estimateBytes(child);
    }
    return byteCount;
  }

  private static boolean isUnavailable(JsonNode value) {
    JsonNode scalar = value.isArray() && value.size() == 1 ? value.path(0) : value;
    return scalar.isTextual()
        ? UNAVAILABLE_TEXTS.contains(scalar.asText())
        : UNAVAILABLE_ARRAYS.contains(value) || (scalar.size() == 1 && scalar.has(UNAVAILABLE));
  }

  private static Map<String, JsonNode> mapFields(JsonNode structSchema) {
    Map<String, JsonNode> fields = new HashMap<>();
    structSchema.path("fields").forEach(field -> fields.put(field.path("field").asText(), field));
    return fields;
  }

  private static JsonNode getPayload(JsonNode record) {
    return record.path("payload").isObject() ? record.path("payload") : record;
  }

  private static JsonNode getMember(JsonNode event, String name) {
    if (!event.hasNonNull(name)) {
      throw RowSplitter.createFormatError("the Debezium event has no member \"" + name + "\"");
    }
    return event.path(name);
  }

  static JsonNode parseRecord(byte[] text) {
    Utf8.validate(text, 0, text.length);
    try (JsonParser parser = JSON.createParser(Utf8.decode(text, 0, text.length))) {
      JsonNode record = parser.nextToken() == null ? MissingNode.getInstance() : readNode(parser);
      if (parser.nextToken() != null) {
        throw RowSplitter.createFormatError("invalid JSON: more data follows the event");
      }
      return record;
    } catch (IOException failure) {
      throw RowSplitter.createFormatError(
          "invalid JSON: "
              + (failure instanceof JsonProcessingException syntax
                  ? syntax.getOriginalMessage()
                  : failure.toString()));
    }
  }

  /** Keeps the text of each fraction, because a double rounds it and a BigDecimal has no -0. */
  private static JsonNode readNode(JsonParser parser) throws IOException {
    switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = JSON.createObjectNode();
        while (parser.nextValue() != JsonToken.END_OBJECT) {
          object.set(parser.currentName(), readNode(parser));
        }
        return object;
      }
      case START_ARRAY -> {
        ArrayNode array = JSON.createArrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(readNode(parser));
        }
        return array;
      }
      case VALUE_NUMBER_FLOAT -> {
        return JSON.getNodeFactory().rawValueNode(new RawValue(parser.getText()));
      }
      case VALUE_STRING -> {
        return TextNode.valueOf(parser.getText());
      }
      case VALUE_NULL -> {
        return NullNode.getInstance();
      }
      default -> {
        return JSON.readTree(parser);
      }
    }
  }
}
