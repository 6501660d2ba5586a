package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.RecordField;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Relation.ColumnDefinition;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.StatementNode;
import java.util.ArrayList;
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

  /**
   * Adds the generation expressions of {@code nodes}, which define the last columns of {@code
   * table}.
   */
  static Relation.Table bindGeneratedColumns(
      Relation.Table table, List<StatementNode.ColumnNode> nodes, BindContext context) {
    List<ColumnDefinition> columns = new ArrayList<>(table.columns());
    int position = columns.size() - nodes.size();
    for (StatementNode.ColumnNode node : nodes) {
      if (node.generation() instanceof ExpressionNode expression) {
        columns.set(
            position,
            columns
                .get(position)
                .withGeneration(
                    bindGeneration(expression, position, new TargetTable(table, context))));
      }
      position++;
    }
    return table.withSchema(table.name(), columns);
  }

  private static Expression bindGeneration(ExpressionNode node, int position, TargetTable target) {
    Clause clause =
        Clause.createWithoutSubqueries(
            Environment.createRoot(target.context()),
            target.createScope(target.table().getLocalName(), 0),
            "column generation expressions");
    Expression generation =
        target
            .context()
            .bindStoredExpression(
                () ->
                    target.coerceValue(
                        new ExpressionBinder(clause).bindExpression(node), position));
    new DefinitionBinder(target.context()).checkSessionIndependent("a generation expression");
    if (Expressions.containsNow(generation)) {
      throw createError(
          SqlState.INVALID_OBJECT_DEFINITION,
          "the generation expression of column "
              + quoteName(target.table().columns().get(position).name())
              + " is not immutable; METADATA FROM 'timestamp' has the time of the record");
    }
    return generation;
  }

  /** Fails if a generated column reads the column at {@code position}. */
  static void checkNotRead(Relation.Table table, int position, SqlState sqlState, String problem) {
    for (ColumnDefinition column : table.columns()) {
      if (column.generation() instanceof Expression generation
          && Expressions.collectColumns(generation).get(position)) {
        throw createError(
            sqlState, problem + ", but generated column " + quoteName(column.name()) + " reads it");
      }
    }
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
                + " needs METADATA FROM or GENERATED, because a value in format bytes has no members");
      } else if (column.isMember()) {
        continue;
      }
      String construct =
          (column.generation() == null ? "METADATA" : "GENERATED")
              + " column "
              + quoteName(column.name());
      if (source == null || source.isDebezium()) {
        throw TermflowException.createUnsupported(
            construct
                + " in a table "
                + (source == null ? "without a Kafka input" : "with envelope debezium"));
      }
      if (column.generation() != null) {
        checkNotRead(
            table,
            position,
            SqlState.INVALID_OBJECT_DEFINITION,
            "column " + quoteName(column.name()) + " is generated");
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
