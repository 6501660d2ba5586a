package io.termflow.worker.store;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.message.ChangeMessage.GetNeededChunks;
import io.termflow.protocol.message.ChangeMessage.ViewChunks;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the chunks that no commit, dependent view or subscriber can need any more, after the time
 * for which readers may pin an epoch. It decides from a linearizable read of the committed epochs,
 * so it deletes nothing while a commit's outcome is unknown. It also verifies the stored chunks, at
 * about 1 MiB/s.
 */
public final class ChunkCollector {
  private static final long PIN_MILLIS = CommittedEpoch.PIN_MILLIS + 1000;

  /** The coordinator leader answers no read while it computes one response. */
  private static final int MAX_VIEWS_PER_REQUEST = 1000;

  /** The sequence numbers {@code [first, end)}. */
  private record Span(long first, long end) {}

  private record Decision(long timeMillis, Map<TaskId, List<Span>> obsoleteSpans) {}

  private final EventLoop loop;
  private final CoordinatorClient coordinator;
  private final ChunkStore store;
  private final Queue<Decision> decisions = new ArrayDeque<>();
  private final Queue<SegmentFile.Location> unverifiedChunks = new ArrayDeque<>();

  private ChunkCollector(EventLoop loop, CoordinatorClient coordinator, ChunkStore store) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.store = store;
  }

  public static void start(EventLoop loop, CoordinatorClient coordinator, ChunkStore store) {
    ChunkCollector collector = new ChunkCollector(loop, coordinator, store);
    loop.schedule(
        loop.getRandom().nextLong(WorkerTiming.COLLECTION_INTERVAL.getMillis()),
        () ->
            loop.scheduleRepeating(
                WorkerTiming.COLLECTION_INTERVAL.getMillis(), collector::collectChunks));
    loop.scheduleRepeating(
        WorkerTiming.CHUNK_VERIFICATION_INTERVAL.getMillis(), collector::startVerification);
  }

  private void startVerification() {
    if (unverifiedChunks.isEmpty()) {
      unverifiedChunks.addAll(store.getIndex().listLocations());
    }
  }

  private void collectChunks() {
    while (!decisions.isEmpty()
        && loop.getMonotonicMillis() - decisions.element().timeMillis() >= PIN_MILLIS) {
      decisions
          .remove()
          .obsoleteSpans()
          .forEach(
              (writer, spans) ->
                  spans.forEach(
                      span -> store.getIndex().deleteChunks(writer, span.first(), span.end())));
    }
    store.verifyChunks(unverifiedChunks);
    List<TaskId> writers = store.getIndex().getWriters();
    if (writers.isEmpty()) {
      store.reclaimSpace((_, _) -> false);
      return;
    }
    loop.observe(
        fetchNeededChunks(
            writers.stream().map(TaskId::viewId).distinct().toList(), new HashMap<>()),
        views -> {
          Map<TaskId, List<Span>> spans = new LinkedHashMap<>();
          writers.forEach(
              writer -> spans.put(writer, findObsoleteSpans(writer, views.get(writer.viewId()))));
          decisions.add(new Decision(loop.getMonotonicMillis(), spans));
          store.reclaimSpace(
              (writer, sequence) ->
                  spans.getOrDefault(writer, List.of()).stream()
                      .noneMatch(span -> sequence >= span.first() && sequence < span.end()));
        },
        _ -> {});
  }

  /** Adds the answers for {@code viewIds} to {@code views}, and completes with that map. */
  private CompletableFuture<Map<Long, ViewChunks>> fetchNeededChunks(
      List<Long> viewIds, Map<Long, ViewChunks> views) {
    int viewCount = Math.min(viewIds.size(), MAX_VIEWS_PER_REQUEST);
    return coordinator
        .call(
            new GetNeededChunks(List.copyOf(viewIds.subList(0, viewCount))),
            WorkerTiming.COLLECTION_INTERVAL.getMillis())
        .thenCompose(
            needed -> {
              needed.views().forEach(view -> views.put(view.viewId(), view));
              return viewCount == viewIds.size()
                  ? CompletableFuture.completedFuture(views)
                  : fetchNeededChunks(viewIds.subList(viewCount, viewIds.size()), views);
            });
  }

  private static List<Span> findObsoleteSpans(TaskId writer, @Nullable ViewChunks view) {
    List<Span> obsolete = new ArrayList<>();
    long first = 0;
    for (ChunkSpan needed : view == null ? List.<ChunkSpan>of() : view.spans()) {
      if (needed.term() == writer.term() && needed.taskIndex() == writer.taskIndex()) {
        obsolete.add(new Span(first, needed.firstSequence()));
        first = needed.endSequence();
      }
    }
    // The current term can still commit the chunks that follow its committed ones.
    if (view == null || writer.term() < view.term()) {
      obsolete.add(new Span(first, Long.MAX_VALUE));
    } else if (first < Checkpoint.MIN_PREPARED_SEQUENCE
        && view.spans().stream().anyMatch(span -> span.term() == writer.term())) {
      // The term has committed without the chain that an abandoned move prepared for it.
      obsolete.add(new Span(Checkpoint.MIN_PREPARED_SEQUENCE, Long.MAX_VALUE));
    }
    return obsolete;
  }
}
