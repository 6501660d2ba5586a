package io.termflow.dataflow.result;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.state.StateStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Maps epochs to versions of the result table, and retains the versions that readers can need. */
public final class VersionedResultStore implements ResultStore {
  private static final int MAX_EXTRA_EPOCH_COUNT = 128;

  /** Covers the 120 seconds in which a subscriber can resume, at 16 epochs per second. */
  private static final int MAX_SUBSCRIBED_EPOCH_COUNT = 2048;

  private static final int MIN_EXTRA_IMAGE_COUNT = 1 << 16;

  /** Reading a value that is not a long costs about as much as this many longs. */
  private static final int ENCODED_VALUE_WEIGHT = 3;

  /** In addition, an unbounded numeric is usually computed from a sum for each read. */
  private static final int NUMERIC_VALUE_WEIGHT = 12;

  /** About an hour. It also ends the maintenance of an index that was dropped. */
  private static final int MAX_UNUSED_INDEX_EPOCH_COUNT = 12_000;

  private final ResultTable result;
  private final StateStore state;
  private final Map<List<Integer>, SecondaryIndex> indexes = new LinkedHashMap<>();
  private final FirstRowsCache firstRowsCache;
  private final TreeMap<Long, Long> versionsByEpoch = new TreeMap<>();
  private final TreeMap<Long, Integer> cursorCountsByVersion = new TreeMap<>();

  /** Until this epoch, older versions are retained for the readers of changes. */
  private long extensionEndEpoch;

  private boolean hasSubscribers;
  private long unrecordedEpoch = Long.MAX_VALUE;
  private long maxUnrecordedBytes;

  public VersionedResultStore(ResultTable result, StateStore state) {
    this.state = state;
    this.result = result;
    firstRowsCache = new FirstRowsCache(result);
  }

  /** Makes the table's last completed version readable as {@code epoch}. */
  public void publishEpoch(long epoch) {
    long version = result.table().getUndoLog().getVersion();
    for (SecondaryIndex index : indexes.values()) {
      index.addVersion(getLatestVersion(), version, MAX_UNUSED_INDEX_EPOCH_COUNT);
    }
    versionsByEpoch.put(epoch, version);
  }

  private long getLatestVersion() {
    return versionsByEpoch.lastEntry().getValue();
  }

  /** Discards the epochs that a rollback to {@code epoch} aborts. */
  public void discardEpochsAfter(long epoch) {
    versionsByEpoch.tailMap(epoch, false).clear();
    // Their tables were dropped with the operators' transient ones.
    indexes.clear();
  }

  @Override
  public boolean hasEpoch(long epoch) {
    return versionsByEpoch.containsKey(epoch);
  }

  @Override
  public long getMaxValueCount() {
    long valueCount = 0;
    for (DataType type : result.types()) {
      valueCount +=
          type.isLong()
              ? 1
              : ENCODED_VALUE_WEIGHT + result.table().getPool().getMaxLength() / Long.BYTES;
      valueCount += !type.isLong() && type.kind() == TypeKind.NUMERIC ? NUMERIC_VALUE_WEIGHT : 0;
    }
    return valueCount * result.table().getRowLimit();
  }

  @Override
  public Cursor openWholeCursor(long epoch) {
    List<Integer> columns = IntStream.range(0, result.types().size()).boxed().toList();
    return openCursor(epoch, new ScanSpec(columns, null, List.of(), -1, "UTC"));
  }

  @Override
  public Cursor openCursor(long epoch, ScanSpec scan, RowSlice slice) {
    long version = getVersion(epoch);
    Expression filter = scan.filter();
    for (List<Integer> columns : scan.indexes()) {
      List<Integer> readerColumns = ColumnLists.selectItems(result.readerColumns(), columns);
      IndexLookup lookup = filter == null ? null : new IndexLookup(result, filter);
      Batch key =
          lookup == null || lookup.findRows(version) != null ? null : lookup.findKey(readerColumns);
      if (key != null) {
        return openIndexCursor(version, scan, slice, readerColumns, key);
      }
    }
    return openVersion(version, scan, slice, null);
  }

