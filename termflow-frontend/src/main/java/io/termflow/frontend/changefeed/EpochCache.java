package io.termflow.frontend.changefeed;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogCache;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.metrics.MetricSet;
import io.termflow.protocol.message.ChangeMessage.AwaitNextEpoch;
import io.termflow.protocol.message.ChangeMessage.EpochSteps;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.Relation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The epochs that the subscribers of a frontend are waiting for, are sending, or have just sent.
 * Thread-safe.
 *
 * <p>The first subscriber that needs an epoch starts its read on another thread, and all others
 * wait for the same result. There are no queues: a subscriber holds one epoch at most, and one that
 * has fallen behind the cache causes another read. If subscribers hold too much of the frontend's
 * memory, those that have been sending for the longest time are disconnected.
 */
public final class EpochCache {
  private static final String CONSUMER = "subscriptions";
  private static final long ENTRY_BYTES = 2048;

  /** An epoch that no subscriber holds is kept for this long, in this fraction of the budget. */
  private static final long MAX_IDLE_MILLIS = 10_000;

  private static final int IDLE_BUDGET_DIVISOR = 16;

  /** Subscribers may hold this fraction, and one epoch of any size, even if memory is free. */
  private static final int HELD_BUDGET_DIVISOR = 4;

  /** No subscriber is disconnected while all of them together hold less than this fraction. */
  private static final int PROTECTED_BUDGET_DIVISOR = 8;

  /**
   * A subscriber is slow when it has been sending one epoch, or part of a snapshot, for this long.
   */
  private static final long SLOW_SEND_MILLIS = 1000;

  private static final int MAX_READ_ATTEMPT_COUNT = 3;

  /**
   * From this many concurrent snapshots of a view on, reading all of its rows once costs less than
   * a filtered scan for each.
   */
  private static final int MIN_SHARED_SNAPSHOT_COUNT = 16;

  /**
   * {@code mergedEpoch} is the end of a snapshot or of a step of several epochs, and otherwise 0.
   */
  private record StepKey(long viewId, long fromEpoch, long mergedEpoch) {}

  private final class Entry {
    final StepKey key;
    final PacedResult<Optional<EpochChanges>> result = new PacedResult<>();
    final Cancellation readCancellation = new Cancellation();
    final Reservation memory = budget.createReservation(CONSUMER);

    // Guarded by the cache.
    int holderCount;
    boolean hasChanges;
    long idleStartMillis;
    long idleBytes;

    Entry(StepKey key) {
      this.key = key;
    }
  }

  /** The subscribers that receive the same bytes for an epoch. */
  private static final class Group {
    final AtomicInteger subscriberCount = new AtomicInteger();
  }

  private final ClusterGateway cluster;
  private final CatalogCache catalogCache;
  private final MemoryPool memoryPool;
  private final Budget budget;
  private final Map<AwaitNextEpoch, CompletableFuture<EpochSteps>> mergedStepRequests =
      new ConcurrentHashMap<>();
  private final LongAdder readCount = new LongAdder();

  // Guarded by this.
  private final Map<StepKey, Entry> entries = new HashMap<>();
  private final SequencedSet<Entry> idleEntries = new LinkedHashSet<>();
  private final Set<Subscriber> subscribers = new HashSet<>();
  private final Map<Long, Integer> subscriberCountsByViewId = new HashMap<>();
  private final Map<Long, Integer> snapshotCountsByViewId = new HashMap<>();
  private final Map<Object, Group> groups = new HashMap<>();
  private long idleBytes;
  private long disconnectedCount;

  public EpochCache(
      ClusterGateway cluster, CatalogCache catalogCache, MemoryPool memoryPool, Budget budget) {
    this.cluster = cluster;
    this.catalogCache = catalogCache;
    this.memoryPool = memoryPool;
    this.budget = budget;
    budget.addReclaimer(this::reclaimBytes);
  }

  /**
   * Subscribers of {@code view} with an equal {@code outputKey} must encode each epoch alike.
   * {@code terminator} ends the subscriber's session with the given reason, and must not block.
   */
  public synchronized Subscriber addSubscriber(
      Relation.View view, Object outputKey, Consumer<String> terminator) {
    Subscriber subscriber = new Subscriber(view, List.of(view.id(), outputKey), terminator);
    subscribers.add(subscriber);
    subscriberCountsByViewId.merge(view.id(), 1, Integer::sum);
    return subscriber;
  }

