package io.termflow.connector.postgres.source;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.ShapeModifier;
import io.termflow.core.type.TypeKind;
import io.termflow.protocol.model.ExternalTable;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Relation.ColumnDefinition;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Matches the columns of a table with those of its external table, by name. */
final class ColumnMapping {
  private static final int MAX_NUMERIC_PRECISION = 38;
  private static final Set<TypeKind> INTEGER_KINDS =
      Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

  /**
   * The last column and the key of a table whose external table has no key, and therefore only
   * insertions. It lets a TRUNCATE or a new snapshot delete the rows. No statement can name it.
   */
  private static final ColumnDefinition ROW_ID =
      new ColumnDefinition("", DataType.TEXT, false, null).markDropped();

  private ColumnMapping() {}

  static boolean isRowId(Relation.Table table, int position) {
    return table.columns().get(position).isDropped() && table.primaryKey().contains(position);
  }

  static boolean hasSupportedModifier(DataType type) {
    return switch (type.kind().getElementKind()) {
      case NUMERIC -> type.precision() <= MAX_NUMERIC_PRECISION && type.scale() <= type.precision();
      case INTERVAL -> false;
      // The lowest bits of PostGIS's modifier stand for Z and M.
      case GEOMETRY, GEOGRAPHY ->
          ShapeModifier.decode(type.precision()) instanceof ShapeModifier shape
              && shape.encode() == type.precision()
              && shape.kindCode() < ShapeModifier.KIND_NAMES.size();
      default -> true;
    };
  }

  static List<ColumnDefinition> inferColumns(SourceCatalog catalog, ExternalSchema schema)
      throws SQLException {
    List<ColumnDefinition> columns = new ArrayList<>();
    for (ExternalSchema.Column column : schema.columns()) {
      columns.add(new ColumnDefinition(column.name(), catalog.inferType(column), false, null));
    }
    return columns;
  }

  /** Returns {@code table} with {@code columns}, and the key of {@code schema} if it has none. */
  static Relation.Table attachKey(
      Relation.Table table,
      ExternalTable external,
      List<ColumnDefinition> columns,
      ExternalSchema schema) {
    if (schema.keyNames().isEmpty() && table.primaryKey().isEmpty()) {
      return table.withSource(
          external,
          Stream.concat(columns.stream(), Stream.of(ROW_ID)).toList(),
          List.of(columns.size()));
    }
    List<String> names = columns.stream().map(ColumnDefinition::name).toList();
    return table.withSource(
        external,
        columns.stream()
            .map(
                column ->
                    schema.keyNames().contains(column.name())
                        ? new ColumnDefinition(column.name(), column.type(), true, null)
                        : column)
            .toList(),
        table.primaryKey().isEmpty()
            ? schema.keyNames().stream().map(names::indexOf).filter(index -> index >= 0).toList()
            : table.primaryKey());
  }

  /** Throws unless {@code table} has the key of {@code schema}, and rounds none of its values. */
  static void checkTable(SourceCatalog catalog, Relation.Table table, ExternalSchema schema)
      throws SQLException {
    for (int position : table.listVisiblePositions()) {
      ColumnDefinition column = table.columns().get(position);
      ExternalSchema.Column external = schema.findColumn(column.name());
      if (external == null) {
        throw new TermflowException(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" of %s does not exist, is generated or is not published"
                .formatted(column.name(), schema.name()));
      }
      DataType externalType = catalog.inferType(external);
      if (!preservesValues(externalType, column.type())) {
        throw new TermflowException(
            SqlState.DATATYPE_MISMATCH,
            "column \"%s\" has type %s, which cannot store the values of type %s in %s exactly"
                .formatted(column.name(), column.type(), externalType, schema.name()));
      }
    }
    Set<String> keyNames =
        table.primaryKey().stream()
            .filter(position -> !isRowId(table, position))
            .map(position -> table.columns().get(position).name())
            .collect(Collectors.toSet());
    if (!keyNames.equals(Set.copyOf(schema.keyNames()))) {
      throw new TermflowException(
          SqlState.INVALID_TABLE_DEFINITION,
          schema.keyNames().isEmpty()
              ? "the table cannot have a key, because " + schema.name() + " has none"
              : "the table must have the key (%s) of %s"
                  .formatted(String.join(", ", schema.keyNames()), schema.name()));
    }
  }

  /** Returns whether each value of {@code from} is either unchanged in {@code to} or an error. */
  private static boolean preservesValues(DataType from, DataType to) {
    if (from.equals(to)) {
      return true;
    } else if (to.kind() == TypeKind.TEXT || to.kind() == TypeKind.VARCHAR) {
      // A length limit removes trailing spaces without an error.
      return from.kind() != TypeKind.CHAR
          && (to.precision() < 0
              || (from.kind() == TypeKind.VARCHAR
                  && from.precision() >= 0
                  && from.precision() <= to.precision()));
    } else if (INTEGER_KINDS.contains(from.kind())) {
      return INTEGER_KINDS.contains(to.kind()) || to.kind() == TypeKind.NUMERIC;
    } else if (from.kind() != to.kind()) {
      return false;
    }
    return switch (to.kind().getElementKind()) {
      case NUMERIC -> to.precision() < 0 || (from.precision() >= 0 && from.scale() <= to.scale());
      case TIME, TIMESTAMP, TIMESTAMPTZ ->
          to.precision() < 0 || to.precision() >= (from.precision() < 0 ? 6 : from.precision());
      default -> to.precision() < 0;
    };
  }
}
