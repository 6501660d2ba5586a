package io.termflow.protocol.client;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.CoordinatorPosition;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.nio.ByteBuffer;

/**
 * The latest position of a single coordinator that this node has seen, which lets that coordinator
 * detect the loss of its own entries. A log server also saves it, for a restart of all nodes.
 */
final class PositionWitness {
  private static final String PATH = "coordinator-position";
  private static final int FORMAT_VERSION = 1;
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
      ByteBuffer content = ByteBuffer.wrap(disk.readFile(PATH));
      if (content.remaining() != 1 + 2 * Long.BYTES || content.get() != FORMAT_VERSION) {
        throw new TermflowException(
            SqlState.DATA_CORRUPTED,
            config.dataDirectory().resolve(PATH)
                + " is damaged or was written by a newer release; this release reads format version "
                + FORMAT_VERSION);
      }
      position = new CoordinatorPosition(content.getLong(), content.getLong());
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
          ByteBuffer.allocate(1 + 2 * Long.BYTES)
              .put((byte) FORMAT_VERSION)
              .putLong(latest.leadershipId())
              .putLong(latest.index())
              .array();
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
