package io.termflow.consensus;

import io.termflow.core.TermflowException;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes Ratis's callbacks to the node's state machine on its event loop, in log order, and takes
 * snapshots without holding up later entries.
 */
final class RatisStateMachine extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisStateMachine.class);
  private static final int MAX_QUEUED_BYTES = 32 << 20;
  private static final long BACKLOG_CHECK_MILLIS = 10;

  /** Counted per entry, so that small entries also lead to a snapshot. */
  private static final int ENTRY_OVERHEAD_BYTES = 2048;

  /** What the group learns; all but the last five methods are called on the loop. */
  interface Listener {
    void handleEntryApplied(long term);

    /** {@code position} is an entry of Ratis's own, such as the first one of a term. */
    void handleLeaderReady(LogPosition position);

    void handleRoleChange();

    /** Called under Ratis's lock: may the entry being submitted go into the current term? */
    boolean isSubmissionCurrent();

    /** Precedes the application of an entry, and so its acknowledgement by a leader. */
    void handleEntryCommitted(LogPosition position);

    void handleFailure(Throwable failure);

    void handleShutdown();

    /** Returns null once the group has committed an entry, or if it began empty. */
    @Nullable GroupSeed getSeed();
  }

  private final EventLoop loop;
  private final ConsensusGroup.StateMachine target;
  private final Listener listener;
  private final RaftLogFiles logFiles;
  private final long snapshotIntervalBytes;
  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final Semaphore queueCapacity;

  /** Ratis repeats the entries up to this one after it is restarted in a running node. */
  private volatile LogPosition appliedEntry;

  private volatile boolean isClosed;
  private volatile boolean mayHaveSnapshot = true;

  // Confined to the loop.
  private final Queue<Runnable> orderedActions = new ArrayDeque<>();
  private boolean isRestoring;
  private boolean isBacklogCheckScheduled;
  private boolean isTakingSnapshot;
  private long bytesSinceSnapshot;
  private long snapshotBytes;
  private long previousSnapshotIndex = -1;

  RatisStateMachine(
      EventLoop loop,
      ConsensusGroup.StateMachine target,
      Listener listener,
      RaftLogFiles logFiles,
      long snapshotIntervalBytes,
      long memoryBytes,
      LogPosition appliedEntry) {
    this.appliedEntry = appliedEntry;
    this.loop = loop;
    this.target = target;
    this.listener = listener;
    this.logFiles = logFiles;
    this.snapshotIntervalBytes = snapshotIntervalBytes;
    queueCapacity =
        new Semaphore(
            Math.clamp(
                memoryBytes / 32,
                ConsensusGroup.MAX_ENTRY_BYTES + ENTRY_OVERHEAD_BYTES,
                MAX_QUEUED_BYTES));
  }

  /** Returns the last entry that the node's state machine contains. */
  LogPosition getAppliedEntry() {
    return appliedEntry;
  }

  /** Completes with the last applied entry, after the callbacks that preceded the detachment. */
  CompletableFuture<LogPosition> awaitCallbacks() {
    CompletableFuture<LogPosition> result = new CompletableFuture<>();
    addOrderedAction(() -> result.complete(appliedEntry));
    return result;
  }

  /** Discards further callbacks, so that Ratis can stop even if the loop has stopped. */
  void detachFromLoop() {
    isClosed = true;
    queueCapacity.release(MAX_QUEUED_BYTES);
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    GroupSeed seed = listener.getSeed();
    if (seed != null && storage.getLatestSnapshot() == null) {
      raftStorage
          .getMetadataFile()
          .persist(RaftStorageMetadata.valueOf(seed.position.term(), null));
      logFiles.syncVote();
      SnapshotFiles.writeSnapshot(storage, seed.position, seed.state);
    }
    SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
    mayHaveSnapshot = snapshot != null;
    loadSnapshot(snapshot);
  }

  /**
   * Ratis calls this for every append, and the storage lists its directory while it has no
   * snapshot.
   */
  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return mayHaveSnapshot ? storage.getLatestSnapshot() : null;
  }

  /** Precedes the installation of the leader's snapshot. */
  @Override
  public void pause() {
    mayHaveSnapshot = true;
    getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING);
    getLifeCycle().compareAndTransition(LifeCycle.State.PAUSING, LifeCycle.State.PAUSED);
  }

  @Override
  public void reinitialize() throws IOException {
    loadSnapshot(storage.loadLatestSnapshot());
  }

  @Override
  public SimpleStateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public TransactionContext preAppendTransaction(TransactionContext transaction)
      throws IOException {
    if (!listener.isSubmissionCurrent()) {
      throw new StateMachineException("the entry belongs to an earlier leader term", false);
    }
    return transaction;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto logEntry = transaction.getLogEntry();
    LogPosition position = new LogPosition(logEntry.getTerm(), logEntry.getIndex());
    byte[] entry = logEntry.getStateMachineLogEntry().getLogData().toByteArray();
    listener.handleEntryCommitted(position);
    int weight = entry.length + ENTRY_OVERHEAD_BYTES;
    if (!isClosed) {
      queueCapacity.acquireUninterruptibly(weight);
    }
    runInOrder(
        () -> {
          queueCapacity.release(weight);
          if (appliedEntry.isAtLeast(position)) {
            return;
          }
          target.applyEntry(position.index(), entry);
          appliedEntry = position;
          bytesSinceSnapshot += weight;
          listener.handleEntryApplied(position.term());
          takeSnapshotIfDue();
        });
    updateLastAppliedTermIndex(position.term(), position.index());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /** Ratis awaits this on its writer thread whenever it syncs entries. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      logFiles.syncDirectoryIfChanged();
      return CompletableFuture.completedFuture(null);
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  /** Reports an entry of Ratis's own; each leader's first entry is one. */
  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    super.notifyTermIndexUpdated(term, index);
    runInOrder(
        () -> {
          appliedEntry = appliedEntry.selectLater(new LogPosition(term, index));
          listener.handleLeaderReady(new LogPosition(term, index));
        });
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    runInOrder(listener::handleRoleChange);
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    listener.handleFailure(cause);
  }

  @Override
  public void notifyServerShutdown(RoleInfoProto roleInfo, boolean isWholeServer) {
    listener.handleShutdown();
  }

  private void loadSnapshot(@Nullable SingleFileSnapshotInfo snapshot) throws IOException {
    getLifeCycle().transition(LifeCycle.State.STARTING);
    if (snapshot != null) {
      byte[] state = SnapshotFiles.readSnapshot(snapshot);
      setLastAppliedTermIndex(snapshot.getTermIndex());
      runInOrder(() -> restoreTarget(LogPosition.fromTermIndex(snapshot.getTermIndex()), state));
    }
    getLifeCycle().transition(LifeCycle.State.RUNNING);
  }

  private void restoreTarget(LogPosition position, byte[] state) {
    if (appliedEntry.isAtLeast(position)) {
      previousSnapshotIndex = position.index();
      return;
    }
    isRestoring = true;
    target
        .restoreSnapshot(position.index(), state)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                listener.handleFailure(failure);
                return;
              }
              appliedEntry = position;
              bytesSinceSnapshot = 0;
              previousSnapshotIndex = position.index();
              isRestoring = false;
              runOrderedActions();
            },
            loop);
  }

  private void takeSnapshotIfDue() {
    if (isTakingSnapshot
        || bytesSinceSnapshot < Math.max(snapshotIntervalBytes, 2 * snapshotBytes)) {
      return;
    }
    isTakingSnapshot = true;
    bytesSinceSnapshot = 0;
    LogPosition position = appliedEntry;
    // One interval of entries stays in the log, so that a slightly late follower needs no snapshot.
    long purgeIndex = previousSnapshotIndex;
    target
        .takeSnapshot()
        .thenCompose(state -> loop.runBlocking(() -> saveSnapshot(position, state, purgeIndex)))
        .whenComplete(
            (byteCount, failure) -> {
              isTakingSnapshot = false;
              if (failure != null) {
                LOGGER.warn(
                    "cannot save the snapshot at index {}: {}",
                    position.index(),
                    TermflowException.from(failure).getMessage());
              } else {
                snapshotBytes = byteCount;
                previousSnapshotIndex = Math.max(previousSnapshotIndex, position.index());
              }
            });
  }

  private int saveSnapshot(LogPosition position, byte[] state, long purgeIndex) throws IOException {
    if (isClosed) {
      throw new IOException("the Raft server has stopped");
    }
    SnapshotFiles.writeSnapshot(storage, position, state);
    mayHaveSnapshot = true;
    if (purgeIndex >= 0) {
      getServer().join().getDivision(getGroupId()).getRaftLog().purge(purgeIndex);
    }
    return state.length;
  }

  private void runInOrder(Runnable action) {
    if (!isClosed) {
      addOrderedAction(action);
    }
  }

  private void addOrderedAction(Runnable action) {
    loop.execute(
        () -> {
          orderedActions.add(action);
          runOrderedActions();
        });
  }

  private void runOrderedActions() {
    try {
      while (!isRestoring && !orderedActions.isEmpty()) {
        if (target.isBacklogFull()) {
          scheduleBacklogCheck();
          return;
        }
        orderedActions.remove().run();
      }
    } catch (RuntimeException failure) {
      isRestoring = true;
      listener.handleFailure(failure);
    }
  }

  private void scheduleBacklogCheck() {
    if (!isBacklogCheckScheduled) {
      isBacklogCheckScheduled = true;
      loop.schedule(
          BACKLOG_CHECK_MILLIS,
          () -> {
            isBacklogCheckScheduled = false;
            runOrderedActions();
          });
    }
  }
}