  /** One subscription's use of the cache. Only its own thread calls it. */
  public final class Subscriber implements AutoCloseable {
    private final Relation.View view;
    private final Object groupKey;
    private final Group group;
    private final Consumer<String> terminator;
    private final Reservation privateMemory = budget.createReservation(CONSUMER);
    private boolean hasPrivateRows;
    private boolean isInSnapshot;

    /** Guarded by the cache. */
    private @Nullable Entry heldEntry;

    /** {@link Long#MAX_VALUE} unless the subscriber holds rows. */
    private volatile long sendStartMillis = Long.MAX_VALUE;

    private Subscriber(Relation.View view, Object groupKey, Consumer<String> terminator) {
      this.view = view;
      this.groupKey = groupKey;
      this.terminator = terminator;
      group = groups.computeIfAbsent(groupKey, _ -> new Group());
      group.subscriberCount.incrementAndGet();
    }

    /** Returns a key for {@link EpochChanges#findEncoding}; null if no other subscriber has it. */
    public @Nullable Object findGroupKey() {
      return group.subscriberCount.get() > 1 ? group : null;
    }

    /**
     * Asks for a step that may span several epochs, together with all subscribers at that epoch.
     */
    public EpochSteps awaitMergedStep(long fromEpoch, Cancellation cancellation) {
      AwaitNextEpoch request = new AwaitNextEpoch(view.id(), fromEpoch, /* mergesEpochs= */ true);
      CompletableFuture<EpochSteps> steps =
          mergedStepRequests.computeIfAbsent(request, cluster::startCoordinatorCall);
      var _ = steps.whenComplete((_, _) -> mergedStepRequests.remove(request, steps));
      try {
        return cancellation.awaitInStream(steps);
      } finally {
        if (steps.isDone()) {
          mergedStepRequests.remove(request, steps);
        }
      }
    }

    /**
     * Returns the changes of the epoch after {@code fromEpoch}, and holds them until {@link
     * #releaseRows}. Returns null if there is none for a few seconds, or no worker can serve it
     * now. In both cases the cached catalog is then at least as recent as the epoch.
     */
    public @Nullable EpochChanges awaitNextEpoch(long fromEpoch, Cancellation cancellation) {
      return awaitEntry(new StepKey(view.id(), fromEpoch, 0), null, cancellation);
    }

    /** Like {@link #awaitNextEpoch}, for the only step of {@code steps}, which is no snapshot. */
    public @Nullable EpochChanges awaitStep(EpochSteps steps, Cancellation cancellation) {
      EpochStep step = steps.steps().getFirst();
      long fromEpoch = requireNonNull(step.from()).epoch();
      long toEpoch = step.to().epoch();
      return awaitEntry(
          new StepKey(view.id(), fromEpoch, toEpoch > fromEpoch + 1 ? toEpoch : 0),
          steps,
          cancellation);
    }

    /**
     * Like {@link #awaitStep}, for a snapshot, which {@link #finishSnapshot} ends. Returns null if
     * the subscriber has to read it by itself, because few others want one or the view is large.
     */
    public @Nullable EpochChanges awaitSharedSnapshot(EpochSteps steps, Cancellation cancellation) {
      CommittedEpoch epoch = steps.steps().getFirst().to();
      StepKey key = new StepKey(view.id(), 0, epoch.epoch());
      boolean isShared;
      synchronized (EpochCache.this) {
        isInSnapshot = true;
        isShared =
            snapshotCountsByViewId.merge(view.id(), 1, Integer::sum) >= MIN_SHARED_SNAPSHOT_COUNT
                || entries.containsKey(key);
      }
      return isShared && epoch.estimateTaskBytes(0, 1) <= getMaxIdleBytes()
          ? awaitEntry(key, steps, cancellation)
          : null;
    }

    public void finishSnapshot() {
      if (isInSnapshot) {
        isInSnapshot = false;
        synchronized (EpochCache.this) {
          decrementCount(snapshotCountsByViewId, view.id());
        }
      }
    }

    private @Nullable EpochChanges awaitEntry(
        StepKey key, @Nullable EpochSteps knownSteps, Cancellation cancellation) {
      Entry entry = holdEntry(this, key, knownSteps);
      if (entry.result.isDone()) {
        // The entry's check of the catalog can be seconds old.
        catalogCache.getCurrent(cancellation);
      }
      Optional<EpochChanges> changes = entry.result.await(cancellation);
      sendStartMillis = cluster.getMonotonicMillis();
      return changes.orElse(null);
    }

