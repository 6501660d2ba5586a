package io.termflow.coordinator.state;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.RecordCodec;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends the changes of one leader term, in order; those that wait share a Raft entry. */
public final class Proposer {
  private static final int MAX_CHANGE_BYTES = ConsensusGroup.MAX_ENTRY_BYTES - 64;
  private static final int MAX_ENTRIES_IN_FLIGHT = 2;

  private record Proposal(
      Change change, byte[] encodedChange, Consumer<ClusterState.Outcome> callback) {}

  private final EventLoop loop;
  private final ConsensusGroup group;
  private final long leaderTerm;
  private final Queue<Proposal> queued = new ArrayDeque<>();
  private final Queue<Proposal> appended = new ArrayDeque<>();
  private EventLoop.@Nullable Timer flushTimer;
  private boolean hasUrgentChange;
  private int entriesInFlight;
  private long lastFlushMillis = Long.MIN_VALUE / 2;

  public Proposer(EventLoop loop, ConsensusGroup group, long leaderTerm) {
    this.loop = loop;
    this.group = group;
    this.leaderTerm = leaderTerm;
  }

  /**
   * {@code callback} runs right after the change is applied; never, if the leadership ends first.
   */
  public void proposeChange(Change change, Consumer<ClusterState.Outcome> callback) {
    proposeChange(change, true, callback);
  }

  /** A change that is not urgent may wait a few milliseconds for the next entry. */
  public void proposeChange(
      Change change, boolean isUrgent, Consumer<ClusterState.Outcome> callback) {
    byte[] encoded = RecordCodec.encode(Change.class, change);
    if (encoded.length > MAX_CHANGE_BYTES) {
      callback.accept(
          new ClusterState.Outcome(
              false,
              new TermflowException(
                  SqlState.PROGRAM_LIMIT_EXCEEDED,
                  "the change needs "
                      + encoded.length
                      + " bytes, but the limit is "
                      + MAX_CHANGE_BYTES)));
      return;
    }
    queued.add(new Proposal(change, encoded, callback));
    if (isUrgent && !hasUrgentChange) {
      hasUrgentChange = true;
      if (flushTimer != null) {
        flushTimer.cancel();
        flushTimer = null;
      }
    }
    scheduleFlush();
  }

  /** Completes with whether the precondition held; never, if the leadership ends first. */
  public CompletableFuture<Boolean> commitChange(Change change) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    proposeChange(
        change,
        outcome -> {
          if (outcome.error() != null) {
            result.completeExceptionally(outcome.error());
          } else {
            result.complete(outcome.isApplied());
          }
        });
    return result;
  }

  /** Reports the next applied change; while a node leads, it applies only its own. */
  public void handleOutcome(ClusterState.Outcome outcome) {
    appended.remove().callback().accept(outcome);
  }

  /** Completes if the applied state is current, so that it can answer a linearizable read. */
  public CompletableFuture<?> confirmLeadership() {
    return group.confirmLeadership(leaderTerm);
  }

  public List<Address> getCoordinators() {
    return group.getMembers();
  }

  /** See {@link ConsensusGroup#setMembership}. */
  public CompletableFuture<?> setMembership(Address coordinator, boolean isMember) {
    return group.setMembership(leaderTerm, coordinator, isMember);
  }

  private void scheduleFlush() {
    if (flushTimer == null && !queued.isEmpty() && entriesInFlight < MAX_ENTRIES_IN_FLIGHT) {

      long delayMillis =
          hasUrgentChange
              ? 0
              : lastFlushMillis
                  + CoordinatorTiming.MIN_PROPOSAL_INTERVAL.getMillis()
                  - loop.getMonotonicMillis();
      flushTimer = loop.schedule(Math.max(0, delayMillis), this::appendEntry);
    }
  }

  private void appendEntry() {
    flushTimer = null;
    lastFlushMillis = loop.getMonotonicMillis();
    ByteWriter entry = LogEntry.startEntry(loop.getWallMicros());
    while (!queued.isEmpty()
        && entry.getLength() + queued.element().encodedChange().length
            <= ConsensusGroup.MAX_ENTRY_BYTES) {
      Proposal proposal = queued.remove();
      entry.writeRaw(proposal.encodedChange(), 0, proposal.encodedChange().length);
      appended.add(proposal);
    }
    hasUrgentChange &= !queued.isEmpty();
    entriesInFlight++;
    // After a failure the entry may still commit. The node steps down, and the next leader reads
    // the log.
    loop.observe(
        group.appendEntry(leaderTerm, entry.toByteArray()),
        _ -> {
          entriesInFlight--;
          scheduleFlush();
        },
        _ -> {});
    scheduleFlush();
  }
}
