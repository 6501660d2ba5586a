package io.termflow.sql.parser;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/** An error at a known position of a query string. */
public final class SyntaxException extends TermflowException {
  private static final long serialVersionUID = 1;

  private final int position;

  /** {@code offset} is an index of {@code sql}. */
  SyntaxException(SqlState sqlState, String message, String sql, int offset) {
    super(sqlState, message);
    position = sql.codePointCount(0, Math.min(offset, sql.length())) + 1;
  }

  /** Returns the position in code points, counted from 1, for the P field of an ErrorResponse. */
  public int getPosition() {
    return position;
  }
}
