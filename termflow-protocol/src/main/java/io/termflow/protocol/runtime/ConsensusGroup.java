package io.termflow.protocol.runtime;

import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.EntryPosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This node's membership of a replicated log of entries, used on one event loop. */
public interface ConsensusGroup {
  int MAX_ENTRY_BYTES = 3 << 20;
  int ANY_MEMBER = -1;

  /**
   * A member creates this file when it finds that its storage is a copy, which can be an older one.
   * A coordinator deletes it once that is handled.
   */
  String COPY_NOTICE_PATH = "raft-copied";

  /** A snapshot follows about this many bytes of entries. The property serves the test fixture. */
  long SNAPSHOT_INTERVAL_BYTES = Long.getLong("termflow.snapshot.kib", 64 << 10) << 10;

  /** The replicated state. All calls are made on the loop, in log order. */
  interface StateMachine {
    /** Applies a committed entry. After a restart, the entries since the snapshot are repeated. */
    void applyEntry(long index, byte[] entry);

    /** While this is true, further entries stay in the log instead of being applied. */
    default boolean isBacklogFull() {
      return false;
    }

    /** Captures the state after the last applied entry; the log before it is then discarded. */
    CompletableFuture<byte[]> takeSnapshot();

    /** Replaces the state; no entry is applied until the future completes. */
    CompletableFuture<?> restoreSnapshot(long index, byte[] snapshot);

    /** This node leads {@code term}, and has applied every entry of the earlier terms. */
    void handleLeadership(long term);

    void handleStepDown();

    /**
     * Returns the latest committed entry that nodes outside the group know of, or null until they
     * have answered. A restarted member votes for no log that lacks it. Called on any thread.
     */
    default @Nullable EntryPosition getWitnessedPosition() {
      return EntryPosition.NONE;
    }

    /**
     * Returns false if {@link #getWitnessedPosition} can lack an acknowledged entry after a
     * rollback of this member's whole machine. Called on any thread.
     */
    default boolean hasIndependentWitness() {
      return true;
    }

    /**
     * Returns whether members that are all empty may begin a new history, because the witnessed
     * position probably belongs to a previous cluster. Called on any thread.
     */
    default boolean canStartEmpty() {
      return false;
    }
  }

  /** Starts this node's member of a group. */
  interface Factory {
    /**
     * {@code members} are the advertised addresses of the founding members, this node's included,
     * or none for a node that waits to be added. The stored members of a changed group take
     * precedence.
     */
    ConsensusGroup joinGroup(
        NodeEnvironment environment,
        EventLoop loop,
        List<Address> members,
        StateMachine stateMachine);
  }

  /**
   * Appends an entry if this node still leads {@code term}, in call order. The future completes
   * after the entry was applied here. If it fails, the entry may still commit, no later entry of
   * {@code term} commits without it, and {@link StateMachine#handleStepDown} follows.
   */
  CompletableFuture<?> appendEntry(long term, byte[] entry);

  /**
   * Completes if no other leader had committed anything at the time of the call, so the applied
   * state can answer a linearizable read.
   */
  CompletableFuture<?> confirmLeadership(long term);

  /**
   * Resigns in favor of the member with {@code memberIndex}, or of {@link #ANY_MEMBER}, which is
   * then elected without a timeout. Completes with false, and changes nothing, if that member lags
   * or has recently resigned for being slow. {@link #ANY_MEMBER} selects such a slow member only if
   * there is no other.
   */
  default CompletableFuture<Boolean> transferLeadership(long term, int memberIndex) {
    return CompletableFuture.completedFuture(false);
  }

  /** The same for one of {@link #getMembers}. */
  default CompletableFuture<Boolean> transferLeadership(long term, Address successor) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Like {@link #transferLeadership(long, Address)}, but also accepts a {@code successor} that has
   * recently resigned for being slow.
   */
  default CompletableFuture<Boolean> forceLeadershipTransfer(long term, Address successor) {
    return transferLeadership(term, successor);
  }

  /**
   * Asks this follower's leader once for a transfer to this member, if that leader is one of {@code
   * leaders}. The request travels on the leader's own connection, so it passes a firewall that
   * blocks the connections to the leader. Unless {@code isForced}, a member that has recently
   * resigned for being slow does not ask.
   */
  default void requestLeadership(List<Address> leaders, boolean isForced) {}

  /**
   * Returns whether this member does not count towards a majority yet: it has not applied the
   * entries that its group had when it started, or its disk is full. May be called from any thread.
   */
  boolean isRecovering();

  /**
   * Returns false from a start until this member has recovered, or its peers have confirmed that
   * its disk is no older image. May be called from any thread.
   */
  default boolean isStorageCurrent() {
    return true;
  }

  /** Returns the last entry that was applied here. May be called from any thread. */
  default EntryPosition getAppliedPosition() {
    return EntryPosition.NONE;
  }

  /**
   * Completes when every member has synced {@code position}. It never does if this member stops
   * leading first, or after the next call.
   */
  default CompletableFuture<?> awaitAllMembers(EntryPosition position) {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Returns the members as far as this one knows, with any that is being added or removed; none
   * before it has joined. May be called from any thread.
   */
  default List<Address> getMembers() {
    return List.of();
  }

  /**
   * Adds {@code address} once it has caught up, or removes it, and completes when that is
   * committed. It fails with a retryable error during another change. A leader that is to be
   * removed transfers its leadership instead, and fails likewise.
   */
  default CompletableFuture<?> setMembership(long term, Address address, boolean isMember) {
    return CompletableFuture.failedFuture(
        TermflowException.createUnsupported("changing the members of this group"));
  }
}
