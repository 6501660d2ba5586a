package io.termflow.frontend.monitoring;

import io.termflow.protocol.message.MembershipMessage.ResetOutcome;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.model.ViewState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Condenses the resets, of which a storm has thousands, into one entry per cause. */
final class ResetTimeline {
  /** Resets that follow each other within this time belong together. */
  private static final long GAP_MICROS = 10_000_000;

  private static final int MAX_GROUP_COUNT = 100;

  /**
   * Resets with one cause. {@code endMillis} is the present while some are in progress. {@code
   * suspendedCount} counts those that ended in a suspension which still lasts, and {@code
   * supersededCount} the others that a later reset ended.
   */
  record Group(
      String cause,
      long startMillis,
      long endMillis,
      int resetCount,
      int inProgressCount,
      int suspendedCount,
      int supersededCount,
      List<String> viewNames) {}

  /**
   * The latest series of resets without a gap, from its first failure if it has one. {@code first}
   * is its earliest group.
   */
  record Incident(
      Group first,
      long endMillis,
      int resetCount,
      int viewCount,
      int inProgressCount,
      int suspendedCount) {}

  private final long nowMicros;
  private final List<ResetStatus> resets;
  private final Map<String, Long> deathMicros;
  private final Map<String, Long> suspendedTerms = new HashMap<>();

  ResetTimeline(ClusterProgress progress) {
    nowMicros = progress.wallMicros();
    deathMicros = progress.history().deathMicros();
    resets =
        Stream.concat(
                progress.history().removedResets().stream(), progress.status().resets().stream())
            .sorted(Comparator.comparingLong(ResetStatus::startedMicros))
            .toList();
    progress.status().views().stream()
        .filter(view -> view.state() == ViewState.SUSPENDED)
        .forEach(view -> suspendedTerms.put(view.name(), view.term()));
  }

  /** Views can leave a worker before it is declared dead, also for another member's failure. */
  List<String> listViewsResetByDeath(String nodeId) {
    long startMicros = deathMicros.getOrDefault(nodeId, nowMicros) - GAP_MICROS;
    return resets.reversed().stream()
        .takeWhile(reset -> reset.startedMicros() >= startMicros)
        .filter(reset -> reset.interruptedNodeIds().contains(nodeId))
        .map(ResetStatus::viewName)
        .distinct()
        .toList();
  }

  /** Returns the latest groups, newest first. */
  List<Group> listGroups() {
    return groupResets(resets).reversed().stream()
        .limit(MAX_GROUP_COUNT)
        .map(this::summarizeResets)
        .toList();
  }

  @Nullable Incident findLatestIncident() {
    if (resets.isEmpty()) {
      return null;
    }
    int firstIndex = 0;
    long endMicros = getEndMicros(resets.getFirst());
    for (int index = 1; index < resets.size(); index++) {
      if (resets.get(index).startedMicros() > endMicros + GAP_MICROS) {
        firstIndex = index;
      }
      endMicros = Math.max(endMicros, getEndMicros(resets.get(index)));
    }
    int failureIndex =
        IntStream.range(firstIndex, resets.size())
            .filter(index -> !resets.get(index).interruptedNodeIds().isEmpty())
            .findFirst()
            .orElse(firstIndex);
    List<ResetStatus> series = resets.subList(failureIndex, resets.size());
    return new Incident(
        summarizeResets(groupResets(series).getFirst()),
        endMicros / 1000,
        series.size(),
        (int) series.stream().map(ResetStatus::viewName).distinct().count(),
        countInProgress(series),
        countSuspended(series));
  }

  private static List<List<ResetStatus>> groupResets(List<ResetStatus> sortedResets) {
    List<List<ResetStatus>> groups = new ArrayList<>();
    Map<String, List<ResetStatus>> latestByCause = new HashMap<>();
    for (ResetStatus reset : sortedResets) {
      List<ResetStatus> group = latestByCause.get(reset.cause());
      if (group == null || reset.startedMicros() > group.getLast().startedMicros() + GAP_MICROS) {
        group = new ArrayList<>();
        groups.add(group);
        latestByCause.put(reset.cause(), group);
      }
      group.add(reset);
    }
    return groups;
  }

  private Group summarizeResets(List<ResetStatus> group) {
    return new Group(
        group.getFirst().cause(),
        group.getFirst().startedMicros() / 1000,
        group.stream().mapToLong(this::getEndMicros).max().orElseThrow() / 1000,
        group.size(),
        countInProgress(group),
        countSuspended(group),
        (int) group.stream().filter(reset -> reset.outcome() == ResetOutcome.SUPERSEDED).count()
            - countSuspended(group),
        group.stream().map(ResetStatus::viewName).distinct().toList());
  }

  private static int countInProgress(List<ResetStatus> resets) {
    return (int) resets.stream().filter(reset -> reset.finishedMicros() == null).count();
  }

  private int countSuspended(List<ResetStatus> resets) {
    return (int)
        resets.stream()
            .filter(
                reset ->
                    reset.outcome() == ResetOutcome.SUPERSEDED
                        && reset.term() == suspendedTerms.getOrDefault(reset.viewName(), 0L))
            .count();
  }

  private long getEndMicros(ResetStatus reset) {
    return Objects.requireNonNullElse(reset.finishedMicros(), nowMicros);
  }
}
