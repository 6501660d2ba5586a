package io.termflow.frontend.privilege;

import io.termflow.protocol.model.AccessCatalog;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The ids of roles and schemas. They are random, so that a transaction's need no mapping at its
 * commit.
 */
public final class ObjectIds {
  /** Above the ids that earlier releases gave to roles. */
  private static final long MIN_ID = 1L << 24;

  /** An id, with an offset, is also an OID. */
  private static final long MAX_ID = 1L << 30;

  private ObjectIds() {}

  public static long drawId() {
    return ThreadLocalRandom.current().nextLong(MIN_ID, MAX_ID);
  }

  /** Returns an id that no role or schema of {@code access} has. */
  public static long drawUnusedId(AccessCatalog access) {
    long id = drawId();
    return access.listRoles().stream().anyMatch(role -> role.id() == id)
            || access.listSchemas().stream().anyMatch(schema -> schema.id() == id)
        ? drawUnusedId(access)
        : id;
  }
}
