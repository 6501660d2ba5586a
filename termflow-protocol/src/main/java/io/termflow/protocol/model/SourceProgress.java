package io.termflow.protocol.model;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the task of a {@link Source} has stored in the coordinator.
 *
 * @param sequence rises with each change, so that a delayed one has no effect
 * @param position from where the connector continues; null before it has connected
 * @param stopCause why the whole source has stopped, or null
 * @param tableStops by table id, why a table has stopped
 * @param commits newest first; each is the latest that has one of its tables
 */
public record SourceProgress(
    long sequence,
    @Nullable ConnectorPosition position,
    @Nullable String stopCause,
    Map<Long, String> tableStops,
    List<SourceCommit> commits) {
  public static final SourceProgress INITIAL =
      new SourceProgress(0, null, null, Map.of(), List.of());

  /** Returns the newest commit that has all of {@code tableIds}, or null. */
  public @Nullable SourceCommit findCommit(Collection<Long> tableIds) {
    return commits.stream().filter(commit -> commit.hasTables(tableIds)).findFirst().orElse(null);
  }

  /** Returns the table's range at its latest commit, which is empty before its first. */
  public PartitionRange getRange(long tableId) {
    SourceCommit commit = findCommit(List.of(tableId));
    return commit == null
        ? new PartitionRange(tableId, 0, 0, 0)
        : commit.selectRanges(List.of(tableId)).getFirst();
  }

  /** Returns 0 before the first commit. */
  public long getLastNumber() {
    return commits.isEmpty() ? 0 : commits.getFirst().number();
  }

  /** Returns whether the source's latest commit has all of {@code tableIds}. */
  public boolean isCurrent(Collection<Long> tableIds) {
    return !commits.isEmpty() && commits.getFirst().hasTables(tableIds);
  }
}
