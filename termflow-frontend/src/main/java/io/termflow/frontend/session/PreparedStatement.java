package io.termflow.frontend.session;

import io.termflow.core.type.DataType;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement of one session, with its latest plan and what its client was told about it. */
public final class PreparedStatement {
  final StatementCache.ParsedStatement parsed;

  /** UNKNOWN is inferred. Once described, the types are fixed, since the client encodes by them. */
  List<DataType> declaredTypes;

  /** Null for a statement that needs no catalog. */
  @Nullable StatementPlan plan;

  @Nullable List<ResultColumn> describedColumns;

  PreparedStatement(StatementCache.ParsedStatement parsed, List<DataType> declaredTypes) {
    this.parsed = parsed;
    this.declaredTypes = declaredTypes;
  }

  public List<DataType> getParameterTypes() {
    return plan == null ? declaredTypes : plan.binding().parameterTypes();
  }

  /** A statement that returns rows has no side effects. */
  public boolean returnsRows() {
    StatementNode node = parsed.node;
    return node instanceof StatementNode.Query
        || node instanceof StatementNode.Explain
        || node instanceof StatementNode.ExplainView
        || node instanceof UtilityStatement.ShowVariable;
  }
}
