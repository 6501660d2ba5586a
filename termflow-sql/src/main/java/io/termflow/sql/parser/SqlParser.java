package io.termflow.sql.parser;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.UnsupportedException;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.TypeName;
import io.termflow.sql.grammar.PostgresParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses the PostgreSQL dialect. It is safe to call from several threads. */
public final class SqlParser {
  /**
   * {@code text} excludes the comments and white space around the statement.
   *
   * @param auditText of a definition, grant or procedure call, the start of its text without string
   *     constants and comments, which can contain secrets; empty for any other statement
   */
  public record SourceStatement(StatementNode node, String text, String auditText) {}

  private static final Set<String> AUDITED_VERBS =
      Set.of(
          "create", "alter", "drop", "comment", "grant", "revoke", "reassign", "call", "truncate");
  private static final int MAX_AUDIT_LENGTH = 2000;

  private SqlParser() {}

  /**
   * Returns the statements of {@code sql}; none if it has only comments and semicolons. A statement
   * with an unsupported construct becomes a {@link StatementNode.Unsupported}, so that it fails
   * only after the statements before it have run.
   */
  public static List<StatementNode> parseStatements(String sql) {
    return parseScript(sql).stream().map(SourceStatement::node).toList();
  }

  /** Like {@link #parseStatements}, with the text of each statement. */
  public static List<SourceStatement> parseScript(String sql) {
    if (sql.length() > SqlLimits.MAX_TEXT_LENGTH) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "query string has "
              + sql.length()
              + " characters; the limit is "
              + SqlLimits.MAX_TEXT_LENGTH);
    }
    List<SourceStatement> statements = new ArrayList<>(1);
    SqlTokenizer tokenizer = new SqlTokenizer(sql);
    while (tokenizer.hasMoreStatements()) {
      List<SqlToken> tokens = tokenizer.scanStatement();
      if (tokens.size() > 1) {
        String text =
            sql.substring(
                tokens.getFirst().getStartIndex(),
                tokens.get(tokens.size() - 2).getStopIndex() + 1);
        statements.add(
            new SourceStatement(parseStatement(tokens, sql), text, createAuditText(tokens, sql)));
      }
    }
    return statements;
  }

  /** Parses the name of a type, as a function's argument gives it. */
  public static TypeName parseTypeName(String text) {
    List<StatementNode> statements = parseStatements("SELECT CAST(NULL AS " + text + "\n)");
    if (statements.size() == 1
        && statements.getFirst() instanceof StatementNode.Query(QueryNode query)
        && query.body() instanceof QueryNode.Select select
        && select.items().size() == 1
        && select.items().getFirst().expression() instanceof ExpressionNode.Cast cast) {
      return cast.type();
    }
    throw new TermflowException(SqlState.SYNTAX_ERROR, "invalid type name \"" + text + "\"");
  }

  private static String createAuditText(List<SqlToken> tokens, String sql) {
    if (!AUDITED_VERBS.contains(tokens.getFirst().getText())) {
      return "";
    }
    StringBuilder text = new StringBuilder();
    int previousEnd = tokens.getFirst().getStartIndex();
    for (SqlToken token : tokens.subList(0, tokens.size() - 1)) {
      if (text.length() > MAX_AUDIT_LENGTH) {
        return text + " ...";
      }
      text.append(token.getStartIndex() > previousEnd ? " " : "");
      previousEnd = token.getStopIndex() + 1;
      text.append(
          switch (token.getType()) {
            case PostgresParser.STRING -> "'...'";
            case PostgresParser.CONSTANT_ROW -> "(...)";
            default -> sql.substring(token.getStartIndex(), previousEnd);
          });
    }
    return text.toString();
  }

  private static StatementNode parseStatement(List<SqlToken> tokens, String sql) {
    try {
      UnsupportedStatements.checkLeadingWords(tokens);
      return new StatementBuilder(sql).buildRoot(GrammarRunner.parseTokens(tokens, sql));
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.FEATURE_NOT_SUPPORTED) {
        throw failure;
      }
      return new StatementNode.Unsupported(
          failure.getMessage(),
          failure instanceof UnsupportedException hinted ? hinted.getHint() : "");
    }
  }
}
