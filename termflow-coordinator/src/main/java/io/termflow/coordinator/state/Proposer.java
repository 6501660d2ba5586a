package io.termflow.coordinator.state;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.RecordCodec;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends the changes of one leader term in order; those that are ready share a Raft entry. */
public final class Proposer {
  private static final int MAX_CHANGE_BYTES = ConsensusGroup.MAX_ENTRY_BYTES - 64;
  private static final int MAX_ENTRIES_IN_FLIGHT = 2;

  /**
   * Bounds the rate of entries without an urgent change, because each costs milliseconds of CPU.
   */
  private static final long MIN_INTERVAL_MILLIS = 20;

  /** Observes each change before it enters the log, and after it was applied. */
  public interface Listener {
    /** The entry with {@code changes} is appended when the result completes. */
    CompletableFuture<?> prepareChanges(List<Change> changes);

    /** Also called for a change whose precondition did not hold. */
    void handleApplied(Change change);
  }

  private record Proposal(
      Change change, byte[] encodedChange, Consumer<ClusterState.Outcome> callback) {}

  private final EventLoop loop;
  private final ConsensusGroup group;
  private final long leaderTerm;
  private final Listener listener;
  private final Queue<Proposal> queued = new ArrayDeque<>();
  private final Queue<Proposal> appended = new ArrayDeque<>();
  private EventLoop.@Nullable Timer flushTimer;
  private boolean hasUrgentChange;
  private boolean isPreparing;
  private int entriesInFlight;
  private long lastFlushMillis = Long.MIN_VALUE / 2;

  public Proposer(EventLoop loop, ConsensusGroup group, long leaderTerm, Listener listener) {
    this.loop = loop;
    this.listener = listener;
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

  /** Reports the next applied change; while a node leads, it applies only its own. */
  public void handleOutcome(ClusterState.Outcome outcome) {
    Proposal proposal = appended.remove();
    listener.handleApplied(proposal.change());
    proposal.callback().accept(outcome);
  }

  /** Completes if the applied state is current, so that it can answer a linearizable read. */
  public CompletableFuture<?> confirmLeadership() {
    return group.confirmLeadership(leaderTerm);
  }

  private void scheduleFlush() {
    if (flushTimer == null
        && !isPreparing
        && !queued.isEmpty()
        && entriesInFlight < MAX_ENTRIES_IN_FLIGHT) {
      long delayMillis =
          hasUrgentChange ? 0 : lastFlushMillis + MIN_INTERVAL_MILLIS - loop.getMonotonicMillis();
      flushTimer = loop.schedule(Math.max(0, delayMillis), this::flushEntry);
    }
  }

  private void flushEntry() {
    flushTimer = null;
    lastFlushMillis = loop.getMonotonicMillis();
    ByteWriter entry = LogEntry.startEntry(loop.getWallMicros());
    List<Change> changes = new ArrayList<>();
    while (!queued.isEmpty()
        && entry.getLength() + queued.element().encodedChange().length
            <= ConsensusGroup.MAX_ENTRY_BYTES) {
      Proposal proposal = queued.remove();
      entry.writeRaw(proposal.encodedChange(), 0, proposal.encodedChange().length);
      appended.add(proposal);
      changes.add(proposal.change());
    }
    hasUrgentChange = !queued.isEmpty();
    isPreparing = true;
    loop.observe(listener.prepareChanges(changes), _ -> appendEntry(entry), _ -> {});
  }

  private void appendEntry(ByteWriter entry) {
    isPreparing = false;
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
