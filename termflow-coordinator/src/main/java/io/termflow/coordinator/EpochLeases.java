package io.termflow.coordinator;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.Proposer;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.message.CatalogMessage.EpochLease;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.RenewEpochLease;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The leases with which readers learn committed epochs and the catalog version without a request.
 *
 * <p>A change enters the log only after every reader that was granted what it changes has confirmed
 * the revocation, or its lease has expired. Nothing is granted while a change of it is pending. So
 * whatever any coordinator has applied is safe to reveal, and no read waits for another reader.
 */
final class EpochLeases implements Proposer.Listener {
  /** Longer than the reader assumes, because clocks run at slightly different rates. */
  static final long EXPIRY_MILLIS = EpochLease.DURATION_MILLIS * 11 / 10;

  /** A reader whose confirmations take longer on average is granted no views for a while. */
  private static final long MAX_CONFIRMATION_MILLIS = 50;

  private static final long PENALTY_MILLIS = 10_000;

  /** An expired lease is kept this long, so that its reader needs no restart after a pause. */
  private static final long RETENTION_MILLIS = 10_000;

  private final EventLoop loop;
  private final ClusterState state;
  private final Set<Lease> leases = new LinkedHashSet<>();

  /** By view id, the changes that were prepared and are not applied yet. */
  private final Map<Long, Integer> pendingCounts = new HashMap<>();

  /** Earlier leaders confirmed their leadership for each renewal before this one took over. */
  private final long earlierLeasesEndMillis;

  private final Set<Long> suspendedIds = new HashSet<>();
  private int pendingCatalogChangeCount;
  private boolean isResponseScheduled;
  private boolean isStopped;

  EpochLeases(EventLoop loop, ClusterState state) {
    this.loop = loop;
    this.state = state;
    earlierLeasesEndMillis = loop.getMonotonicMillis() + EXPIRY_MILLIS;
  }

  /** Ends all grants, because another leader changes the state from now on. */
  void stop() {
    isStopped = true;
  }

  /** The caller has confirmed the leadership after it received {@code request}. */
  CompletableFuture<EpochLease> renewLease(RenewEpochLease request) {
    long nowMillis = loop.getMonotonicMillis();
    for (Lease lease : leases) {
      if (lease.token == request.token()) {
        return lease.handleRenewal(request, nowMillis);
      }
    }
    leases.removeIf(
        lease -> lease.response == null && lease.expiryMillis + RETENTION_MILLIS < nowMillis);
    Lease lease = new Lease();
    leases.add(lease);
    return lease.handleRenewal(request, nowMillis);
  }

  @Override
  public List<CompletableFuture<?>> prepareChanges(List<Change> changes) {
    List<Long> viewIds = new ArrayList<>();
    boolean changesCatalog = false;
    for (Change change : changes) {
      Long viewId = findViewId(change);
      if (viewId != null) {
        viewIds.add(viewId);
        pendingCounts.merge(viewId, 1, Integer::sum);
      } else if (change instanceof Change.AlterCatalog) {
        changesCatalog = true;
        pendingCatalogChangeCount++;
      }
    }
    Map<Change, List<CompletableFuture<?>>> revocations = new IdentityHashMap<>();
    if (changesCatalog || !viewIds.isEmpty()) {
      CompletableFuture<?> earlierLeasesEnd = completeAt(earlierLeasesEndMillis);
      for (Change change : changes) {
        if (findViewId(change) != null || change instanceof Change.AlterCatalog) {
          revocations.put(change, new ArrayList<>(List.of(earlierLeasesEnd)));
        }
      }
      for (Lease lease : leases) {
        List<Change> invalidating = changes.stream().filter(lease::isInvalidatedBy).toList();
        CompletableFuture<?> revocation = lease.revokeGrants(viewIds, changesCatalog);
        invalidating.forEach(change -> requireNonNull(revocations.get(change)).add(revocation));
      }
    }
    return changes.stream()
        .<CompletableFuture<?>>map(
            change ->
                CompletableFuture.allOf(
                    revocations
                        .getOrDefault(change, List.of())
                        .toArray(CompletableFuture<?>[]::new)))
        .toList();
  }

