package io.termflow.dataflow.operator.aggregate;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteReader;
import io.termflow.dataflow.state.BytesPool;
import io.termflow.dataflow.state.DerivedIndex;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The panes of a sliding aggregate's counts and sums, by expiry second. A row of its table is an
 * immutable segment of {@link Panes} with one second, so a checkpoint has only the appended bytes,
 * and expiry is a sequential pass.
 *
 * <p>Between steps, the totals of each group are the sum of its panes in the linked segments. If
 * the totals are derived columns, this index also maintains that for a restore, a standby and a
 * rollback.
 */
final class PaneLog extends DerivedIndex {
  private static final int PANES_COLUMN = 0;
  private static final int SECOND_COLUMN = 1;

  /** The derived word with the segment's index in its bucket plus 1; 0 if it is not linked. */
  private static final int POSITION_WORD = 2;

  private static final int MAX_SEGMENT_PANE_COUNT =
      Thresholds.selectValue(Batch.TARGET_ROW_COUNT, 5);
  private static final int STEP_PANE_COUNT = Thresholds.selectValue(1 << 16, 8);
  private static final int MAX_MERGED_PANE_COUNT = Thresholds.selectValue(1 << 17, 24);

  /** The number of panes that take about as much memory as the row of a segment. */
  private static final int SEGMENT_COST = Thresholds.selectValue(16, 2);

  /** A second is merged when it is certain to shrink by this factor. */
  private static final int MERGE_FACTOR = Thresholds.selectValue(4, 1);

  /** A second that expires sooner is not worth rewriting. */
  private static final int MIN_MERGED_LIFETIME_SECONDS = Thresholds.selectValue(10, 0);

  /** The most panes that merges rewrite for one appended pane, beyond their first step. */
  private static final int MERGE_CREDIT_PER_PANE = 8;

  private static final int BUCKET_BYTES = 192;

  /** The segments of one second. */
  private static final class Bucket {
    final IntList segments = new IntList();
    long paneCount;

    /** The cost after the last merge of all segments at once. */
    long mergedCost;

    /** The number of panes that merges may still rewrite in this epoch. */
    long mergeCredit;

    /** The lowest first group of the segments that the current pass has yet to merge. */
    int nextMergedGroup;

    long getCost() {
      return paneCount + (long) SEGMENT_COST * segments.size();
    }
  }

  private final StateTable table;
  private final StateTable groups;
  private final PaneSums sums;
  private final TreeMap<Long, Bucket> buckets = new TreeMap<>();
  private final TreeSet<Long> secondsToMerge = new TreeSet<>();
  private final IntList unlinkedSegments = new IntList();

  /** The groups that were overwritten since the end of an epoch, and so have lost their totals. */
  private final BitSet replacedGroups = new BitSet();

  private long linkedCount;
  private long linkedBytes;

  private PaneLog(StateTable table, StateTable groups, PaneSums sums) {
    this.table = table;
    this.groups = groups;
    this.sums = sums;
    groups.addOverwriteListener(
        (rows, count) -> Arrays.stream(rows, 0, count).forEach(replacedGroups::set));
  }

  static PaneLog obtainLog(StateStore state, StateTable groups, PaneSums sums) {
    StateTable table =
        state.createTable(
            new TableSpec(List.of(TableSpec.BLOB, TableSpec.WORD))
                .setFirstVersion(ChunkedPanes.REPLACING_VERSION)
                .setImmutableCount(2)
                .setReferences(groups, sums::translateSegments)
                .setDerivedWordCount(1));
    return table.obtainDerivedIndex(PaneLog.class, () -> new PaneLog(table, groups, sums));
  }

  /** Stores {@code panes}, which are ordered by second and group, and adds them to their groups. */
  void addPanes(Panes panes, long epochSecond) {
    for (Panes segment : splitPanes(sums.dropEmptyPanes(panes))) {
      groups.markUpdated(segment.groups(), segment.getCount());
      addToGroups(segment, 1);
      appendSegment(segment, epochSecond);
    }
  }

  /** Stores one or more {@code panes} that the output of their groups already includes. */
  void adoptPanes(Panes panes, long epochSecond) {
    for (Panes segment : splitPanes(sums.mergePanes(panes))) {
      if (groups.hasDerivedColumns()) {
        addToGroups(segment, 1);
      }
      appendSegment(segment, epochSecond);
    }
  }

