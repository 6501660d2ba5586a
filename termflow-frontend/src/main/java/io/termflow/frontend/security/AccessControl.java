package io.termflow.frontend.security;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogCache;
import io.termflow.protocol.model.Password;
import io.termflow.protocol.model.SqlRole;
import org.jspecify.annotations.Nullable;

/** Decides who may connect to a frontend. Thread-safe. */
public final class AccessControl {
  /**
   * One attempt to log in as {@code roleName}.
   *
   * @param role null if there is none with that name
   * @param verifier what the client has to match first; null if it needs no password
   */
  public record Login(String roleName, @Nullable SqlRole role, @Nullable ScramVerifier verifier) {
    /** Returns the role, once the client has matched the verifier. */
    public SqlRole admitRole() {
      if (role == null || !role.canLogin()) {
        throw new TermflowException(
            SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
            "role \""
                + roleName
                + (role == null ? "\" does not exist" : "\" is not permitted to log in"));
      }
      return role;
    }
  }

  private final CatalogCache catalogCache;
  private final @Nullable ClientSecurity security;

  public AccessControl(CatalogCache catalogCache, @Nullable ClientSecurity security) {
    this.catalogCache = catalogCache;
    this.security = security;
  }

  /** Returns null if the frontend has no credentials, and so listens only on loopback. */
  public @Nullable ClientSecurity getSecurity() {
    return security;
  }

  /**
   * Blocks on the coordinator, unless the frontend has no credentials and the role is the unchanged
   * initial one.
   */
  public Login startLogin(String roleName, Cancellation cancellation) {
    if (security == null && SqlRole.INITIAL.equals(catalogCache.getCached().findRole(roleName))) {
      return new Login(roleName, SqlRole.INITIAL, null);
    }
    SqlRole role = catalogCache.getCurrent(cancellation).findRole(roleName);
    return new Login(
        roleName,
        role,
        findVerifier(roleName, role == null ? new Password.NoPassword() : role.password()));
  }

  /**
   * Returns whether {@code password} admits a role, all of which may read. It blocks on the
   * coordinator.
   */
  public boolean checkPassword(String roleName, String password) {
    Login login = startLogin(roleName, new Cancellation());
    return (login.verifier() == null || login.verifier().matchesPassword(password))
        && login.role() != null
        && login.role().canLogin();
  }

  private @Nullable ScramVerifier findVerifier(String roleName, Password password) {
    return switch (password) {
      case Password.StoredPassword(String verifier) ->
          requireNonNull(ScramVerifier.parseText(verifier));
      case Password.CredentialsPassword _ -> security == null ? null : security.initialVerifier();
      case Password.NoPassword _ ->
          security == null ? null : security.initialVerifier().deriveUnmatchable(roleName);
    };
  }
}
