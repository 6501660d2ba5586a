package io.termflow.frontend.session;

import io.termflow.frontend.statement.Result;
import io.termflow.sql.ast.UtilityStatement;

/** Runs the statements that a {@link Session} has authorized and bound. */
public interface StatementExecutor {
  Result executeUtility(Session session, UtilityStatement statement);

  Result executeStatement(Execution execution);
}