  boolean hasExpiredPanes(long second) {
    return !buckets.isEmpty() && buckets.firstKey() <= second;
  }

  /** Subtracts and deletes some of the segments that expire up to {@code second}. */
  void expirePanes(long second) {
    for (int cost = 0; cost < STEP_PANE_COUNT && hasExpiredPanes(second); ) {
      IntList segments = buckets.firstEntry().getValue().segments;
      int segment = segments.get(segments.size() - 1);
      Panes panes = readPanes(segment);
      groups.markUpdated(panes.groups(), panes.getCount());
      addToGroups(panes, -1);
      deleteSegment(segment);
      cost += panes.getCount() + SEGMENT_COST;
    }
  }

  boolean hasSecondsToMerge() {
    return !secondsToMerge.isEmpty();
  }

  /**
   * Merges segments of one second that start with neighboring groups. A second that is too large
   * for one step continues when it next grows.
   */
  void mergeSegments() {
    long second = secondsToMerge.removeFirst();
    Bucket bucket = buckets.get(second);
    if (bucket == null) {
      return;
    }
    long[] order = new long[bucket.segments.size()];
    for (int index = 0; index < order.length; index++) {
      int segment = bucket.segments.get(index);
      ByteReader input = openSegment(segment);
      var _ = input.readVarInt();
      order[index] = input.readVarLong() << Integer.SIZE | segment;
    }
    Arrays.sort(order);
    int next = -1 - Arrays.binarySearch(order, ((long) bucket.nextMergedGroup << Integer.SIZE) - 1);
    List<Panes> parts = new ArrayList<>();
    for (int count = 0; count < MAX_MERGED_PANE_COUNT && next < order.length; next++) {
      parts.add(readPanes((int) order[next]));
      count += parts.getLast().getCount();
    }
    if (!parts.isEmpty()) {
      // The insertions come first, because an empty bucket is removed.
      splitPanes(sums.mergePanes(Panes.concatenate(parts))).forEach(this::insertSegment);
      for (int index = next - parts.size(); index < next; index++) {
        deleteSegment((int) order[index]);
      }
    }
    bucket.nextMergedGroup = next == order.length ? 0 : (int) (order[next] >>> Integer.SIZE);
    bucket.mergedCost = parts.size() == order.length ? bucket.getCost() : 0;
    bucket.mergeCredit -= MAX_MERGED_PANE_COUNT;
    if (bucket.mergeCredit > 0 && needsMerge(bucket)) {
      secondsToMerge.add(second);
    } else {
      bucket.mergeCredit = 0;
    }
  }

  @Override
  protected void linkRows(int[] rows, int count) {
    Arrays.stream(rows, 0, count).forEach(unlinkedSegments::add);
  }

  @Override
  protected boolean finishLinks() {
    replacedGroups.clear();
    for (int cost = 0; cost < STEP_PANE_COUNT && !unlinkedSegments.isEmpty(); ) {
      int segment = unlinkedSegments.removeLast();
      if (table.isLive(segment) && table.getWord(segment, POSITION_WORD) == 0) {
        if (groups.hasDerivedColumns()) {
          Panes panes = readPanes(segment);
          groups.prefetchRows(panes.groups(), panes.getCount());
          addToGroups(panes, 1);
        }
        linkSegment(segment);
        cost += countPanes(segment) + SEGMENT_COST;
      }
    }
    return unlinkedSegments.isEmpty();
  }

