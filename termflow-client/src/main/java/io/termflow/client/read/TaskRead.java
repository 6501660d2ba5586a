package io.termflow.client.read;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.protocol.message.ReadMessage.CloseCursor;
import io.termflow.protocol.message.ReadMessage.ReadNextPage;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.ReadMessage.ReadResultOrWhole;
import io.termflow.protocol.message.ReadMessage.ResultPage;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads one task's rows at one epoch from whichever worker returns all of them first.
 *
 * <p>A round tries the owner, the holders of the newest chunks, and then the view's other workers.
 * The next worker is tried at once after an error, and in parallel if it does not answer a ping. A
 * worker that is merely busy keeps the read, because the next one would have to load a checkpoint.
 * Every attempt that is no longer needed is canceled on its worker. Between rounds the list of live
 * workers is refreshed. Pages of different workers are never combined, because their row orders can
 * differ.
 */
final class TaskRead {
  /** After this much silence the worker is pinged. */
  private static final long PING_DELAY_MILLIS = 50;

  /** A worker that has answered a ping is pinged again after this much further silence. */
  private static final long PING_INTERVAL_MILLIS = 100;

  /** A bulk read avoids a worker that has this many pages to send that nobody needs any more. */
  private static final int MAX_ABANDONED_PAGE_COUNT = 4;

  private static final long PAGE_TIMEOUT_MILLIS = 60_000;
  private static final long MIN_ROUND_DELAY_MILLIS = 10;
  private static final long MAX_ROUND_DELAY_MILLIS = 250;

  /** The read from one worker. */
  private static final class Attempt {
    final String nodeId;
    final Connection connection;
    final List<Batch> batches = new ArrayList<>();
    long reservedBytes;
    boolean isWhole;
    @Nullable CompletableFuture<ResultPage> page;

    Attempt(String nodeId, Connection connection) {
      this.nodeId = nodeId;
      this.connection = connection;
    }
  }

  private final EventLoop loop;
  private final EpochClient epochClient;
  private final WorkerProbes probes;
  private final Map<String, Integer> abandonedPageCounts;
  private final Function<WorkerEndpoint, Connection> connector;
  private final ViewReader.ViewRead read;
  private final int taskIndex;
  private final int maxWholeValueCount;
  private final MemoryAccount memory;
  private final long deadlineMillis;
  private final CompletableFuture<ViewReader.TaskRows> result = new CompletableFuture<>();
  private final List<Attempt> activeAttempts = new ArrayList<>(2);
  private final List<String> triedNodeIds = new ArrayList<>(2);

  /** Workers that can load the epoch of a replaced view; null until they are needed. */
  private @Nullable List<String> substituteIds;

  private EventLoop.@Nullable Timer hedgeTimer;
  private long hedgeGeneration;
  private boolean isBetweenRounds;
  private long roundDelayMillis = MIN_ROUND_DELAY_MILLIS;
  private String lastError = "none of its workers is alive";

  TaskRead(
      ViewReader reader,
      ViewReader.ViewRead read,
      int taskIndex,
      int maxWholeValueCount,
      MemoryAccount memory) {
    this.loop = reader.loop;
    this.epochClient = reader.epochClient;
    this.connector = reader.connector;
    this.probes = reader.probes;
    this.abandonedPageCounts = reader.abandonedPageCounts;
    this.maxWholeValueCount = maxWholeValueCount;
    this.read = read;
    this.taskIndex = taskIndex;
    this.memory = memory;
    this.deadlineMillis = loop.getMonotonicMillis() + read.retryMillis();
  }

  CompletableFuture<ViewReader.TaskRows> start() {
    loop.observe(result, _ -> abandonAttempts(), _ -> abandonAttempts());
    tryNextWorker();
    return result;
  }

  private void abandonAttempts() {
    cancelHedge();
    List.copyOf(activeAttempts).forEach(this::discardAttempt);
  }

