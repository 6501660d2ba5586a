package io.termflow.protocol.model;

import java.util.Locale;

/** What a role may do. Each level includes the ones before it. */
public enum AccessLevel {
  READ_ONLY,
  WRITER,
  ADMINISTRATOR;

  public boolean includes(AccessLevel other) {
    return compareTo(other) >= 0;
  }

  /** Returns the name in messages and system tables, such as "read-only". */
  public String getDisplayName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
