package io.termflow.worker.checkpoint;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.protocol.message.CheckpointMessage.StoreChunks;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stores one epoch's chunks in enough failure domains. This worker is the first choice, but its
 * disk is bypassed like any holder if it is slow.
 */
final class DeltaUpload {
  private static final long MAX_REQUEST_BYTES = 4 << 20;

  private final EventLoop loop;
  private final HolderSet holders;
  private final WorkerEndpoint self;
  private final List<StoreChunks> requests = new ArrayList<>();
  private final boolean isBulk;
  private final Runnable onStored;
  private final Consumer<TermflowException> onFailure;
  private final Set<WorkerEndpoint> storedWorkers = new LinkedHashSet<>();
  private final Set<String> storedDomains = new HashSet<>();
  private final Set<WorkerEndpoint> pendingWorkers = new LinkedHashSet<>();
  private final Set<WorkerEndpoint> bypassedWorkers = new HashSet<>();
  private final Set<WorkerEndpoint> failedWorkers = new HashSet<>();

  /** The candidates whose last answer was that they lack the disk space. */
  private final Set<WorkerEndpoint> fullWorkers = new HashSet<>();

  private EventLoop.@Nullable Timer timer;
  private long startMillis;
  private long bypassMillis;
  private long waitedMillis;
  private boolean hasSilentHolder;
  private boolean isCancelled;

  DeltaUpload(
      EventLoop loop,
      HolderSet holders,
      WorkerEndpoint self,
      StoreChunks delta,
      boolean isBulk,
      Runnable onStored,
      Consumer<TermflowException> onFailure) {
    this.loop = loop;
    this.holders = holders;
    this.self = self;
    this.isBulk = isBulk;
    this.onStored = onStored;
    this.onFailure = onFailure;
    List<StateDelta.Chunk> chunks = delta.chunks();
    for (int first = 0, end = 0; first < chunks.size(); first = end) {
      for (long byteCount = 0; end < chunks.size() && byteCount < MAX_REQUEST_BYTES; end++) {
        byteCount += chunks.get(end).bytes().length;
      }
      requests.add(
          new StoreChunks(
              delta.writer(), delta.firstSequence() + first, chunks.subList(first, end)));
    }
  }

  void start() {
    if (requests.isEmpty()) {
      return;
    }
    startMillis = loop.getMonotonicMillis();
    if (!holders.isSlow(self)) {
      storeLocally();
    }
    sendCopies();
  }

  private void storeLocally() {
    if (!storedWorkers.contains(self) && pendingWorkers.add(self)) {
      loop.observe(
          storeOn(self, 0),
          _ -> handleStored(self),
          failure -> {
            if (failure.getSqlState() != SqlState.QUERY_CANCELED) {
              onFailure.accept(failure);
            }
            pendingWorkers.remove(self);
          });
    }
  }

  /** A task cannot repair or restore its chain while its disk hangs, so it must move. */
  private void checkLocalCopy() {
    if (pendingWorkers.contains(self)) {
      onFailure.accept(
          new TermflowException(
              SqlState.IO_ERROR,
              "the disk of worker "
                  + self.nodeId()
                  + " did not answer for "
                  + WorkerTiming.LOCAL_STORE_TIMEOUT.getMillis()
                  + " ms"));
    }
  }

  boolean isStored() {
    return requests.isEmpty() || storedDomains.size() > getRequiredRemoteCount();
  }

  /**
   * In a cluster of three domains a holder has no substitute. A domain that stays silent then
   * counts as down, so that it cannot stop the view; the repair adds the third copy when it
   * returns.
   */
  private int getRequiredRemoteCount() {
    boolean hasSubstitute = holders.getCandidates().size() > holders.getRemoteCopyCount();
    return !hasSubstitute
            && (hasSilentHolder || waitedMillis >= holders.getSilentDomainTimeoutMillis())
        ? Math.min(1, holders.getRemoteCopyCount())
        : holders.getRemoteCopyCount();
  }

  Set<WorkerEndpoint> getStoredWorkers() {
    return storedWorkers;
  }

