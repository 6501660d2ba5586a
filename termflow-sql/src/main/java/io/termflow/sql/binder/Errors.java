package io.termflow.sql.binder;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/** Creates the binder's errors. */
final class Errors {
  private Errors() {}

  static TermflowException createError(SqlState sqlState, String message) {
    return new TermflowException(sqlState, message);
  }

  static TermflowException createSyntaxError(String message) {
    return new TermflowException(SqlState.SYNTAX_ERROR, message);
  }

  static String quoteName(Object name) {
    return "\"" + name + "\"";
  }
}
