package io.termflow.sql.ast;

import io.termflow.core.TermflowException;
import io.termflow.core.UnsupportedException;
import io.termflow.protocol.model.FunctionSignature;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax of a statement. It is immutable, and can be bound any number of times. */
public sealed interface StatementNode
    permits UtilityStatement,
        StatementNode.Query,
        StatementNode.Insert,
        StatementNode.Update,
        StatementNode.Delete,
        StatementNode.CreateTable,
        StatementNode.CreateTableAs,
        StatementNode.Truncate,
        StatementNode.DeclareCursor,
        StatementNode.CreateView,
        StatementNode.CreatePlainView,
        StatementNode.CreateFunction,
        StatementNode.DropFunctions,
        StatementNode.AlterRelation,
        StatementNode.ResumeTable,
        StatementNode.CreateSink,
        StatementNode.ResumeSink,
        StatementNode.DropSinks,
        StatementNode.CreateSource,
        StatementNode.ResumeSource,
        StatementNode.DropSource,
        StatementNode.CreateSourceTable,
        StatementNode.AlterSchema,
        StatementNode.DropIndex,
        StatementNode.Comment,
        StatementNode.DropRelations,
        StatementNode.CopyFrom,
        StatementNode.CopyTo,
        StatementNode.Subscribe,
        StatementNode.CallProcedure,
        StatementNode.Explain,
        StatementNode.ExplainView,
        StatementNode.Unsupported {
  /** Returns whether the statement can change rows, and so consumes a write id. */
  default boolean isWrite() {
    return this instanceof Insert
        || this instanceof Update
        || this instanceof Delete
        || this instanceof CopyFrom
        || (this instanceof CreateTableAs create && create.hasData())
        || this instanceof Truncate;
  }

  default List<QueryNode.SelectItem> returning() {
    return List.of();
  }

  record Query(QueryNode query) implements StatementNode {}

  record CreateSink(
      String name, boolean isIfNotExists, QualifiedName viewName, List<Option> options)
      implements StatementNode {}

  record CreateSource(String name, boolean isIfNotExists, List<Option> options)
      implements StatementNode {}

  record ResumeSource(String name, boolean isIfExists) implements StatementNode {}

  record DropSource(String name, boolean isIfExists, boolean isCascade) implements StatementNode {}

  /** {@code table} has no options, and no columns if they are to be inferred. */
  record CreateSourceTable(CreateTable table, String sourceName, String externalName)
      implements StatementNode {}

  record ResumeSink(String name, boolean isIfExists) implements StatementNode {}

  record DropSinks(List<String> names, boolean isIfExists) implements StatementNode {}

  /** {@code source} is null for DEFAULT VALUES. */
  record Insert(
      FromNode.NamedTable target,
      List<String> columnNames,
      @Nullable QueryNode source,
      @Nullable OnConflict onConflict,
      List<QueryNode.SelectItem> returning)
      implements StatementNode {}

  /** {@code assignments} is empty for DO NOTHING. */
  record OnConflict(
      List<String> columnNames,
      @Nullable String constraintName,
      List<Assignment> assignments,
      @Nullable ExpressionNode where) {}

  record Assignment(String columnName, ExpressionNode value) {}

  record Update(
      FromNode.NamedTable target,
      List<Assignment> assignments,
      @Nullable ExpressionNode where,
      List<QueryNode.SelectItem> returning)
      implements StatementNode {}

  record Delete(
      FromNode.NamedTable target,
      @Nullable ExpressionNode where,
      List<QueryNode.SelectItem> returning)
      implements StatementNode {}

  record CreateTable(
      QualifiedName name,
      boolean isIfNotExists,
      List<ColumnNode> columns,
      List<String> primaryKey,
      List<Option> options)
      implements StatementNode {}

  record CreateTableAs(
      QualifiedName name,
      boolean isIfNotExists,
      List<String> columnNames,
      List<Option> options,
      QueryNode query,
      boolean hasData)
      implements StatementNode {}

  record Truncate(QualifiedName name) implements StatementNode {}

  /** It is bound as its query. {@code isHeld} means WITH HOLD. */
  record DeclareCursor(String name, boolean isHeld, QueryNode query) implements StatementNode {}

  record ColumnNode(
      String name,
      TypeName type,
      boolean isNotNull,
      @Nullable ExpressionNode defaultValue,
      @Nullable String collation,
      @Nullable String metadataName,
      @Nullable ExpressionNode generation) {}

  /** An option with no value, one value, or a list of column names in which "*" stands for all. */
  record Option(String name, List<String> values) {}

  record CreateView(
      QualifiedName name,
      boolean isReplace,
      boolean isIfNotExists,
      List<String> columnNames,
      List<Option> options,
      QueryNode query,
      String queryText)
      implements StatementNode {}

  record CreatePlainView(
      QualifiedName name,
      boolean isReplace,
      List<String> columnNames,
      QueryNode query,
      String queryText)
      implements StatementNode {}

  /**
   * CREATE FUNCTION ... LANGUAGE sql.
   *
   * @param results one unnamed entry, or the columns of RETURNS TABLE
   */
  record CreateFunction(
      QualifiedName name,
      boolean isReplace,
      List<ParameterNode> parameters,
      List<ParameterNode> results,
      boolean returnsSet,
      boolean isStrict,
      FunctionSignature.Volatility volatility,
      boolean hasStringBody,
      QueryNode body,
      String bodyText)
      implements StatementNode {}

  /** {@code name} is empty if it is absent. */
  record ParameterNode(String name, TypeName type, @Nullable String defaultText) {}

  record DropFunctions(List<FunctionReference> functions, boolean isIfExists, boolean isCascade)
      implements StatementNode {}

  /** SET (options) or RESET [(options)]. */
  record AlterRelation(
      QualifiedName name, boolean isView, boolean isIfExists, boolean isReset, List<Option> options)
      implements StatementNode {}

  /** {@code partition} and {@code offset} are digits, or both null. */
  record ResumeTable(
      QualifiedName name, boolean isIfExists, @Nullable String partition, @Nullable String offset)
      implements StatementNode {}

  /** {@code kind} is null for CREATE INDEX. */
  record AlterSchema(
      QualifiedName name,
      @Nullable RelationKind kind,
      boolean isIfExists,
      List<SchemaAction> actions)
      implements StatementNode {}

  /** {@code kind} is null for a column, whose name is the last part of {@code name}. */
  record Comment(QualifiedName name, @Nullable RelationKind kind, @Nullable String text)
      implements StatementNode {}

  record DropIndex(QualifiedName name, boolean isIfExists) implements StatementNode {}

  record DropRelations(
      List<QualifiedName> names, RelationKind kind, boolean isIfExists, boolean isCascade)
      implements StatementNode {}

  record CopyFrom(QualifiedName name, List<String> columnNames, List<Option> options)
      implements StatementNode {}

  record CopyTo(QueryNode query, List<Option> options) implements StatementNode {}

  /** {@code fromEpoch} is -1 if it is absent. */
  record Subscribe(
      QueryNode query, long fromEpoch, List<Option> subscriptionOptions, List<Option> options)
      implements StatementNode {}

  record CallProcedure(QualifiedName name, List<ExpressionNode> arguments)
      implements StatementNode {}

  record Explain(StatementNode statement, List<Option> options) implements StatementNode {}

  record ExplainView(QualifiedName name, List<Option> options) implements StatementNode {}

  /** A PostgreSQL statement that is refused when it is bound. */
  record Unsupported(String message, String hint) implements StatementNode {
    public TermflowException createError() {
      return new UnsupportedException(message, hint);
    }
  }
}
