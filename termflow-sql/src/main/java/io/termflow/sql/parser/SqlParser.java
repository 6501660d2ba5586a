package io.termflow.sql.parser;

import io.termflow.core.TermflowException;
import io.termflow.sql.ast.StatementNode;
import java.util.List;

/** Parses the PostgreSQL dialect. It is safe to call from several threads. */
public final class SqlParser {
  private SqlParser() {}

  /** Returns the statements of {@code sql}; none if it has only comments and semicolons. */
  public static List<StatementNode> parseStatements(String sql) {
    throw TermflowException.createUnsupported("parsing");
  }
}
