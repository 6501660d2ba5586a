package io.termflow.dataflow.result;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.index.IndexChoice;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.StateStore;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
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

  private static final Batch NO_ROWS = new Batch(0, List.of(), null);

  private final ResultTable result;
  private final StateStore state;
  private final ResultIndexes indexes;
  private final TreeMap<Long, Long> versionsByEpoch = new TreeMap<>();
  private final TreeMap<Long, Integer> cursorCountsByVersion = new TreeMap<>();

  /** Until this epoch, older versions are retained for the readers of changes. */
  private long extensionEndEpoch;

  private boolean hasSubscribers;
  private long unrecordedEpoch = Long.MAX_VALUE;
  private long maxUnrecordedBytes;

  /** {@code uniqueKey} is that of the plan. */
  public VersionedResultStore(
      ResultTable result, @Nullable List<Integer> uniqueKey, StateStore state) {
    this.state = state;
    this.result = result;
    indexes = new ResultIndexes(result, IndexChoice.getKeyOrder(uniqueKey, result.types()));
  }

  /** Makes the table's last completed version readable as {@code epoch}. */
  public void publishEpoch(long epoch) {
    long version = result.table().getUndoLog().getVersion();
    indexes.setLatestVersion(version);
    versionsByEpoch.put(epoch, version);
  }

  /** Applies some changes of the last epoch to the indexes; returns false if none is left. */
  public boolean runIndexUpdateStep() {
    return indexes.runUpdateStep();
  }

  /** Discards the epochs that a rollback to {@code epoch} aborts. */
  public void discardEpochsAfter(long epoch) {
    versionsByEpoch.tailMap(epoch, false).clear();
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
    return new RetainingCursor(version, new VersionCursor(version, scan, slice)::readBatch);
  }

  @Override
  public Cursor openChangeCursor(long fromEpoch, long toEpoch, ScanSpec scan, RowSlice slice) {
    long fromVersion = getVersion(fromEpoch);
    ChangeCursor changes = new ChangeCursor(result, fromVersion, getVersion(toEpoch), scan, slice);
    return new RetainingCursor(fromVersion, changes::readBatch);
  }

  @Override
  public void declareIndexes(List<List<SortKey>> declaredIndexes) {
    indexes.declareIndexes(declaredIndexes);
  }

  @Override
  public boolean requestIndex(List<SortKey> keys) {
    return indexes.hasVersion() && indexes.obtainIndex(keys).isUsable();
  }

  @Override
  public long getUndeclaredIndexBytes() {
    return indexes.getUndeclaredBytes();
  }

  @Override
  public boolean hasIndexWork() {
    return indexes.hasWork();
  }

  @Override
  public boolean runIndexStep() {
    boolean hasProgress = indexes.runBuildStep();
    if (hasProgress) {
      state.enforceMemoryLimit();
    }
    return hasProgress;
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

  private void releaseVersions() {
    long version = Math.min(versionsByEpoch.firstEntry().getValue(), indexes.getOldestVersion());
    if (!cursorCountsByVersion.isEmpty()) {
      version = Math.min(version, cursorCountsByVersion.firstKey());
    }
    result.table().getUndoLog().releaseVersionsBefore(version);
  }

  /** Retains {@code version} and all later versions until it is closed. */
  private final class RetainingCursor implements Cursor {
    private final long version;
    private final Supplier<@Nullable Batch> batches;
    private boolean isClosed;

    RetainingCursor(long version, Supplier<@Nullable Batch> batches) {
      this.version = version;
      this.batches = batches;
      cursorCountsByVersion.merge(version, 1, Integer::sum);
      result.table().getSpace().retainSpace();
    }

    @Override
    public @Nullable Batch readBatch() {
      Checks.checkState(!isClosed, "the result cursor is closed");
      return batches.get();
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        cursorCountsByVersion.computeIfPresent(
            version, (_, count) -> count == 1 ? null : count - 1);
        releaseVersions();
        result.table().getSpace().releaseSpace();
      }
    }
  }

  /** Finds the candidate rows of a scan and then reads them. */
  private final class VersionCursor {
    private final long version;
    private final ScanSpec scan;
    private final RowSlice slice;
    private final ScanFilter filter;
    private @Nullable IndexScan indexScan;
    private @Nullable ResultCursor rows;

    /**
     * The scan's index while it is incomplete. The cursor scans the table until then, and helps to
     * build it, because a result that was loaded from a checkpoint has no task that would.
     */
    private @Nullable OrderedIndex incompleteIndex;

    VersionCursor(long version, ScanSpec scan, RowSlice slice) {
      this.version = version;
      this.scan = scan;
      this.slice = slice;
      filter = new ScanFilter(result, scan);
      if (!scan.index().isEmpty()) {
        OrderedIndex index = indexes.obtainIndex(scan.index());
        if (index.isUsable()) {
          indexScan = new IndexScan(result, index, version, scan, filter);
        } else {
          incompleteIndex = index;
        }
      }
      rows = indexScan == null ? openRows(null) : null;
    }

    @Nullable Batch readBatch() {
      if (incompleteIndex != null) {
        advanceIndex(incompleteIndex);
      }
      if (indexScan != null) {
        if (indexScan.runStep()) {
          return NO_ROWS;
        }
        int[] candidateRows = indexScan.getRows();
        if (rows == null) {
          rows =
              indexScan.areRowsFiltered()
                  ? new ResultCursor(
                      result, version, scan, slice, candidateRows, (_, _, count) -> count)
                  : openRows(candidateRows);
        } else if (candidateRows != null) {
          rows.restrictToRows(candidateRows);
        }
        indexScan = null;
      }
      return requireNonNull(rows).readBatch();
    }

    private void advanceIndex(OrderedIndex index) {
      if (index.isUsable()) {
        incompleteIndex = null;
        if (requireNonNull(rows).isScanningTable()) {
          indexScan = new IndexScan(result, index, version, scan, filter);
        }
      } else if (!runIndexStep()) {
        incompleteIndex = null;
      }
    }

    private ResultCursor openRows(int @Nullable [] candidateRows) {
      return new ResultCursor(
          result,
          version,
          scan,
          slice,
          candidateRows != null
              ? candidateRows
              : HashLookup.findRows(result, scan.filter(), version),
          filter);
    }
  }
}
