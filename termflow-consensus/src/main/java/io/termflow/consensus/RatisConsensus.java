package io.termflow.consensus;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Consensus groups of 1, 3 or 5 members on Apache Ratis.
 *
 * <p>A member stores its log in the "raft" subdirectory of its data directory, and listens on the
 * port after its node's. It is identified by its index in the member list, so every member needs
 * the list in the same order, and the address at an index may change. A single member that is
 * started with a longer list brings its state into the new group as a {@link GroupSeed}.
 */
public final class RatisConsensus implements ConsensusGroup.Factory, AutoCloseable {

  private final long snapshotIntervalBytes;
  private final ToLongFunction<Disk> freeBytes;
  private final List<RestartingGroup> groups = new CopyOnWriteArrayList<>();

  public RatisConsensus() {
    this(ConsensusGroup.SNAPSHOT_INTERVAL_BYTES);
  }

  /** A snapshot is taken after about {@code snapshotIntervalBytes} of entries. */
  public RatisConsensus(long snapshotIntervalBytes) {
    this(snapshotIntervalBytes, Disk::getFreeBytes);
  }

  RatisConsensus(long snapshotIntervalBytes, ToLongFunction<Disk> freeBytes) {
    this.snapshotIntervalBytes = snapshotIntervalBytes;
    this.freeBytes = freeBytes;
    RatisSettings.configureLogging();
  }

  /** Binds the Raft port, and starts Ratis in the background. */
  @Override
  public ConsensusGroup joinGroup(
      NodeEnvironment environment,
      EventLoop loop,
      List<Address> members,
      ConsensusGroup.StateMachine stateMachine) {
    GroupLayout layout = GroupLayout.create(environment.getConfig(), members);
    Disk disk = environment.getDisk();
    if (StorageMarker.isSingleMember(disk) && members.size() == 1 && GroupSeed.isStored(disk)) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "node "
              + environment.getConfig().nodeId()
              + " has begun to join a replicated group; start it with the addresses of all members");
    }
    if (!StorageMarker.isSingleMember(disk) || members.size() == 1) {
      return startMember(environment, loop, layout, stateMachine);
    }
    GroupLayout single =
        GroupLayout.create(environment.getConfig(), List.of(members.get(layout.selfIndex())));
    List<RestartingGroup> opened = new ArrayList<>();
    CompletableFuture<?> seeded =
        GroupSeed.isStored(disk)
            ? CompletableFuture.completedFuture(true)
            : GroupSeed.createSeed(
                disk,
                loop,
                stateMachine,
                () -> CompletableFuture.completedFuture(true),
                recorder -> opened.add(startMember(environment, loop, single, recorder)));
    PendingGroup pending = new PendingGroup();
    loop.observe(
        seeded.thenCompose(
            _ ->
                loop.runBlocking(
                    () -> {
                      opened.forEach(RestartingGroup::close);
                      StorageMarker.retireSingleMember(disk);
                      return true;
                    })),
        _ -> pending.member = startMember(environment, loop, layout, stateMachine),
        environment::halt);
    return pending;
  }

  private RestartingGroup startMember(
      NodeEnvironment environment,
      EventLoop loop,
      GroupLayout layout,
      ConsensusGroup.StateMachine stateMachine) {
    try {
      var group =
          new RestartingGroup(
              environment,
              loop,
              () -> freeBytes.applyAsLong(environment.getDisk()),
              (applied, failureHandler) ->
                  new RatisGroup(
                      environment,
                      loop,
                      layout,
                      stateMachine,
                      snapshotIntervalBytes,
                      applied,
                      failureHandler));
      groups.add(group);
      loop.execute(group::start);
      return group;
    } catch (IOException failure) {
      throw TermflowException.from(failure);
    }
  }

  /** Stops every member that this factory started. */
  @Override
  public void close() {
    groups.forEach(RestartingGroup::close);
  }

  /** A member that starts later. Only a leader appends or reads, and it has started by then. */
  private static final class PendingGroup implements ConsensusGroup {
    volatile @Nullable ConsensusGroup member;

    @Override
    public CompletableFuture<?> appendEntry(long term, byte[] entry) {
      return Objects.requireNonNull(member).appendEntry(term, entry);
    }

    @Override
    public CompletableFuture<?> confirmLeadership(long term) {
      return Objects.requireNonNull(member).confirmLeadership(term);
    }

    @Override
    public boolean isRecovering() {
      ConsensusGroup started = member;
      return started == null || started.isRecovering();
    }
  }
}