  /** Completes the index in steps, and then reads only the rows that it finds. */
  private Cursor openIndexCursor(
      long version, ScanSpec scan, RowSlice slice, List<Integer> readerColumns, Batch key) {
    return new Cursor() {
      private Cursor rows = openVersion(version, scan, slice, new int[0]);
      private boolean hasCandidates;

      @Override
      public @Nullable Batch readBatch() {
        if (!hasCandidates) {
          SecondaryIndex index =
              indexes.computeIfAbsent(
                  readerColumns, _ -> new SecondaryIndex(result, readerColumns, state));
          if (!index.runBuildStep(getLatestVersion())) {
            return Batch.fromRows(
                ColumnLists.selectItems(result.types(), scan.columns()), List.of());
          }
          Cursor placeholder = rows;
          rows = openVersion(version, scan, slice, index.findRows(key, version));
          placeholder.close();
          hasCandidates = true;
        }
        return rows.readBatch();
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }

  @Override
  public Cursor openChangeCursor(long fromEpoch, long toEpoch, ScanSpec scan, RowSlice slice) {
    long fromVersion = getVersion(fromEpoch);
    long toVersion = getVersion(toEpoch);
    int[] rows = result.table().getUndoLog().findChangedRows(fromVersion, toVersion);
    return new ChangeCursor(
        openVersion(fromVersion, scan, slice, rows), openVersion(toVersion, scan, slice, rows));
  }

  @Override
  public void extendRetention() {
    extensionEndEpoch = versionsByEpoch.lastKey() + MAX_EXTRA_EPOCH_COUNT;
  }

  @Override
  public void retainForSubscribers() {
    hasSubscribers = true;
  }

  @Override
  public void retainUnrecordedEpochs(long epoch, long maxBytes) {
    unrecordedEpoch = epoch;
    maxUnrecordedBytes = maxBytes;
  }

  @Override
  public void releaseEpochsBefore(long epoch) {
    while (versionsByEpoch.size() > 1
        && versionsByEpoch.firstKey() < epoch
        && !isOldestEpochUseful()
        && !isOldestEpochUnrecorded()) {
      versionsByEpoch.pollFirstEntry();
    }
    if (!versionsByEpoch.isEmpty()) {
      releaseVersions();
    }
  }

  /** Once the images outnumber the rows, reading both epochs whole is as cheap as the changes. */
  private boolean isOldestEpochUseful() {
    return (hasSubscribers || versionsByEpoch.lastKey() < extensionEndEpoch)
        && versionsByEpoch.size()
            <= (hasSubscribers ? MAX_SUBSCRIBED_EPOCH_COUNT : MAX_EXTRA_EPOCH_COUNT)
        && result
                .table()
                .getUndoLog()
                .getImageCapacityAfter(versionsByEpoch.firstEntry().getValue())
            <= Math.max(MIN_EXTRA_IMAGE_COUNT, result.table().getRowCount());
  }

  private boolean isOldestEpochUnrecorded() {
    return versionsByEpoch.firstKey() >= unrecordedEpoch
        && result.table().getUndoLog().estimateBytesAfter(versionsByEpoch.firstEntry().getValue())
            <= maxUnrecordedBytes;
  }

  private long getVersion(long epoch) {
    Long version = versionsByEpoch.get(epoch);
    if (version == null) {
      throw new TermflowException(
          SqlState.SERIALIZATION_FAILURE, "that epoch of the result is not available");
    }
    return version;
  }

  private Cursor openVersion(long version, ScanSpec scan, RowSlice slice, int @Nullable [] rows) {
    Cursor cursor =
        new ResultCursor(
            result, version, scan, slice, rows, firstRowsCache, () -> closeCursor(version));
    cursorCountsByVersion.merge(version, 1, Integer::sum);
    result.table().getSpace().retainSpace();
    return cursor;
  }

  private void closeCursor(long version) {
    cursorCountsByVersion.computeIfPresent(version, (_, count) -> count == 1 ? null : count - 1);
    releaseVersions();
    result.table().getSpace().releaseSpace();
  }

  private void releaseVersions() {
    long version = versionsByEpoch.firstEntry().getValue();
    if (!cursorCountsByVersion.isEmpty()) {
      version = Math.min(version, cursorCountsByVersion.firstKey());
    }
    result.table().getUndoLog().releaseVersionsBefore(version);
  }
}
