package io.termflow.protocol.model;

import java.util.Locale;

/** What a role may do without any grant. A role in the catalog is regular or an administrator. */
public enum AccessLevel {
  REGULAR,
  /** Regular, and a member of {@link SqlRole#READ_ALL_DATA}. */
  READ_ONLY,
  /** Also a member of {@link SqlRole#WRITE_ALL_DATA}. */
  WRITER,
  ADMINISTRATOR;

  /** Returns the name in messages and system tables, such as "read-only". */
  public String getDisplayName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
