package io.termflow.dataflow.result;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.task.ResultStore;
import java.util.TreeMap;

/** Maps epochs to versions of the result table, and retains the versions that readers can need. */
public final class VersionedResultStore implements ResultStore {
  private final ResultTable result;
  private final FirstRowsCache firstRowsCache;
  private final TreeMap<Long, Long> versionsByEpoch = new TreeMap<>();
  private final TreeMap<Long, Integer> cursorCountsByVersion = new TreeMap<>();

  public VersionedResultStore(ResultTable result) {
    this.result = result;
    firstRowsCache = new FirstRowsCache(result);
  }

  /** Makes the table's last completed version readable as {@code epoch}. */
  public void publishEpoch(long epoch) {
    versionsByEpoch.put(epoch, result.table().getUndoLog().getVersion());
  }

  @Override
  public boolean hasEpoch(long epoch) {
    return versionsByEpoch.containsKey(epoch);
  }

  @Override
  public Cursor openCursor(long epoch, ScanSpec scan) {
    Long version = versionsByEpoch.get(epoch);
    if (version == null) {
      throw new TermflowException(
          SqlState.SERIALIZATION_FAILURE, "epoch " + epoch + " of the result is not available");
    }
    Cursor cursor =
        new ResultCursor(result, version, scan, firstRowsCache, () -> closeCursor(version));
    cursorCountsByVersion.merge(version, 1, Integer::sum);
    return cursor;
  }

  @Override
  public void releaseEpochsBefore(long epoch) {
    if (!versionsByEpoch.isEmpty()) {
      versionsByEpoch.headMap(Math.min(epoch, versionsByEpoch.lastKey())).clear();
      releaseVersions();
    }
  }

  private void closeCursor(long version) {
    cursorCountsByVersion.computeIfPresent(version, (_, count) -> count == 1 ? null : count - 1);
    releaseVersions();
  }

  private void releaseVersions() {
    long version = versionsByEpoch.firstEntry().getValue();
    if (!cursorCountsByVersion.isEmpty()) {
      version = Math.min(version, cursorCountsByVersion.firstKey());
    }
    result.table().getUndoLog().releaseVersionsBefore(version);
  }
}
