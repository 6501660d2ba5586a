package io.termflow.protocol.client;

import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.message.MembershipMessage.CoordinatorPosition;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;

/**
 * The latest position of a single coordinator that this node has seen, which lets that coordinator
 * detect the loss of its own entries. A log server also saves it, for a restart of all nodes.
 */
final class PositionWitness {
  private static final String PATH = "coordinator-position";
  private static final long SAVE_INTERVAL_MILLIS = 2000;

  private final Disk disk;
  private final boolean isDurable;
  private volatile CoordinatorPosition position = CoordinatorPosition.NONE;

  // Confined to the loop of the heartbeats.
  private CoordinatorPosition savedPosition = CoordinatorPosition.NONE;
  private long nextSaveMillis = Long.MIN_VALUE;

  /** Blocks on the disk. */
  PositionWitness(NodeEnvironment environment) {
    NodeConfig config = environment.getConfig();
    disk = environment.getDisk();
    isDurable = config.role() == NodeConfig.Role.LOG;
    if (isDurable && disk.exists(PATH)) {
      position =
          DiskFormat.COORDINATOR_POSITION.decodeRecord(
              CoordinatorPosition.class,
              disk.readFile(PATH),
              config.dataDirectory().resolve(PATH).toString());
    }
  }

  /** May be called from any thread. */
  CoordinatorPosition getPosition() {
    return position;
  }

  /** A save that fails, as on a full disk, leaves the older position, which is still true. */
  void recordPosition(EventLoop loop, CoordinatorPosition observed) {
    CoordinatorPosition latest = observed.index() > position.index() ? observed : position;
    position = latest;
    if (isDurable
        && latest.index() > savedPosition.index()
        && loop.getMonotonicMillis() >= nextSaveMillis) {
      nextSaveMillis = Long.MAX_VALUE;
      byte[] content =
          DiskFormat.COORDINATOR_POSITION.encodeRecord(CoordinatorPosition.class, latest, 32);
      var _ =
          loop.runBlocking(
                  () -> {
                    disk.replaceFile(PATH, content);
                    return latest;
                  })
              .whenComplete(
                  (_, failure) -> {
                    savedPosition = failure == null ? latest : savedPosition;
                    nextSaveMillis = loop.getMonotonicMillis() + SAVE_INTERVAL_MILLIS;
                  });
    }
  }
}