  @Override
  public void handleApplied(Change change) {
    Long viewId = findViewId(change);
    if (viewId != null) {
      pendingCounts.computeIfPresent(viewId, (_, count) -> count == 1 ? null : count - 1);
      boolean hasSuspensionChanged = updateSuspension(viewId);
      for (Lease lease : leases) {
        if (hasSuspensionChanged) {
          // The grants of dependent views carry the error, for their readers' warnings.
          lease.changedIds.addAll(lease.watchedIds);
        } else if (lease.watchedIds.contains(viewId)) {
          lease.changedIds.add(viewId);
        }
      }
    } else if (change instanceof Change.AlterCatalog
        || change instanceof Change.DeclareDead
        || change instanceof Change.RegisterNode) {
      // Any view can have been dropped or resumed, or have other live workers.
      pendingCatalogChangeCount -= change instanceof Change.AlterCatalog ? 1 : 0;
      leases.forEach(lease -> lease.changedIds.addAll(lease.watchedIds));
    } else {
      return;
    }
    if (!isResponseScheduled && !leases.isEmpty()) {
      // The changes of one entry share a response.
      isResponseScheduled = true;
      loop.execute(
          () -> {
            isResponseScheduled = false;
            List.copyOf(leases).forEach(Lease::respondIfChanged);
          });
    }
  }

  /** Returns whether the view was suspended or resumed since the last call. */
  private boolean updateSuspension(long viewId) {
    ViewRecord view = state.findView(viewId);
    return view != null && ViewInputs.getReportedState(state, view) == ViewState.SUSPENDED
        ? suspendedIds.add(viewId)
        : suspendedIds.remove(viewId);
  }

  /** Returns the view whose grant {@code change} invalidates, or null. */
  private static @Nullable Long findViewId(Change change) {
    return switch (change) {
      case Change.CommitEpoch commit -> commit.viewId();
      case Change.SuspendView suspension -> suspension.viewId();
      case Change.AddHolder addition -> addition.writer().viewId();
      default -> null;
    };
  }

  private CompletableFuture<Boolean> completeAt(long timeMillis) {
    long delayMillis = timeMillis - loop.getMonotonicMillis();
    if (delayMillis <= 0) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> future = new CompletableFuture<>();
    EventLoop.Timer timer = loop.schedule(delayMillis, () -> future.complete(true));
    future.thenRun(timer::cancel);
    return future;
  }

  private long getGrantableCatalogVersion() {
    return pendingCatalogChangeCount > 0 ? EpochLease.REVOKED : state.getCatalog().getVersion();
  }

  /** One reader. A request with the latest token confirms all responses so far. */
  private final class Lease {
    private final Set<Long> watchedIds = new LinkedHashSet<>();
    private final Set<Long> grantedIds = new HashSet<>();

    /** The views that the next response grants or revokes. */
    private final Set<Long> changedIds = new LinkedHashSet<>();

    private long token = createToken();
    private boolean isNew = true;
    private long catalogVersion = EpochLease.REVOKED;
    private long renewalMillis;
    private long expiryMillis;
    private long penaltyEndMillis = Long.MIN_VALUE;
    private double confirmationMillis;
    private @Nullable CompletableFuture<EpochLease> response;
    private EventLoop.@Nullable Timer responseTimer;

    private final List<CompletableFuture<Boolean>> unsentRevocations = new ArrayList<>();
    private final Queue<CompletableFuture<Boolean>> unconfirmedRevocations = new ArrayDeque<>();

    boolean isInvalidatedBy(Change change) {
      return change instanceof Change.AlterCatalog
          ? catalogVersion != EpochLease.REVOKED
          : grantedIds.contains(findViewId(change));
    }

