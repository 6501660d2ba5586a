package io.termflow.protocol.model;

import io.termflow.core.schema.StoredName;
import java.util.List;

/** The privileges on the only database. */
@StoredName("DatabaseAccess")
public record DatabaseAccess(Acl acl) implements AccessEntry {
  public static final DatabaseAccess INITIAL = new DatabaseAccess(Acl.INITIAL);

  @Override
  public String getKey() {
    return "database \"termflow\"";
  }

  @Override
  public List<String> listRoleNames() {
    return acl.listRoleNames();
  }
}