  void cancel() {
    if (isStored() && pendingWorkers.contains(self)) {
      loop.schedule(WorkerTiming.LOCAL_STORE_TIMEOUT.getMillis(), this::checkLocalCopy);
    }
    isCancelled = true;
    if (timer != null) {
      timer.cancel();
    }
  }

  /** Sends to further candidates until enough copies are stored or are expected soon. */
  void sendCopies() {
    if (isCancelled || isStored()) {
      return;
    }
    Set<String> expectedDomains = new HashSet<>(storedDomains);

    for (WorkerEndpoint worker : pendingWorkers) {
      if (!bypassedWorkers.contains(worker)) {
        expectedDomains.add(getDomain(worker));
      }
    }
    while (expectedDomains.size() - 1 < holders.getRemoteCopyCount()) {
      WorkerEndpoint target =
          holders.selectTarget(
              worker ->
                  pendingWorkers.contains(worker)
                      || failedWorkers.contains(worker)
                      || expectedDomains.contains(getDomain(worker)));
      if (target == null) {
        storeLocally();
        break;
      }
      pendingWorkers.add(target);
      expectedDomains.add(getDomain(target));
      loop.observe(
          storeOn(target, 0),
          _ -> handleStored(target),
          failure -> {
            if (failure.getSqlState() == SqlState.DISK_FULL) {
              fullWorkers.add(target);
            }
            pendingWorkers.remove(target);
            bypassedWorkers.remove(target);
            failedWorkers.add(target);
            sendCopies();
          });
    }
    if (timer == null
        && (storedWorkers.contains(self)
            || storedWorkers.size() >= Math.max(1, holders.getRemoteCopyCount()))) {
      if (bypassMillis == 0) {
        // Measuring against the finished copies keeps a general slowdown from multiplying the
        // writes.
        bypassMillis =
            WorkerTiming.HOLDER_BYPASS.getMillis() + loop.getMonotonicMillis() - startMillis;
      }
      timer = loop.schedule(bypassMillis, this::bypassSlowHolders);
    }
  }

  /** Candidates share the task's host only in a cluster of one host, where each is a domain. */
  private String getDomain(WorkerEndpoint worker) {
    return worker != self && worker.hostId().equals(self.hostId())
        ? "worker " + worker.nodeId()
        : worker.hostId();
  }

  private void bypassSlowHolders() {
    timer = null;
    pendingWorkers.forEach(holders::markSlow);
    bypassedWorkers.addAll(pendingWorkers);
    failedWorkers.clear();
    waitedMillis += bypassMillis;
    checkDiskSpace();
    continueUpload();
  }

  /** Waiting is futile if the candidates that have disk space are too few. */
  private void checkDiskSpace() {
    List<String> fullIds =
        holders.getCandidates().stream()
            .filter(fullWorkers::contains)
            .map(WorkerEndpoint::nodeId)
            .toList();
    if (!fullIds.isEmpty()
        && waitedMillis >= WorkerTiming.SILENT_DOMAIN_TIMEOUT.getMillis()
        && holders.getCandidates().size() - fullIds.size() < getRequiredRemoteCount()) {
      onFailure.accept(
          new TermflowException(
              SqlState.DISK_FULL,
              "the disks of the workers " + fullIds + " have no space for its copies"));
    }
  }

  private void handleStored(WorkerEndpoint worker) {
    pendingWorkers.remove(worker);
    fullWorkers.remove(worker);
    storedWorkers.add(worker);
    storedDomains.add(getDomain(worker));
    continueUpload();
  }

  private void continueUpload() {
    hasSilentHolder |= pendingWorkers.stream().anyMatch(holders::isKnownSilent);
    sendCopies();
    if (!isCancelled && isStored()) {
      onStored.run();
    }
  }

  private CompletableFuture<Message.Done> storeOn(WorkerEndpoint worker, int requestIndex) {
    CompletableFuture<Message.Done> response =
        holders.callHolder(worker, requests.get(requestIndex), isBulk);
    if (requestIndex + 1 == requests.size()) {
      return response;
    }
    return response.thenCompose(
        _ ->
            isCancelled
                ? CompletableFuture.failedFuture(
                    new TermflowException(SqlState.QUERY_CANCELED, "upload cancelled"))
                : storeOn(worker, requestIndex + 1));
  }
}
