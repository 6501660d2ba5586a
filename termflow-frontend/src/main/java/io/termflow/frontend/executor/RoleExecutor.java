package io.termflow.frontend.executor;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.security.ScramVerifier;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.Password;
import io.termflow.sql.ast.UtilityStatement;
import java.util.List;

/** Runs CREATE, ALTER and DROP ROLE. A password leaves this class only as a verifier. */
final class RoleExecutor {
  private static final int MAX_PASSWORD_LENGTH = 1024;

  private final Session session;
  private final UtilityStatement.RoleStatement statement;

  RoleExecutor(Session session, UtilityStatement.RoleStatement statement) {
    this.statement = statement;
    this.session = session;
  }

  Result executeStatement() {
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
    if (session.getTransaction().isSingleStatement()) {
      UnknownOutcomes.applyStatement(
          statement,
          () ->
              session
                  .services
                  .catalogCache()
                  .getAtLeast(
                      session.services.cluster().changeCatalog(change).version(),
                      new Cancellation()));
    } else {
      session.getTransaction().stageChange(command, statement, change, List.of());
    }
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
