package io.termflow.frontend.executor;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.security.ScramVerifier;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.statement.Result;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.Password;
import io.termflow.sql.ast.UtilityStatement;

/** Runs CREATE, ALTER and DROP ROLE. A password leaves this class only as a verifier. */
final class RoleExecutor {
  private static final int MAX_PASSWORD_LENGTH = 1024;

  private final Session session;

  RoleExecutor(Session session) {
    this.session = session;
  }

  Result executeStatement(UtilityStatement.RoleStatement statement) {
    return switch (statement) {
      case UtilityStatement.CreateRole create ->
          applyChange(
              "CREATE ROLE",
              new CatalogMessage.AddRole(
                  create.name(), convertOptions(create.name(), create.options())));
      case UtilityStatement.AlterRole alter ->
          applyChange(
              "ALTER ROLE",
              new CatalogMessage.UpdateRole(
                  alter.name(), convertOptions(alter.name(), alter.options())));
      case UtilityStatement.DropRoles drop ->
          applyChange("DROP ROLE", new CatalogMessage.RemoveRoles(drop.names(), drop.isIfExists()));
    };
  }

  private Result applyChange(String command, CatalogMessage.RoleChange change) {
    session.checkWritable(command);
    session.checkOutsideTransaction(command);
    long version = session.services.cluster().changeCatalog(change).version();
    session.services.catalogCache().getAtLeast(version, new Cancellation());
    return Result.fromTag(command);
  }

  private static CatalogMessage.RoleAttributes convertOptions(
      String roleName, UtilityStatement.RoleOptions options) {
    return new CatalogMessage.RoleAttributes(
        options.level(),
        options.canLogin(),
        options.password() == null ? null : convertPassword(roleName, options.password()));
  }

  /**
   * {@code text} is a password, or a verifier that the client derived, as psql's \password does.
   */
  private static Password convertPassword(String roleName, String text) {
    if (text.isEmpty()) {
      return new Password.NoPassword();
    }
    if (text.length() > MAX_PASSWORD_LENGTH) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the password of role \""
              + roleName
              + "\" is longer than "
              + MAX_PASSWORD_LENGTH
              + " characters");
    }
    if (text.matches("md5\\p{XDigit}{32}")) {
      throw TermflowException.createUnsupported("an MD5 password hash");
    }
    ScramVerifier verifier = ScramVerifier.parseText(text);
    return new Password.StoredPassword(
        (verifier != null ? verifier : ScramVerifier.fromPassword(text)).encodeText());
  }
}
