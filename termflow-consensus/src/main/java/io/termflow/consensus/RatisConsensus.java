package io.termflow.consensus;

import io.termflow.core.TermflowException;
import io.termflow.protocol.runtime.Address;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToLongFunction;

/**
 * Consensus groups of 1, 3 or 5 members on Apache Ratis.
 *
 * <p>A member stores its log in the "raft" subdirectory of its data directory, and listens on the
 * port after its node's. It is identified by its index in the member list, so every member needs
 * the list in the same order, and the address at an index may change.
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
}
