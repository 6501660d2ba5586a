package io.termflow.coordinator;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.LogEntry;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.MembershipMessage.CoordinatorPosition;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.Heartbeat;
import io.termflow.protocol.message.MembershipMessage.LogStatus;
import io.termflow.protocol.message.MembershipMessage.Register;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.TaskMessage.Acknowledge;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.RunningTask;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.runtime.ClusterClock;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one takeover on a private copy of the cluster's state, so that a follower has loaded and
 * compiled the leader's code before it needs it; see journal/leader-failover.md. Stubs answer for
 * the nodes, except for those of one host, whose views the leader moves.
 */
final class LeaderWarmUp {
  private static final long DURATION_MILLIS = 2000;
  private static final long READ_INTERVAL_MILLIS = 100;

  private final IsolatedLoop loop;
  private final ClusterState state;
  private final ClusterClock clock;
  private final Leader leader;

  private LeaderWarmUp(NodeEnvironment environment, IsolatedLoop loop, ClusterState state) {
    this.loop = loop;
    this.state = state;
    clock = new ClusterClock(loop);
    leader =
        new Leader(
            environment,
            new ClockQuorum(loop, state, clock),
            state,
            new LocalGroup(),
            new RemoteLogClient(loop, () -> new CompletableFuture<>()),
            1,
            () -> {});
  }

  /** Call it on {@code hostLoop}. Completes with the copy of the state after the run. */
  static CompletableFuture<ClusterState> runTakeover(
      NodeEnvironment environment, EventLoop hostLoop, byte[] snapshot) {
    IsolatedLoop loop = new IsolatedLoop(hostLoop);
    LeaderWarmUp run = new LeaderWarmUp(environment, loop, ClusterState.decodeSnapshot(snapshot));
    loop.execute(run::start);
    loop.schedule(DURATION_MILLIS, loop::stop);
    return loop.getTermination()
        .whenComplete((_, _) -> run.leader.stop())
        .thenApply(_ -> run.state);
  }

  private void start() {
    leader.start();
    String lostHostId = state.getNodes().listWorkers().getFirst().getHostId();
    state.getNodes().getNodes().stream()
        .filter(node -> node.isAlive() && !node.getHostId().equals(lostHostId))
        .forEach(this::registerStub);
    Connection reader = connectToLeader(Connection.Handler.NONE);
    List<Long> viewIds = state.getViews().stream().map(ViewRecord::viewId).toList();
    loop.scheduleRepeating(
        READ_INTERVAL_MILLIS,
        () -> {
          var _ = reader.call(new GetEpochs(viewIds), DURATION_MILLIS);
          var _ = reader.call(new GetClusterStatus(), DURATION_MILLIS);
        });
  }

  private void registerStub(NodeRecord node) {
    List<RunningTask> tasks =
        state.getViews().stream()
            .filter(view -> view.members().contains(node.toMember()))
            .map(
                view ->
                    new RunningTask(
                        new TaskId(
                            view.viewId(), view.term(), view.members().indexOf(node.toMember())),
                        List.of()))
            .toList();
    Connection session = connectToLeader(new NodeStub());
    var _ =
        session
            .call(
                new Register(
                    node.info(),
                    node.incarnation(),
                    tasks,
                    List.of(),
                    false,
                    false,
                    true,
                    CoordinatorPosition.NONE,
                    false,
                    clock.getLocalClock().readTime(),
                    null),
                DURATION_MILLIS)
            .thenCompose(
                _ ->
                    session.call(
                        new Heartbeat(
                            node.getNodeId(),
                            node.incarnation(),
                            0,
                            LogStatus.NONE,
                            0,
                            false,
                            clock.getLocalClock().readTime()),
                        DURATION_MILLIS));
  }

  private Connection connectToLeader(Connection.Handler handler) {
    return loop.connectHandlers(
        handler,
        new Connection.Handler() {
          @Override
          public void handleMessage(Connection connection, Message message) {
            leader.handleMessage(connection, message);
          }

          @Override
          public CompletableFuture<? extends Message> handleRequest(
              Connection connection, Request<?> request) {
            return leader.handleRequest(connection, request);
          }
        });
  }

  /** Acknowledges each barrier with the offsets and checkpoint of the committed epoch. */
  private final class NodeStub implements Connection.Handler {
    @Override
    public void handleMessage(Connection session, Message message) {
      if (message instanceof Barrier barrier) {
        CommittedEpoch epoch = requireNonNull(state.findView(barrier.task().viewId())).committed();
        int taskIndex = barrier.task().taskIndex();
        if (epoch != null && taskIndex < epoch.checkpoints().size()) {
          session.send(
              new Acknowledge(
                  barrier.task(),
                  barrier.epoch(),
                  barrier.timeMicros(),
                  epoch.offsets(),
                  epoch.checkpoints().get(taskIndex),
                  0,
                  0,
                  0,
                  0,
                  false,
                  0,
                  FailureReport.EMPTY));
        }
      }
    }
  }

  /** Applies entries to the copy at once. */
  private final class LocalGroup implements ConsensusGroup {
    @Override
    public CompletableFuture<?> appendEntry(long term, byte[] bytes) {
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      loop.execute(
          () -> {
            LogEntry entry = LogEntry.decodeEntry(bytes);
            long index = state.getLeaders().getLastIndex() + 1;
            entry
                .changes()
                .forEach(
                    change ->
                        leader.handleOutcome(state.applyChange(change, index, entry.wallMicros())));
            result.complete(true);
          });
      return result;
    }

    @Override
    public CompletableFuture<?> confirmLeadership(long term) {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public boolean isRecovering() {
      return false;
    }
  }
}
