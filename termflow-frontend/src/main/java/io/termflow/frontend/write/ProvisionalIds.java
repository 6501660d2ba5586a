package io.termflow.frontend.write;

import io.termflow.protocol.model.Relation;

/** The ids of tables that a transaction has created and not yet committed. */
public final class ProvisionalIds {
  public static final long FIRST_ID = 1L << 30;

  private ProvisionalIds() {}

  public static boolean isProvisional(Relation table) {
    return table.id() >= FIRST_ID;
  }
}
