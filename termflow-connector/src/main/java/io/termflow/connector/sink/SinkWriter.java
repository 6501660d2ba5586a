package io.termflow.connector.sink;

import org.jspecify.annotations.Nullable;

/** A connection to a sink's target, for one thread. */
public interface SinkWriter extends AutoCloseable {
  /**
   * Where some changes belong.
   *
   * @param epoch as clients see it
   * @param offset unique in the sink, and the same whenever these changes are written again
   * @param index the number of earlier parts of the epoch
   */
  record Origin(long epoch, long commitMicros, boolean isSnapshot, long offset, int index) {}

  /** While a sink catches up, a transaction takes further whole epochs for this long. */
  long BATCH_MILLIS = 100;

  /**
   * Returns whether the target stores the progress. Otherwise a writer starts at the progress that
   * the coordinators have, and can repeat changes.
   */
  boolean storesProgress();

  /** Returns the progress of the last committed transaction, or null if there is none. */
  @Nullable String readProgress();

  /** Adds changes to the open transaction, or to a new one. */
  void writeChanges(RowChanges changes, Origin origin);

  /** Follows the changes of an epoch, which can be none. The snapshot counts as an epoch. */
  default void finishEpoch(Origin origin) {}

  /**
   * Commits the changes since the last commit, if there are any, atomically with {@code progress}.
   */
  void commitProgress(String progress);

  /**
   * Returns whether to commit after the call for {@code origin}, although more changes are waiting.
   * The next writer can start after any commit, also within an epoch.
   */
  default boolean isCommitDue(Origin origin, boolean isEpochEnd, long openMillis) {
    return isEpochEnd && openMillis >= BATCH_MILLIS;
  }

  /** Called every few seconds between transactions. Fails if the target is down or was replaced. */
  void checkTarget();

  /**
   * Follows {@link #checkTarget} once the target has a whole epoch. Stops the sink if the target's
   * rows differ from the delivered ones. That can take several calls, unless {@code isResumed}.
   */
  default void verifyContents(boolean isResumed) {}

  /** Does not commit. Can wait some seconds for the abort of the open transaction. */
  @Override
  void close();
}
