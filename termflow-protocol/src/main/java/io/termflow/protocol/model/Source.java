package io.termflow.protocol.model;

import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * An external database whose tables are replicated together. {@code options} contain no secret.
 *
 * @param id random, so it also names what the source creates in that database
 */
public record Source(long id, String name, String connector, Map<String, String> options) {
  /** No relation has an id from {@code MIN_ID} on. */
  private static final long MIN_ID = 1L << 40;

  public static long generateId(RandomGenerator random) {
    return random.nextLong(MIN_ID, Long.MAX_VALUE);
  }

  /** Returns the start of the name of each replication slot of this source. */
  public String getSlotPrefix() {
    return "termflow_" + Long.toHexString(id) + "_";
  }

  /** Returns whether a range with {@code relationId} is the number of a {@link SourceCommit}. */
  public static boolean isSourceId(long relationId) {
    return relationId >= MIN_ID;
  }
}
