package io.termflow.worker.channel;

import io.termflow.worker.runtime.CreditPool;

/**
 * The credit of one exchange of a channel, in bytes. Both ends derive it from the task count.
 *
 * @param exclusiveCost what the sender may have unconsumed without a grant
 * @param maxWindowCost the most that the receiver grants for divisible batches
 */
record ChannelLimits(long exclusiveCost, long maxWindowCost) {
  private static final long MIN_EXCLUSIVE_COST = 32 << 10;
  private static final long MIN_WINDOW_COST = 1 << 20;
  private static final long EXCHANGE_WINDOW_COST = 8 << 20;

  static ChannelLimits fromTaskCount(int taskCount) {
    return new ChannelLimits(
        Math.max(MIN_EXCLUSIVE_COST, CreditPool.EXCLUSIVE_BYTES / taskCount),
        Math.max(MIN_WINDOW_COST, EXCHANGE_WINDOW_COST / taskCount));
  }
}
