package io.termflow.consensus;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.HistoryIdentity;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member that outlasts a full disk. Ratis cannot continue after a failed write, so its server is
 * closed, and a new one recovers from the directory once there is space. To the peers that is a
 * restart of the process; the node's state machine keeps its state.
 */
final class RestartingGroup implements ConsensusGroup, HistoryIdentity {
  static final long MIN_FREE_BYTES = 8L << 20;
  private static final long RESUME_FREE_BYTES = 64L << 20;
  private static final long CHECK_INTERVAL_MILLIS = 250;
  private static final Logger LOGGER = LoggerFactory.getLogger(RestartingGroup.class);

  /** Creates a member whose state machine already contains the entries up to {@code applied}. */
  interface MemberFactory {
    RatisGroup createMember(LogPosition applied, Consumer<Throwable> failureHandler)
        throws IOException;
  }

  private final NodeEnvironment environment;
  private final EventLoop loop;
  private final LongSupplier freeBytes;
  private final MemberFactory factory;
  private volatile RatisGroup member;
  private volatile boolean hasFailedWrite;
  private volatile boolean isClosed;

  RestartingGroup(
      NodeEnvironment environment, EventLoop loop, LongSupplier freeBytes, MemberFactory factory)
      throws IOException {
    this.environment = environment;
    this.loop = loop;
    this.freeBytes = freeBytes;
    this.factory = factory;
    member = factory.createMember(LogPosition.EMPTY, this::handleFailure);
  }

  void start() {
    member.start();
    Thread.ofPlatform().daemon().name("raft-disk-space").start(this::monitorDiskSpace);
  }

  void yieldLeadership() {
    member.yieldLeadership();
  }

  synchronized void close() {
    isClosed = true;
    member.close();
  }

  @Override
  public CompletableFuture<?> appendEntry(long term, byte[] entry) {
    return member.appendEntry(term, entry);
  }

  @Override
  public CompletableFuture<?> confirmLeadership(long term) {
    return member.confirmLeadership(term);
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(long term, Address successor) {
    return member.transferLeadership(term, successor);
  }

  @Override
  public CompletableFuture<Boolean> forceLeadershipTransfer(long term, Address successor) {
    return member.forceLeadershipTransfer(term, successor);
  }

  @Override
  public CompletableFuture<Boolean> transferLeadership(long term, int memberIndex) {
    return member.transferLeadership(term, memberIndex);
  }

  @Override
  public void requestLeadership(List<Address> leaders, boolean isForced) {
    member.requestLeadership(leaders, isForced);
  }

  @Override
  public List<Address> getMembers() {
    return member.getMembers();
  }

  @Override
  public CompletableFuture<?> setMembership(long term, Address address, boolean isMember) {
    return member.setMembership(term, address, isMember);
  }

  @Override
  public EntryPosition getAppliedPosition() {
    return member.getAppliedPosition();
  }

  @Override
  public CompletableFuture<?> awaitAllMembers(EntryPosition position) {
    return member.awaitAllMembers(position);
  }

  @Override
  public boolean isRecovering() {
    return member.isRecovering();
  }

  @Override
  public boolean isStorageCurrent() {
    return member.isStorageCurrent();
  }

  @Override
  public long getHistoryId() {
    return member.getHistoryId();
  }

  @Override
  public boolean isHistoryFixed() {
    return member.isHistoryFixed();
  }

  private void handleFailure(Throwable failure) {
    if (isDiskFull(failure) || freeBytes.getAsLong() < MIN_FREE_BYTES) {
      hasFailedWrite = true;
    } else if (!hasFailedWrite && !isClosed) {
      environment.halt(TermflowException.from(failure));
    }
  }

  private static boolean isDiskFull(@Nullable Throwable failure) {
    return failure != null
        && (TermflowException.from(failure).getSqlState() == SqlState.DISK_FULL
            || isDiskFull(failure.getCause()));
  }

  /** Ratis reports only some failed writes, so a full disk is also detected by its free space. */
  private void monitorDiskSpace() {
    try {
      while (!isClosed) {
        if (hasFailedWrite || freeBytes.getAsLong() < MIN_FREE_BYTES) {
          restartMember();
        } else if (member.needsRestart()) {
          startMember(member.retire().join());
        }
        Thread.sleep(CHECK_INTERVAL_MILLIS);
      }
    } catch (IOException | InterruptedException | RuntimeException failure) {
      if (!isClosed) {
        environment.halt(TermflowException.from(failure));
      }
    }
  }

  private void restartMember() throws IOException, InterruptedException {
    LOGGER.error(
        "the disk of {} is full, with {} bytes free; node {} takes no part in Raft until {} bytes are free",
        environment.getConfig().dataDirectory(),
        freeBytes.getAsLong(),
        environment.getConfig().nodeId(),
        RESUME_FREE_BYTES);
    LogPosition applied = member.retire().join();
    do {
      Thread.sleep(CHECK_INTERVAL_MILLIS);
    } while (!isClosed && freeBytes.getAsLong() < RESUME_FREE_BYTES);
    startMember(applied);
  }

  private void startMember(LogPosition applied) throws IOException {
    synchronized (this) {
      if (!isClosed) {
        LOGGER.info("node {} rejoins Raft after {}", environment.getConfig().nodeId(), applied);
        hasFailedWrite = false;
        member = factory.createMember(applied, this::handleFailure);
        loop.execute(member::start);
      }
    }
  }
}
