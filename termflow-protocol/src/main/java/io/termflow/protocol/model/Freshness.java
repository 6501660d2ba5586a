package io.termflow.protocol.model;

/**
 * The staleness that the readers of a view and of its dependents accept, and the scheduling that
 * follows from it. A quarter of it is the epoch interval and another the commit, so that a view
 * stays within half without a fault. The other half is for the timeout of a silent member and the
 * reset.
 *
 * @param millis the least that the {@code freshness} option of any of these views needs, or 0 if
 *     none has one
 * @param includesDefault whether one of them has no option, so that the view is scheduled at least
 *     as well as by default
 */
public record Freshness(long millis, boolean includesDefault) {
  public static final long MIN_MILLIS = 500;
  public static final long MAX_MILLIS = 86_400_000;
  public static final Freshness DEFAULT = new Freshness(0, true);

  /**
   * A longer interval would save only 4% of the default's fixed cost, and hold back retention,
   * chunk collection and the time of a restarted cluster.
   */
  private static final long MAX_EPOCH_INTERVAL_MILLIS = 8000;

  /** Up to this freshness, the restore of even a small task on cold code can exceed its share. */
  private static final long MAX_FULLY_PREPARED_MILLIS = 2000;

  /** What a dependent reserves for its own commit, which follows those of its inputs. */
  private static final long LEVEL_MILLIS = 100;

  /** The freshness that has the default's standbys and share of a worker. */
  private static final long NEUTRAL_MILLIS = 4000;

  /** Keeps a view with a long freshness from starving in an overload. */
  private static final double MAX_COST_WEIGHT = 8;

  /** {@code optionMillis} is 0 for a view without the option. */
  public static Freshness fromOption(long optionMillis) {
    return new Freshness(optionMillis, optionMillis == 0);
  }

  /** Returns the freshness that the view needs of its input views. */
  public Freshness deriveForInputs() {
    return millis == 0
        ? this
        : new Freshness(
            Math.max(MIN_MILLIS - LEVEL_MILLIS, millis - LEVEL_MILLIS), includesDefault);
  }

  /** Returns the freshness that satisfies the readers of both. */
  public Freshness combineWith(Freshness other) {
    return new Freshness(
        millis == 0 || other.millis == 0
            ? Math.max(millis, other.millis)
            : Math.min(millis, other.millis),
        includesDefault || other.includesDefault);
  }

  public long getEpochIntervalMillis(long defaultMillis) {
    if (millis == 0) {
      return defaultMillis;
    }
    long intervalMillis = Math.min(millis / 4, MAX_EPOCH_INTERVAL_MILLIS);
    return includesDefault ? Math.min(intervalMillis, defaultMillis) : intervalMillis;
  }

  /**
   * Returns for how long a healthy view can have no epoch; 0 if it has the default's interval or
   * less.
   */
  public long getPauseMillis() {
    return getEpochIntervalMillis(0);
  }

  /**
   * Returns for how long the view waits for a silent worker; never longer than {@code
   * defaultMillis}.
   */
  public long getSilenceTimeoutMillis(long defaultMillis) {
    return millis == 0 ? defaultMillis : Math.min(millis / 4, defaultMillis);
  }

  /**
   * Returns the size from which a task has a standby. A {@code defaultBytes} of {@link
   * Long#MAX_VALUE} turns them off.
   */
  public long getStandbyThresholdBytes(long defaultBytes) {
    if (millis == 0 || defaultBytes == Long.MAX_VALUE) {
      return defaultBytes;
    }
    return millis <= MAX_FULLY_PREPARED_MILLIS ? 0 : (long) (defaultBytes * getRelativeFreshness());
  }

  /**
   * Returns the factor by which a worker multiplies the processing time of the view's task, when it
   * runs the task with the lowest first.
   */
  public double getCostWeight() {
    return millis == 0 ? 1 : Math.min(getRelativeFreshness(), MAX_COST_WEIGHT);
  }

  private double getRelativeFreshness() {
    return (double) (includesDefault ? Math.min(millis, NEUTRAL_MILLIS) : millis) / NEUTRAL_MILLIS;
  }
}
