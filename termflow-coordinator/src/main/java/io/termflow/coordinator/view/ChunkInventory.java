package io.termflow.coordinator.view;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.message.CheckpointMessage.ListChunks;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The chunks of one view that workers report to have. The holders that an epoch names can differ: a
 * directory may be an older copy or corrupt, and a drain copies chunks to other workers.
 */
final class ChunkInventory {
  private final long viewId;
  private final Map<String, NodeRecord> respondents = new TreeMap<>();

  /** By writer and node id: the end of each stored span, by its first sequence number. */
  private final Map<TaskId, Map<String, NavigableMap<Long, Long>>> spans = new HashMap<>();

  private ChunkInventory(long viewId) {
    this.viewId = viewId;
  }

  /** Never fails: a worker that does not answer in time is omitted. */
  static CompletableFuture<ChunkInventory> collectInventory(
      LeaderContext context, long viewId, Collection<String> nodeIds) {
    ChunkInventory inventory = new ChunkInventory(viewId);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (String nodeId : nodeIds) {
      Connection session = context.membership().findConnection(nodeId);
      if (session != null) {
        NodeRecord worker = context.state().getNodes().getNode(nodeId);
        calls.add(
            session
                .call(new ListChunks(viewId), CoordinatorTiming.SURVEY_TIMEOUT.getMillis())
                .thenAccept(stored -> inventory.addResponse(worker, stored.listSpans(viewId))));
      }
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> inventory);
  }

  private void addResponse(NodeRecord worker, List<ChunkSpan> storedSpans) {
    respondents.put(worker.getNodeId(), worker);
    for (ChunkSpan span : storedSpans) {
      spans
          .computeIfAbsent(new TaskId(viewId, span.term(), span.taskIndex()), _ -> new TreeMap<>())
          .computeIfAbsent(worker.getNodeId(), _ -> new TreeMap<>())
          .put(span.firstSequence(), span.endSequence());
    }
  }

  boolean hasAnswered(String nodeId) {
    return respondents.containsKey(nodeId);
  }

  /** Returns the workers that have any chunk of {@code writer}. */
  List<WorkerEndpoint> listSources(TaskId writer) {
    return respondents.values().stream()
        .filter(worker -> spans.getOrDefault(writer, Map.of()).containsKey(worker.getNodeId()))
        .map(NodeRecord::toEndpoint)
        .toList();
  }

  /** Returns whether each chunk of {@code range} is on some worker. */
  boolean isAvailable(int taskIndex, Checkpoint.ChunkRange range) {
    return splitSpan(createSpan(taskIndex, range)).stream()
        .noneMatch(part -> part.holders().isEmpty());
  }

  /** Returns whether {@code nodeId} has answered without some chunk of {@code range}. */
  boolean isMissingFrom(String nodeId, int taskIndex, Checkpoint.ChunkRange range) {
    return hasAnswered(nodeId)
        && splitSpan(createSpan(taskIndex, range)).stream()
            .anyMatch(part -> !part.holders().contains(nodeId));
  }

  /** Divides {@code span} into ranges whose holders are exactly the workers with their chunks. */
  List<Checkpoint.ChunkRange> splitSpan(ChunkSpan span) {
    Map<String, NavigableMap<Long, Long>> spansByNodeId =
        spans.getOrDefault(new TaskId(viewId, span.term(), span.taskIndex()), Map.of());
    NavigableSet<Long> bounds = new TreeSet<>(List.of(span.endSequence()));
    for (NavigableMap<Long, Long> stored : spansByNodeId.values()) {
      bounds.addAll(stored.keySet());
      bounds.addAll(stored.values());
    }
    List<Checkpoint.ChunkRange> parts = new ArrayList<>();
    long first = span.firstSequence();
    for (long end : bounds.subSet(first, false, span.endSequence(), true)) {
      List<String> holderIds = new ArrayList<>();
      for (Map.Entry<String, NavigableMap<Long, Long>> stored : spansByNodeId.entrySet()) {
        Map.Entry<Long, Long> candidate = stored.getValue().floorEntry(first);
        if (candidate != null && candidate.getValue() >= end) {
          holderIds.add(stored.getKey());
        }
      }
      parts.add(new Checkpoint.ChunkRange(span.term(), first, end, holderIds));
      first = end;
    }
    return parts;
  }

  private static ChunkSpan createSpan(int taskIndex, Checkpoint.ChunkRange range) {
    return new ChunkSpan(range.term(), taskIndex, range.firstSequence(), range.endSequence());
  }
}
