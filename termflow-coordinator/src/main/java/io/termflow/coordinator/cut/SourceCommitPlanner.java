package io.termflow.coordinator.cut;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.SourceTaskTable;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochInput;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceCommit;
import io.termflow.protocol.model.SourceProgress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the {@link SourceCommit} of each source at which an epoch ends. A view that also reads a
 * source through other views takes their commit, so this remembers the commits of recent epochs.
 */
final class SourceCommitPlanner {
  private static final int MAX_REMEMBERED_COUNT = 1024;

  private final ClusterState state;

  /** By {@link SourceCommit#getNumberRange}, the least recently planned first. */
  private final LinkedHashMap<PartitionRange, SourceCommit> recentCommits = new LinkedHashMap<>();

  SourceCommitPlanner(ClusterState state) {
    this.state = state;
  }

  /** Returns the numbers of the latest commits of the sources of {@code tables}, for a cut. */
  List<PartitionRange> listLatestNumbers(List<Relation.Table> tables) {
    return SourceTaskTable.groupBySource(tables).keySet().stream()
        .flatMap(sourceId -> getProgress(sourceId).commits().stream().limit(1))
        .map(this::rememberCommit)
        .toList();
  }

  /** Returns whether the view's own tables can be read at the commits of {@code inputCut}. */
  boolean canFollowCut(long viewId, Cut inputCut) {
    return groupInputTables(viewId).entrySet().stream()
        .allMatch(
            entry ->
                !inputCut.hasTable(entry.getKey())
                    || findCommit(inputCut.listOffsets(), entry.getKey(), entry.getValue())
                        != null);
  }

  /**
   * Returns {@code plan} with the required offsets of the view's source tables, or null while one
   * of them has no snapshot.
   *
   * @param groupCut its commits are preferred, unless an input view determines them
   */
  @Nullable EpochPlan requireCommits(
      CutPlanner.Request request, EpochPlan plan, @Nullable Cut groupCut) {
    Map<Long, List<Long>> tableIdsBySource = groupInputTables(request.viewId());
    if (tableIdsBySource.isEmpty()) {
      return plan;
    }
    EpochInput input = plan.input();
    List<PartitionRange> inherited =
        plan.listInputEpochs().stream().flatMap(pin -> pin.epoch().offsets().stream()).toList();
    List<PartitionRange> previous = listPreviousOffsets(request);
    List<PartitionRange> required = new ArrayList<>(input.requiredOffsets());
    for (Map.Entry<Long, List<Long>> entry : tableIdsBySource.entrySet()) {
      long sourceId = entry.getKey();
      List<Long> tableIds = entry.getValue();
      SourceCommit commit =
          PartitionRange.findRange(inherited, sourceId, 0) != null
              ? findCommit(inherited, sourceId, tableIds)
              : chooseCommit(sourceId, tableIds, groupCut, previous);
      Predicate<PartitionRange> isOfSource =
          range -> range.relationId() == sourceId || tableIds.contains(range.relationId());
      required.removeIf(isOfSource);
      if (commit != null) {
        required.addAll(commit.selectRanges(tableIds));
        required.add(rememberCommit(commit));
      } else if (!required.addAll(previous.stream().filter(isOfSource).toList())) {
        checkTablesNotStopped(request.viewId());
        return null;
      }
    }
    return new EpochPlan(
        plan.timeMicros(),
        plan.freshMicros(),
        new EpochInput(
            input.maxOffsets(), required, input.views(), input.workers(), input.partitionCounts()));
  }

  /** Throws if a stop keeps the view, which has no epoch, from a commit of all of its inputs. */
  void checkTablesNotStopped(long viewId) {
    List<Relation.Table> tables = ViewInputs.listBaseTables(state, viewId);
    if (state.getSources().findStopError(tables) instanceof String error
        && !hasCommonCommits(viewId, tables)) {
      throw new TermflowException(
          SqlState.INPUT_SUSPENDED, "it starts once its tables have a common commit, but " + error);
    }
  }

  /**
   * Returns whether each source has a commit of {@code tables} at which the upstream views stay.
   */
  private boolean hasCommonCommits(long viewId, List<Relation.Table> tables) {
    for (Map.Entry<Long, List<Long>> source : SourceTaskTable.groupBySource(tables).entrySet()) {
      SourceProgress progress = getProgress(source.getKey());
      SourceCommit common = progress.findCommit(source.getValue());
      if (common == null
          || ViewInputs.listUpstreamViews(state, viewId).stream()
              .map(
                  input ->
                      SourceTaskTable.groupBySource(
                              ViewInputs.listBaseTables(state, input.viewId()))
                          .get(source.getKey()))
              .anyMatch(
                  tableIds -> tableIds != null && !common.equals(progress.findCommit(tableIds)))) {
        return false;
      }
    }
    return true;
  }

  /** Returns null if the view has to stay at its {@code previous} offsets. */
  private @Nullable SourceCommit chooseCommit(
      long sourceId, List<Long> tableIds, @Nullable Cut groupCut, List<PartitionRange> previous) {
    PartitionRange previousNumber = PartitionRange.findRange(previous, sourceId, 0);
    return Stream.concat(
            Stream.ofNullable(
                groupCut == null ? null : findCommit(groupCut.listOffsets(), sourceId, tableIds)),
            Stream.ofNullable(getProgress(sourceId).findCommit(tableIds)))
        .filter(commit -> previousNumber == null || commit.number() >= previousNumber.endOffset())
        .findFirst()
        .orElse(null);
  }

  /** Returns the commit whose number is in {@code offsets}, if it is known and has the tables. */
  private @Nullable SourceCommit findCommit(
      List<PartitionRange> offsets, long sourceId, List<Long> tableIds) {
    PartitionRange number = PartitionRange.findRange(offsets, sourceId, 0);
    SourceCommit commit =
        getProgress(sourceId).commits().stream()
            .filter(stored -> stored.getNumberRange().equals(number))
            .findFirst()
            .orElse(recentCommits.get(number));
    return commit != null && commit.hasTables(tableIds) ? commit : null;
  }

  private PartitionRange rememberCommit(SourceCommit commit) {
    recentCommits.putLast(commit.getNumberRange(), commit);
    if (recentCommits.size() > MAX_REMEMBERED_COUNT) {
      recentCommits.pollFirstEntry();
    }
    return commit.getNumberRange();
  }

  private List<PartitionRange> listPreviousOffsets(CutPlanner.Request request) {
    if (request.openEpoch() != null) {
      return request.openEpoch().input().requiredOffsets();
    }
    CommittedEpoch committed = requireNonNull(state.findView(request.viewId())).committed();
    return committed == null ? List.of() : committed.offsets();
  }

  private Map<Long, List<Long>> groupInputTables(long viewId) {
    return state.getSources().getTasks().isEmpty()
        ? Map.of()
        : SourceTaskTable.groupBySource(state.getCatalog().listInputTables(viewId));
  }

  private SourceProgress getProgress(long sourceId) {
    return state.getSources().getTask(sourceId).progress();
  }
}
