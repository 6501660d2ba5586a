package io.termflow.sql.parser;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import org.antlr.v4.runtime.Token;

/** An error at a known position of a query string. */
public final class SyntaxException extends TermflowException {
  private static final long serialVersionUID = 1;

  private static final int MAX_QUOTED_LENGTH = 80;

  private final int position;

  /** {@code offset} is an index of {@code sql}. */
  SyntaxException(SqlState sqlState, String message, String sql, int offset) {
    super(sqlState, message);
    position = sql.codePointCount(0, Math.min(offset, sql.length())) + 1;
  }

  static SyntaxException createNear(String problem, String sql, Token token) {
    return createNear(problem, sql, token.getStartIndex(), token.getStopIndex() + 1);
  }

  /**
   * Creates a syntax error that quotes the start of the range {@code [start, end)} of {@code sql}.
   */
  static SyntaxException createNear(String problem, String sql, int start, int end) {
    String location =
        start >= sql.length()
            ? " at end of input"
            : " at or near \""
                + sql.substring(start, Math.min(end, start + MAX_QUOTED_LENGTH))
                + "\"";
    return new SyntaxException(SqlState.SYNTAX_ERROR, problem + location, sql, start);
  }

  /** Returns the position in code points, counted from 1, for the P field of an ErrorResponse. */
  public int getPosition() {
    return position;
  }
}
