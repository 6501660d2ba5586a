package io.termflow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds a view that reaches an append-only table by paths that start at different rows, so that it
 * equals no range of that table. It commits like any view, but nothing reads it until a frontend
 * has accepted its ranges. A view's start never changes, and a compaction keeps all rows of a table
 * with a primary key.
 */
final class InputRangeCheck {
  private record Partition(long tableId, int index) {}

  /**
   * The offsets at which a view and its upstream views start in one partition.
   *
   * @param readerIds one view for each offset
   * @param mergingViewId the last view in which different starts have met; 0 for a single start.
   *     The same offsets can be exact from another one of them in another view
   */
  private record Starts(NavigableMap<Long, Long> readerIds, long mergingViewId) {
    boolean matchesStarts(Starts other) {
      return mergingViewId == other.mergingViewId
          && readerIds.keySet().equals(other.readerIds.keySet());
    }
  }

  private final ClusterState state;
  private final long timeMicros;

  private final Map<Long, Map<Partition, Starts>> startsByViewId = new HashMap<>();

  /** By view id, its own unaccepted conflict or that of an input. */
  private final Map<Long, String> conflicts = new HashMap<>();

  private InputRangeCheck(ClusterState state, long timeMicros) {
    this.state = state;
    this.timeMicros = timeMicros;
  }

  /** Returns the error for the readers of the view's served epoch, or null. */
  static @Nullable String findConflict(ClusterState state, ViewRecord view) {
    RetainedEpochs.PinnedEpoch served = state.getRetainedEpochs().findServedEpoch(view);
    CommittedEpoch epoch = served == null ? view.committed() : served.epoch();
    if (epoch == null || state.areRangesAccepted(view.viewId(), epoch.timeMicros())) {
      return null;
    }
    List<ViewRecord> upstreamViews = ViewInputs.listUpstreamViews(state, view.viewId());
    if (upstreamViews.isEmpty()) {
      return null;
    }
    var check = new InputRangeCheck(state, epoch.timeMicros());
    upstreamViews.forEach(check::addView);
    check.addView(view);
    return check.conflicts.get(view.viewId());
  }

  /** Returns the ranges of the view's upstream views that the offsets of {@code epoch} lack. */
  static List<PartitionRange> listFurtherRanges(
      ClusterState state, long viewId, CommittedEpoch epoch) {
    Set<PartitionRange> further = new LinkedHashSet<>();
    for (ViewRecord upstream : ViewInputs.listUpstreamViews(state, viewId)) {
      Map<Partition, Starts> starts = listOwnStarts(state, upstream);
      for (PartitionRange range : epoch.offsets()) {
        if (starts.get(new Partition(range.relationId(), range.partition())) instanceof Starts own
            && own.readerIds().firstKey() != range.startOffset()) {
          further.add(
              new PartitionRange(
                  range.relationId(),
                  range.partition(),
                  own.readerIds().firstKey(),
                  range.endOffset()));
        }
      }
    }
    return List.copyOf(further);
  }

  /** Follows the calls for the view's inputs. */
  private void addView(ViewRecord view) {
    boolean isAccepted = state.areRangesAccepted(view.viewId(), timeMicros);
    Map<Partition, Starts> merged = listOwnStarts(state, view);
    for (ViewRecord input : state.listInputViews(view.viewId())) {
      if (!isAccepted && conflicts.get(input.viewId()) instanceof String conflict) {
        conflicts.putIfAbsent(view.viewId(), conflict);
      }
      requireNonNull(startsByViewId.get(input.viewId()))
          .forEach(
              (partition, starts) -> {
                Starts others = merged.putIfAbsent(partition, starts);
                if (others != null && !others.matchesStarts(starts)) {
                  NavigableMap<Long, Long> all = new TreeMap<>(others.readerIds());
                  all.putAll(starts.readerIds());
                  merged.put(partition, new Starts(all, view.viewId()));
                  if (!isAccepted) {
                    conflicts.computeIfAbsent(view.viewId(), _ -> describeConflict(partition, all));
                  }
                }
              });
    }
    startsByViewId.put(view.viewId(), merged);
  }

  private static Map<Partition, Starts> listOwnStarts(ClusterState state, ViewRecord view) {
    Set<Long> streamIds =
        state.getCatalog().listInputTables(view.viewId()).stream()
            .filter(table -> table.primaryKey().isEmpty())
            .map(Relation.Table::id)
            .collect(Collectors.toSet());
    Map<Partition, Starts> starts = new LinkedHashMap<>();
    for (PartitionRange range :
        view.committed() == null ? List.<PartitionRange>of() : view.committed().offsets()) {
      if (streamIds.contains(range.relationId())) {
        starts.put(
            new Partition(range.relationId(), range.partition()),
            new Starts(new TreeMap<>(Map.of(range.startOffset(), view.viewId())), 0));
      }
    }
    return starts;
  }

  private String describeConflict(Partition partition, NavigableMap<Long, Long> readers) {
    RelationCatalog catalog = state.getCatalog();
    return ("its inputs have no common prefix of table \"%s\": after retention removed rows, view \"%s\" starts at offset %d of partition %d, and view \"%s\" at offset %d, and the rows in between may affect the result;"
            + " use the query of the older view in place of its name, or add WITH (allow_removed_rows = true) to let each input keep its start")
        .formatted(
            catalog.getRelation(partition.tableId()).name(),
            catalog.getView(readers.firstEntry().getValue()).name(),
            readers.firstKey(),
            partition.index(),
            catalog.getView(readers.lastEntry().getValue()).name(),
            readers.lastKey());
  }
}
