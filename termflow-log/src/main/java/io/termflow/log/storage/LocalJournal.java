package io.termflow.log.storage;

import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The consensus group of a single server: a write-ahead journal with group commit. The entries that
 * arrive during one sync share the next one.
 */
public final class LocalJournal implements ConsensusGroup {
  private static final long TERM = 1;
  private static final int MAX_GROUP_BYTES = 8 << 20;
  private static final long IDLE_MARK_DELAY_MILLIS = 200;
  private static final long BACKLOG_POLL_MILLIS = 5;

  private record PendingEntry(byte[] bytes, CompletableFuture<Done> result) {}

  private final NodeEnvironment environment;
  private final EventLoop loop;
  private final StateMachine stateMachine;
  private final long snapshotIntervalBytes;
  private final JournalFiles files;
  private final DiskQueue appendQueue;
  private final DiskQueue snapshotQueue;
  private final Deque<PendingEntry> pending = new ArrayDeque<>();
  private EventLoop.@Nullable Timer idleTimer;
  private volatile long appliedIndex;
  private long bytesSinceSnapshot;
  private boolean isWriting;
  private boolean isSnapshotRunning;

  public LocalJournal(
      NodeEnvironment environment,
      EventLoop loop,
      StateMachine stateMachine,
      long snapshotIntervalBytes) {
    this.environment = environment;
    this.loop = loop;
    this.stateMachine = stateMachine;
    this.snapshotIntervalBytes = snapshotIntervalBytes;
    files = new JournalFiles(environment.getDisk());
    appendQueue = new DiskQueue(loop, environment::halt);
    snapshotQueue = new DiskQueue(loop, environment::halt);
    haltOnFailure(loop.runBlocking(files::recoverEntries).thenCompose(this::replayEntries));
  }

  /** Returns whether {@code disk} holds the journal of a single server. */
  public static boolean hasJournal(Disk disk) {
    return !disk.listFiles(JournalFiles.DIRECTORY).isEmpty();
  }

  /** Deletes the files of a journal that is not in use, which blocks. */
  public static void deleteJournal(Disk disk) {
    disk.listFiles(JournalFiles.DIRECTORY)
        .forEach(name -> disk.deleteFile(JournalFiles.DIRECTORY + "/" + name));
    disk.syncDirectory(JournalFiles.DIRECTORY);
  }

  @Override
  public CompletableFuture<?> appendEntry(long term, byte[] entry) {
    PendingEntry pendingEntry = new PendingEntry(entry, new CompletableFuture<>());
    pending.add(pendingEntry);
    if (!isWriting) {
      writeGroup();
    }
    return pendingEntry.result();
  }

  @Override
  public EntryPosition getAppliedPosition() {
    return new EntryPosition(TERM, appliedIndex);
  }

  @Override
  public boolean isRecovering() {
    return false;
  }

  @Override
  public CompletableFuture<?> confirmLeadership(long term) {
    return CompletableFuture.completedFuture(Message.DONE);
  }

  private CompletableFuture<?> replayEntries(JournalFiles.Recovered recovered) {
    appliedIndex = recovered.snapshotIndex();
    byte[] snapshot = recovered.snapshot();
    CompletableFuture<?> restored =
        snapshot == null
            ? CompletableFuture.completedFuture(Message.DONE)
            : stateMachine.restoreSnapshot(appliedIndex, snapshot);
    for (JournalFiles.FrameRange range : recovered.ranges()) {
      restored =
          restored
              .thenCompose(_ -> awaitBacklog(new CompletableFuture<>()))
              .thenCompose(_ -> loop.runBlocking(() -> files.readEntries(range)))
              .thenAccept(entries -> entries.forEach(this::applyEntry));
    }
    return restored.thenRun(() -> stateMachine.handleLeadership(TERM));
  }

  /** Completes and returns {@code result} once the state machine accepts further entries. */
  private CompletableFuture<Done> awaitBacklog(CompletableFuture<Done> result) {
    if (stateMachine.isBacklogFull()) {
      loop.schedule(
          BACKLOG_POLL_MILLIS,
          () -> {
            var _ = awaitBacklog(result);
          });
    } else {
      result.complete(Message.DONE);
    }
    return result;
  }

  private void applyEntry(byte[] entry) {
    bytesSinceSnapshot += entry.length + Frame.HEADER_BYTES;
    long index = appliedIndex + 1;
    appliedIndex = index;
    stateMachine.applyEntry(index, entry);
  }

  private void writeGroup() {
    isWriting = true;
    if (idleTimer != null) {
      idleTimer.cancel();
      idleTimer = null;
    }
    List<PendingEntry> group = new ArrayList<>();
    List<byte[]> entries = new ArrayList<>();
    for (long byteCount = 0; !pending.isEmpty() && byteCount < MAX_GROUP_BYTES; ) {
      group.add(pending.remove());
      entries.add(group.getLast().bytes());
      byteCount += entries.getLast().length;
    }
    boolean isSnapshotDue =
        !entries.isEmpty() && !isSnapshotRunning && bytesSinceSnapshot >= snapshotIntervalBytes;
    CompletableFuture<?> written = appendQueue.submitOperation(() -> files.appendEntries(entries));
    haltOnFailure(
        written.thenRun(
            () -> {
              for (PendingEntry entry : group) {
                applyEntry(entry.bytes());
                entry.result().complete(Message.DONE);
              }
              if (isSnapshotDue) {
                startSnapshot();
              }
              isWriting = false;
              if (!pending.isEmpty()) {
                writeGroup();
              } else if (!group.isEmpty()) {
                // Syncs the empty frame that lets recovery tell damage from a torn write.
                idleTimer = loop.schedule(IDLE_MARK_DELAY_MILLIS, this::writeGroup);
              }
            }));
  }

  private void startSnapshot() {
    isSnapshotRunning = true;
    bytesSinceSnapshot = 0;
    long index = appliedIndex;
    CompletableFuture<?> nextFile = appendQueue.submitOperation(files::startNextFile);
    haltOnFailure(
        stateMachine
            .takeSnapshot()
            .thenCombine(nextFile, (snapshot, _) -> snapshot)
            .thenCompose(
                snapshot ->
                    snapshotQueue.submitOperation(() -> files.saveSnapshot(index, snapshot)))
            .thenRun(() -> isSnapshotRunning = false));
  }

  private void haltOnFailure(CompletableFuture<?> future) {
    loop.observe(future, _ -> {}, environment::halt);
  }
}
