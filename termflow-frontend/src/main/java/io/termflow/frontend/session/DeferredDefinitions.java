package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.sql.binder.BoundStatement;
import org.jspecify.annotations.Nullable;

/** The CREATE, ALTER and DROP statements, which a transaction block runs at its COMMIT. */
public final class DeferredDefinitions {
  private DeferredDefinitions() {}

  /**
   * Returns the command tag, or null for another statement. A name that is in use fails at once.
   */
  public static @Nullable String findCommand(StatementPlan plan) {
    return switch (plan.binding().statement()) {
      case BoundStatement.CreateTable create -> {
        checkNameIsFree(plan, create.table().name(), create.isIfNotExists());
        yield "CREATE TABLE";
      }
      case BoundStatement.CreateView create -> {
        checkNameIsFree(plan, create.name(), create.isIfNotExists() || create.replaced() != null);
        yield "CREATE MATERIALIZED VIEW";
      }
      case BoundStatement.CreatePlainView create -> {
        checkNameIsFree(plan, create.view().name(), create.replaced() != null);
        yield "CREATE VIEW";
      }
      case BoundStatement.DropRelations drop -> "DROP " + drop.kind().getKeywords();
      case BoundStatement.AlterSchema alter -> alter.commandTag();
      case BoundStatement.SetComment _ -> "COMMENT";
      case BoundStatement.SetRetention _,
          BoundStatement.SetInputSettings _,
          BoundStatement.SetPartitionCount _ ->
          "ALTER TABLE";
      case BoundStatement.SetParallelism _,
          BoundStatement.SetErrorPolicy _,
          BoundStatement.ResetView _ ->
          "ALTER MATERIALIZED VIEW";
      default -> null;
    };
  }

  private static void checkNameIsFree(StatementPlan plan, String name, boolean isIfNotExists) {
    if (!isIfNotExists
        && plan.catalog().getRelations().stream()
            .anyMatch(relation -> relation.name().equals(name))) {
      throw new TermflowException(
          SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
  }
}
