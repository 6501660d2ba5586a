package io.termflow.protocol.read;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.client.CoordinatorClient;
import io.termflow.protocol.message.CatalogMessage.EpochLease;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.RenewEpochLease;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Learns committed epochs and the catalog version linearizably, mostly without a request. While
 * reads are frequent, it holds an {@link EpochLease} on the views that were read recently. Only
 * {@link #findEpochs} may be called from other threads than the loop's.
 */
public final class LeasedEpochs {
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final long RATE_INTERVAL_MILLIS = 1000;

  /** A view that was not read for between one and two of these intervals is no longer watched. */
  private static final long SWEEP_INTERVAL_MILLIS = 5000;

  /** What readers may use until {@code expiryMillis}; immutable. */
  private record Grants(long expiryMillis, long catalogVersion, Map<Long, Grant> views) {}

  private record Grant(ViewEpoch epoch, AtomicBoolean wasRead) {}

  private static final Grants NO_GRANTS = new Grants(Long.MIN_VALUE, EpochLease.REVOKED, Map.of());

  private final EventLoop loop;
  private final CoordinatorClient coordinator;
  private final EpochClient epochClient;
  private final int minReadsPerSecond;
  private final LongAdder readCount = new LongAdder();

  /** By view id, whether the view was read since the last sweep. */
  private final Map<Long, AtomicBoolean> watchedViews = new LinkedHashMap<>();

  private final Set<Long> addedViewIds = new LinkedHashSet<>();
  private volatile Grants grants = NO_GRANTS;
  private boolean isRenewing;
  private long countStartMillis;

  /** The lease is held while there are at least {@code minReadsPerSecond} reads. */
  public LeasedEpochs(
      EventLoop loop,
      CoordinatorClient coordinator,
      EpochClient epochClient,
      int minReadsPerSecond) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.epochClient = epochClient;
    this.minReadsPerSecond = minReadsPerSecond;
    countStartMillis = loop.getMonotonicMillis();
  }

  /**
   * Returns the latest committed epochs, or null if the caller must use {@link #fetchEpochs}. The
   * result lists no workers, and of a view's state it reliably tells only whether it is suspended.
   */
  public @Nullable Epochs findEpochs(List<Long> viewIds) {
    readCount.increment();
    Grants current = grants;
    if (current.catalogVersion() == EpochLease.REVOKED
        || loop.getMonotonicMillis() >= current.expiryMillis()) {
      return null;
    }
    List<ViewEpoch> epochs = new ArrayList<>(viewIds.size());
    for (Long viewId : viewIds) {
      Grant grant = current.views().get(viewId);
      if (grant == null) {
        return null;
      }
      if (!grant.wasRead().get()) {
        grant.wasRead().set(true);
      }
      epochs.add(grant.epoch());
    }
    return new Epochs(current.catalogVersion(), epochs, List.of());
  }

  /** Asks the leader, and adds the views to the lease. */
  public CompletableFuture<Epochs> fetchEpochs(List<Long> viewIds) {
    if (!isRenewing) {
      if (readCount.sum() >= minReadsPerSecond
          && loop.getMonotonicMillis() < countStartMillis + RATE_INTERVAL_MILLIS) {
        isRenewing = true;
        restartCount();
        renewLease(0, List.of());
      } else if (loop.getMonotonicMillis() >= countStartMillis + RATE_INTERVAL_MILLIS) {
        restartCount();
      }
    }
    if (isRenewing) {
      for (Long viewId : viewIds) {
        if (!watchedViews.containsKey(viewId)) {
          addedViewIds.add(viewId);
        }
        watchedViews.computeIfAbsent(viewId, _ -> new AtomicBoolean()).set(true);
      }
    }
    return epochClient.getEpochs(viewIds);
  }

  private void restartCount() {
    readCount.reset();
    countStartMillis = loop.getMonotonicMillis();
  }

  private void renewLease(long token, List<Long> removedViewIds) {
    long expiryMillis = loop.getMonotonicMillis() + EpochLease.DURATION_MILLIS;
    RenewEpochLease request = new RenewEpochLease(token, List.copyOf(addedViewIds), removedViewIds);
    addedViewIds.clear();
    loop.observe(
        coordinator.call(request, TIMEOUT_MILLIS),
        lease -> handleResponse(lease, expiryMillis),
        _ -> dropLease());
  }

  private void handleResponse(EpochLease lease, long expiryMillis) {
    epochClient.recordEpochs(lease.grantedViews(), lease.workers());
    Map<Long, Grant> views = new HashMap<>(lease.isNew() ? Map.of() : grants.views());
    if (lease.isNew()) {
      addedViewIds.addAll(watchedViews.keySet());
    }
    lease.revokedViewIds().forEach(views::remove);
    for (ViewEpoch view : lease.grantedViews()) {
      views.put(view.viewId(), new Grant(view, requireNonNull(watchedViews.get(view.viewId()))));
    }
    List<Long> removedViewIds = List.of();
    long elapsedMillis = loop.getMonotonicMillis() - countStartMillis;
    if (elapsedMillis >= SWEEP_INTERVAL_MILLIS) {
      if (readCount.sum() * 1000 < minReadsPerSecond * elapsedMillis / 2) {
        releaseLease(lease.token());
        return;
      }
      restartCount();
      removedViewIds =
          watchedViews.entrySet().stream()
              .filter(view -> !view.getValue().get())
              .map(Map.Entry::getKey)
              .toList();
      for (Long viewId : removedViewIds) {
        watchedViews.remove(viewId);
        addedViewIds.remove(viewId);
        views.remove(viewId);
      }
      watchedViews.values().forEach(wasRead -> wasRead.set(false));
    }
    // The next request confirms the revocations, so readers must see them first.
    grants = new Grants(expiryMillis, lease.catalogVersion(), views);
    renewLease(lease.token(), removedViewIds);
  }

  /** Removes all views from the lease, so that no commit waits for its expiry. */
  private void releaseLease(long token) {
    List<Long> viewIds = List.copyOf(watchedViews.keySet());
    dropLease();
    coordinator.call(new RenewEpochLease(token, List.of(), viewIds), TIMEOUT_MILLIS);
  }

  private void dropLease() {
    grants = NO_GRANTS;
    watchedViews.clear();
    addedViewIds.clear();
    isRenewing = false;
    restartCount();
  }
}
