package io.termflow.protocol.model;

import io.termflow.core.schema.StoredName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The grants of the objects of {@code kind} that {@code owner} creates.
 *
 * @param schema null for the grants that replace the initial ones everywhere; otherwise they are
 *     added to those in this schema
 */
@StoredName("DefaultPrivileges")
public record DefaultPrivileges(
    String owner, @Nullable String schema, ObjectKind kind, List<Grant> grants)
    implements AccessEntry {
  @Override
  public String getKey() {
    return "default privileges on "
        + kind.getDisplayName()
        + "s of role \""
        + owner.replace("\"", "\"\"")
        + (schema == null ? "\"" : "\" in schema \"" + schema + "\"");
  }

  @Override
  public List<String> listRoleNames() {
    return new Acl(owner, grants).listRoleNames();
  }
}
