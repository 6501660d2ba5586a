package io.termflow.formats;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.JsonText;
import io.termflow.dataflow.value.Limits;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.RecordField;
import io.termflow.protocol.model.Relation.ColumnDefinition;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Fills the columns with METADATA FROM for one record. */
public final class MetadataColumns {
  /** The start of the year 10000. */
  private static final long MAX_TIMESTAMP_MILLIS = 253_402_300_800_000L;

  private final RecordMetadata record;
  private final @Nullable String keyJson;
  private final @Nullable String valueJson;

  /**
   * {@code keyJson} and {@code valueJson} are null unless they were converted from a binary format.
   */
  MetadataColumns(RecordMetadata record, @Nullable String keyJson, @Nullable String valueJson) {
    this.valueJson = valueJson;
    this.record = record;
    this.keyJson = keyJson;
  }

  /** Returns whether one of {@code columns} needs the decoded {@code kind}, and not its bytes. */
  public static boolean needsDecoding(List<ColumnDefinition> columns, RecordField.Kind kind) {
    return columns.stream()
        .anyMatch(column -> column.isFilledBy(kind) && column.type().kind() != TypeKind.BYTEA);
  }

  /** Returns false, and appends nothing, if the value of {@code column} is NULL. */
  boolean appendValue(ColumnDefinition column, ValueFormat format, VectorBuilder builder) {
    RecordField field = requireNonNull(column.recordField());
    DataType type = column.type();
    return switch (field.kind()) {
      case KEY -> appendBytes(selectData(record.getRawKey(), keyJson, type), type, format, builder);
      case VALUE ->
          appendBytes(selectData(record.getRawValue(), valueJson, type), type, format, builder);
      case TIMESTAMP -> appendTimestamp(type, builder);
      case PARTITION -> appendNumber(record.getPartition(), builder);
      case OFFSET -> appendNumber(record.getOffset(), builder);
      case HEADERS -> appendBytes(wrapText(formatHeaders()), type, format, builder);
      case HEADER ->
          appendBytes(findLastHeader(requireNonNull(field.headerName())), type, format, builder);
    };
  }

  private static @Nullable ByteBuffer selectData(
      @Nullable ByteBuffer raw, @Nullable String json, DataType type) {
    if (json == null || type.kind() == TypeKind.BYTEA) {
      return raw;
    }
    String text = JsonText.unquoteValue(json);
    return text == null ? null : wrapText(JsonRecordSplitter.isDocumentType(type) ? json : text);
  }

  private boolean appendTimestamp(DataType type, VectorBuilder builder) {
    long millis = record.getTimestampMillis();
    if (millis < 0) {
      return false;
    } else if (type.kind() == TypeKind.BIGINT) {
      return appendNumber(millis, builder);
    } else if (millis >= MAX_TIMESTAMP_MILLIS) {
      throw new TermflowException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "the record's timestamp of " + millis + " milliseconds is after the year 9999");
    }
    return appendNumber(millis * 1000, builder);
  }

  private @Nullable ByteBuffer findLastHeader(String name) {
    for (RecordMetadata.Header header : record.listHeaders().reversed()) {
      if (header.name().equals(name)) {
        return header.value();
      }
    }
    return null;
  }

  /** The result is an array, because a name can repeat. */
  private String formatHeaders() {
    StringJoiner json = new StringJoiner(",", "[", "]");
    for (RecordMetadata.Header header : record.listHeaders()) {
      json.add(
          "{\"key\":" + quoteString(header.name()) + "," + formatHeaderValue(header.value()) + "}");
    }
    return json.toString();
  }

  private static String formatHeaderValue(@Nullable ByteBuffer value) {
    if (value == null) {
      return "\"value\":null";
    }
    byte[] bytes = ChangeDecoder.copyBytes(value);
    try {
      Utf8.validate(bytes, 0, bytes.length);
      return "\"value\":" + quoteString(Utf8.decode(bytes, 0, bytes.length));
    } catch (TermflowException _) {
      return "\"bytes\":" + quoteString("\\x" + HexFormat.of().formatHex(bytes));
    }
  }

  private static boolean appendNumber(long number, VectorBuilder builder) {
    builder.appendValue(Value.of(number));
    return true;
  }

  private static boolean appendBytes(
      @Nullable ByteBuffer data, DataType type, ValueFormat format, VectorBuilder builder) {
    if (data == null) {
      return false;
    }
    Limits.checkValueLength(data.remaining());
    byte[] bytes = ChangeDecoder.copyBytes(data);
    if (type.kind() == TypeKind.BYTEA) {
      format.parseBinary(bytes, 0, bytes.length, builder);
    } else {
      format.parseText(bytes, 0, bytes.length, builder);
    }
    return true;
  }

  private static ByteBuffer wrapText(String text) {
    return ByteBuffer.wrap(Utf8.encode(text));
  }

  private static String quoteString(String text) {
    return Json.format(new Json.JsonString(text));
  }
}
