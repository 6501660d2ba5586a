package io.termflow.protocol.runtime;

import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.EntryPosition;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A member that starts later. Only a leader appends or reads, and it has started by then. */
public final class PendingGroup implements ConsensusGroup, HistoryIdentity {
  private volatile @Nullable ConsensusGroup member;

  public void setMember(ConsensusGroup started) {
    member = started;
  }

  @Override
  public CompletableFuture<?> appendEntry(long term, byte[] entry) {
    return Objects.requireNonNull(member).appendEntry(term, entry);
  }

  @Override
  public CompletableFuture<?> confirmLeadership(long term) {
    return Objects.requireNonNull(member).confirmLeadership(term);
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(long term, Address successor) {
    return Objects.requireNonNull(member).transferLeadership(term, successor);
  }

  @Override
  public CompletableFuture<Boolean> forceLeadershipTransfer(long term, Address successor) {
    return Objects.requireNonNull(member).forceLeadershipTransfer(term, successor);
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(long term, int memberIndex) {
    return Objects.requireNonNull(member).transferLeadership(term, memberIndex);
  }

  @Override
  public CompletableFuture<?> setMembership(long term, Address address, boolean isMember) {
    return Objects.requireNonNull(member).setMembership(term, address, isMember);
  }

  @Override
  public void requestLeadership(List<Address> leaders, boolean isForced) {
    ConsensusGroup started = member;
    if (started != null) {
      started.requestLeadership(leaders, isForced);
    }
  }

  @Override
  public List<Address> getMembers() {
    ConsensusGroup started = member;
    return started == null ? List.of() : started.getMembers();
  }

  @Override
  public EntryPosition getAppliedPosition() {
    ConsensusGroup started = member;
    return started == null ? EntryPosition.NONE : started.getAppliedPosition();
  }

  @Override
  public CompletableFuture<?> awaitAllMembers(EntryPosition position) {
    return Objects.requireNonNull(member).awaitAllMembers(position);
  }

  @Override
  public boolean isRecovering() {
    ConsensusGroup started = member;
    return started == null || started.isRecovering();
  }

  @Override
  public boolean isStorageCurrent() {
    ConsensusGroup started = member;
    return started != null && started.isStorageCurrent();
  }

  @Override
  public long getHistoryId() {
    return HistoryIdentity.fromGroup(member).getHistoryId();
  }

  @Override
  public boolean isHistoryFixed() {
    return HistoryIdentity.fromGroup(member).isHistoryFixed();
  }
}
