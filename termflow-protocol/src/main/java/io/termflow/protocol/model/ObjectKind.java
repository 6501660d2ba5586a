package io.termflow.protocol.model;

import java.util.List;
import java.util.Locale;

/** The kinds of objects that have an {@link Acl}. Views have the privileges of tables. */
public enum ObjectKind {
  TABLE,
  SCHEMA,
  DATABASE,
  FUNCTION;

  /** Returns the mask of ALL PRIVILEGES. */
  public int getAllPrivileges() {
    return switch (this) {
      case TABLE ->
          Privilege.createMask(
              Privilege.INSERT,
              Privilege.SELECT,
              Privilege.UPDATE,
              Privilege.DELETE,
              Privilege.TRUNCATE,
              Privilege.REFERENCES,
              Privilege.TRIGGER);
      case SCHEMA -> Privilege.createMask(Privilege.USAGE, Privilege.CREATE);
      case FUNCTION -> Privilege.EXECUTE.getMask();
      case DATABASE ->
          Privilege.createMask(Privilege.CREATE, Privilege.TEMPORARY, Privilege.CONNECT);
    };
  }

  /** Returns the grants of an object on which no GRANT or REVOKE has run. */
  public List<Grant> listInitialGrants(String owner) {
    Grant ownerGrant = new Grant(owner, owner, getAllPrivileges(), 0);
    int publicMask =
        switch (this) {
          case TABLE, SCHEMA -> 0;
          case DATABASE -> Privilege.createMask(Privilege.TEMPORARY, Privilege.CONNECT);
          case FUNCTION -> Privilege.EXECUTE.getMask();
        };
    return publicMask == 0
        ? List.of(ownerGrant)
        : List.of(new Grant(Grant.PUBLIC, owner, publicMask, 0), ownerGrant);
  }

  public String getDisplayName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
