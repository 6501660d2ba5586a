package io.termflow.protocol.client;

import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.message.MembershipMessage.CoordinatorPosition;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The latest position of a single coordinator that this node has seen, which lets that coordinator
 * detect the loss of its own entries. For a restart of all nodes, a node with data saves the first
 * position of each leadership, and a log server also the latest one every few seconds.
 */
final class PositionWitness {
  private static final String PATH = "coordinator-position";
  private static final long SAVE_INTERVAL_MILLIS = 2000;

  private final EventLoop loop;
  private final Disk disk;
  private final boolean isDurable;
  private final AtomicReference<CoordinatorPosition> position =
      new AtomicReference<>(CoordinatorPosition.NONE);
  private volatile CoordinatorPosition savedPosition = CoordinatorPosition.NONE;
  private boolean isSaving;

  /** Blocks on the disk. */
  PositionWitness(NodeEnvironment environment, EventLoop loop) {
    NodeConfig config = environment.getConfig();
    this.loop = loop;
    disk = environment.getDisk();
    isDurable = config.role() == Role.LOG || config.role() == Role.WORKER;
    if (isDurable && disk.exists(PATH)) {
      savedPosition =
          DiskFormat.COORDINATOR_POSITION.decodeRecord(
              CoordinatorPosition.class,
              disk.readFile(PATH),
              config.dataDirectory().resolve(PATH).toString());
      position.set(savedPosition);
    }
    if (config.role() == Role.LOG && config.coordinators().size() == 1) {
      loop.execute(() -> loop.scheduleRepeating(SAVE_INTERVAL_MILLIS, this::savePosition));
    }
  }

  /** May be called from any thread. */
  CoordinatorPosition getPosition() {
    return position.get();
  }

  /** May be called from any thread. */
  void recordPosition(CoordinatorPosition observed) {
    CoordinatorPosition latest =
        position.updateAndGet(known -> observed.index() > known.index() ? observed : known);
    if (isDurable && latest.leadershipId() != savedPosition.leadershipId()) {
      loop.execute(this::savePosition);
    }
  }

  /** A save that fails, as on a full disk, leaves the older position, which is still true. */
  private void savePosition() {
    CoordinatorPosition latest = position.get();
    if (isSaving || latest.equals(savedPosition)) {
      return;
    }
    isSaving = true;
    loop.observe(
        loop.runBlocking(
            () -> {
              disk.replaceFile(
                  PATH,
                  DiskFormat.COORDINATOR_POSITION.encodeRecord(
                      CoordinatorPosition.class, latest, 32));
              return latest;
            }),
        saved -> {
          savedPosition = saved;
          isSaving = false;
        },
        _ -> loop.schedule(SAVE_INTERVAL_MILLIS, () -> isSaving = false));
  }
}
