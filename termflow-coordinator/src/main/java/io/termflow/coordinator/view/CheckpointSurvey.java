package io.termflow.coordinator.view;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ChunkLocations;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.protocol.model.Checkpoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;

/**
 * Asks workers which chunks of an epoch they have. A storage id shows only that a directory was
 * emptied, and not that it is an older copy or is corrupt. The epoch is lost if no worker has one
 * of its chunks, and each of that chunk's holders has answered or has lost its directory.
 */
final class CheckpointSurvey {
  private static final Logger LOGGER = LeaderLoggers.getLogger(CheckpointSurvey.class);

  private final LeaderContext context;
  private final PinnedEpoch surveyed;
  private final CompletableFuture<List<String>> result = new CompletableFuture<>();

  private CheckpointSurvey(LeaderContext context, PinnedEpoch surveyed) {
    this.context = context;
    this.surveyed = surveyed;
  }

  /**
   * Returns the ids of the unreachable holders of a missing chunk. There are none if all chunks are
   * available, or after their loss has been recorded.
   */
  static CompletableFuture<List<String>> surveyEpoch(LeaderContext context, PinnedEpoch epoch) {
    return collectInventory(context, epoch)
        .thenCompose(inventory -> surveyEpoch(context, epoch, inventory));
  }

  /** Uses an {@code inventory} that {@link #collectInventory} has returned for {@code epoch}. */
  static CompletableFuture<List<String>> surveyEpoch(
      LeaderContext context, PinnedEpoch epoch, ChunkInventory inventory) {
    CheckpointSurvey survey = new CheckpointSurvey(context, epoch);
    survey.evaluateInventory(inventory);
    return survey.result;
  }

  static CompletableFuture<ChunkInventory> collectInventory(
      LeaderContext context, PinnedEpoch epoch) {
    return ChunkInventory.collectInventory(
        context,
        epoch.viewId(),
        ChunkLocations.listPossibleHolders(context.state(), epoch.viewId()));
  }

  private void evaluateInventory(ChunkInventory inventory) {
    List<String> awaitedIds = List.of();
    List<Checkpoint> checkpoints = surveyed.epoch().checkpoints();
    for (int taskIndex = 0; taskIndex < checkpoints.size(); taskIndex++) {
      for (Checkpoint.ChunkRange range : checkpoints.get(taskIndex).ranges()) {
        if (inventory.isAvailable(taskIndex, range)) {
          continue;
        }
        awaitedIds =
            range.holders().stream()
                .filter(
                    nodeId ->
                        !inventory.hasAnswered(nodeId)
                            && context
                                .state()
                                .getNodes()
                                .hasKeptStorage(nodeId, surveyed.holderIndex()))
                .toList();
        if (awaitedIds.isEmpty()) {
          declareLost(range);
          return;
        }
      }
    }
    result.complete(awaitedIds);
  }

  private void declareLost(Checkpoint.ChunkRange range) {
    LOGGER.warn(
        "epoch {} of view {} is lost: its holders lack chunks of {}",
        surveyed.epoch().epoch(),
        surveyed.viewId(),
        range);
    context
        .proposer()
        .proposeChange(
            new Change.DeclareLost(
                surveyed.viewId(), surveyed.epoch().epoch(), surveyed.holderIndex()),
            _ -> result.complete(List.of()));
  }
}
