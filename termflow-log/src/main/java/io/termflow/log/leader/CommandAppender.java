package io.termflow.log.leader;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.core.codec.RecordCodec;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogCommand.LogEntry;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.ConnectorPosition;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Appends the commands of one term in order. Those submitted in one turn of the loop, or while an
 * entry is in flight, share an entry.
 */
final class CommandAppender {
  private static final int MAX_ENTRY_BYTES = ConsensusGroup.MAX_ENTRY_BYTES / 2;
  private static final int COMMAND_OVERHEAD_BYTES = 128;

  /** A move logs a statement's record again, with its end offset and owner, and must not fail. */
  private static final int MOVE_MARGIN_BYTES = 128;

  private static final int MAX_ESTIMATED_ITEM_COUNT = 1000;

  private final EventLoop loop;
  private final ConsensusGroup group;
  private final long term;
  private final RetentionClock retentionClock;
  private List<LogCommand> commands = new ArrayList<>();
  private CompletableFuture<Done> applied = new CompletableFuture<>();
  private CompletableFuture<Done> latestApplied = CompletableFuture.completedFuture(Message.DONE);
  private int byteCount;
  private int inFlightEntryCount;
  private final Deque<Runnable> pausedAppends = new ArrayDeque<>();
  private EventLoop.@Nullable Timer pause;

  CommandAppender(EventLoop loop, ConsensusGroup group, long term, RetentionClock retentionClock) {
    this.retentionClock = retentionClock;
    this.loop = loop;
    this.group = group;
    this.term = term;
  }

  /**
   * Completes when {@code command} is applied here. After a failure it may still be applied. Throws
   * 54000, and submits nothing, if it does not fit in an entry.
   */
  CompletableFuture<Done> submitCommand(LogCommand command) {
    int commandBytes =
        COMMAND_OVERHEAD_BYTES
            + estimateBytes(command)
            + (command instanceof LogCommand.CommitStatement ? MOVE_MARGIN_BYTES : 0);
    if (commandBytes > ConsensusGroup.MAX_ENTRY_BYTES) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the write needs a log entry of "
              + commandBytes
              + " bytes, and the limit is "
              + ConsensusGroup.MAX_ENTRY_BYTES);
    }

    if (byteCount + commandBytes > MAX_ENTRY_BYTES) {
      appendEntry();
    }
    if (commands.isEmpty()) {
      loop.schedule(0, this::appendIfIdle);
    }
    commands.add(command);
    byteCount += commandBytes;
    latestApplied = applied;
    return applied;
  }

  /** Completes when every command submitted so far is applied here. */
  CompletableFuture<Done> awaitCommands() {
    return latestApplied;
  }

  /** Holds new entries back, in order, for {@code durationMillis} from now. */
  void pauseEntries(long durationMillis) {
    if (pause != null) {
      pause.cancel();
    }
    pause =
        loop.schedule(
            durationMillis,
            () -> {
              pause = null;
              while (!pausedAppends.isEmpty()) {
                pausedAppends.remove().run();
              }
            });
  }

  private static int estimateBytes(LogCommand command) {
    if (command instanceof LogCommand.CommitStatement commit
        && commit.blocks().size() + commit.outcomes().size() <= MAX_ESTIMATED_ITEM_COUNT) {
      ConnectorPosition position = commit.position();
      return commit.lastPiece().length
          + (position == null ? 0 : position.bytes().length)
          + 32 * (commit.blocks().size() + commit.outcomes().size())
          + 3 * commit.producer().name().length();
    }
    return RecordCodec.encode(LogCommand.class, command).length;
  }

  /** Much of an entry's cost is fixed, and the next one would wait for the same sync anyway. */
  private void appendIfIdle() {
    if (inFlightEntryCount == 0) {
      appendEntry();
    }
  }

  private void appendEntry() {
    if (commands.isEmpty()) {
      return;
    }
    long timeMicros = loop.getWallMicros();
    if (commands.stream().anyMatch(LogCommand.CommitStatement.class::isInstance)) {
      commands.addAll(retentionClock.recordStamp(timeMicros));
    }
    byte[] entry =
        DiskFormat.LOG.encodeRecord(LogEntry.class, new LogEntry(timeMicros, commands), byteCount);
    CompletableFuture<Done> result = applied;
    commands = new ArrayList<>();
    applied = new CompletableFuture<>();
    byteCount = 0;
    inFlightEntryCount++;
    if (pause == null && pausedAppends.isEmpty()) {
      sendEntry(entry, result);
    } else {
      pausedAppends.add(() -> sendEntry(entry, result));
    }
  }

  private void sendEntry(byte[] entry, CompletableFuture<Done> result) {
    var _ =
        group
            .appendEntry(term, entry)
            .whenComplete(
                (_, failure) -> {
                  inFlightEntryCount--;
                  loop.schedule(0, this::appendIfIdle);
                  if (failure == null) {
                    result.complete(Message.DONE);
                  } else {
                    result.completeExceptionally(
                        new TermflowException(
                            SqlState.STATEMENT_COMPLETION_UNKNOWN,
                            "the log server stopped leading term "
                                + term
                                + " before the entry committed",
                            failure));
                  }
                });
  }
}
