package io.termflow.connector.kafka;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.termflow.core.type.DataType;
import io.termflow.formats.JsonConverter;
import io.termflow.formats.MemberHistory;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Converts the keys and values of one table from Avro in Confluent's framing to JSON. */
final class AvroConverter implements JsonConverter, AvroTranscoder.Columns {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Relation.Table table;
  private final boolean isDebezium;
  private final Function<SchemaId, Schema> schemas;
  private final MemberHistory memberHistory;

  /** Consecutive values mostly have one schema, which is then checked once. */
  private @Nullable Schema checkedSchema;

  AvroConverter(
      Relation.Table table, Function<SchemaId, Schema> schemas, MemberHistory memberHistory) {
    this.table = table;
    this.schemas = schemas;
    this.memberHistory = memberHistory;
    isDebezium = Objects.requireNonNull(table.kafka()).isDebezium();
  }

  @Override
  public byte[] apply(byte[] record) {
    SchemaId id = parseSchemaId(record, false);
    Schema schema = schemas.apply(id);
    byte[] json =
        AvroTranscoder.convertRecord(record, id.getPrefixLength(), schema, isDebezium, this);
    if (schema != checkedSchema) {
      if (isDebezium) {
        ObjectNode row = JSON.createObjectNode();
        streamRowFields(schema)
            .forEach(
                field ->
                    row.withArrayProperty("fields")
                        .add(convertType(field.schema()).put("field", field.name())));
        memberHistory.setAvroSchema(row, listDefaultMembers(schema));
      } else {
        recordColumns(id, unwrapOptional(schema));
      }
      checkedSchema = schema;
    }
    return json;
  }

  @Override
  public byte[] convertKey(byte[] key) {
    SchemaId id = parseSchemaId(key, true);
    return AvroTranscoder.convertRecord(
        key, id.getPrefixLength(), schemas.apply(id), isDebezium, this);
  }

  @Override
  public boolean isEncoded(ByteBuffer key) {
    return SchemaId.parsePrefix(key, true) != null;
  }

  @Override
  public boolean isObjectKey(ByteBuffer key) {
    return !listFields(schemas.apply(Objects.requireNonNull(SchemaId.parsePrefix(key, true))))
        .isEmpty();
  }

  private static Stream<Schema.Field> streamRowFields(Schema envelope) {
    return listFields(envelope).stream()
        .filter(row -> row.name().equals("after"))
        .flatMap(row -> listFields(row.schema()).stream());
  }

  /**
   * Returns {@code schema} in the format of Kafka Connect's JSON converter, without a struct's
   * fields.
   */
  private static ObjectNode convertType(Schema schema) {
    Schema type = unwrapOptional(schema);
    ObjectNode converted = JSON.createObjectNode();
    converted.put(
        "type",
        switch (type.getType()) {
          case INT -> "int32";
          case LONG -> "int64";
          case RECORD -> "struct";
          case ENUM -> "string";
          default -> type.getType().getName();
        });
    converted.put(
        "name",
        Objects.requireNonNullElse(type.getProp("connect.name"), AvroTranscoder.getTypeName(type)));
    if (JSON.valueToTree(type.getObjectProp("connect.parameters"))
        instanceof ObjectNode parameters) {
      converted.set("parameters", parameters);
    }
    if (type.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      converted.withObjectProperty("parameters").put("scale", decimal.getScale());
    }
    if (type.getType() == Schema.Type.ARRAY) {
      converted.set("items", convertType(type.getElementType()));
    }
    return converted;
  }

  private Set<String> listDefaultMembers(Schema envelope) {
    return streamRowFields(envelope)
        .filter(
            field ->
                !field.schema().isNullable()
                    || unwrapOptional(field.schema()).getObjectProp("connect.default") != null
                    || (field.hasDefaultValue() && field.defaultVal() != JsonProperties.NULL_VALUE))
        .map(field -> resolveAlias(field.name()))
        .collect(Collectors.toSet());
  }

  private void recordColumns(SchemaId id, Schema row) {
    BitSet columns = new BitSet();
    listFields(row).stream()
        .mapToInt(field -> memberHistory.findColumn(AvroTranscoder.getMemberName(field, row, this)))
        .filter(column -> column >= 0)
        .forEach(columns::set);
    memberHistory.recordColumns(
        row.getFullName(),
        columns,
        new MemberHistory.SchemaVersion(
            id.guid() == null ? id.number() : -1, SchemaRegistry.getRegistrationMillis(row)));
  }

  @Override
  public String resolveAlias(String field) {
    return memberHistory.resolveAlias(field);
  }

  @Override
  public @Nullable DataType findType(String member) {
    int column = memberHistory.findColumn(member);
    return column < 0 ? null : table.columns().get(column).type();
  }

  private static List<Schema.Field> listFields(Schema schema) {
    Schema type = unwrapOptional(schema);
    return type.getType() == Schema.Type.RECORD ? type.getFields() : List.of();
  }

  private static Schema unwrapOptional(Schema schema) {
    return schema.isUnion()
        ? schema.getTypes().stream().filter(type -> !type.isNullable()).findFirst().orElse(schema)
        : schema;
  }

  private static SchemaId parseSchemaId(byte[] record, boolean isKey) {
    if (SchemaId.parsePrefix(ByteBuffer.wrap(record), isKey) instanceof SchemaId id) {
      return id;
    }
    throw AvroTranscoder.createError("it has no schema id at its start or in a header");
  }
}
