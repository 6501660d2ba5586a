package io.termflow.frontend.cluster;

import io.termflow.protocol.model.Relation;

/** The ids of relations that a transaction has created and not yet committed. */
public final class ProvisionalIds {
  public static final long FIRST_ID = 1L << 30;

  private ProvisionalIds() {}

  public static boolean isProvisional(Relation relation) {
    return isProvisional(relation.id());
  }

  public static boolean isProvisional(long relationId) {
    return relationId >= FIRST_ID;
  }
}