  @Override
  protected void unlinkRows(int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      if (table.getWord(rows[index], POSITION_WORD) != 0) {
        if (groups.hasDerivedColumns()) {
          addToGroups(dropReplacedGroups(readPanes(rows[index])), -1);
        }
        unlinkSegment(rows[index]);
      }
    }
  }

  @Override
  protected void abortEpoch() {
    secondsToMerge.clear();
  }

  @Override
  protected long getUnpagedBytes() {
    return (long) BUCKET_BYTES * buckets.size() + Integer.BYTES * linkedCount;
  }

  private List<Panes> splitPanes(Panes panes) {
    List<Panes> segments = new ArrayList<>();
    long[] seconds = panes.seconds();
    for (int start = 0, end = 0; start < seconds.length; start = end) {
      int maxEnd = Math.min(seconds.length, start + MAX_SEGMENT_PANE_COUNT);
      while (end < maxEnd && seconds[end] == seconds[start]) {
        end++;
      }
      segments.add(panes.copyRange(start, end, sums.fieldCount));
    }
    return segments;
  }

  private Panes dropReplacedGroups(Panes panes) {
    if (replacedGroups.isEmpty()) {
      return panes;
    }
    int[] indexes = new int[panes.getCount()];
    int count = 0;
    for (int pane = 0; pane < indexes.length; pane++) {
      indexes[count] = pane;
      count += replacedGroups.get(panes.groups()[pane]) ? 0 : 1;
    }
    return panes.gather(indexes, count, sums.fieldCount);
  }

  private void addToGroups(Panes panes, int sign) {
    sums.calls.forEach(call -> call.addToGroups(groups, panes, sign));
  }

  private void appendSegment(Panes panes, long epochSecond) {
    Bucket bucket = insertSegment(panes);
    long second = panes.seconds()[0];
    if (needsMerge(bucket) && second - epochSecond >= MIN_MERGED_LIFETIME_SECONDS) {
      bucket.mergeCredit += (long) MERGE_CREDIT_PER_PANE * panes.getCount();
      secondsToMerge.add(second);
    }
  }

  /** A merged second has at most one pane per group, unless floating-point sums prevent that. */
  private boolean needsMerge(Bucket bucket) {
    long paneCount = Math.min(bucket.paneCount, groups.getRowCount());
    long cost = paneCount + SEGMENT_COST * Math.ceilDiv(paneCount, MAX_SEGMENT_PANE_COUNT);
    return bucket.getCost() > Math.max(MERGE_FACTOR * cost, 2 * bucket.mergedCost);
  }

  private Bucket insertSegment(Panes panes) {
    for (int group : panes.groups()) {
      groups.markReferenced(group);
    }
    int segment = table.insertEmptyRow();
    table.setBytes(segment, PANES_COLUMN, panes.encode());
    table.setWord(segment, SECOND_COLUMN, panes.seconds()[0]);
    return linkSegment(segment);
  }

  private void deleteSegment(int segment) {
    unlinkSegment(segment);
    table.deleteRow(segment);
  }

  private Bucket linkSegment(int segment) {
    Bucket bucket =
        buckets.computeIfAbsent(table.getWord(segment, SECOND_COLUMN), _ -> new Bucket());
    bucket.segments.add(segment);
    table.setWord(segment, POSITION_WORD, bucket.segments.size());
    countSegment(bucket, segment, 1);
    return bucket;
  }

  private void unlinkSegment(int segment) {
    long second = table.getWord(segment, SECOND_COLUMN);
    Bucket bucket = requireNonNull(buckets.get(second));
    long position = table.getWord(segment, POSITION_WORD);
    int last = bucket.segments.removeLast();
    bucket.segments.getArray()[(int) position - 1] = last;
    table.setWord(last, POSITION_WORD, position);
    table.setWord(segment, POSITION_WORD, 0);
    countSegment(bucket, segment, -1);
    if (bucket.segments.isEmpty()) {
      buckets.remove(second);
    }
  }

  private void countSegment(Bucket bucket, int segment, long sign) {
    bucket.paneCount += sign * countPanes(segment);
    linkedCount += sign;
    linkedBytes += sign * table.getPool().getLength(table.getWord(segment, PANES_COLUMN));
    table.setMeanValueBytes(linkedBytes / Math.max(1, linkedCount));
  }

  private int countPanes(int segment) {
    return openSegment(segment).readVarInt();
  }

  private Panes readPanes(int segment) {
    long second = table.getWord(segment, SECOND_COLUMN);
    return Panes.decode(openSegment(segment), second, sums.fieldCount);
  }

  private ByteReader openSegment(int segment) {
    BytesPool pool = table.getPool();
    long id = table.getWord(segment, PANES_COLUMN);
    int start = pool.getStart(id);
    int end = start + pool.getLength(id);
    return new ByteReader(pool.getData(id), start, end);
  }
}
