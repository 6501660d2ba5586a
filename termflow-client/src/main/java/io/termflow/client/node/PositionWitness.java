package io.termflow.client.node;

import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.message.MembershipMessage.CoordinatorPosition;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.CoordinatorList;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.protocol.runtime.SlotFile;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The latest position of the coordinators that this node has seen, which lets a coordinator detect
 * the loss of its own entries. For a restart of all nodes, a node with data saves the first
 * position of each leadership, and a log server also that of each catalog change, and the latest
 * one every few seconds. Only the first save needs free space, so a full log does not prevent a
 * DROP.
 */
final class PositionWitness {
  private static final String PATH = "coordinator-position";
  private static final long SAVE_INTERVAL_MILLIS = 2000;

  private final EventLoop loop;
  private final SlotFile<CoordinatorPosition> file;
  private final CoordinatorList coordinators;
  private final boolean isDurable;
  private final AtomicReference<CoordinatorPosition> position =
      new AtomicReference<>(CoordinatorPosition.NONE);
  private volatile CoordinatorPosition savedPosition = CoordinatorPosition.NONE;
  private CompletableFuture<Done> lastSave = CompletableFuture.completedFuture(Message.DONE);

  private long nextRetryMillis = Long.MIN_VALUE;

  /** Blocks on the disk. */
  PositionWitness(NodeEnvironment environment, EventLoop loop) {
    NodeConfig config = environment.getConfig();
    this.loop = loop;
    file =
        new SlotFile<>(
            environment.getDisk(),
            PATH,
            DiskFormat.COORDINATOR_POSITION,
            CoordinatorPosition.class);
    coordinators = environment.getCoordinators();
    isDurable = config.role() == Role.LOG || config.role() == Role.WORKER;
    CoordinatorPosition stored = file.loadRecord(config.dataDirectory().resolve(PATH).toString());
    if (stored != null) {
      savedPosition = stored;
      position.set(savedPosition);
      coordinators.recordWitnessedTerm(savedPosition.term());
    }
    if (config.role() == Role.LOG) {
      loop.execute(() -> loop.scheduleRepeating(SAVE_INTERVAL_MILLIS, this::savePosition));
    }
  }

  /** May be called from any thread. */
  CoordinatorPosition getPosition() {
    return position.get();
  }

  /** May be called from any thread. */
  void recordPosition(CoordinatorPosition observed) {
    coordinators.recordWitnessedTerm(observed.term());
    CoordinatorPosition latest =
        position.updateAndGet(known -> observed.index() > known.index() ? observed : known);
    if (isDurable
        && (latest.leadershipId() != savedPosition.leadershipId()
            || latest.term() != savedPosition.term())) {
      loop.execute(this::savePosition);
    }
  }

  /** Completes when {@code observed}, or a later position, is synced. */
  CompletableFuture<Done> awaitSave(CoordinatorPosition observed) {
    recordPosition(observed);
    lastSave =
        lastSave
            .exceptionally(_ -> Message.DONE)
            .thenCompose(_ -> loop.runBlocking(this::writePosition));
    return lastSave;
  }

  /** A save that fails, as on a full disk, leaves the older position, which is still true. */
  private void savePosition() {
    if (lastSave.isDone()
        && !position.get().equals(savedPosition)
        && loop.getMonotonicMillis() >= nextRetryMillis) {
      loop.observe(
          awaitSave(position.get()),
          _ -> {},
          _ -> nextRetryMillis = loop.getMonotonicMillis() + SAVE_INTERVAL_MILLIS);
    }
  }

  private Done writePosition() {
    CoordinatorPosition latest = position.get();
    if (!latest.equals(savedPosition)) {
      file.saveRecord(latest);
      savedPosition = latest;
    }
    return Message.DONE;
  }
}
