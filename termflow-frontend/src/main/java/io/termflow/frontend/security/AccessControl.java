package io.termflow.frontend.security;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogCache;
import io.termflow.frontend.privilege.Authority;
import io.termflow.protocol.model.Password;
import io.termflow.protocol.model.Privilege;
import io.termflow.protocol.model.SqlRole;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides who may connect to a frontend. Thread-safe. */
public final class AccessControl {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccessControl.class);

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
  private final Map<Long, Integer> sessionCountsByRoleId = new HashMap<>();
  private final LoginThrottle throttle = new LoginThrottle(() -> System.nanoTime() / 1_000_000);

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
    if (security == null
        && SqlRole.INITIAL.equals(catalogCache.getCached().getAccess().findRole(roleName))) {
      return new Login(roleName, SqlRole.INITIAL, null);
    }
    SqlRole role = catalogCache.getCurrent(cancellation).getAccess().findRole(roleName);
    return new Login(
        roleName,
        role,
        findVerifier(roleName, role == null ? new Password.NoPassword() : role.password()));
  }

  /**
   * Records the outcome of a password check, before the client learns it. Fails with 28000,
   * whatever the outcome, after too many wrong passwords for that role from {@code client}.
   */
  public void recordAttempt(InetAddress client, String roleName, boolean isMatch) {
    throttle.recordAttempt(client, roleName, isMatch);
    if (!isMatch) {
      LOGGER.warn("password authentication failed for a client at {}", client.getHostAddress());
    }
  }

  /**
   * Returns whether {@code password} admits the role. It blocks on the coordinator, and fails as
   * {@link #recordAttempt} does.
   */
  public boolean checkPassword(InetAddress client, String roleName, String password) {
    Login login = matchPassword(client, roleName, password);
    return login != null && login.role() != null && login.role().canLogin();
  }

  /** Like {@link #checkPassword}, but returns the role, or fails with the error of a SQL login. */
  public SqlRole authenticateRole(InetAddress client, String roleName, String password) {
    Login login = matchPassword(client, roleName, password);
    if (login == null) {
      throw new TermflowException(
          SqlState.INVALID_PASSWORD,
          "password authentication failed for user \"" + roleName + "\"");
    }
    return login.admitRole();
  }

  /** Returns null if {@code password} is wrong. */
  private @Nullable Login matchPassword(InetAddress client, String roleName, String password) {
    throttle.checkAllowed(client, roleName);
    Login login = startLogin(roleName, new Cancellation());
    boolean isMatch = login.verifier() == null || login.verifier().matchesPassword(password);
    recordAttempt(client, roleName, isMatch);
    return isMatch ? login : null;
  }

  /** The name of a role that does not exist is not logged, because it can be a password. */
  public void recordRefusal(InetAddress client, String roleName, SqlState error) {
    // A client such as psql disconnects to ask for the password.
    if (error != SqlState.CONNECTION_FAILURE) {
      AuditLog.recordLogin(
          catalogCache.getCached().getAccess().findRole(roleName) == null ? "" : roleName,
          client,
          error);
    }
  }

  /** Returns what the role may do, as of its latest password check. */
  public Authority getAuthority(String roleName) {
    return catalogCache.getCached().getAuthority(roleName);
  }

  /** Fails unless {@code role} may open a session now. {@link #closeSession} must follow it. */
  public synchronized void openSession(SqlRole role) {
    getAuthority(role.name()).checkDatabasePrivilege(Privilege.CONNECT);
    int sessionCount = sessionCountsByRoleId.getOrDefault(role.id(), 0);
    if (!role.isAdministrator()
        && role.connectionLimit() >= 0
        && sessionCount >= role.connectionLimit()) {
      throw new TermflowException(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many connections for "
              + role.getKey()
              + ": the limit is "
              + role.connectionLimit()
              + " per frontend");
    }
    sessionCountsByRoleId.put(role.id(), sessionCount + 1);
  }

  public synchronized void closeSession(SqlRole role) {
    sessionCountsByRoleId.computeIfPresent(role.id(), (_, count) -> count == 1 ? null : count - 1);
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
