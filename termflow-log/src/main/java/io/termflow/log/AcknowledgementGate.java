package io.termflow.log;

import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.RequestBatcher;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Delays an acknowledgement until every member has synced its entry, or the coordinator has
 * committed the entry's position. A member whose disk later loses the entry then cannot form a
 * majority with one that never had it. For a single server, the members are the coordinators, which
 * sync only the position. Confined to the main loop.
 */
final class AcknowledgementGate {
  /** The members that are awaited. */
  enum Quorum {
    /** They sync the entry anyway. */
    LOG_SERVERS(0, 10),
    /** Each round costs them a sync, and a commit takes several times as long as a round. */
    COORDINATORS(5, 50);

    private final long intervalMillis;

    /** How long the slowest member is awaited before the coordinator leader is asked too. */
    private final long timeoutMillis;

    Quorum(long intervalMillis, long timeoutMillis) {
      this.intervalMillis = intervalMillis;
      this.timeoutMillis = timeoutMillis;
    }
  }

  /** Each recorded position is an entry of the coordinators, which costs milliseconds of CPU. */
  private static final long RECORD_INTERVAL_MILLIS = 15;

  private final EventLoop loop;
  private final ConsensusGroup group;
  private final Quorum quorum;
  private final Function<EntryPosition, CompletableFuture<?>> memberWaiter;
  private final Function<EntryPosition, CompletableFuture<?>> positionRecorder;
  private final RequestBatcher<Object> batcher;
  private EntryPosition releasedPosition = EntryPosition.NONE;
  private EntryPosition roundPosition = EntryPosition.NONE;
  private CompletableFuture<?> round = CompletableFuture.completedFuture(Message.DONE);
  private boolean isMemberLagging;

  AcknowledgementGate(
      EventLoop loop,
      ConsensusGroup group,
      Quorum quorum,
      Function<EntryPosition, CompletableFuture<?>> memberWaiter,
      Function<EntryPosition, CompletableFuture<?>> positionRecorder) {
    this.loop = loop;
    this.group = group;
    this.quorum = quorum;
    this.memberWaiter = memberWaiter;
    this.positionRecorder = positionRecorder;
    batcher =
        new RequestBatcher<>(
            loop,
            () -> isMemberLagging ? RECORD_INTERVAL_MILLIS : quorum.intervalMillis,
            this::startRound);
  }

  boolean isReleased(EntryPosition position) {
    return !position.isAfter(releasedPosition);
  }

  /** Completes when the entries that were applied before the call may be acknowledged. */
  CompletableFuture<?> awaitAppliedEntries() {
    EntryPosition applied = group.getAppliedPosition();
    if (isReleased(applied)) {
      return CompletableFuture.completedFuture(Message.DONE);
    }
    return round.isDone() || applied.isAfter(roundPosition) ? batcher.submitCall() : round;
  }

  private CompletableFuture<?> startRound() {
    EntryPosition position = group.getAppliedPosition();
    CompletableFuture<Boolean> isOnAllMembers = new CompletableFuture<>();
    EventLoop.Timer timer =
        loop.schedule(
            isMemberLagging ? 0 : quorum.timeoutMillis,
            () ->
                loop.observe(
                    positionRecorder.apply(position),
                    _ -> isOnAllMembers.complete(false),
                    isOnAllMembers::completeExceptionally));
    roundPosition = position;
    round =
        isOnAllMembers.thenAccept(
            hasAllMembers -> {
              timer.cancel();
              isMemberLagging = !hasAllMembers;
              releasedPosition = position;
            });
    CompletableFuture<?> started = round;
    var _ = memberWaiter.apply(position).thenRun(() -> isOnAllMembers.complete(true));
    return started;
  }
}
