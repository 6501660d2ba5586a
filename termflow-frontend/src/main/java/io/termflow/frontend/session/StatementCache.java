package io.termflow.frontend.session;

import io.termflow.frontend.compatibility.ClientQueries;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.parser.SqlParser;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The syntax trees and latest plans of short query strings, shared by all sessions. */
final class StatementCache {
  private static final int MAX_SQL_LENGTH = 2048;
  private static final int MAX_ENTRY_COUNT = 8192;

  /** Bounds the sum of {@link Binding#expandedLength} over the cached plans. */
  private static final long MAX_EXPANDED_LENGTH = 2 << 20;

  /** One statement of a query string. */
  static final class ParsedStatement {
    /** Null for an empty query string. */
    final @Nullable StatementNode node;

    final boolean isCacheable;

    volatile @Nullable StatementPlan latestPlan;

    private ParsedStatement(@Nullable StatementNode node, String sql) {
      this.node = node;
      isCacheable = sql.length() <= MAX_SQL_LENGTH;
    }
  }

  private final Map<String, List<ParsedStatement>> entries = new ConcurrentHashMap<>();
  private long latestCatalogVersion = Long.MIN_VALUE;
  private long expandedLength;

  /**
   * Makes {@code plan} the latest one of {@code statement}. A plan keeps its whole catalog
   * reachable, so the first plan for a newer catalog discards all others.
   */
  synchronized void storePlan(ParsedStatement statement, StatementPlan plan) {
    long catalogVersion = plan.catalog().getVersion();
    long planLength = plan.binding().expandedLength();
    if (catalogVersion < latestCatalogVersion || !statement.isCacheable) {
      return;
    }
    if (catalogVersion > latestCatalogVersion
        || expandedLength + planLength > MAX_EXPANDED_LENGTH) {
      entries
          .values()
          .forEach(statements -> statements.forEach(cached -> cached.latestPlan = null));
      latestCatalogVersion = catalogVersion;
      expandedLength = 0;
    }
    expandedLength += planLength;
    statement.latestPlan = plan;
  }

  /** Returns at least one statement. */
  List<ParsedStatement> parseStatements(String sql) {
    List<ParsedStatement> statements = entries.get(sql);
    if (statements != null) {
      return statements;
    }
    List<StatementNode> nodes = SqlParser.parseStatements(ClientQueries.rewriteQuery(sql));
    statements =
        nodes.isEmpty()
            ? List.of(new ParsedStatement(null, sql))
            : nodes.stream().map(node -> new ParsedStatement(node, sql)).toList();
    // SET termflow.write_id is never repeated, and would evict the statements that are.
    // A statement about a role can contain a password.
    if (sql.length() <= MAX_SQL_LENGTH
        && nodes.stream().noneMatch(UtilityStatement.RoleStatement.class::isInstance)
        && !(statements.getFirst().node instanceof UtilityStatement.SetVariable)) {
      if (entries.size() >= MAX_ENTRY_COUNT) {
        entries.clear();
      }
      entries.put(sql, statements);
    }
    return statements;
  }
}
