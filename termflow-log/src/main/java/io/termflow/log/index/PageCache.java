package io.termflow.log.index;

import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.log.limits.LogLimits;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The memory that the pages of all tables with a primary key share. Beyond its guaranteed part, it
 * uses what the budget has free, and returns that to statements. It is thread-safe.
 */
final class PageCache {
  private static final long MAX_EVICTION_STEP_BYTES = 256 << 10;

  private final Budget budget;
  private final Reservation reservation;
  private final long guaranteedBytes;
  private final long maxBytes;

  /** Those with a node in memory. */
  private final Set<NodeStore> stores = new LinkedHashSet<>();

  private volatile long excessBytes;

  PageCache(Budget budget, LogLimits limits) {
    this.budget = budget;
    guaranteedBytes = limits.keyedTableBytes();
    maxBytes = limits.getMaxKeyedTableBytes();
    excessBytes = -guaranteedBytes;
    reservation = budget.createReservation(TableIndexes.MEMORY_CONSUMER);
    budget.addReclaimer(this::reclaimBytes);
  }

  synchronized void addStore(NodeStore store) {
    stores.add(store);
  }

  synchronized void removeStore(NodeStore store) {
    stores.remove(store);
  }

  synchronized void addResidentBytes(long byteCount) {
    long residentBytes = reservation.getReservedBytes() + byteCount;
    reservation.setReservedBytes(residentBytes);
    // The margin is for consumers that only take free memory, or cannot wait for a table's lock.
    long freeBytes = budget.getAvailableBytes() - guaranteedBytes / 2;
    excessBytes = residentBytes - Math.clamp(residentBytes + freeBytes, guaranteedBytes, maxBytes);
  }

  boolean isFull() {
    return excessBytes > 0;
  }

  boolean hasRoom(long byteCount) {
    return excessBytes + byteCount <= 0;
  }

  /**
   * Evicts pages of the tree that has most in memory, or of {@code caller} while another thread is
   * using that one. It blocks.
   */
  void evictExcess(NodeStore caller) {
    while (isFull()) {
      if (!evictFromLargest() && !caller.tryEvictNodes(getStepBytes())) {
        return;
      }
    }
  }

  private void reclaimBytes(long byteCount) {
    long targetBytes = reservation.getReservedBytes() - byteCount;
    boolean hasProgress = true;
    while (hasProgress && reservation.getReservedBytes() > Math.max(guaranteedBytes, targetBytes)) {
      hasProgress = evictFromLargest();
    }
  }

  private boolean evictFromLargest() {
    NodeStore largest = findLargestStore();
    return largest != null && largest.tryEvictNodes(getStepBytes());
  }

  private synchronized @Nullable NodeStore findLargestStore() {
    NodeStore largest = null;
    for (NodeStore store : stores) {
      if (largest == null || store.getResidentBytes() > largest.getResidentBytes()) {
        largest = store;
      }
    }
    return largest;
  }

  private long getStepBytes() {
    return Math.clamp(guaranteedBytes / 64, 1, MAX_EVICTION_STEP_BYTES);
  }
}