    CompletableFuture<EpochLease> handleRenewal(RenewEpochLease request, long nowMillis) {
      renewalMillis = nowMillis;
      CompletableFuture<EpochLease> result = response;
      if (result != null) {
        // The reader has repeated its request on another connection.
        return result;
      }
      for (Long viewId : request.removedViewIds()) {
        watchedIds.remove(viewId);
        grantedIds.remove(viewId);
        changedIds.remove(viewId);
      }
      watchedIds.addAll(request.addedViewIds());
      changedIds.addAll(request.addedViewIds());
      result = new CompletableFuture<>();
      response = result;
      responseTimer = loop.schedule(EpochLease.MAX_RESPONSE_DELAY_MILLIS, this::sendResponse);
      while (!unconfirmedRevocations.isEmpty()) {
        unconfirmedRevocations.remove().complete(true);
      }

      respondIfChanged();
      return result;
    }

    /** Completes when the reader can no longer use its grants of {@code viewIds} or the catalog. */
    CompletableFuture<?> revokeGrants(List<Long> viewIds, boolean changesCatalog) {
      boolean isAffected = changesCatalog && catalogVersion != EpochLease.REVOKED;
      for (Long viewId : viewIds) {
        if (grantedIds.contains(viewId)) {
          changedIds.add(viewId);
          isAffected = true;
        }
      }
      if (!isAffected) {
        return CompletableFuture.completedFuture(true);
      }
      // A later expiry reaches the reader only with or after the revocation.
      CompletableFuture<Boolean> revocation = completeAt(expiryMillis);
      if (!revocation.isDone()) {
        long startMillis = loop.getMonotonicMillis();
        revocation.thenRun(() -> recordConfirmation(startMillis));
        unsentRevocations.add(revocation);
      }
      sendResponse();
      return revocation;
    }

    private void recordConfirmation(long startMillis) {
      long nowMillis = loop.getMonotonicMillis();
      confirmationMillis += (nowMillis - startMillis - confirmationMillis) / 16;
      if (confirmationMillis > MAX_CONFIRMATION_MILLIS) {
        confirmationMillis = MAX_CONFIRMATION_MILLIS;
        penaltyEndMillis = nowMillis + PENALTY_MILLIS;
      }
    }

    void respondIfChanged() {
      if (isNew || !changedIds.isEmpty() || catalogVersion != getGrantableCatalogVersion()) {
        sendResponse();
      }
    }

    /** Does nothing without a waiting request. */
    private void sendResponse() {
      CompletableFuture<EpochLease> waiting = response;
      if (waiting == null || isStopped) {
        return;
      }
      response = null;
      requireNonNull(responseTimer).cancel();
      boolean isPenalized = loop.getMonotonicMillis() < penaltyEndMillis;
      List<Long> grantIds = new ArrayList<>();
      List<Long> revokedIds = new ArrayList<>();
      for (Long viewId : changedIds) {
        ViewRecord view = state.findView(viewId);
        if (view != null
            && state.getRetainedEpochs().findServedEpoch(view) != null
            && !pendingCounts.containsKey(viewId)
            // Nothing awaits a revocation without a pending change, so a penalty must not cause
            // one.
            && (!isPenalized || grantedIds.contains(viewId))) {
          grantedIds.add(viewId);
          grantIds.add(viewId);
        } else if (grantedIds.remove(viewId)) {
          revokedIds.add(viewId);
        }
      }
      changedIds.clear();
      unconfirmedRevocations.addAll(unsentRevocations);
      unsentRevocations.clear();
      token = createToken();
      catalogVersion = getGrantableCatalogVersion();
      expiryMillis = renewalMillis + EXPIRY_MILLIS;
      Epochs grants = state.getEpochs(grantIds);
      EpochLease update =
          new EpochLease(
              token, isNew, catalogVersion, revokedIds, grants.views(), grants.workers());
      isNew = false;
      waiting.complete(update);
    }

    /** Random, so that no other leader knows it, and never 0. */
    private long createToken() {
      return loop.getRandom().nextLong() | 1;
    }
  }
}
