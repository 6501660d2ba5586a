package io.termflow.worker.store;

import io.termflow.protocol.client.CoordinatorClient;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the chunks that no commit can need any more, after the time for which readers may pin an
 * epoch. It decides from a linearizable read of the committed epochs, so it deletes nothing while a
 * commit's outcome is unknown. It also verifies the stored chunks, at about 1 MiB/s.
 */
public final class ChunkCollector {
  private static final long INTERVAL_MILLIS = 4000;
  private static final long PIN_MILLIS = 31_000;
  private static final long VERIFICATION_INTERVAL_MILLIS = 600_000;

  /** The sequence numbers {@code [first, end)}. */
  private record Span(long first, long end) {
    static final Span NONE = new Span(0, 0);
  }

  private record Decision(long timeMillis, Map<TaskId, Span> neededSpans) {}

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
        loop.getRandom().nextLong(INTERVAL_MILLIS),
        () -> loop.scheduleRepeating(INTERVAL_MILLIS, collector::collectChunks));
    loop.scheduleRepeating(VERIFICATION_INTERVAL_MILLIS, collector::startVerification);
  }

  private void startVerification() {
    if (unverifiedChunks.isEmpty()) {
      unverifiedChunks.addAll(store.listLocations());
    }
  }

  private void collectChunks() {
    while (!decisions.isEmpty()
        && loop.getMonotonicMillis() - decisions.element().timeMillis() >= PIN_MILLIS) {
      decisions
          .remove()
          .neededSpans()
          .forEach((writer, span) -> store.retainChunks(writer, span.first(), span.end()));
    }
    store.verifyChunks(unverifiedChunks);
    List<TaskId> writers = store.getWriters();
    if (writers.isEmpty()) {
      store.reclaimSpace((_, _) -> false);
      return;
    }
    GetEpochs request = new GetEpochs(writers.stream().map(TaskId::viewId).distinct().toList());
    loop.observe(
        coordinator.call(request, INTERVAL_MILLIS),
        epochs -> {
          Map<Long, ViewEpoch> views =
              epochs.views().stream().collect(Collectors.toMap(ViewEpoch::viewId, view -> view));
          Map<TaskId, Span> spans = new LinkedHashMap<>();
          writers.forEach(
              writer -> spans.put(writer, findNeededSpan(writer, views.get(writer.viewId()))));
          decisions.add(new Decision(loop.getMonotonicMillis(), spans));
          store.reclaimSpace(
              (writer, sequence) -> {
                Span span = spans.get(writer);
                return span == null || (sequence >= span.first() && sequence < span.end());
              });
        },
        _ -> {});
  }

  private static Span findNeededSpan(TaskId writer, @Nullable ViewEpoch view) {
    if (view == null) {
      return Span.NONE;
    }
    long first = Long.MAX_VALUE;
    long end = 0;
    CommittedEpoch committed = view.committed();
    if (committed != null && writer.taskIndex() < committed.checkpoints().size()) {
      for (Checkpoint.ChunkRange range : committed.checkpoints().get(writer.taskIndex()).ranges()) {
        if (range.term() == writer.term()) {
          first = Math.min(first, range.firstSequence());
          end = Math.max(end, range.endSequence());
        }
      }
    }
    // The current term can still commit the chunks that follow its committed ones.
    return new Span(end == 0 ? 0 : first, writer.term() >= view.term() ? Long.MAX_VALUE : end);
  }
}
