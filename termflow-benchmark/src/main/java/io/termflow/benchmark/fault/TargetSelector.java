package io.termflow.benchmark.fault;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.client.SystemTables;
import io.termflow.benchmark.client.SystemTables.TaskPlacement;
import io.termflow.benchmark.client.SystemTables.ViewStatus;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.command.CommandException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Selects the nodes that a fault hits. */
final class TargetSelector {
  private final FaultContext context;
  private final SystemTables tables;
  private int workerFaultCount;

  TargetSelector(FaultContext context, SystemTables tables) {
    this.context = context;
    this.tables = tables;
  }

  /**
   * Fails the busiest worker the first time, the one with most state the second time, then random
   * ones.
   */
  void failWorker(FaultSession session, Signal signal) {
    List<TaskPlacement> tasks = session.getLiveTasks();
    List<String> workers = tasks.stream().map(TaskPlacement::nodeId).distinct().sorted().toList();
    switch (workerFaultCount++) {
      case 0 ->
          session.failNodes(
              List.of(
                  Collections.max(
                      workers, Comparator.comparingDouble(context.resources()::getRecentCores))),
              signal,
              "busiest");
      case 1 -> {
        Map<String, ViewStatus> views = tables.getViews();
        Map<String, Long> taskCounts =
            tasks.stream()
                .collect(Collectors.groupingBy(TaskPlacement::view, Collectors.counting()));
        Map<String, Long> stateBytes =
            tasks.stream()
                .collect(
                    Collectors.groupingBy(
                        TaskPlacement::nodeId,
                        Collectors.summingLong(
                            task ->
                                requireNonNull(views.get(task.view())).stateBytes()
                                    / taskCounts.getOrDefault(task.view(), 1L))));
        Map.Entry<String, Long> largest =
            Collections.max(stateBytes.entrySet(), Map.Entry.comparingByValue());
        session.failNodes(
            List.of(largest.getKey()),
            signal,
            "most state, about " + (largest.getValue() >> 20) + " MiB");
      }
      default -> session.failNodes(List.of(selectRandom(workers)), signal, "random");
    }
  }

  /** Kills a worker with a task of one of {@code views}, and returns its node id. */
  String failMember(FaultSession session, Set<String> views) {
    List<TaskPlacement> tasks = session.getLiveTasks();
    List<TaskPlacement> members =
        tasks.stream().filter(task -> views.contains(task.view())).toList();
    String nodeId = selectRandom(members.isEmpty() ? tasks : members).nodeId();
    session.failNodes(List.of(nodeId), Signal.KILL, "member of an affected view");
    return nodeId;
  }

  <T> T selectRandom(List<T> values) {
    CommandException.check(
        !values.isEmpty(), "no live node is left for the fault; use more --workers");
    return values.get(context.random().nextInt(values.size()));
  }
}
