package io.termflow.worker.store;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.worker.store.SegmentFile.Location;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The location of each stored chunk, and the bytes that they occupy in each segment. */
final class ChunkIndex {

  private final Map<TaskId, NavigableMap<Long, Location>> chains = new LinkedHashMap<>();
  private final Map<SegmentFile, Long> liveBytes = new LinkedHashMap<>();
  private final Map<Long, Long> bytesByView = new HashMap<>();

  Map<Long, Long> getBytesByView() {
    return Collections.unmodifiableMap(bytesByView);
  }

  /** Returns the writers of the stored chunks. */
  List<TaskId> getWriters() {
    return List.copyOf(chains.keySet());
  }

  /** Returns the runs of consecutive chunks of {@code writer}. */
  List<ChunkSpan> listSpans(TaskId writer) {
    List<ChunkSpan> spans = new ArrayList<>();
    for (long sequence : requireNonNull(chains.get(writer)).keySet()) {
      long firstSequence =
          !spans.isEmpty() && spans.getLast().endSequence() == sequence
              ? spans.removeLast().firstSequence()
              : sequence;
      spans.add(new ChunkSpan(writer.term(), writer.taskIndex(), firstSequence, sequence + 1));
    }
    return spans;
  }

  /** Deletes the writer's chunks {@code [firstSequence, endSequence)}. */
  void deleteChunks(TaskId writer, long firstSequence, long endSequence) {
    NavigableMap<Long, Location> chain = chains.get(writer);
    if (chain != null) {
      List.copyOf(chain.subMap(firstSequence, endSequence).values()).forEach(this::removeLocation);
    }
  }

  /** Returns where the stored chunks are. */
  Queue<Location> listLocations() {
    return chains.values().stream()
        .flatMap(chain -> chain.values().stream())
        .collect(Collectors.toCollection(ArrayDeque::new));
  }

  @Nullable Location findLocation(TaskId writer, long sequence) {
    NavigableMap<Long, Location> chain = chains.get(writer);
    return chain == null ? null : chain.get(sequence);
  }

  void addLocation(Location location) {
    Location previous =
        chains
            .computeIfAbsent(location.writer(), _ -> new TreeMap<>())
            .put(location.sequence(), location);
    if (previous != null) {
      addLiveBytes(previous, -1);
    }
    addLiveBytes(location, 1);
  }

  void removeLocation(Location location) {
    NavigableMap<Long, Location> chain = requireNonNull(chains.get(location.writer()));
    chain.remove(location.sequence());
    if (chain.isEmpty()) {
      chains.remove(location.writer());
    }
    addLiveBytes(location, -1);
  }

  private void addLiveBytes(Location location, long sign) {
    long byteCount = sign * ((long) SegmentFile.RECORD_HEADER_BYTES + location.length());
    liveBytes.merge(location.segment(), byteCount, Long::sum);
    bytesByView.merge(
        location.writer().viewId(),
        byteCount,
        (sum, added) -> sum + added == 0 ? null : sum + added);
  }

  /** Returns false if {@code location} was deleted or replaced since it was returned. */
  boolean isCurrent(Location location) {
    return location == findLocation(location.writer(), location.sequence());
  }

  void addSegment(SegmentFile segment) {
    liveBytes.put(segment, 0L);
  }

  void removeSegment(SegmentFile segment) {
    liveBytes.remove(segment);
  }

  /** Returns the segments in the order of their addition. */
  List<SegmentFile> listSegments() {
    return List.copyOf(liveBytes.keySet());
  }

  int getSegmentCount() {
    return liveBytes.size();
  }

  long getLiveBytes(SegmentFile segment) {
    return liveBytes.getOrDefault(segment, 0L);
  }
}
