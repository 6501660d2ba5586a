package io.termflow.protocol.model;

import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The last epoch of the view that a view has replaced, or whose name it has taken.
 *
 * @param firstViewId the id of the first view in the series of replacements; 0 until that view has
 *     an id
 * @param lastEpoch as clients saw it; they see it added to the successor's epochs
 */
public record Predecessor(
    long firstViewId, long lastEpoch, long timeMicros, List<PartitionRange> offsets) {
  /** A view that commits 10 epochs per second needs 31 years for one range. */
  public static final long EPOCHS_PER_RANGE = 10_000_000_000L;

  private static final long MIN_INITIAL_RANGE = 100_000;

  /** Keeps epoch numbers exact in a double, for clients that read them from JSON. */
  private static final long MAX_INITIAL_RANGE = 800_000;

  /**
   * Starts a view in the range of the views in {@code relations}. The first one gets a random
   * range, because another cluster can have used any fixed one.
   */
  public static Predecessor createInitial(Set<Long> usedRanges, RandomGenerator random) {
    long range =
        usedRanges.stream()
            .mapToLong(Long::longValue)
            .filter(viewRange -> viewRange >= MIN_INITIAL_RANGE)
            .min()
            .orElseGet(() -> random.nextLong(MIN_INITIAL_RANGE, MAX_INITIAL_RANGE));
    return new Predecessor(0, range * EPOCHS_PER_RANGE, 0, List.of());
  }

  Predecessor resolveFirstViewId(long viewId) {
    return firstViewId == 0 ? new Predecessor(viewId, lastEpoch, timeMicros, offsets) : this;
  }

  /** Returns whether a reader of {@code epoch} would see the time or an offset decrease. */
  public boolean isAheadOf(CommittedEpoch epoch) {
    return timeMicros > epoch.timeMicros()
        || offsets.stream().anyMatch(range -> range.isAheadOf(epoch.offsets()));
  }
}
