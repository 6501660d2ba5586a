package io.termflow.frontend.monitoring;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.MembershipMessage.NodeStatus;
import io.termflow.protocol.message.MembershipMessage.ResetOutcome;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReadMessage.RefusalCount;
import io.termflow.protocol.message.ReadMessage.RefusalReason;
import io.termflow.protocol.message.ReadMessage.Refusals;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.SinkMessage;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.message.StatusMessage.AwaitedExchange;
import io.termflow.protocol.message.StatusMessage.ClusterHistory;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.message.StatusMessage.DiskUsage;
import io.termflow.protocol.message.StatusMessage.GetDiskUsage;
import io.termflow.protocol.message.StatusMessage.GetProcessUsage;
import io.termflow.protocol.message.StatusMessage.GetTaskActivity;
import io.termflow.protocol.message.StatusMessage.OpenBarrier;
import io.termflow.protocol.message.StatusMessage.ProcessUsage;
import io.termflow.protocol.message.StatusMessage.TaskActivity;
import io.termflow.protocol.message.StatusMessage.TaskPhase;
import io.termflow.protocol.message.StatusMessage.ViewProgress;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ClusterVersion;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.Source;
import io.termflow.protocol.model.SourceProgress;
import io.termflow.protocol.model.SourceTask;
import io.termflow.protocol.model.ViewState;
import io.termflow.sql.binder.ViewDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A cluster of 3,000 views and 400 workers, ten seconds after one of its 40 hosts failed. */
final class StormProbe implements ClusterProbe {
  static final int VIEW_COUNT = 3000;
  static final String UNTRUSTED_NAME = "<img src=x onerror=alert(1)>\"\n\\{}";
  static final String UNTRUSTED_ERROR =
      "invalid input \"</td><script>document.title='injected'</script>\"";
  static final long STALLED_VIEW_ID = 2;
  static final long REPLACED_VIEW_ID = 7000;
  private static final int WORKER_COUNT = 400;
  private static final long NOW_MICROS = 1_800_000_000_000_000L;

  volatile boolean isCoordinatorUp = true;
  volatile boolean isLogUp = true;
  volatile boolean hasFailedReset;
  volatile String inputError;
  volatile int firstViewId = 1;
  volatile CompletableFuture<Void> responseGate = CompletableFuture.completedFuture(null);

  @Override
  public List<SourceMessage.SourceStatus> getSources() {
    var source = new Source(1, "<b>erp</b>", "postgres", Map.of());
    return List.of(
        new SourceMessage.SourceStatus(
            new SourceTask(source, 1, 0, Map.of(), false, SourceProgress.INITIAL),
            List.of(),
            "frontend-0",
            new SourceMessage.SourceReport(1, 1, true, "no server answers", 4096, -1, false)));
  }

  @Override
  public List<SinkMessage.SinkStatus> getSinks() {
    return List.of(
        new SinkMessage.SinkStatus(
            "<b>alerts</b>",
            "too_warm",
            "kafka",
            SinkMessage.SinkState.FAILING,
            41,
            2500,
            "no broker answers",
            4096,
            "frontend-0",
            1));
  }

  @Override
  public Address getSqlAddress() {
    return new Address("127.0.0.1", 4566);
  }

  @Override
  public void checkCoordinator() {
    if (!isCoordinatorUp) {
      throw new TermflowException(SqlState.CANNOT_CONNECT_NOW, "no leader");
    }
  }

