package io.termflow.sql.binder;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.model.Comment;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.RelationKind;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.logical.LogicalPlan;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement with resolved names and types. Its expressions can contain parameters and now(),
 * which the caller substitutes. In those of a mutation, a column index is a position in the table.
 */
public sealed interface BoundStatement {
  default List<ReturnedColumn> returning() {
    return List.of();
  }

  /**
   * A query whose result is the columns of {@code plan}.
   *
   * @param relations the distinct relations that it reads
   */
  record Query(LogicalPlan plan, List<String> columnNames, List<Relation> relations)
      implements BoundStatement {
    public List<DataType> getColumnTypes() {
      return plan.getColumns().stream().map(Expression.Column::type).toList();
    }

    public List<Relation.ColumnDefinition> getColumns() {
      List<DataType> types = getColumnTypes();
      return IntStream.range(0, types.size())
          .mapToObj(
              index ->
                  new Relation.ColumnDefinition(
                      columnNames.get(index), types.get(index), false, null))
          .toList();
    }
  }

  /** The id of {@code table} is 0. The caller checks whether the name is in use. */
  record CreateTable(Relation.Table table, boolean isIfNotExists) implements BoundStatement {}

  /**
   * An absent {@code parallelism} is 0, and {@code skipsFailingRows} null. The caller checks
   * whether the name is in use.
   */
  record CreateView(
      String name,
      Query query,
      String queryText,
      int parallelism,
      long stateLimitBytes,
      long freshnessMillis,
      @Nullable Boolean skipsFailingRows,
      boolean isIfNotExists,
      List<Long> dependencyIds,
      Relation.@Nullable View replaced,
      boolean allowsRemovedRows,
      boolean isRebuild,
      long retainedChangeMillis,
      boolean hasStrictInput,
      List<InputBinding> inputBindings,
      RelationAccess access)
      implements BoundStatement {
    /** Returns the catalog's entry, with id 0. */
    public Relation.View createRelation(DataflowPlan plan) {
      return new Relation.View(
          0,
          name,
          getColumns(),
          queryText,
          plan,
          dependencyIds,
          inputBindings,
          List.of(),
          null,
          skipsFailingRows != null && skipsFailingRows,
          stateLimitBytes,
          null,
          0,
          hasStrictInput,
          freshnessMillis,
          access);
    }

    public List<Relation.ColumnDefinition> getColumns() {
      return query.getColumns();
    }
  }

  /**
   * The id of {@code view} is 0. Unless it replaces a view, the caller checks whether the name is
   * in use.
   */
  record CreatePlainView(Relation.PlainView view, Relation.@Nullable PlainView replaced)
      implements BoundStatement {}

  /** {@code retentionMillis} is -1 for unlimited. */
  record SetPartitionCount(Relation.Table table, int partitionCount) implements BoundStatement {}

  /** A null {@code endpoint} and a {@code readerCount} of 0 keep the current ones. */
  record SetInputSettings(
      Relation.Table table,
      Map<String, String> settings,
      List<String> removedNames,
      KafkaSource.@Nullable Endpoint endpoint,
      int readerCount)
      implements BoundStatement {}

  /** {@code offsets} has the next offset of at most one partition. */
  record ResumeTable(Relation.Table table, Map<Integer, Long> offsets) implements BoundStatement {}

  record SetRetention(Relation.Table table, long retentionMillis) implements BoundStatement {}

  /** {@code parallelism} is 0 to let the coordinator choose. */
  record SetParallelism(Relation.View view, int parallelism) implements BoundStatement {}

  /**
   * {@code relation} has its new name, columns and indexes. The caller evaluates the missing values
   * of added columns. {@code droppedViews} use a column that is dropped with CASCADE.
   */
  record AlterSchema(
      String commandTag, Relation relation, List<Relation> droppedViews, List<String> notices)
      implements BoundStatement {}

  record SetComment(Comment comment) implements BoundStatement {}

  /** The connector checks {@code options}, which lack those that the other components stand for. */
  record CreateSink(
      String name,
      boolean isIfNotExists,
      Relation.View view,
      String connector,
      List<Integer> keyPositions,
      boolean hasSnapshot,
      Map<String, String> options)
      implements BoundStatement {}

