package io.termflow.dataflow.result;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.plan.SortKey;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The ordered indexes of one result: those that the catalog declares, and those that reads use. */
final class ResultIndexes {
  /** About an hour. */
  private static final int MAX_UNUSED_KEY_ORDER_VERSION_COUNT = 12_000;

  /** A read can know of an index before the declaration arrives. */
  private static final int MAX_UNDECLARED_VERSION_COUNT = 8;

  private static final String DATA_EXCEPTION_CLASS = "22";

  private final ResultTable result;
  private final List<SortKey> keyOrder;
  private final Map<List<SortKey>, OrderedIndex> indexes = new LinkedHashMap<>();
  private final Map<List<SortKey>, Long> lastUseVersions = new HashMap<>();
  private List<List<SortKey>> declaredIndexes = List.of();

  /** -1 until the result has a readable version. */
  private long latestVersion = -1;

  private boolean couldHideRows;

  ResultIndexes(ResultTable result, List<SortKey> keyOrder) {
    this.result = result;
    this.keyOrder = keyOrder;
  }

  void setLatestVersion(long version) {
    latestVersion = version;
    discardIfRowsReappeared();
    removeUnusedIndexes();
  }

  void declareIndexes(List<List<SortKey>> newIndexes) {
    declaredIndexes = newIndexes;
    removeUnusedIndexes();
  }

  boolean hasVersion() {
    return latestVersion >= 0;
  }

  /** Records a use of the index on {@code keys}. A new one is empty until steps have built it. */
  OrderedIndex obtainIndex(List<SortKey> keys) {
    lastUseVersions.put(keys, latestVersion);
    return createIndexIfAbsent(keys);
  }

  long getUndeclaredBytes() {
    long byteCount = 0;
    for (Map.Entry<List<SortKey>, OrderedIndex> entry : indexes.entrySet()) {
      if (!declaredIndexes.contains(entry.getKey())) {
        byteCount += entry.getValue().getTree().getByteCount();
      }
    }
    return byteCount;
  }

  /** Returns the oldest version that an index needs in the undo log. */
  long getOldestVersion() {
    long version = Long.MAX_VALUE;
    for (OrderedIndex index : indexes.values()) {
      version = Math.min(version, index.getOldestVersion());
    }
    return version;
  }

  boolean hasWork() {
    return hasVersion()
        && (!indexes.keySet().containsAll(declaredIndexes)
            || indexes.values().stream().anyMatch(index -> !index.isCurrent(latestVersion)));
  }

  /** Applies some changes of the latest version; returns false if none is left. */
  boolean runUpdateStep() {
    return runFirstStep(index -> index.runUpdateStep(latestVersion));
  }

  /** Like {@link #runUpdateStep}, but also builds the new indexes. */
  boolean runBuildStep() {
    if (!hasVersion()) {
      return false;
    }
    declaredIndexes.forEach(this::createIndexIfAbsent);
    return runUpdateStep() || runFirstStep(OrderedIndex::runBuildStep);
  }

  /**
   * A rollback can remove the record of a failing row. The aborted version then appears to have
   * that row, so its entry would never be added again.
   */
  private void discardIfRowsReappeared() {
    boolean canHideRows = result.canHideRows().getAsBoolean();
    if (couldHideRows && !canHideRows) {
      discardIndexes();
    }
    couldHideRows = canHideRows;
  }

  private void discardIndexes() {
    indexes.values().forEach(OrderedIndex::close);
    indexes.clear();
  }

  private OrderedIndex createIndexIfAbsent(List<SortKey> keys) {
    return indexes.computeIfAbsent(keys, _ -> new OrderedIndex(result, keys, latestVersion));
  }

  private boolean runFirstStep(Predicate<OrderedIndex> step) {
    discardIfRowsReappeared();
    try {
      for (OrderedIndex index : indexes.values()) {
        if (step.test(index)) {
          return true;
        }
      }
      return false;
    } catch (RuntimeException | Error failure) {
      discardIndexes();
      // A rollback can remove the record of a failing row, which the aborted version still has.
      if (failure instanceof TermflowException error
          && error.getSqlState().getCode().startsWith(DATA_EXCEPTION_CLASS)) {
        return false;
      }
      throw failure;
    }
  }

  private void removeUnusedIndexes() {
    lastUseVersions
        .entrySet()
        .removeIf(
            use ->
                latestVersion - use.getValue()
                    > (use.getKey().equals(keyOrder)
                        ? MAX_UNUSED_KEY_ORDER_VERSION_COUNT
                        : MAX_UNDECLARED_VERSION_COUNT));
    for (var entries = indexes.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<List<SortKey>, OrderedIndex> entry = entries.next();
      if (!declaredIndexes.contains(entry.getKey())
          && !lastUseVersions.containsKey(entry.getKey())) {
        entry.getValue().close();
        entries.remove();
      }
    }
  }
}
