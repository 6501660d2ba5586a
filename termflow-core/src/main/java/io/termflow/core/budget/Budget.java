package io.termflow.core.budget;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The memory or the disk space of one node. Every consumer holds a {@link Reservation} and grows it
 * before it allocates. It is thread-safe.
 */
public final class Budget {
  /** A consumer that can release memory or disk space on demand, such as a cache. */
  public interface Reclaimer {
    /**
     * Releases up to about {@code byteCount} bytes from its reservations. It runs on the thread of
     * the reservation that did not fit, and must not call {@link Reservation#tryReserveBytes}.
     */
    void reclaimBytes(long byteCount);
  }

  private final String description;
  private final SqlState exhaustionState;
  private final long capacityBytes;
  private final List<Reclaimer> reclaimers = new CopyOnWriteArrayList<>();
  private final SortedMap<String, Long> usedBytesByConsumer = new TreeMap<>();
  private long usedBytes;

  private Budget(String description, SqlState exhaustionState, long capacityBytes) {
    this.description = description;
    this.exhaustionState = exhaustionState;
    this.capacityBytes = capacityBytes;
  }

  /** {@code nodeName} appears in error messages, as in "the memory budget of worker-3". */
  public static Budget createMemoryBudget(String nodeName, long capacityBytes) {
    return new Budget("the memory budget of " + nodeName, SqlState.OUT_OF_MEMORY, capacityBytes);
  }

  public static Budget createDiskBudget(String nodeName, long capacityBytes) {
    return new Budget("the disk budget of " + nodeName, SqlState.DISK_FULL, capacityBytes);
  }

  /** {@code consumer} is one of a few constant names, such as "standbys"; it labels a metric. */
  public Reservation createReservation(String consumer) {
    return new Reservation(this, consumer);
  }

  /** Reclaimers run in the order of these calls, until the reservation that needs them fits. */
  public void addReclaimer(Reclaimer reclaimer) {
    reclaimers.add(reclaimer);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  public synchronized long getUsedBytes(String consumer) {
    return usedBytesByConsumer.getOrDefault(consumer, 0L);
  }

  /** Negative if {@link Reservation#setReservedBytes} has exceeded the capacity. */
  public synchronized long getAvailableBytes() {
    return capacityBytes - usedBytes;
  }

  public synchronized SortedMap<String, Long> getUsedBytesByConsumer() {
    return new TreeMap<>(usedBytesByConsumer);
  }

  /** Runs reclaimers until {@code byteCount} bytes are available, and returns whether they are. */
  public boolean ensureAvailableBytes(long byteCount) {
    for (Reclaimer reclaimer : reclaimers) {
      long availableBytes = getAvailableBytes();
      if (byteCount <= availableBytes || byteCount > capacityBytes) {
        break;
      }
      reclaimer.reclaimBytes(byteCount - availableBytes);
    }
    return byteCount <= getAvailableBytes();
  }

  synchronized void addUsedBytes(String consumer, long byteCount) {
    usedBytes += byteCount;
    usedBytesByConsumer.merge(consumer, byteCount, Long::sum);
  }

  TermflowException createExhaustionError(String consumer, long byteCount) {
    return new TermflowException(
        exhaustionState,
        "%s cannot provide %d more bytes for %s: %d of its %d MiB are in use"
            .formatted(
                description, byteCount, consumer, getUsedBytes() >> 20, capacityBytes >> 20));
  }
}
