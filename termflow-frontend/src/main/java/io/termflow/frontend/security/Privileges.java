package io.termflow.frontend.security;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.model.AccessLevel;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import org.jspecify.annotations.Nullable;

/** The one list of what each access level may run. */
public final class Privileges {
  private Privileges() {}

  /**
   * Fails with 42501 unless {@code catalog} lets the role that logged in as {@code login} run
   * {@code statement}. {@code hasPendingWrite} tells whether a COMMIT would write.
   */
  public static void checkStatement(
      SqlRole login, CatalogVersion catalog, StatementNode statement, boolean hasPendingWrite) {
    SqlRole role = getCurrentRole(login, catalog);
    AccessLevel required = getRequiredLevel(role, statement, hasPendingWrite);
    if (!role.level().includes(required)) {
      throw new TermflowException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: role \""
              + role.name()
              + "\" has access level "
              + role.level().getDisplayName()
              + ", and this statement requires "
              + required.getDisplayName());
    }
  }

  /** Returns null if the role was dropped or disabled after it logged in. */
  public static @Nullable SqlRole findCurrentRole(SqlRole login, CatalogVersion catalog) {
    SqlRole role = catalog.findRole(login.name());
    return role != null && role.id() == login.id() && role.canLogin() ? role : null;
  }

  /** Fails with 42501 if the role was dropped or disabled after it logged in. */
  public static SqlRole getCurrentRole(SqlRole login, CatalogVersion catalog) {
    SqlRole role = findCurrentRole(login, catalog);
    if (role == null) {
      throw new TermflowException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: role \"" + login.name() + "\" was dropped or set to NOLOGIN");
    }
    return role;
  }

  /** A statement that is not listed requires an administrator. */
  private static AccessLevel getRequiredLevel(
      SqlRole role, StatementNode statement, boolean hasPendingWrite) {
    return switch (statement) {
      case StatementNode.Query _,
          StatementNode.CopyTo _,
          StatementNode.Subscribe _,
          StatementNode.Explain _,
          StatementNode.ExplainView _,
          UtilityStatement.SetVariable _,
          UtilityStatement.ResetVariable _,
          UtilityStatement.ShowVariable _,
          UtilityStatement.SetTransaction _,
          UtilityStatement.Begin _,
          UtilityStatement.Rollback _,
          UtilityStatement.CreateSavepoint _,
          UtilityStatement.ReleaseSavepoint _,
          UtilityStatement.RollbackToSavepoint _,
          UtilityStatement.ReleaseResources _,
          UtilityStatement.Deallocate _,
          UtilityStatement.Discard _,
          UtilityStatement.Flush _ ->
          AccessLevel.READ_ONLY;
      case UtilityStatement.Commit _ ->
          hasPendingWrite ? AccessLevel.WRITER : AccessLevel.READ_ONLY;
      case StatementNode.Insert _,
          StatementNode.Update _,
          StatementNode.Delete _,
          StatementNode.CopyFrom _ ->
          AccessLevel.WRITER;
      case UtilityStatement.AlterRole(String name, UtilityStatement.RoleOptions options)
          when name.equals(role.name()) && options.level() == null && options.canLogin() == null ->
          AccessLevel.READ_ONLY;
      default -> AccessLevel.ADMINISTRATOR;
    };
  }
}
