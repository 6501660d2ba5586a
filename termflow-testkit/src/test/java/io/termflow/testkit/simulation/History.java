package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.MembershipMessage;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.testkit.simulation.Workload.Event;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the clients sent and received, checked against promises P1, P3 and P6. */
final class History {
  record View(long id, Relation.View definition, Workload.Shape shape) {
    ScanSpec createScan() {
      return new ScanSpec(
          IntStream.range(0, definition.columns().size()).boxed().toList(),
          null,
          List.of(),
          -1,
          "UTC");
    }
  }

  /** An acknowledged statement: new events, or the new label of a key (null after a delete). */
  record Write(long tableId, WriteResult result, List<Event> events, long key, Long label) {}

  private record Read(View view, CommittedEpoch epoch, List<List<Long>> rows) {}

  private record Commit(CommittedEpoch epoch, boolean hasFailingRows) {}

  /** By view, the first and last commit of each run of epochs with, or without, failing rows. */
  private final Map<Long, List<Commit>> failureBoundaries = new HashMap<>();

  private final List<Write> writes = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();
  private final HolderChanges holderChanges = new HolderChanges();
  private final Map<Long, Long> lostEpochs = new HashMap<>();
  private final Map<Long, Set<Long>> idleEpochs = new HashMap<>();
  private final Set<Long> droppedViewIds = new HashSet<>();
  private final Map<Long, NavigableMap<Long, CommittedEpoch>> epochsByView = new HashMap<>();

  /** Every epoch of the views that others read, also those that no client has received. */
  private final Map<Long, Map<Long, CommittedEpoch>> upstreamCommits = new HashMap<>();

  private final Map<Long, Map<Long, CommittedEpoch>> subscribedCommits = new HashMap<>();

  void addUpstreamView(long viewId) {
    upstreamCommits.put(viewId, new HashMap<>());
  }

  /** Records the view's commits from now on, for {@link #addOffsets}. */
  void addSubscriber(long viewId) {
    subscribedCommits.putIfAbsent(viewId, new HashMap<>());
  }

  /** Returns {@code epoch} with its offsets, which a subscriber's past epochs lack. */
  CommittedEpoch addOffsets(long viewId, CommittedEpoch epoch) {
    return epoch.offsets().isEmpty()
        ? subscribedCommits.get(viewId).getOrDefault(epoch.epoch(), epoch)
        : epoch;
  }

  void addCommit(long viewId, CommittedEpoch epoch, boolean hasFailingRows) {
    if (subscribedCommits.containsKey(viewId)) {
      subscribedCommits.get(viewId).put(epoch.epoch(), epoch);
    }
    List<Commit> commits = failureBoundaries.computeIfAbsent(viewId, _ -> new ArrayList<>());
    if (commits.size() > 1
        && commits.subList(commits.size() - 2, commits.size()).stream()
            .allMatch(commit -> commit.hasFailingRows() == hasFailingRows)) {
      commits.removeLast();
    }
    commits.add(new Commit(epoch, hasFailingRows));
    for (PartitionRange range : epoch.offsets()) {
      CommittedEpoch upstream = findUpstreamEpoch(range);
      assertTrue(
          upstream == null
              || (upstream.timeMicros() == epoch.timeMicros()
                  && upstream.offsets().stream()
                      .allMatch(
                          inherited ->
                              findUpstreamEpoch(inherited) != null
                                  || epoch.offsets().contains(inherited))),
          () -> "P1: view " + viewId + " commits " + epoch + " with an input at " + upstream);
    }
    if (upstreamCommits.containsKey(viewId)) {
      upstreamCommits.get(viewId).put(epoch.epoch(), epoch);
    }
  }

  /** Returns null if {@code range} belongs to a table. */
  private CommittedEpoch findUpstreamEpoch(PartitionRange range) {
    Map<Long, CommittedEpoch> commits = upstreamCommits.get(range.relationId());
    assertTrue(
        commits == null || commits.containsKey(range.endOffset()),
        () -> "P1: a view contains an epoch that its input has not committed: " + range);
    return commits == null ? null : commits.get(range.endOffset());
  }

