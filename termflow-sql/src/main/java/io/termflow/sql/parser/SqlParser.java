package io.termflow.sql.parser;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.sql.ast.StatementNode;
import java.util.ArrayList;
import java.util.List;

/** Parses the PostgreSQL dialect. It is safe to call from several threads. */
public final class SqlParser {
  private SqlParser() {}

  /**
   * Returns the statements of {@code sql}; none if it has only comments and semicolons. A statement
   * with an unsupported construct becomes a {@link StatementNode.Unsupported}, so that it fails
   * only after the statements before it have run.
   */
  public static List<StatementNode> parseStatements(String sql) {
    if (sql.length() > SqlLimits.MAX_TEXT_LENGTH) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "query string has "
              + sql.length()
              + " characters; the limit is "
              + SqlLimits.MAX_TEXT_LENGTH);
    }
    List<StatementNode> statements = new ArrayList<>(1);
    SqlTokenizer tokenizer = new SqlTokenizer(sql);
    while (tokenizer.hasMoreStatements()) {
      List<SqlToken> tokens = tokenizer.scanStatement();
      if (tokens.size() > 1) {
        statements.add(parseStatement(tokens, sql));
      }
    }
    return statements;
  }

  private static StatementNode parseStatement(List<SqlToken> tokens, String sql) {
    try {
      UnsupportedStatements.checkLeadingWords(tokens);
      return new StatementBuilder(sql).buildRoot(GrammarRunner.parseTokens(tokens, sql));
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.FEATURE_NOT_SUPPORTED) {
        throw failure;
      }
      return new StatementNode.Unsupported(failure.getMessage());
    }
  }
}
