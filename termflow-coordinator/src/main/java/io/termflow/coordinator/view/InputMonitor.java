package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.logclient.DecodingList;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Follows the log of one set of tables for all quiet views that read them, and finds the views that
 * new rows concern. No row between the start offsets of a watched view and {@link #getEnds} passes
 * one of its filters.
 */
final class InputMonitor {
  /** An epoch on a view's tasks costs about as much as several times this many lookups. */
  private static final long MAX_LOOKUPS_PER_VIEW = 500;

  /** Bounds the time for which one poll occupies the leader, to a few milliseconds. */
  private static final long MAX_LOOKUPS_PER_POLL = 100_000;

  /**
   * Bounds the fetched bytes with the number of views, because the leader has no memory budget for
   * rows, and a text column can have values of any size.
   */
  private static final long MAX_BYTES_PER_LOOKUP = 64;

  /**
   * The log's answer up to {@code ends}.
   *
   * @param matches the watched views that can have new input
   * @param isAffordable whether the new rows were few and small enough to watch the pending views
   *     too
   */
  record Poll(List<PartitionRange> ends, Set<ViewSupervisor> matches, boolean isAffordable) {}

  private final LeaderContext context;
  private final LogClient log;
  private final Map<Long, FilterIndex<ViewSupervisor>> indexesByTableId = new LinkedHashMap<>();
  private final Map<ViewSupervisor, List<PartitionRange>> startOffsets = new LinkedHashMap<>();

  /** A poll in progress may not read their columns, so they are watched from its end on. */
  private final Set<ViewSupervisor> pendingViews = new LinkedHashSet<>();

  /** In the order of the tables' ids and their partitions, with the start offset 0. */
  private @Nullable List<PartitionRange> ends;

  /** {@code tableIds} must be in ascending order. */
  InputMonitor(LeaderContext context, LogClient log, List<Long> tableIds) {
    this.context = context;
    this.log = log;
    tableIds.forEach(tableId -> indexesByTableId.put(tableId, new FilterIndex<>()));
  }

  List<PartitionRange> getEnds() {
    return requireNonNull(ends);
  }

  boolean hasViews() {
    return !startOffsets.isEmpty() || !pendingViews.isEmpty();
  }

  boolean isWatching(ViewSupervisor view) {
    return startOffsets.containsKey(view);
  }

  List<ViewSupervisor> listWatchedViews() {
    return List.copyOf(startOffsets.keySet());
  }

  /**
   * Returns whether an epoch of {@code view} with {@code offsets}, in the order of {@link
   * #getEnds}, has the same rows as one that ends at those ends.
   */
  boolean coversOffsets(ViewSupervisor view, List<PartitionRange> offsets) {
    List<PartitionRange> starts = startOffsets.get(view);
    if (starts == null || !haveSamePartitions(starts, offsets)) {
      return false;
    }
    for (int index = 0; index < starts.size(); index++) {
      if (offsets.get(index).endOffset() < starts.get(index).endOffset()) {
        return false;
      }
    }
    return true;
  }

  /** The view must not be watched already. */
  void addView(ViewSupervisor view) {
    pendingViews.add(view);
  }

  void removeView(ViewSupervisor view) {
    pendingViews.remove(view);
    if (startOffsets.remove(view) != null) {
      view.getScanKeys().forEach(key -> getIndex(key.relationId()).removeReader(key, view));
    }
  }

  /** One poll runs at a time. It changes nothing before {@link #finishPoll}. */
  CompletableFuture<Poll> startPoll() {
    List<PartitionRead> reads = new ArrayList<>();
    for (long tableId : indexesByTableId.keySet()) {
      int partitionCount =
          findTable(tableId) instanceof Relation.Table table ? table.partitionCount() : 0;
      for (int partition = 0; partition < partitionCount; partition++) {
        reads.add(new PartitionRead(tableId, partition, PartitionRead.END, -1, List.of()));
      }
    }
    return fetchPartitions(reads).thenCompose(response -> checkNewRows(reads, response));
  }

  /**
   * The caller must have removed the matches of {@code poll}.
   *
   * @param admitsViews whether the pending views may be watched from now on
   */
  void finishPoll(Poll poll, boolean admitsViews) {
    ends = poll.ends();
    if (admitsViews && poll.isAffordable()) {
      for (ViewSupervisor view : pendingViews) {
        startOffsets.put(view, poll.ends());
        view.getScanKeys().forEach(key -> getIndex(key.relationId()).addReader(key, view));
      }
      pendingViews.clear();
    }
  }

  private CompletableFuture<Poll> checkNewRows(
      List<PartitionRead> endReads, List<PartitionData> response) {
    List<PartitionRange> newEnds = new ArrayList<>();
    for (int index = 0; index < endReads.size(); index++) {
      PartitionRead read = endReads.get(index);
      newEnds.add(
          new PartitionRange(read.tableId(), read.partition(), 0, response.get(index).endOffset()));
    }
    List<PartitionRange> oldEnds = ends;
    if (oldEnds == null || !haveSamePartitions(oldEnds, newEnds)) {
      return matchAllViews(newEnds, true);
    }
    Set<ViewSupervisor> matches = new LinkedHashSet<>();
    List<PartitionRead> reads = new ArrayList<>();
    Map<Long, List<ScanSpec>> scansByTableId = new HashMap<>();
    long lookupCount = 0;
    for (int index = 0; index < newEnds.size(); index++) {
      PartitionRange from = oldEnds.get(index);
      long endOffset = newEnds.get(index).endOffset();
      if (endOffset <= from.endOffset()) {
        // A replica can be behind the one that answered before.
        newEnds.set(index, from);
        continue;
      }
      FilterIndex<ViewSupervisor> filters = getIndex(from.relationId());
      if (!scansByTableId.containsKey(from.relationId())) {
        matches.addAll(filters.getUnfilteredReaders());
      }
      List<ScanSpec> scans =
          scansByTableId.computeIfAbsent(
              from.relationId(),
              _ -> List.of(new ScanSpec(filters.listColumns(), null, List.of(), -1, "UTC")));
      lookupCount += (endOffset - from.endOffset()) * Math.max(1, filters.countLookups());
      if (filters.countLookups() > 0) {
        // The views of a dropped table are removed with it, so it has no filters.
        reads.add(
            new PartitionRead(
                from.relationId(),
                from.partition(),
                from.endOffset(),
                endOffset,
                scans,
                requireNonNull(findTable(from.relationId())).listMissingValues()));
      }
    }
    long viewCount = (long) startOffsets.size() + pendingViews.size();
    long maxLookupCount = Math.min(MAX_LOOKUPS_PER_POLL, MAX_LOOKUPS_PER_VIEW * viewCount);
    if (lookupCount > maxLookupCount) {
      return matchAllViews(newEnds, false);
    }
    return scanRows(reads, MAX_BYTES_PER_LOOKUP * maxLookupCount, matches)
        .thenCompose(
            isComplete ->
                isComplete
                    ? CompletableFuture.completedFuture(
                        new Poll(List.copyOf(newEnds), matches, true))
                    : matchAllViews(newEnds, false));
  }

  private CompletableFuture<Poll> matchAllViews(
      List<PartitionRange> newEnds, boolean isAffordable) {
    return CompletableFuture.completedFuture(
        new Poll(List.copyOf(newEnds), new LinkedHashSet<>(startOffsets.keySet()), isAffordable));
  }

  /** Completes with false if the rows of {@code reads} do not fit in {@code creditBytes}. */
  private CompletableFuture<Boolean> scanRows(
      List<PartitionRead> reads, long creditBytes, Set<ViewSupervisor> matches) {
    if (reads.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    long readBytes = Math.max(1, creditBytes / reads.size());
    return log.fetch(
            reads.stream().map(read -> createRead(read, read.fromOffset(), readBytes)).toList())
        .thenCompose(
            response -> {
              List<PartitionRead> remainingReads = new ArrayList<>();
              long remainingBytes = creditBytes;
              for (int index = 0; index < reads.size(); index++) {
                PartitionRead read = reads.get(index);
                PartitionData data = response.get(index);
                Checks.checkState(
                    data.startOffset() == read.fromOffset(),
                    "the log answered from another offset");
                if (data.requiredBytes() > 0) {
                  return CompletableFuture.completedFuture(false);
                }
                for (List<Batch> batches : data.batches()) {
                  remainingBytes -= DecodingList.estimateBytes(batches);
                  for (Batch batch : batches) {
                    getIndex(read.tableId())
                        .collectMatches(batch, read.scans().getFirst().columns(), matches);
                  }
                }
                if (data.nextOffset() < read.toOffset()) {
                  remainingReads.add(createRead(read, data.nextOffset(), readBytes));
                }
              }
              return scanRows(remainingReads, remainingBytes, matches);
            });
  }

  private static PartitionRead createRead(PartitionRead read, long fromOffset, long creditBytes) {
    return new PartitionRead(
        read.tableId(),
        read.partition(),
        fromOffset,
        read.toOffset(),
        read.scans(),
        read.missingValues(),
        read.targetRowCount(),
        read.readsState(),
        creditBytes);
  }

  private CompletableFuture<List<PartitionData>> fetchPartitions(List<PartitionRead> reads) {
    return reads.isEmpty() ? CompletableFuture.completedFuture(List.of()) : log.fetch(reads);
  }

  private FilterIndex<ViewSupervisor> getIndex(long tableId) {
    return requireNonNull(indexesByTableId.get(tableId));
  }

  private Relation.@Nullable Table findTable(long tableId) {
    return context.state().getCatalog().findRelationById(tableId) instanceof Relation.Table table
        ? table
        : null;
  }

  private static boolean haveSamePartitions(
      List<PartitionRange> first, List<PartitionRange> second) {
    if (first.size() != second.size()) {
      return false;
    }
    for (int index = 0; index < first.size(); index++) {
      if (first.get(index).relationId() != second.get(index).relationId()
          || first.get(index).partition() != second.get(index).partition()) {
        return false;
      }
    }
    return true;
  }
}