  private void tryNextWorker() {
    if (result.isDone() || isBetweenRounds) {
      return;
    }
    cancelHedge();
    WorkerEndpoint worker = findUntriedWorker();
    if (worker == null) {
      finishRound();
      return;
    }
    triedNodeIds.add(worker.nodeId());
    Attempt attempt = new Attempt(worker.nodeId(), connector.apply(worker));
    activeAttempts.add(attempt);
    ReadResult request = ViewReader.createRequest(read, taskIndex, memory.acquirePageCredit());
    requestPage(
        attempt,
        maxWholeValueCount == 0 ? request : new ReadResultOrWhole(request, maxWholeValueCount));
  }

  private @Nullable WorkerEndpoint findUntriedWorker() {
    WorkerEndpoint owner = findIfUntried(read.epoch().owners().get(taskIndex));
    if (owner != null) {
      return owner;
    }
    List<String> holderIds = read.epoch().checkpoints().get(taskIndex).ranges().getLast().holders();
    // The first holder that runs no task of the view has the standby, if there is one.
    Set<String> nodeIds = new LinkedHashSet<>(holderIds);
    nodeIds.removeAll(read.epoch().owners());
    nodeIds.addAll(holderIds);
    nodeIds.addAll(EpochClient.getWorkerIds(read.epoch()));
    CommittedEpoch latestEpoch = epochClient.findLatestEpoch(read.viewId());
    if (latestEpoch != null) {
      nodeIds.addAll(EpochClient.getWorkerIds(latestEpoch));
    }
    if (substituteIds != null) {
      nodeIds.addAll(substituteIds);
    }
    return nodeIds.stream()
        .map(this::findIfUntried)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable WorkerEndpoint findIfUntried(String nodeId) {
    WorkerEndpoint worker =
        triedNodeIds.contains(nodeId) ? null : epochClient.findLiveWorker(nodeId);
    if (worker != null
        && read.isBulk()
        && abandonedPageCounts.getOrDefault(nodeId, 0) >= MAX_ABANDONED_PAGE_COUNT) {
      lastError = "worker " + nodeId + " is still sending the pages of earlier reads";
      return null;
    }
    return worker;
  }

  private void requestPage(Attempt attempt, Request<ResultPage> request) {
    scheduleProbe(attempt, probes.isSilent(attempt.nodeId) ? 0 : PING_DELAY_MILLIS);
    CompletableFuture<ResultPage> response = attempt.connection.call(request, PAGE_TIMEOUT_MILLIS);
    attempt.page = response;
    loop.observe(
        response, page -> handlePage(attempt, page), failure -> handleFailure(attempt, failure));
  }

  private void handlePage(Attempt attempt, ResultPage page) {
    attempt.page = null;
    attempt.isWhole |= page.isWhole();
    if (page.requiredBytes() > 0) {
      memory.recordRefusedPage(page.requiredBytes());
      result.completeExceptionally(
          new TermflowException(SqlState.OUT_OF_MEMORY, "the page exceeds its credit"));
    } else if (!result.isDone()) {
      try {
        for (Batch batch : page.batches()) {
          long byteCount = batch.estimateBytes();
          memory.reserveBytes(byteCount);
          attempt.batches.add(batch);
          attempt.reservedBytes += byteCount;
        }
      } catch (TermflowException outOfMemory) {
        result.completeExceptionally(outOfMemory);
      }
    }
    if (page.cursorId() == 0) {
      activeAttempts.remove(attempt);
      result.complete(new ViewReader.TaskRows(attempt.batches, attempt.isWhole));
    } else if (result.isDone()) {
      attempt.connection.send(new CloseCursor(page.cursorId()));
    } else {
      requestPage(attempt, new ReadNextPage(page.cursorId(), memory.acquirePageCredit()));
    }
  }

  private void handleFailure(Attempt attempt, TermflowException failure) {
    if (result.isDone()) {
      return;
    }
    discardAttempt(attempt);
    if (isCausedByQuery(failure.getSqlState())) {
      result.completeExceptionally(failure);
    } else if (failure.getSqlState() == SqlState.DATA_CORRUPTED && activeAttempts.isEmpty()) {
      // That worker has asked all holders. A new transaction succeeds once the view is rebuilt.
      failRead(failure.getMessage());
    } else {
      lastError = "worker " + attempt.nodeId + ": " + failure.getMessage();
      if (activeAttempts.isEmpty()) {
        tryNextWorker();
      } else {
        scheduleProbe(activeAttempts.getLast(), 0);
      }
    }
  }

  /** Returns whether every worker would report the same error. */
  private static boolean isCausedByQuery(SqlState state) {
    String code = state.getCode();
    return code.startsWith("2")
        || code.startsWith("0A")
        || code.startsWith("42")
        || code.startsWith("54");
  }

  private void discardAttempt(Attempt attempt) {
    activeAttempts.remove(attempt);
    attempt.batches.clear();
    memory.reserveBytes(-attempt.reservedBytes);
    if (attempt.page != null) {
      attempt.connection.cancelCall(attempt.page);
    }
    if (read.isBulk() && attempt.page != null) {
      abandonedPageCounts.merge(attempt.nodeId, 1, Integer::sum);
      var _ =
          attempt.page.whenComplete(
              (_, _) -> abandonedPageCounts.merge(attempt.nodeId, -1, Integer::sum));
    }
  }

  private void scheduleProbe(Attempt attempt, long delayMillis) {
    cancelHedge();
    long generation = hedgeGeneration;
    hedgeTimer =
        loop.schedule(
            delayMillis,
            () ->
                loop.observe(
                    probes.probeWorker(attempt.nodeId, attempt.connection),
                    isResponsive -> handleProbe(attempt, generation, isResponsive),
                    _ -> {}));
  }

  private void handleProbe(Attempt attempt, long generation, boolean isResponsive) {
    if (generation != hedgeGeneration) {
      return;
    }
    if (isResponsive) {
      scheduleProbe(attempt, PING_INTERVAL_MILLIS);
    } else {
      hedgeTimer = loop.schedule(0, this::tryNextWorker);
    }
  }

  private void cancelHedge() {
    hedgeGeneration++;
    if (hedgeTimer != null) {
      hedgeTimer.cancel();
      hedgeTimer = null;
    }
  }

  private void finishRound() {
    if (loop.getMonotonicMillis() >= deadlineMillis
        && activeAttempts.stream()
            .allMatch(attempt -> epochClient.findLiveWorker(attempt.nodeId) == null)) {
      failRead(lastError);
      return;
    }
    isBetweenRounds = true;
    loop.schedule(
        roundDelayMillis,
        () ->
            loop.observe(
                epochClient.getEpochs(List.of(read.viewId())),
                epochs -> startRound(EpochClient.findView(epochs, read.viewId()) == null),
                _ -> startRound(false)));
    roundDelayMillis = Math.min(2 * roundDelayMillis, MAX_ROUND_DELAY_MILLIS);
  }

  private void failRead(@Nullable String cause) {
    result.completeExceptionally(
        new TermflowException(
            SqlState.SERIALIZATION_FAILURE,
            "the requested epoch of materialized view \""
                + read.viewName()
                + "\" is not available: "
                + cause));
  }

  /** A replaced view has no latest epoch, and a drain may have moved its chunks to any worker. */
  private void findSubstitutes() {
    loop.observe(
        epochClient.findHolders(read.viewId(), read.epoch().checkpoints().get(taskIndex)),
        workers -> {
          substituteIds =
              workers.stream()
                  .map(WorkerEndpoint::nodeId)
                  .filter(nodeId -> !triedNodeIds.contains(nodeId))
                  .limit(Checkpoint.COPY_COUNT)
                  .toList();
          startRound(false);
        },
        _ -> startRound(false));
  }

  private void startRound(boolean isViewDropped) {
    if (isViewDropped && substituteIds == null) {
      findSubstitutes();
      return;
    }
    if (isViewDropped) {
      result.completeExceptionally(
          new TermflowException(
              SqlState.UNDEFINED_TABLE,
              "materialized view \"" + read.viewName() + "\" was dropped"));
    }
    isBetweenRounds = false;
    triedNodeIds.clear();
    activeAttempts.forEach(attempt -> triedNodeIds.add(attempt.nodeId));
    tryNextWorker();
  }
}
