package io.termflow.frontend.session;

import io.termflow.frontend.statement.Result;
import io.termflow.sql.ast.UtilityStatement;
import java.util.function.Supplier;

/** Runs the statements that a {@link Session} has authorized and bound. */
public interface StatementExecutor {
  Result executeUtility(Session session, UtilityStatement statement);

  /**
   * Inside a transaction block, a definition is deferred until COMMIT. {@code rebinder} binds the
   * statement to the latest catalog.
   */
  Result dispatchOrDefer(Execution execution, Supplier<Execution> rebinder);
}
