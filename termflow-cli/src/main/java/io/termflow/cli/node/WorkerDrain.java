package io.termflow.cli.node;

import io.termflow.client.node.NodeSession;
import io.termflow.protocol.message.CatalogMessage.MoveProgress;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Asks the coordinator leader to move this worker's tasks and checkpoint copies to others. */
final class WorkerDrain implements ShutdownDrain.Step {
  private static final long REQUEST_TIMEOUT_MILLIS = 2000;

  /** Outlasts an election, and ends the drain when the whole cluster is being stopped. */
  private static final long LEADER_TIMEOUT_SECONDS = 20;

  private final NodeSession session;
  private @Nullable Long firstFailureNanos;

  WorkerDrain(NodeSession session) {
    this.session = session;
  }

  @Override
  public @Nullable String advanceDrain() throws IOException, InterruptedException {
    MoveProgress progress;
    try {
      progress =
          session
              .requestExitDrain(REQUEST_TIMEOUT_MILLIS)
              .get(REQUEST_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException failure) {
      if (firstFailureNanos == null) {
        firstFailureNanos = System.nanoTime();
      }
      if (System.nanoTime() - firstFailureNanos
          > TimeUnit.SECONDS.toNanos(LEADER_TIMEOUT_SECONDS)) {
        throw new IOException(
            "no coordinator leader has answered for " + LEADER_TIMEOUT_SECONDS + " s", failure);
      }
      return "no coordinator leader answers";
    }
    firstFailureNanos = null;
    if (progress.destinationCount() == 0) {
      throw new IOException("no other worker is alive and not draining");
    } else if (progress.taskCount() + progress.checkpointCount() == 0) {
      return null;
    } else if (progress.movableViewCount() == 0) {
      throw new IOException("the suspended views " + progress.suspendedViews() + " cannot move");
    }
    return progress.taskCount()
        + " tasks and "
        + progress.checkpointCount()
        + " checkpoint copies remain";
  }
}
