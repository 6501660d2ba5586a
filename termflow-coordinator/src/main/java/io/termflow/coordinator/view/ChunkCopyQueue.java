package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.protocol.message.CheckpointMessage.CopyChunks;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Has workers copy ranges of chunks, one at a time. A copy that fails is not repeated. */
final class ChunkCopyQueue {
  private static final Logger LOGGER = LeaderLoggers.getLogger(ChunkCopyQueue.class);

  private record Copy(String targetId, CopyChunks request, @Nullable Change change) {}

  private final LeaderContext context;
  private final Queue<Copy> copies = new ArrayDeque<>();
  private boolean isRunning;

  ChunkCopyQueue(LeaderContext context) {
    this.context = context;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** {@code change} is proposed after the copy, to record the new holder. */
  void addCopy(String targetId, CopyChunks request, @Nullable Change change) {
    copies.add(new Copy(targetId, request, change));
    if (!isRunning) {
      runNextCopy();
    }
  }

  private void runNextCopy() {
    while (!copies.isEmpty() && !context.membership().hasSession(copies.element().targetId())) {
      copies.remove();
    }
    Copy copy = copies.poll();
    isRunning = copy != null;
    if (copy != null) {
      context
          .loop()
          .observe(
              requireNonNull(context.membership().findConnection(copy.targetId()))
                  .call(copy.request(), CoordinatorTiming.IDLE_COPY_TIMEOUT.getMillis()),
              _ -> finishCopy(copy),
              failure -> {
                LOGGER.warn(
                    "worker {} cannot copy the checkpoint of {}: {}",
                    copy.targetId(),
                    copy.request().writer(),
                    failure.getMessage());
                runNextCopy();
              });
    }
  }

  private void finishCopy(Copy copy) {
    Change change = copy.change();
    if (change == null) {
      runNextCopy();
    } else {
      context.proposer().proposeChange(change, false, _ -> runNextCopy());
    }
  }
}
