package io.termflow.frontend.statement;

import io.termflow.core.budget.HeapSizes;
import io.termflow.frontend.activity.QueryMetrics;
import io.termflow.frontend.activity.SessionActivity;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.compatibility.ClientQueries;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.AccessStatement;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.parser.SqlParser;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The syntax trees and latest plans of short query strings, shared by all sessions. */
public final class StatementCache {
  private static final int MAX_SQL_LENGTH = 2048;
  private static final int ENTRY_BYTES = 256;

  /** One statement of a query string. */
  public static final class ParsedStatement {
    /** Null for an empty query string. */
    public final @Nullable StatementNode node;

    /** The text of a {@link StatementNode#isWrite write}; empty for any other statement. */
    public final String writeText;

    /** The {@link RequestDigest} of a definition's text; 0 for any other statement. */
    public final long definitionDigest;

    /** See {@link SqlParser.SourceStatement}. */
    public final String auditText;

    /**
     * What pg_stat_activity shows. It omits the constants of a definition, as the audit log does.
     */
    public final String activityText;

    public final QueryMetrics.Kind kind;
    public final boolean isCacheable;

    public volatile @Nullable StatementPlan latestPlan;

    private ParsedStatement(
        @Nullable StatementNode node, String text, String auditText, String sql) {
      this.node = node;
      this.auditText = auditText;
      writeText = node != null && node.isWrite() ? text : "";
      definitionDigest =
          switch (node) {
            case null -> 0;
            // The digest is stored, so it must not depend on a password.
            case UtilityStatement.ChangeAccess(AccessStatement change) ->
                RequestDigest.fromStatement(
                        change instanceof AccessStatement.CreateRole
                                || change instanceof AccessStatement.AlterRole
                            ? auditText
                            : text,
                        List.of())
                    .getValue();
            case StatementNode.Query _,
                StatementNode.DeclareCursor _,
                StatementNode.CopyTo _,
                StatementNode.Explain _,
                StatementNode.ExplainView _,
                UtilityStatement _ ->
                0;
            default ->
                writeText.isEmpty() ? RequestDigest.fromStatement(text, List.of()).getValue() : 0;
          };
      activityText = SessionActivity.truncateQuery(auditText.isEmpty() ? text : auditText);
      kind =
          switch (node) {
            case StatementNode.Query _, StatementNode.CopyTo _, StatementNode.DeclareCursor _ ->
                QueryMetrics.Kind.READ;
            case StatementNode.Subscribe _ -> QueryMetrics.Kind.SUBSCRIPTION;
            case null, default ->
                writeText.isEmpty() ? QueryMetrics.Kind.OTHER : QueryMetrics.Kind.WRITE;
          };
      isCacheable = sql.length() <= MAX_SQL_LENGTH;
    }
  }

  private final Map<String, List<ParsedStatement>> entries = new ConcurrentHashMap<>();
  private long latestCatalogVersion = Long.MIN_VALUE;
  private final long capacityBytes;
  private long treeBytes;
  private long planBytes;

  /** The syntax trees can use a quarter of {@code capacityBytes}, and the plans the rest. */
  public StatementCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Makes {@code plan} the latest one of {@code statement}. A plan keeps its whole catalog
   * reachable, so the first plan for a newer catalog discards all others.
   */
  public void storePlan(ParsedStatement statement, StatementPlan plan) {
    if (statement.isCacheable) {
      // The relations belong to the catalog.
      storePlan(
          statement,
          plan,
          HeapSizes.estimateBytes(
              plan, part -> part instanceof CatalogVersion || part instanceof Relation));
    }
  }

  private synchronized void storePlan(
      ParsedStatement statement, StatementPlan plan, long byteCount) {
    long catalogVersion = plan.catalog().getVersion();
    long limitBytes = capacityBytes - capacityBytes / 4;
    if (catalogVersion < latestCatalogVersion || byteCount > limitBytes) {
      return;
    }
    if (catalogVersion > latestCatalogVersion || planBytes + byteCount > limitBytes) {
      discardPlans();
      latestCatalogVersion = catalogVersion;
    }
    planBytes += byteCount;
    statement.latestPlan = plan;
  }

  private void discardPlans() {
    entries.values().forEach(statements -> statements.forEach(cached -> cached.latestPlan = null));
    planBytes = 0;
  }

  private synchronized void storeStatements(
      String sql, List<ParsedStatement> statements, long byteCount) {
    if (treeBytes + byteCount > capacityBytes / 4) {
      discardPlans();
      entries.clear();
      treeBytes = 0;
    }
    treeBytes += byteCount;
    entries.put(sql, statements);
  }

  /** Returns at least one statement. */
  public List<ParsedStatement> parseStatements(String sql) {
    List<ParsedStatement> statements = entries.get(sql);
    if (statements != null) {
      return statements;
    }
    List<SqlParser.SourceStatement> script = SqlParser.parseScript(ClientQueries.rewriteQuery(sql));
    List<StatementNode> nodes = script.stream().map(SqlParser.SourceStatement::node).toList();
    statements =
        nodes.isEmpty()
            ? List.of(new ParsedStatement(null, "", "", sql))
            : script.stream()
                .map(
                    source ->
                        new ParsedStatement(source.node(), source.text(), source.auditText(), sql))
                .toList();
    // SET termflow.write_id is never repeated, and would evict the statements that are.
    // A statement about a role can contain a password.
    if (sql.length() <= MAX_SQL_LENGTH
        && nodes.stream().noneMatch(UtilityStatement.ChangeAccess.class::isInstance)
        && !(statements.getFirst().node instanceof UtilityStatement.SetVariable)) {
      storeStatements(
          sql, statements, ENTRY_BYTES + 6L * sql.length() + HeapSizes.estimateBytes(nodes));
    }
    return statements;
  }
}
