package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.RecordField;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Relation.ColumnDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Binds and checks the columns of a Kafka table that no member of a record's value fills. */
final class KafkaColumns {
  private static final String HEADER_PREFIX = "header.";

  private KafkaColumns() {}

  /** Returns null for a column without METADATA FROM. */
  static @Nullable RecordField bindRecordField(
      @Nullable String metadataName, String columnName, DataType type) {
    if (metadataName == null) {
      return null;
    } else if (metadataName.startsWith(HEADER_PREFIX)) {
      return new RecordField(
          RecordField.Kind.HEADER, metadataName.substring(HEADER_PREFIX.length()));
    }
    RecordField.Kind kind =
        Arrays.stream(RecordField.Kind.values())
            .filter(candidate -> candidate != RecordField.Kind.HEADER)
            .filter(candidate -> candidate.name().toLowerCase(Locale.ROOT).equals(metadataName))
            .findFirst()
            .orElseThrow(
                () ->
                    createError(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "invalid METADATA FROM "
                            + quoteName(metadataName)
                            + " for column "
                            + quoteName(columnName)
                            + ": expected key, value, timestamp, partition, offset, headers or header.NAME"));
    List<DataType> validTypes =
        switch (kind) {
          case TIMESTAMP -> List.of(DataType.TIMESTAMPTZ, DataType.BIGINT);
          case PARTITION -> List.of(DataType.INTEGER, DataType.BIGINT);
          case OFFSET -> List.of(DataType.BIGINT);
          case HEADERS -> List.of(DataType.JSONB);
          default -> List.of(type);
        };
    if (!validTypes.contains(type)) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "column "
              + quoteName(columnName)
              + " has type "
              + type
              + ", but METADATA FROM "
              + quoteName(metadataName)
              + " needs "
              + String.join(" or ", validTypes.stream().map(DataType::toString).toList()));
    }
    return new RecordField(kind, null);
  }

  /** Returns {@code table}, and fails if its readers could not fill its columns. */
  static Relation.Table checkColumns(Relation.Table table) {
    KafkaSource source = table.kafka();
    for (int position : table.listVisiblePositions()) {
      ColumnDefinition column = table.columns().get(position);
      if (column.isMember() && source != null && source.format() == KafkaSource.Format.BYTES) {
        throw createError(
            SqlState.INVALID_TABLE_DEFINITION,
            "column "
                + quoteName(column.name())
                + " needs METADATA FROM, because a value in format bytes has no members");
      } else if (column.isMember()) {
        continue;
      }
      String construct = "METADATA column " + quoteName(column.name());
      if (source == null || source.isDebezium()) {
        throw TermflowException.createUnsupported(
            construct
                + " in a table "
                + (source == null ? "without a Kafka input" : "with envelope debezium"));
      }
      // A tombstone has no other value that identifies a row.
      if (table.primaryKey().contains(position)
          && !(column.isFilledBy(RecordField.Kind.KEY) && table.primaryKey().size() == 1)) {
        throw createError(
            SqlState.INVALID_TABLE_DEFINITION,
            construct
                + " cannot be in the primary key, which must be either members of the value or one column with METADATA FROM 'key'");
      }
    }
    return table;
  }
}
