package io.termflow.coordinator.view;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.message.CheckpointMessage.ListChunks;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final Map<String, List<ChunkSpan>> spansByNodeId = new HashMap<>();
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
    CheckpointSurvey survey = new CheckpointSurvey(context, epoch);
    survey.sendRequests();
    return survey.result;
  }

  private void sendRequests() {
    Map<String, WorkerEndpoint> workers = new LinkedHashMap<>();
    context.state().getNodes().collectLiveEndpoints(surveyed.epoch(), workers);
    ViewRecord view = context.state().findView(surveyed.viewId());
    if (view != null && view.committed() != null) {
      context.state().getNodes().collectLiveEndpoints(view.committed(), workers);
    }
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (String nodeId : workers.keySet()) {
      Connection session = context.membership().findConnection(nodeId);
      if (session != null) {
        calls.add(
            session
                .call(
                    new ListChunks(surveyed.viewId()), CoordinatorTiming.SURVEY_TIMEOUT.getMillis())
                .thenAccept(
                    stored -> spansByNodeId.put(nodeId, stored.listSpans(surveyed.viewId()))));
      }
    }
    context
        .loop()
        .observe(
            CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)),
            _ -> evaluateResponses(),
            _ -> evaluateResponses());
  }

  private void evaluateResponses() {
    List<String> awaitedIds = List.of();
    List<Checkpoint> checkpoints = surveyed.epoch().checkpoints();
    for (int taskIndex = 0; taskIndex < checkpoints.size(); taskIndex++) {
      for (Checkpoint.ChunkRange range : checkpoints.get(taskIndex).ranges()) {
        if (isAvailable(taskIndex, range)) {
          continue;
        }
        awaitedIds =
            range.holders().stream()
                .filter(
                    nodeId ->
                        !spansByNodeId.containsKey(nodeId)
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

  private boolean isAvailable(int taskIndex, Checkpoint.ChunkRange range) {
    List<ChunkSpan> spans =
        spansByNodeId.values().stream()
            .flatMap(List::stream)
            .filter(span -> span.term() == range.term() && span.taskIndex() == taskIndex)
            .sorted(Comparator.comparingLong(ChunkSpan::firstSequence))
            .toList();
    long sequence = range.firstSequence();
    for (ChunkSpan span : spans) {
      if (span.firstSequence() <= sequence) {
        sequence = Math.max(sequence, span.endSequence());
      }
    }
    return sequence >= range.endSequence();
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