    /** Takes over the rows in {@code statementMemory} while they are sent. */
    public void holdRows(MemoryPool.Reservation statementMemory) {
      long byteCount = statementMemory.getReservedBytes();
      if (byteCount > 0) {
        hasPrivateRows = true;
        privateMemory.setReservedBytes(privateMemory.getReservedBytes() + byteCount);
        statementMemory.releaseAll();
        limitHeldBytes();
        sendStartMillis = Math.min(sendStartMillis, cluster.getMonotonicMillis());
      }
    }

    public void releaseRows() {
      sendStartMillis = Long.MAX_VALUE;
      if (hasPrivateRows) {
        hasPrivateRows = false;
        privateMemory.setReservedBytes(0);
      }
      releaseEntry(this);
    }

    @Override
    public void close() {
      finishSnapshot();
      releaseRows();
      removeSubscriber(this);
    }
  }

  private synchronized Entry holdEntry(
      Subscriber subscriber, StepKey key, @Nullable EpochSteps knownSteps) {
    Entry entry = entries.get(key);
    if (entry == null) {
      Entry newEntry = new Entry(key);
      entries.put(key, newEntry);
      Thread.ofVirtual()
          .name("subscription-read")
          .start(() -> loadEntry(newEntry, subscriber.view, knownSteps));
      entry = newEntry;
    } else if (idleEntries.remove(entry)) {
      idleBytes -= entry.idleBytes;
    }
    entry.holderCount++;
    subscriber.heldEntry = entry;
    return entry;
  }

  private synchronized void releaseEntry(Subscriber subscriber) {
    Entry entry = subscriber.heldEntry;
    subscriber.heldEntry = null;
    if (entry == null || --entry.holderCount > 0) {
      return;
    }
    if (!entry.hasChanges) {
      entry.readCancellation.requestCancel();
      removeEntry(entry);
      return;
    }
    entry.idleStartMillis = cluster.getMonotonicMillis();
    entry.idleBytes = entry.memory.getReservedBytes();
    idleEntries.add(entry);
    idleBytes += entry.idleBytes;
    while (!idleEntries.isEmpty()
        && (idleBytes > getMaxIdleBytes()
            || idleEntries.getFirst().idleStartMillis < entry.idleStartMillis - MAX_IDLE_MILLIS)) {
      removeEntry(idleEntries.getFirst());
    }
  }

  private synchronized void removeEntry(Entry entry) {
    entries.remove(entry.key, entry);
    if (idleEntries.remove(entry)) {
      idleBytes -= entry.idleBytes;
    }
    entry.memory.close();
  }

  private synchronized void removeSubscriber(Subscriber subscriber) {
    subscribers.remove(subscriber);
    if (subscriber.group.subscriberCount.decrementAndGet() == 0) {
      groups.remove(subscriber.groupKey);
    }
    long viewId = subscriber.view.id();
    if (decrementCount(subscriberCountsByViewId, viewId) == 0) {
      idleEntries.stream()
          .filter(entry -> entry.key.viewId() == viewId)
          .toList()
          .forEach(this::removeEntry);
    }
  }

  private static int decrementCount(Map<Long, Integer> counts, long viewId) {
    return Objects.requireNonNullElse(
        counts.computeIfPresent(viewId, (_, count) -> count == 1 ? null : count - 1), 0);
  }

  private long getMaxIdleBytes() {
    return budget.getCapacityBytes() / IDLE_BUDGET_DIVISOR;
  }

  /** Runs on a thread of its own, so that no subscriber's cancellation ends it for the others. */
  private void loadEntry(Entry entry, Relation.View view, @Nullable EpochSteps knownSteps) {
    try {
      EpochSteps steps =
          knownSteps != null
              ? knownSteps
              : cluster.callCoordinator(
                  new AwaitNextEpoch(view.id(), entry.key.fromEpoch()), entry.readCancellation);
      EpochChanges changes = steps.steps().isEmpty() ? null : readChanges(entry, view, steps);
      catalogCache.getCurrent(entry.readCancellation);
      synchronized (this) {
        entry.hasChanges = changes != null;
        if (changes == null) {
          removeEntry(entry);
        }
      }
      entry.result.complete(Optional.ofNullable(changes));
    } catch (RuntimeException | Error failure) {
      removeEntry(entry);
      entry.result.fail(failure);
    }
  }

