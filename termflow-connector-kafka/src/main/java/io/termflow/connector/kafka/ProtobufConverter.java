package io.termflow.connector.kafka;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import io.termflow.formats.JsonConverter;
import io.termflow.formats.MemberHistory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts the keys and values of one table from Protobuf in Confluent's framing to JSON. */
final class ProtobufConverter implements JsonConverter {
  /** A parsed message can need a hundred times its encoded size. */
  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  private final Function<SchemaId, ProtobufSchema> schemas;
  private final MemberHistory memberHistory;
  private final ProtobufTranscoder rows;
  private final ProtobufTranscoder documents = new ProtobufTranscoder(null);

  /** Consecutive values mostly have one type, which is then checked once. */
  private @Nullable Descriptor checkedType;

  ProtobufConverter(Function<SchemaId, ProtobufSchema> schemas, MemberHistory memberHistory) {
    this.schemas = schemas;
    this.memberHistory = memberHistory;
    rows = new ProtobufTranscoder(memberHistory);
  }

  @Override
  public byte[] apply(byte[] record) {
    SchemaId id = parseSchemaId(record, false);
    DynamicMessage message = parseMessage(record, id);
    byte[] json = rows.convertRow(message);
    if (!message.getDescriptorForType().equals(checkedType)) {
      recordColumns(id, message.getDescriptorForType());
      checkedType = message.getDescriptorForType();
    }
    return json;
  }

  @Override
  public byte[] convertKey(byte[] key) {
    return rows.convertRow(parseMessage(key, parseSchemaId(key, true)));
  }

  @Override
  public byte[] convertDocument(byte[] data, boolean isKey) {
    return documents.convertRow(parseMessage(data, parseSchemaId(data, isKey)));
  }

  @Override
  public boolean isEncoded(ByteBuffer key) {
    return SchemaId.parsePrefix(key, true) != null;
  }

  @Override
  public boolean isObjectKey(ByteBuffer key) {
    return true;
  }

  private DynamicMessage parseMessage(byte[] record, SchemaId id) {
    if (record.length > MAX_MESSAGE_BYTES) {
      throw ProtobufTranscoder.createError(
          "its " + record.length + " bytes exceed the limit of " + MAX_MESSAGE_BYTES);
    }
    ProtobufSchema schema = schemas.apply(id);
    CodedInputStream input =
        CodedInputStream.newInstance(
            record, id.getPrefixLength(), record.length - id.getPrefixLength());
    try {
      DynamicMessage message = DynamicMessage.parseFrom(schema.readMessageType(input), input);
      // The parser also returns at a stray end of a group.
      input.checkLastTagWas(0);
      return message;
    } catch (IOException failure) {
      throw ProtobufTranscoder.createError(String.valueOf(failure.getMessage()));
    }
  }

  private void recordColumns(SchemaId id, Descriptor type) {
    BitSet columns = new BitSet();
    type.getFields().stream()
        .mapToInt(field -> memberHistory.findColumn(field.getName()))
        .filter(column -> column >= 0)
        .forEach(columns::set);
    memberHistory.recordColumns(
        type.getFullName(),
        columns,
        new MemberHistory.SchemaVersion(
            id.guid() == null ? id.number() : -1, schemas.apply(id).registrationMillis()));
  }

  private static SchemaId parseSchemaId(byte[] record, boolean isKey) {
    if (SchemaId.parsePrefix(ByteBuffer.wrap(record), isKey) instanceof SchemaId id) {
      return id;
    }
    throw ProtobufTranscoder.createError("it has no schema id at its start or in a header");
  }
}