  @Override
  public ClusterProgress getProgress() {
    checkCoordinator();
    responseGate.join();
    List<NodeStatus> nodes =
        IntStream.rangeClosed(0, WORKER_COUNT)
            .mapToObj(
                index ->
                    new NodeStatus(
                        new NodeInfo(
                            index < WORKER_COUNT ? "worker-" + index : "log-0",
                            index < WORKER_COUNT ? Role.WORKER : Role.LOG,
                            "host-" + index % 40,
                            new Address("127.0.0.1", 1 + index),
                            index,
                            "",
                            0,
                            0,
                            0),
                        index % 40 == 7 || (index == WORKER_COUNT && !isLogUp)
                            ? NodeState.DEAD
                            : NodeState.ALIVE,
                        false))
            .toList();
    Map<String, Long> deathMicros = new HashMap<>();
    List<ViewStatus> views = new ArrayList<>();
    List<ViewProgress> progress = new ArrayList<>();
    List<ResetStatus> resets =
        new ArrayList<>(
            List.of(
                new ResetStatus(
                    "view_9",
                    2,
                    "an earlier incident",
                    NOW_MICROS - 90_000_000,
                    NOW_MICROS - 89_000_000,
                    ResetOutcome.FINISHED,
                    List.of("worker-7"))));
    if (hasFailedReset) {
      resets.add(
          new ResetStatus(
              UNTRUSTED_NAME,
              2,
              "requested",
              NOW_MICROS - 2000,
              NOW_MICROS - 1000,
              ResetOutcome.SUPERSEDED,
              List.of()));
    }
    for (int id = firstViewId; id <= VIEW_COUNT; id++) {
      int worker = id % WORKER_COUNT;
      boolean isReset = worker % 40 == 7;
      boolean isResetting = isReset && id % 3 == 0;
      String name = id == 1 ? UNTRUSTED_NAME : "view_" + id;
      ViewState state =
          id == 1 ? ViewState.SUSPENDED : isResetting ? ViewState.RESETTING : ViewState.RUNNING;
      views.add(
          new ViewStatus(
              id,
              name,
              state,
              isReset || (id == 1 && hasFailedReset) ? 2 : 1,
              500,
              id == 1 ? 60_000 : id == STALLED_VIEW_ID ? 20_000 : isResetting ? 10_000 : 400,
              id * 4096L,
              id == 1 ? UNTRUSTED_ERROR : id == STALLED_VIEW_ID ? inputError : null,
              id == 1 ? List.of() : List.of(getLiveWorker(worker), getLiveWorker(worker + 2)),
              0));
      progress.add(
          new ViewProgress(
              25_000,
              0.1,
              0.15,
              Map.of(9000L, 700L),
              id == STALLED_VIEW_ID
                  ? new OpenBarrier(501, NOW_MICROS - 19_000_000, List.of(0, 1))
                  : null,
              null,
              List.of()));
      if (isReset) {
        long startMicros = NOW_MICROS - 10_000_000 + worker * 1000L;
        resets.add(
            new ResetStatus(
                name,
                2,
                "worker worker-" + worker + " failed",
                startMicros,
                isResetting ? null : startMicros + 1_500_000,
                isResetting ? ResetOutcome.IN_PROGRESS : ResetOutcome.FINISHED,
                List.of("worker-" + worker)));
        deathMicros.put("worker-" + worker, startMicros);
      }
    }
    return new ClusterProgress(
        NOW_MICROS,
        1,
        new ClusterStatus(nodes, views, resets, ClusterVersion.UNKNOWN),
        progress,
        new ClusterHistory(List.of(), deathMicros, Map.of(5L, REPLACED_VIEW_ID)));
  }

  private static String getLiveWorker(int index) {
    return "worker-" + (index % 40 == 7 ? index + 1 : index % WORKER_COUNT);
  }

  @Override
  public ViewDefinition getViewDefinition(long catalogVersion, long viewId) {
    return new ViewDefinition(
        "SELECT '<img src=x>'",
        List.of(
            "Aggregate calls=[count(*)]",
            "  Exchange to one task",
            "    Join inner",
            "      Exchange keys=[a]",
            "        Scan <img src=x>",
            "      Exchange keys=[b]",
            "        Scan events"));
  }

  @Override
  public List<TableEnd> getTableEnds(long catalogVersion) {
    if (!isLogUp) {
      throw new TermflowException(SqlState.CANNOT_CONNECT_NOW, "no log server");
    }
    return List.of(new TableEnd(9000, "events", 1000));
  }

  /** Task 1 waits at an earlier exchange than task 0, and so holds it up. */
  @SuppressWarnings("unchecked")
  @Override
  public <R extends Message> List<Optional<R>> callNodes(
      List<Address> nodes, IntFunction<Request<R>> requests) {
    return IntStream.range(0, nodes.size())
        .mapToObj(
            index -> {
              Request<?> request = requests.apply(index);
              Message response =
                  switch (request) {
                    case GetTaskActivity _ ->
                        new TaskActivity(
                            TaskPhase.AWAITING_EXCHANGE,
                            new AwaitedExchange(2 - index, List.of(1 - index)));
                    case GetDiskUsage _ -> new DiskUsage(100, 900);
                    case GetProcessUsage _ ->
                        new ProcessUsage(1, 700, 0, 0, 500, Map.of("tasks", 40L));
                    default ->
                        new Refusals(
                            List.of(
                                new RefusalCount(1, RefusalReason.STALE_TERM, 2),
                                new RefusalCount(2, RefusalReason.STALE_TERM, 3)));
                  };
              return Optional.of((R) response);
            })
        .toList();
  }
}
