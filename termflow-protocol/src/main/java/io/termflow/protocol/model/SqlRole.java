package io.termflow.protocol.model;

/**
 * A SQL user. An {@code id} is never reused, so a session cannot pass to a new role of its name.
 */
public record SqlRole(
    long id, String name, AccessLevel level, boolean canLogin, Password password) {
  /** The only role of a new cluster. */
  public static final SqlRole INITIAL =
      new SqlRole(
          0, "termflow", AccessLevel.ADMINISTRATOR, true, new Password.CredentialsPassword());

  public boolean hasPassword() {
    return !(password instanceof Password.NoPassword);
  }
}
