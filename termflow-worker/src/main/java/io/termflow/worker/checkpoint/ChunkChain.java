package io.termflow.worker.checkpoint;

import io.termflow.core.Checks;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A task's acknowledged chunks, as ranges with the workers that have synced each. */
final class ChunkChain {
  /** The incarnation of a holder that a restored checkpoint names but that was not asked since. */
  private static final long UNVERIFIED = -1;

  /** {@code holders} maps a node id to the incarnation that confirmed its copy. */
  private record Range(long term, long first, long end, Map<String, Long> holders) {
    boolean isHeldBy(WorkerEndpoint worker) {
      return holders.getOrDefault(worker.nodeId(), UNVERIFIED) == worker.incarnation();
    }

    Range withBounds(long newFirst, long newEnd) {
      return new Range(term, newFirst, newEnd, new TreeMap<>(holders));
    }
  }

  private final String ownNodeId;
  private List<Range> ranges = new ArrayList<>();

  ChunkChain(String ownNodeId, List<Checkpoint.ChunkRange> restored) {
    this.ownNodeId = ownNodeId;
    for (Checkpoint.ChunkRange range : restored) {
      Map<String, Long> holders = new TreeMap<>();
      range.holders().forEach(nodeId -> holders.put(nodeId, UNVERIFIED));
      appendRange(new Range(range.term(), range.firstSequence(), range.endSequence(), holders));
    }
  }

  void addChunks(
      long term, long firstSequence, long endSequence, Collection<WorkerEndpoint> workers) {
    Map<String, Long> holders = new TreeMap<>();
    workers.forEach(worker -> holders.put(worker.nodeId(), worker.incarnation()));
    appendRange(new Range(term, firstSequence, endSequence, holders));
  }

  /** Drops all but the latest {@code chunkCount} chunks. */
  void trimChain(long chunkCount) {
    long excess = -chunkCount;
    for (Range range : ranges) {
      excess += range.end() - range.first();
    }
    Checks.checkState(excess >= 0, "the checkpoint needs more chunks than its chain has");
    while (excess > 0) {
      Range oldest = ranges.removeFirst();
      excess -= oldest.end() - oldest.first();
      if (excess < 0) {
        ranges.addFirst(oldest.withBounds(oldest.end() + excess, oldest.end()));
      }
    }
  }

  /** Returns the latest range that this incarnation of {@code worker} has not confirmed. */
  Checkpoint.@Nullable ChunkRange findUnconfirmedRange(WorkerEndpoint worker) {
    for (Range range : ranges.reversed()) {
      if (!range.isHeldBy(worker)) {
        return describeRange(range);
      }
    }
    return null;
  }

  /** Returns whether at least {@code copyCount} of {@code workers} have confirmed each chunk. */
  boolean hasCopies(List<WorkerEndpoint> workers, int copyCount) {
    return ranges.stream()
        .allMatch(range -> workers.stream().filter(range::isHeldBy).count() >= copyCount);
  }

  void confirmChunks(WorkerEndpoint worker, long term, long firstSequence, long endSequence) {
    List<Range> previous = ranges;
    ranges = new ArrayList<>();
    for (Range range : previous) {
      long first =
          range.term() == term
              ? Math.clamp(firstSequence, range.first(), range.end())
              : range.end();
      Range confirmed = range.withBounds(first, Math.clamp(endSequence, first, range.end()));
      confirmed.holders().put(worker.nodeId(), worker.incarnation());
      appendRange(range.withBounds(range.first(), first));
      appendRange(confirmed);
      appendRange(range.withBounds(confirmed.end(), range.end()));
    }
  }

  /** Makes the repair ask every holder again, because one may have found a copy corrupt. */
  void expireConfirmations() {
    ranges.forEach(range -> range.holders().replaceAll((_, _) -> UNVERIFIED));
  }

  /** Removes the other holders, once {@code workers} have confirmed everything. */
  void retainHolders(List<WorkerEndpoint> workers) {
    List<String> nodeIds = workers.stream().map(WorkerEndpoint::nodeId).toList();
    List<Range> previous = ranges;
    ranges = new ArrayList<>();
    for (Range range : previous) {
      range.holders().keySet().retainAll(nodeIds);
      appendRange(range);
    }
  }

  Checkpoint describeCheckpoint(long stateBytes) {
    List<Checkpoint.ChunkRange> described = new ArrayList<>(ranges.size());
    for (Range range : ranges) {
      described.add(describeRange(range));
    }
    return new Checkpoint(described, stateBytes);
  }

  private Checkpoint.ChunkRange describeRange(Range range) {
    List<String> holders = new ArrayList<>(range.holders().keySet());
    if (holders.remove(ownNodeId)) {
      holders.addFirst(ownNodeId);
    }
    return new Checkpoint.ChunkRange(range.term(), range.first(), range.end(), holders);
  }

  private void appendRange(Range range) {
    if (range.first() == range.end()) {
      return;
    }
    Range last = ranges.isEmpty() ? null : ranges.getLast();
    if (last != null && last.term() == range.term() && last.holders().equals(range.holders())) {
      ranges.set(
          ranges.size() - 1, new Range(last.term(), last.first(), range.end(), last.holders()));
    } else {
      ranges.add(range);
    }
  }
}
