package io.termflow.frontend.security;

import org.jspecify.annotations.Nullable;

/** Decides who may connect to a frontend. Thread-safe. */
public final class AccessControl {
  private final @Nullable ClientSecurity security;

  public AccessControl(@Nullable ClientSecurity security) {
    this.security = security;
  }

  /** Returns null if the frontend has no credentials, and so listens only on loopback. */
  public @Nullable ClientSecurity getSecurity() {
    return security;
  }

  /** Returns the verifier that {@code roleName} must match, or null if it needs no password. */
  public @Nullable ScramVerifier findVerifier(String roleName) {
    if (security == null) {
      return null;
    }
    return roleName.equals("termflow")
        ? security.initialVerifier()
        : security.initialVerifier().deriveUnmatchable(roleName);
  }

  /**
   * Returns whether {@code password} belongs to a role that may read. It can block, so call it
   * outside event loops.
   */
  public boolean checkPassword(String roleName, String password) {
    ScramVerifier verifier = findVerifier(roleName);
    return verifier == null || verifier.matchesPassword(password);
  }
}
