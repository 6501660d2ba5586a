package io.termflow.frontend.statement;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/** A schema change has altered the columns that a prepared statement was described with. */
public final class ResultTypeChangedException extends TermflowException {
  /**
   * PostgreSQL's routine for this error. pgJDBC and asyncpg prepare the statement again only if the
   * error names it.
   */
  public static final String ROUTINE = "RevalidateCachedQuery";

  private static final long serialVersionUID = 1;

  public ResultTypeChangedException() {
    super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
  }
}
