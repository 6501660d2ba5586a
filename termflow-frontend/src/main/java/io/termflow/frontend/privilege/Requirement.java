package io.termflow.frontend.privilege;

import io.termflow.protocol.model.Privilege;

/**
 * A property of the role {@code roleName} that has allowed a statement.
 *
 * @param objectName the role or schema that {@code kind} refers to; otherwise empty
 */
public record Requirement(String roleName, Kind kind, String objectName) {
  /** The text follows "no longer". */
  public enum Kind {
    ADMINISTRATOR("is an administrator"),
    CREATE_ROLES("has CREATEROLE"),
    ROLE_PRIVILEGES("has the privileges of role \"%s\""),
    MEMBERSHIP("is a member of role \"%s\""),
    ADMIN_OPTION("has the admin option of role \"%s\""),
    SCHEMA_USAGE("has USAGE on schema \"%s\""),
    SCHEMA_CREATE("has CREATE on schema \"%s\""),
    DATABASE_CREATE("has CREATE on the database");

    private final String text;

    Kind(String text) {
      this.text = text;
    }
  }

  /** A schema that was renamed or dropped since is left to the checks of the catalog. */
  public boolean isMetBy(Authority authority) {
    return switch (kind) {
      case ADMINISTRATOR -> authority.isAdministrator();
      case CREATE_ROLES -> authority.canCreateRoles();
      case ROLE_PRIVILEGES -> authority.hasPrivilegesOf(objectName);
      case MEMBERSHIP -> authority.isMemberOf(objectName);
      case ADMIN_OPTION -> authority.hasAdminOption(objectName);
      case SCHEMA_USAGE -> !authority.lacksSchemaPrivilege(objectName, Privilege.USAGE);
      case SCHEMA_CREATE -> !authority.lacksSchemaPrivilege(objectName, Privilege.CREATE);
      case DATABASE_CREATE -> authority.hasDatabasePrivilege(Privilege.CREATE);
    };
  }

  public void check(Authority authority) {
    if (!isMetBy(authority)) {
      throw authority.createDenial(
          "to commit this transaction", "no longer " + kind.text.formatted(objectName));
    }
  }
}
