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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends the changes of one leader term; those that are ready share a Raft entry. The changes of
 * one view keep their order, and so do those of the nodes and the catalog. A change that is not
 * ready therefore delays no other view.
 */
public final class Proposer {
  private static final int MAX_CHANGE_BYTES = ConsensusGroup.MAX_ENTRY_BYTES - 64;
  private static final int MAX_ENTRIES_IN_FLIGHT = 2;

  /** Observes each change before it enters the log, and after it was applied. */
  public interface Listener {
    /** Returns a future for each change, which completes when that may be appended. */
    List<CompletableFuture<?>> prepareChanges(List<Change> changes);

    /** Also called for a change whose precondition did not hold. */
    void handleApplied(Change change);
  }

  private record Proposal(
      Change change, byte[] encodedChange, Consumer<ClusterState.Outcome> callback) {}

  private record PreparedProposal(Proposal proposal, CompletableFuture<?> readiness) {}

  /** The order key of the changes of nodes and of the catalog; no view has this id. */
  private static final long CLUSTER_KEY = -1;

  private final EventLoop loop;
  private final ConsensusGroup group;
  private final long leaderTerm;
  private final Listener listener;
  private final Queue<Proposal> queued = new ArrayDeque<>();
  private final Queue<Proposal> appended = new ArrayDeque<>();
  private EventLoop.@Nullable Timer flushTimer;
  private boolean hasUrgentChange;
  private List<PreparedProposal> prepared = new ArrayList<>();
  private boolean isAppendScheduled;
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
    Proposal proposal = appended.remove();
    listener.handleApplied(proposal.change());
    proposal.callback().accept(outcome);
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
      flushTimer = loop.schedule(Math.max(0, delayMillis), this::prepareChanges);
    }
  }

  private void prepareChanges() {
    flushTimer = null;
    lastFlushMillis = loop.getMonotonicMillis();
    hasUrgentChange = false;
    for (CompletableFuture<?> readiness :
        listener.prepareChanges(queued.stream().map(Proposal::change).toList())) {
      prepared.add(new PreparedProposal(queued.remove(), readiness));
      if (!readiness.isDone()) {
        loop.observe(readiness, _ -> scheduleAppend(), _ -> {});
      }
    }
    appendReadyChanges();
  }

  /** The changes that one event makes ready share an entry. */
  private void scheduleAppend() {
    if (!isAppendScheduled) {
      isAppendScheduled = true;
      loop.execute(
          () -> {
            isAppendScheduled = false;
            appendReadyChanges();
          });
    }
  }

  private void appendReadyChanges() {
    if (prepared.isEmpty() || entriesInFlight >= MAX_ENTRIES_IN_FLIGHT) {
      return;
    }
    ByteWriter entry = LogEntry.startEntry(loop.getWallMicros());
    List<PreparedProposal> waiting = new ArrayList<>();
    Set<@Nullable Long> waitingKeys = new HashSet<>();
    for (PreparedProposal next : prepared) {
      byte[] encoded = next.proposal().encodedChange();
      Long key = findOrderKey(next.proposal().change());
      boolean isBlocked =
          key == null
              ? !waiting.isEmpty()
              : waitingKeys.contains(key) || waitingKeys.contains(null);
      if (isBlocked
          || !next.readiness().isDone()
          || entry.getLength() + encoded.length > ConsensusGroup.MAX_ENTRY_BYTES) {
        waiting.add(next);
        waitingKeys.add(key);
      } else {
        entry.writeRaw(encoded, 0, encoded.length);
        appended.add(next.proposal());
      }
    }
    if (waiting.size() < prepared.size()) {
      prepared = waiting;
      appendEntry(entry);
    }
  }

  /** Returns null for a change that keeps its order relative to all others. */
  private static @Nullable Long findOrderKey(Change change) {
    return switch (change) {
      case Change.CommitEpoch commit -> commit.viewId();
      case Change.PinEpochs pin -> pin.viewId();
      case Change.PlaceView placement -> placement.viewId();
      case Change.SuspendView suspension -> suspension.viewId();
      case Change.RenewHistory renewal -> renewal.viewId();
      case Change.AddHolder addition -> addition.writer().viewId();
      case Change.AlterCatalog _,
          Change.RegisterNode _,
          Change.DeclareDead _,
          Change.LogChange _,
          Change.RecordLogProgress _ ->
          CLUSTER_KEY;
      default -> null;
    };
  }

  private void appendEntry(ByteWriter entry) {

    entriesInFlight++;
    // After a failure the entry may still commit. The node steps down, and the next leader reads
    // the log.
    loop.observe(
        group.appendEntry(leaderTerm, entry.toByteArray()),
        _ -> {
          entriesInFlight--;
          appendReadyChanges();
          scheduleFlush();
        },
        _ -> {});
    scheduleFlush();
  }
}