  /** Records that a client is about to drop the view, after which its reads may fail. */
  void addDrop(long viewId) {
    droppedViewIds.add(viewId);
  }

  boolean isDropped(long viewId) {
    return droppedViewIds.contains(viewId);
  }

  boolean hasDroppedViews() {
    return !droppedViewIds.isEmpty();
  }

  void addWrite(Write write) {
    writes.add(write);
  }

  /** Returns the highest epoch of the view that any client has received. */
  long getLatestEpoch(long viewId) {
    NavigableMap<Long, CommittedEpoch> epochs = epochsByView.get(viewId);
    return epochs == null ? 0 : epochs.lastKey();
  }

  /** {@code earlierEpoch} is what {@link #getLatestEpoch} returned before the request. */
  void addEpoch(long viewId, long earlierEpoch, CommittedEpoch epoch) {
    assertTrue(
        epoch.epoch() >= earlierEpoch,
        () ->
            "P3: view "
                + viewId
                + " went from epoch "
                + earlierEpoch
                + " back to "
                + epoch.epoch());
    CommittedEpoch known =
        epochsByView
            .computeIfAbsent(viewId, _ -> new TreeMap<>())
            .putIfAbsent(epoch.epoch(), epoch);
    assertTrue(
        known == null || holderChanges.isSameEpoch(viewId, known, epoch),
        () -> "P3: view " + viewId + " has two versions of one epoch: " + known + " and " + epoch);
  }

  HolderChanges getHolderChanges() {
    return holderChanges;
  }

  /** Records that every copy of the view's epochs up to {@code epoch} is lost. */
  void addCheckpointLoss(long viewId, long epoch) {
    lostEpochs.put(viewId, epoch);
  }

  void addIdleCommit(long viewId, CommittedEpoch epoch) {
    addCommit(viewId, epoch, false);
    idleEpochs.computeIfAbsent(viewId, _ -> new HashSet<>()).add(epoch.epoch());
  }

  /** An idle epoch has the checkpoint of the previous one, so it is lost if that is. */
  boolean isLost(long viewId, long epoch) {
    return idleEpochs.getOrDefault(viewId, Set.of()).contains(epoch)
        ? isLost(viewId, epoch - 1)
        : epoch <= lostEpochs.getOrDefault(viewId, -1L);
  }

  void addRead(View view, CommittedEpoch epoch, List<Batch> batches) {
    List<List<Long>> rows = new ArrayList<>();
    for (Batch batch : batches) {
      for (int row = 0; row < batch.rowCount(); row++) {
        rows.addAll(
            Collections.nCopies(
                Math.toIntExact(batch.getWeight(row)),
                batch.getRow(row).stream().map(Value::getLong).toList()));
      }
    }
    reads.add(new Read(view, epoch, rows));
  }

  boolean containsAllWrites(CommittedEpoch epoch) {
    return writes.stream()
            .noneMatch(
                write ->
                    new PartitionRange(
                            write.tableId(),
                            write.result().partition(),
                            0,
                            write.result().endOffset())
                        .isAheadOf(epoch.offsets()))
        && epoch.offsets().stream()
            .allMatch(
                range ->
                    findUpstreamEpoch(range) == null
                        || containsAllWrites(findUpstreamEpoch(range)));
  }

  /** Returns the partition of each write, in the order of the acknowledgements. */
  List<Integer> listPartitions() {
    return writes.stream().map(write -> write.result().partition()).toList();
  }

  int getReadCount() {
    return reads.size();
  }

  /** Returns a digest of the run, to show that a seed is deterministic. */
  int computeDigest() {
    return reads.stream().map(read -> List.of(read.epoch(), read.rows())).toList().hashCode();
  }

