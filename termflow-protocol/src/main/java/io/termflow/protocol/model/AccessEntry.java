package io.termflow.protocol.model;

import java.util.List;

/** One entry of the {@link AccessCatalog}. */
public sealed interface AccessEntry permits SqlRole, Schema, DatabaseAccess, DefaultPrivileges {
  /** Returns the description of the entry in messages, which no other entry has. */
  String getKey();

  /** Returns the names of the roles that must exist while this entry does. */
  List<String> listRoleNames();
}
