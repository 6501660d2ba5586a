package io.termflow.consensus;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.protocol.runtime.PendingGroup;
import io.termflow.transport.NodeTls;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToLongFunction;

/**
 * Consensus groups on Apache Ratis, which begin with 1, 3 or 5 members.
 *
 * <p>A member stores its log in the "raft" subdirectory of its data directory, and listens on the
 * port after its node's. A founding member is identified by its index in the member list, so every
 * member needs the list in the same order, and the address at an index may change. A single member
 * that is started with a longer list brings its state into the new group as a {@link GroupSeed}.
 */
public final class RatisConsensus implements ConsensusGroup.Factory, AutoCloseable {

  /** Ratis caches most entries since the latest snapshot, outside the memory budget. */
  private static final int MEMORY_PER_CACHED_BYTE = 16;

  private final long snapshotIntervalBytes;
  private final ToLongFunction<Disk> freeBytes;
  private final List<RestartingGroup> groups = new CopyOnWriteArrayList<>();
  private boolean isClosed;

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
    Disk disk = environment.getDisk();
    MemberIdentity stored = MemberIdentity.readIdentity(disk);
    if (stored != null) {
      return startMember(
          environment, loop, GroupLayout.create(environment.getConfig(), stored), stateMachine);
    } else if (members.isEmpty()) {
      return awaitGroup(environment, loop, stateMachine);
    }
    GroupLayout layout = GroupLayout.create(environment.getConfig(), members);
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
        _ -> pending.setMember(startMember(environment, loop, layout, stateMachine)),
        environment::halt);
    return pending;
  }

  /** The first connection from a group of this cluster and role tells the node its identity. */
  private ConsensusGroup awaitGroup(
      NodeEnvironment environment, EventLoop loop, ConsensusGroup.StateMachine stateMachine) {
    NodeConfig config = environment.getConfig();
    if (StorageMarker.hasStorage(environment.getDisk())) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          config.dataDirectory()
              + " belongs to a group already; start the node with its previous settings, or with an empty directory");
    }
    CompletableFuture<MemberIdentity> invitation = new CompletableFuture<>();
    PeerListener listener;
    try {
      listener =
          new PeerListener(
              GroupLayout.toRaftAddress(config.listenAddress()),
              environment.getClusterIdentity(),
              NodeTls.load(config),
              () -> 0,
              (identity, _) -> {
                boolean isOwnCluster =
                    GroupLayout.FOUNDING_COUNTS.stream()
                        .anyMatch(
                            count ->
                                GroupLayout.computeGroupId(config, count)
                                    .toString()
                                    .equals(identity.groupId()));
                if (isOwnCluster) {
                  invitation.complete(identity);
                }
                return isOwnCluster;
              });
    } catch (IOException failure) {
      throw TermflowException.from(failure);
    }
    listener.start(
        _ -> {
          throw new IOException("the member is starting");
        });
    PendingGroup pending = new PendingGroup();
    loop.observe(
        invitation.thenComposeAsync(
            identity ->
                loop.runBlocking(
                    () -> {
                      listener.close();
                      identity.writeIdentity(environment.getDisk());
                      return GroupLayout.create(config, identity);
                    }),
            loop),
        layout -> pending.setMember(startMember(environment, loop, layout, stateMachine)),
        environment::halt);
    return pending;
  }

  private synchronized RestartingGroup startMember(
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
                      loadCurrentLayout(environment, layout),
                      stateMachine,
                      Math.min(
                          snapshotIntervalBytes,
                          environment.getMemoryBytes() / MEMORY_PER_CACHED_BYTE),
                      applied,
                      failureHandler));
      groups.add(group);
      if (isClosed) {
        group.close();
        return group;
      }
      loop.execute(group::start);
      return group;
    } catch (IOException failure) {
      throw TermflowException.from(failure);
    }
  }

  /** Lets other members lead at once, before this process ends. Blocks for under a second. */
  public void yieldLeadership() {
    groups.forEach(RestartingGroup::yieldLeadership);
  }

  private static GroupLayout loadCurrentLayout(NodeEnvironment environment, GroupLayout initial) {
    MemberIdentity stored = MemberIdentity.readIdentity(environment.getDisk());
    return stored == null ? initial : GroupLayout.create(environment.getConfig(), stored);
  }

  /** Stops every member that this factory started. */
  @Override
  public synchronized void close() {
    isClosed = true;
    groups.forEach(RestartingGroup::close);
  }
}