  /** The caller resolves the name. */
  record CreateSource(
      String name, boolean isIfNotExists, String connector, Map<String, String> options)
      implements BoundStatement {}

  record ResumeSource(String name, boolean isIfExists) implements BoundStatement {}

  record DropSource(String name, boolean isIfExists, boolean isCascade) implements BoundStatement {}

  /** The source's connector completes the columns and the key of {@code create}. */
  record CreateSourceTable(CreateTable create, String sourceName, String externalName)
      implements BoundStatement {}

  record ResumeSink(String name, boolean isIfExists) implements BoundStatement {}

  /** The caller resolves the names. */
  record DropSinks(List<String> names, boolean isIfExists) implements BoundStatement {}

  /** {@code retentionMillis} is 0 to store no changes. */
  record RetainChanges(Relation.View view, long retentionMillis) implements BoundStatement {}

  record SetErrorPolicy(Relation.View view, boolean skipsFailingRows) implements BoundStatement {}

  record ResetView(Relation.View view) implements BoundStatement {}

  /** {@code notices} name the relations that IF EXISTS skipped; {@code relations} can be empty. */
  record DropRelations(
      List<Relation> relations, RelationKind kind, boolean isCascade, List<String> notices)
      implements BoundStatement {}

  /** An ALTER ... IF EXISTS of a missing relation. */
  record Skipped(String commandTag, String notice) implements BoundStatement {}

  /** The caller checks NOT NULL. */
  record Insert(
      Relation.Table table,
      InsertSource source,
      LogMessage.@Nullable ConflictAction onConflict,
      List<ReturnedColumn> returning)
      implements BoundStatement {}

  /** An item of RETURNING, on the inserted, updated or deleted row. */
  record ReturnedColumn(String name, Expression value) {}

  /** Rows with all of the table's columns, in its order and types, with defaults filled in. */
  sealed interface InsertSource {}

  /** VALUES that consist of constants. */
  record ConstantRows(Batch rows) implements InsertSource {}

  /** VALUES with parameters or other expressions; none reads a column. */
  record ExpressionRows(List<List<Expression>> rows) implements InsertSource {}

  /** The caller fills the columns at {@code randomUuidPositions}. */
  record QueryRows(Query query, List<Integer> randomUuidPositions) implements InsertSource {}

  /** {@code newValues} has one expression per column. */
  record Update(
      Relation.Table table,
      @Nullable Expression filter,
      List<Expression> newValues,
      List<ReturnedColumn> returning)
      implements BoundStatement {}

  record Delete(Relation.Table table, @Nullable Expression filter, List<ReturnedColumn> returning)
      implements BoundStatement {}

  record Truncate(Relation.Table table) implements BoundStatement {}

  /** {@code query} has the column types of the new table. */
  record CreateTableAs(CreateTable create, Query query, boolean hasData)
      implements BoundStatement {}

  /** {@code columns} has the table position of each field; the other columns get their defaults. */
  record CopyFrom(Relation.Table table, List<Integer> columns, CopyOptions options)
      implements BoundStatement {}

  record CopyTo(Query query, CopyOptions options) implements BoundStatement {}

  /** {@code fromEpoch} is -1 if it is absent. */
  record Subscribe(
      Relation.View view,
      RowSelection selection,
      long fromEpoch,
      boolean mergesEpochs,
      CopyOptions options)
      implements BoundStatement {
    public Subscribe withSelection(RowSelection newSelection) {
      return new Subscribe(view, newSelection, fromEpoch, mergesEpochs, options);
    }
  }

  /** The caller resolves the procedure. No argument reads a column; a string has the type text. */
  record CallProcedure(QualifiedName name, List<Expression> arguments) implements BoundStatement {}

  /** EXPLAIN of a query or, if {@code isView}, of CREATE MATERIALIZED VIEW. */
  record Explain(Query query, boolean isView) implements BoundStatement {}

  /** EXPLAIN MATERIALIZED VIEW v. */
  record ExplainView(Relation.View view, boolean isAnalyzed) implements BoundStatement {}

  record Utility(UtilityStatement statement) implements BoundStatement {}
}