  /** If other subscribers hold the memory, the read is repeated once they count as slow. */
  private @Nullable EpochChanges readChanges(Entry entry, Relation.View view, EpochSteps steps) {
    EpochStep step = steps.steps().getFirst();
    for (int attemptCount = 1; ; attemptCount++) {
      readCount.increment();
      entry.memory.setReservedBytes(0);
      limitHeldBytes();
      try (MemoryPool.Reservation memory = memoryPool.createReservation()) {
        StepReader reader =
            new StepReader(cluster, entry.readCancellation, memory, view, step, steps.workers());
        List<Batch> batches =
            step.from() == null
                ? reader.readSnapshot(getMaxIdleBytes())
                : reader.readChanges(entry.memory);
        memory.releaseAll();
        entry.memory.setReservedBytes(ENTRY_BYTES);
        return batches == null ? null : new EpochChanges(step, batches, entry.memory);
      } catch (TermflowException failure) {
        if (failure.getSqlState() != SqlState.OUT_OF_MEMORY
            || attemptCount == MAX_READ_ATTEMPT_COUNT
            || !exceedsProtectedShare()) {
          throw failure;
        }
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SLOW_SEND_MILLIS));
    }
  }

  private boolean exceedsProtectedShare() {
    return budget.getUsedBytes(CONSUMER) > budget.getCapacityBytes() / PROTECTED_BUDGET_DIVISOR;
  }

  private void limitHeldBytes() {
    long excessBytes =
        budget.getUsedBytes(CONSUMER) - budget.getCapacityBytes() / HELD_BUDGET_DIVISOR;
    if (excessBytes > 0) {
      synchronized (this) {
        reclaimBytes(
            excessBytes
                - entries.values().stream()
                    .mapToLong(entry -> entry.memory.getReservedBytes())
                    .max()
                    .orElse(0));
      }
    }
  }

  private synchronized void reclaimBytes(long byteCount) {
    long targetBytes = budget.getUsedBytes(CONSUMER) - byteCount;
    while (!idleEntries.isEmpty() && budget.getUsedBytes(CONSUMER) > targetBytes) {
      removeEntry(idleEntries.getFirst());
    }
    if (budget.getUsedBytes(CONSUMER) <= targetBytes || !exceedsProtectedShare()) {
      return;
    }
    long slowStartMillis = cluster.getMonotonicMillis() - SLOW_SEND_MILLIS;
    List<Map.Entry<Long, Subscriber>> slowSubscribers =
        subscribers.stream()
            .map(subscriber -> Map.entry(subscriber.sendStartMillis, subscriber))
            .filter(candidate -> candidate.getKey() <= slowStartMillis)
            .sorted(Map.Entry.comparingByKey())
            .toList();
    for (Map.Entry<Long, Subscriber> slow : slowSubscribers) {
      if (budget.getUsedBytes(CONSUMER) <= targetBytes || !exceedsProtectedShare()) {
        return;
      }
      disconnectSubscriber(slow.getValue());
    }
  }

  /** Its rows become garbage as soon as its thread notices the termination. */
  private void disconnectSubscriber(Subscriber subscriber) {
    subscriber.terminator.accept(
        "terminating the subscription to materialized view \""
            + subscriber.view.name()
            + "\", because the client reads slowly and the frontend needs its memory; resume with FROM EPOCH");
    disconnectedCount++;
    subscriber.sendStartMillis = Long.MAX_VALUE;
    subscriber.privateMemory.close();
    Entry entry = subscriber.heldEntry;
    releaseEntry(subscriber);
    if (entry != null && entry.holderCount == 0) {
      removeEntry(entry);
    }
  }

  public synchronized void collectMetrics(MetricSet metrics) {
    metrics.addGauge("frontend_subscribers", "Running subscriptions.", subscribers.size());
    metrics.addCounter(
        "frontend_subscription_reads",
        "Epochs that were read from the workers for subscribers, with the shared snapshots.",
        readCount.sum());
    metrics.addCounter(
        "frontend_disconnected_subscribers",
        "Slow subscribers that were disconnected for their memory.",
        disconnectedCount);
  }
}
