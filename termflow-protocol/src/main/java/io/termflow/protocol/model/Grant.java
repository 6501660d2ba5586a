package io.termflow.protocol.model;

/**
 * The privileges that one role has given to another. Both are identified by name.
 *
 * @param privileges a mask of {@link Privilege}
 * @param grantOptions those of {@code privileges} that {@code grantee} may grant
 */
public record Grant(String grantee, String grantor, int privileges, int grantOptions) {
  /** The grantee that stands for all roles. No role has this name. */
  public static final String PUBLIC = "";
}