  /** Requires that every write that was sent is acknowledged. */
  void checkHistory() {
    for (int partition : new TreeSet<>(listPartitions())) {
      long offset = 0;
      for (Write write :
          listWrites(new PartitionRange(Workload.EVENTS.id(), partition, 0, 0))
              .sorted(Comparator.comparingLong(write -> write.result().endOffset()))
              .toList()) {
        offset += write.events().size();
        assertEquals(offset, write.result().endOffset(), "P6: a write was lost or repeated");
      }
    }
    epochsByView.values().forEach(this::checkPositions);
    reads.stream().map(Read::view).distinct().forEach(this::checkFailures);
    for (Read read : reads) {
      assertEquals(
          countRows(read.view().shape().model().apply(getInput(read.epoch()))),
          countRows(read.rows().stream()),
          () -> "P1: " + read.view().definition().query() + " at " + read.epoch());
    }
  }

  private void checkFailures(View view) {
    for (Commit commit : failureBoundaries.getOrDefault(view.id(), List.of())) {
      boolean doesModelFail = false;
      try {
        var _ = countRows(view.shape().model().apply(getInput(commit.epoch())));
      } catch (ArithmeticException _) {
        doesModelFail = true;
      }
      assertEquals(
          doesModelFail,
          commit.hasFailingRows(),
          () -> "failing rows of " + view.definition().query() + " at " + commit.epoch());
    }
  }

  private void checkPositions(NavigableMap<Long, CommittedEpoch> epochs) {
    CommittedEpoch previous = epochs.firstEntry().getValue();
    for (CommittedEpoch epoch : epochs.values()) {
      assertTrue(
          epoch.timeMicros() >= previous.timeMicros()
              && epoch.timeMicros() % 1_000_000 == 0
              && epoch.term() >= previous.term(),
          "P3: time or term went backwards");
      assertTrue(
          epoch.offsets().size() >= previous.offsets().size()
              && previous.offsets().stream().noneMatch(range -> range.isAheadOf(epoch.offsets())),
          "P3: an offset went backwards");
      for (PartitionRange range : epoch.offsets()) {
        assertTrue(
            findUpstreamEpoch(range) != null
                || range.endOffset() == 0
                || listWrites(range)
                    .anyMatch(write -> write.result().endOffset() == range.endOffset()),
            () -> "P6: an epoch ends inside a statement at " + range);
      }
      previous = epoch;
    }
  }

  private Stream<Write> listWrites(PartitionRange range) {
    return writes.stream()
        .filter(
            write ->
                write.tableId() == range.relationId()
                    && write.result().partition() == range.partition());
  }

  /** The model of a view on views evaluates its expanded query on this one input. */
  private Workload.Input getInput(CommittedEpoch epoch) {
    List<Event> events = new ArrayList<>();
    Map<Long, Long> labels = new HashMap<>();

    for (PartitionRange range : epoch.offsets()) {

      listWrites(range)
          .filter(write -> write.result().endOffset() <= range.endOffset())
          .forEach(
              write -> {
                events.addAll(write.events());
                if (write.tableId() == Workload.LABELS.id()) {
                  labels.compute(write.key(), (_, _) -> write.label());
                }
              });
    }
    return new Workload.Input(events, labels, epoch.timeMicros());
  }

  private static Map<List<Long>, Long> countRows(Stream<List<Long>> rows) {
    return rows.collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  /**
   * Returns the epoch in {@code status}, or the later one that a view with failing rows has
   * committed.
   */
  long getProgressEpoch(MembershipMessage.ViewStatus status) {
    List<Commit> commits = failureBoundaries.get(status.viewId());
    // The failing rows can have left since the status was read.
    return commits == null
        ? status.committedEpoch()
        : commits.stream()
            .filter(Commit::hasFailingRows)
            .mapToLong(commit -> commit.epoch().epoch())
            .reduce(status.committedEpoch(), Math::max);
  }
}
