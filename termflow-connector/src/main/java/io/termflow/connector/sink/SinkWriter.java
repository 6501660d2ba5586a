package io.termflow.connector.sink;

import org.jspecify.annotations.Nullable;

/** A connection to a sink's target, for one thread. */
public interface SinkWriter extends AutoCloseable {
  /**
   * Where some changes belong.
   *
   * @param epoch as clients see it
   * @param offset unique in the sink, and the same whenever these changes are written again
   */
  record Origin(long epoch, long commitMicros, boolean isSnapshot, long offset) {}

  /**
   * Returns whether the target stores the progress. Otherwise a writer starts at the progress that
   * the coordinators have, and can repeat changes.
   */
  boolean storesProgress();

  /** Returns the progress of the last committed transaction, or null if there is none. */
  @Nullable String readProgress();

  /** Adds changes to the open transaction, or to a new one. */
  void writeChanges(RowChanges changes, Origin origin);

  /**
   * Commits the changes since the last commit, if there are any, atomically with {@code progress}.
   */
  void commitProgress(String progress);

  /** Returns how long a transaction may stay open; a longer snapshot is divided. */
  long getMaxTransactionMillis();

  /** Called every few seconds between transactions. Fails if the target is down or was replaced. */
  void checkTarget();

  /** Does not block, and does not commit. */
  @Override
  void close();
}
