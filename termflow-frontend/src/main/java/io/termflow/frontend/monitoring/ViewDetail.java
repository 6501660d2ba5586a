package io.termflow.frontend.monitoring;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.MembershipMessage.NodeStatus;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.StatusMessage.AwaitedExchange;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.message.StatusMessage.GetTaskActivity;
import io.termflow.protocol.message.StatusMessage.OpenBarrier;
import io.termflow.protocol.message.StatusMessage.TaskActivity;
import io.termflow.protocol.message.StatusMessage.TaskPhase;
import io.termflow.protocol.message.TaskMessage.TaskId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The JSON document about one view.
 *
 * @param blocker what holds up the oldest open barrier; null if none is open
 */
record ViewDetail(
    long id,
    String sqlName,
    String query,
    List<Operator> operators,
    List<Task> tasks,
    @Nullable String blocker,
    List<ResetStatus> resets) {
  private static final int MAX_RESET_COUNT = 5;

  /** In pre-order. {@code parent} is the index of the operator that consumes the output, or -1. */
  record Operator(int parent, String kind, String arguments, boolean isBlocking) {}

  record Task(String worker, String host, boolean isPending, String activity) {}

  /** Asks the view's workers what they do. */
  static ViewDetail create(ClusterProbe probe, ClusterProgress progress, long viewId) {
    ClusterStatus status = progress.status();
    int viewIndex =
        IntStream.range(0, status.views().size())
            .filter(index -> status.views().get(index).viewId() == viewId)
            .findFirst()
            .orElseThrow(
                () ->
                    new TermflowException(
                        SqlState.UNDEFINED_TABLE, "view with id " + viewId + " does not exist"));
    ViewStatus view = status.views().get(viewIndex);
    OpenBarrier barrier = progress.views().get(viewIndex).barrier();
    ClusterProbe.ViewDefinition definition =
        probe.getViewDefinition(progress.catalogVersion(), viewId);
    Map<String, NodeInfo> nodes =
        status.nodes().stream()
            .map(NodeStatus::node)
            .collect(Collectors.toMap(NodeInfo::nodeId, node -> node));
    List<NodeInfo> workers =
        view.taskNodeIds().stream()
            .map(nodeId -> Objects.requireNonNull(nodes.get(nodeId)))
            .toList();
    List<Optional<TaskActivity>> activities =
        probe.callNodes(
            workers.stream().map(NodeInfo::address).toList(),
            index -> new GetTaskActivity(new TaskId(viewId, view.term(), index)));
    List<Task> tasks =
        IntStream.range(0, workers.size())
            .mapToObj(
                index ->
                    new Task(
                        workers.get(index).nodeId(),
                        workers.get(index).hostId(),
                        barrier != null && barrier.pendingTasks().contains(index),
                        describeActivity(activities.get(index), view.taskNodeIds())))
            .toList();

    String blocker = null;
    Optional<TaskActivity> blockingActivity = Optional.empty();
    if (barrier != null) {
      Optional<Integer> task =
          barrier.pendingTasks().stream()
              .min(Comparator.comparingInt(index -> rankActivity(activities.get(index))));
      blocker =
          String.format(
              Locale.ROOT,
              "Epoch %d has been open for %.1f s: %s.",
              barrier.epoch(),
              (progress.wallMicros() - barrier.startMicros()) / 1e6,
              task.map(
                      index ->
                          "task "
                              + index
                              + " on "
                              + tasks.get(index).worker()
                              + " "
                              + tasks.get(index).activity())
                  .orElse("the coordinator writes its commit"));
      blockingActivity = task.flatMap(activities::get);
    }
    return new ViewDetail(
        viewId,
        definition.sqlName(),
        definition.query(),
        parseOperators(definition.planLines(), blockingActivity.orElse(null)),
        tasks,
        blocker,
        status.resets().reversed().stream()
            .filter(reset -> reset.viewName().equals(view.name()))
            .limit(MAX_RESET_COUNT)
            .toList());
  }

  /**
   * The lowest rank is the root cause: a task that waits for an exchange waits for another task.
   */
  private static int rankActivity(Optional<TaskActivity> activity) {
    return activity
        .map(
            present ->
                switch (present.phase()) {
                  case ABSENT, STOPPED, RESTORING, READING_LOG, READING_VIEW, WRITING_CHECKPOINT ->
                      1;
                  case COMPUTING -> 2;
                  case AWAITING_EXCHANGE ->
                      3 + Objects.requireNonNull(present.exchange()).exchangeIndex();
                  case IDLE -> Integer.MAX_VALUE;
                })
        .orElse(0);
  }

  private static String describeActivity(Optional<TaskActivity> activity, List<String> workerIds) {
    return activity
        .map(
            present ->
                switch (present.phase()) {
                  case ABSENT -> "is not deployed in this term";
                  case STOPPED -> "has failed";
                  case RESTORING -> "restores its checkpoint";
                  case READING_LOG -> "waits for input from the log";
                  case AWAITING_EXCHANGE ->
                      "waits at an exchange for the barrier of "
                          + Objects.requireNonNull(present.exchange()).sourceTasks().stream()
                              .map(source -> "task " + source + " on " + workerIds.get(source))
                              .collect(Collectors.joining(", "));
                  case READING_VIEW -> "waits for the changes of an input view";
                  case COMPUTING -> "processes rows";
                  case WRITING_CHECKPOINT -> "waits until its checkpoint's holders have synced it";
                  case IDLE -> "waits for the next barrier";
                })
        .orElse("does not answer");
  }

  private static List<Operator> parseOperators(
      List<String> planLines, @Nullable TaskActivity blocking) {
    List<Operator> operators = new ArrayList<>();
    List<Integer> exchangesInPostOrder = new ArrayList<>();
    Deque<Integer> ancestors = new ArrayDeque<>();
    IntConsumer closeOperators =
        depth -> {
          while (ancestors.size() > depth) {
            int closed = ancestors.pop();
            if (operators.get(closed).kind().equals("Exchange")) {
              exchangesInPostOrder.add(closed);
            }
          }
        };
    for (String line : planLines) {
      String text = line.stripLeading();
      closeOperators.accept((line.length() - text.length()) / 2);
      String[] parts = text.split(" ", 2);
      boolean isBlockingScan =
          parts[0].equals("Scan")
              && blocking != null
              && (blocking.phase() == TaskPhase.READING_LOG
                  || blocking.phase() == TaskPhase.READING_VIEW);
      operators.add(
          new Operator(
              ancestors.isEmpty() ? -1 : ancestors.peek(),
              parts[0],
              parts.length > 1 ? parts[1] : "",
              isBlockingScan));
      ancestors.push(operators.size() - 1);
    }
    closeOperators.accept(0);
    AwaitedExchange awaited = blocking == null ? null : blocking.exchange();
    if (awaited != null && awaited.exchangeIndex() < exchangesInPostOrder.size()) {
      int index = exchangesInPostOrder.get(awaited.exchangeIndex());
      Operator exchange = operators.get(index);
      operators.set(
          index, new Operator(exchange.parent(), exchange.kind(), exchange.arguments(), true));
    }
    return operators;
  }
}
