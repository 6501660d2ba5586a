package io.termflow.protocol.model;

import io.termflow.core.schema.StoredName;
import java.util.List;

/** A namespace of relations. A rename keeps its {@code id}. */
@StoredName("Schema")
public record Schema(long id, String name, Acl acl) implements AccessEntry {
  public static final String PUBLIC = "public";

  /** The only schema of a new cluster. */
  public static final Schema INITIAL = new Schema(0, PUBLIC, Acl.INITIAL);

  /** The schemas of the system tables, which are not entries of the catalog. */
  public static final List<String> SYSTEM_NAMES =
      List.of("pg_catalog", "information_schema", "termflow");

  /** Returns the {@link Relation#name} of the relation {@code localName} in {@code schema}. */
  public static String qualifyName(String schema, String localName) {
    return schema.equals(PUBLIC) ? localName : schema + "." + localName;
  }

  public Schema withAcl(Acl newAcl) {
    return new Schema(id, name, newAcl);
  }

  @Override
  public String getKey() {
    return "schema \"" + name + "\"";
  }

  @Override
  public List<String> listRoleNames() {
    return acl.listRoleNames();
  }
}
