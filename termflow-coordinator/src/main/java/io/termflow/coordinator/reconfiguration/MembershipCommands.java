package io.termflow.coordinator.reconfiguration;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.LogLayout;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.Proposer;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.MembershipMessage.CheckPartitionCopy;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.ReconfigurationMessage.ChangeMembership;
import io.termflow.protocol.message.ReconfigurationMessage.CommandState;
import io.termflow.protocol.message.ReconfigurationMessage.GetGroupMembers;
import io.termflow.protocol.message.ReconfigurationMessage.MembershipProgress;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Executes the commands that add and remove coordinators, log servers and log groups. Each request
 * derives its next step from the current state, so a command continues under a new leader, and
 * repeating a finished one changes nothing.
 */
public final class MembershipCommands {
  private static final long RESPONSE_DELAY_MILLIS = 1_500;

  private final EventLoop loop;
  private final NodeTable nodes;
  private final LogLayout layout;
  private final Proposer proposer;
  private final LogServerClient log;
  private final PartitionMover mover;
  private final MemberChanges members;
  private final LogLeaderBalancer balancer;
  private final Map<ChangeMembership, CompletableFuture<MembershipProgress>> runningSteps =
      new HashMap<>();

  public MembershipCommands(
      EventLoop loop,
      ClusterState state,
      Proposer proposer,
      Membership membership,
      RemoteLogClient logClient) {
    this.loop = loop;
    nodes = state.getNodes();
    this.proposer = proposer;
    layout = nodes.getLogLayout();
    log = new LogServerClient(loop, logClient);
    members = new MemberChanges(loop, nodes, proposer, membership, log);
    balancer = new LogLeaderBalancer(loop, nodes, membership, log);
    mover = new PartitionMover(loop, layout, state.getCatalog(), proposer, log);
  }

  public void handleTick() {
    mover.advanceMoves();
    balancer.balanceLeaders();
  }

  public void stop() {
    mover.stop();
  }

  public boolean isAbandoned(CheckPartitionCopy copy) {
    return mover.isAbandoned(copy);
  }

  /** A slow step or a retryable error would make the client look for another leader. */
  public CompletableFuture<MembershipProgress> handleCommand(ChangeMembership command) {
    CompletableFuture<MembershipProgress> response =
        runningSteps
            .computeIfAbsent(command, this::takeStep)
            .whenComplete((_, _) -> runningSteps.remove(command))
            .exceptionally(
                thrown -> {
                  TermflowException failure = TermflowException.from(thrown);
                  if (!failure.getSqlState().isRetryable()) {
                    throw failure;
                  }
                  return new MembershipProgress(
                      CommandState.BLOCKED, String.valueOf(failure.getMessage()));
                });
    loop.schedule(
        RESPONSE_DELAY_MILLIS,
        () -> response.complete(new MembershipProgress(CommandState.BLOCKED, "")));
    return response;
  }

  private CompletableFuture<MembershipProgress> takeStep(ChangeMembership command) {
    return switch (command.operation()) {
      case ADD_COORDINATORS ->
          changeMembers(getNodes(command, Role.COORDINATOR), members::addCoordinator);
      case REMOVE_COORDINATORS ->
          changeMembers(getNodes(command, Role.COORDINATOR), members::removeCoordinator);
      case ADD_LOG_SERVERS -> addLogServers(getNodes(command, Role.LOG));
      case REMOVE_LOG_SERVERS ->
          changeMembers(getNodes(command, Role.LOG), members::removeLogServer);
      case ADD_LOG_GROUP -> addLogGroup(getLogServer(command), command.isFirstStep());
      case REMOVE_LOG_GROUP -> removeLogGroup(getLogServer(command), command.isFirstStep());
    };
  }

  private CompletableFuture<MembershipProgress> changeMembers(
      List<NodeInfo> changed, Function<NodeInfo, CompletableFuture<?>> change) {
    CompletableFuture<?> previous = CompletableFuture.completedFuture(true);
    for (NodeInfo node : changed) {
      previous = previous.thenCompose(_ -> change.apply(node));
    }
    return previous.thenApply(
        _ ->
            new MembershipProgress(
                CommandState.FINISHED,
                changed.getFirst().role() == Role.LOG
                    ? ""
                    : "before a node restarts, set its --coordinators to "
                        + proposer.getCoordinators().stream()
                            .map(Address::toString)
                            .collect(Collectors.joining(","))));
  }

  private CompletableFuture<MembershipProgress> addLogServers(List<NodeInfo> servers) {
    if (servers.size() < 2) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "expected the node id of a server of the log group, followed by those of the new servers");
    }
    return changeMembers(
        servers.subList(1, servers.size()),
        server -> members.addLogServer(server, servers.getFirst()));
  }

  private CompletableFuture<MembershipProgress> addLogGroup(NodeInfo server, boolean isFirstStep) {
    Integer group = members.findLogGroup(server);
    if (isFirstStep) {
      return (group == null
              ? findNewGroup(server)
              : CompletableFuture.completedFuture(layout.getMembers(group)))
          .thenCompose(servers -> commitStep(new Change.AddLogGroup(servers)));
    }
    if (group == null || layout.isDraining(group)) {
      throw createRefusal("another command removes the log group of " + server.nodeId());
    }
    return reportMoves(
        layout.isSettled(), "log group " + group + " has its share of the partitions");
  }

  private CompletableFuture<List<Address>> findNewGroup(NodeInfo server) {
    if (!nodes.getNode(server.nodeId()).isAlive()) {
      throw createRefusal("log server " + server.nodeId() + " is not alive");
    }
    return log.callServer(server.address(), new GetGroupMembers())
        .thenApply(
            own -> {
              if (own.addresses().size() < 3) {
                throw createRefusal(
                    "log server "
                        + server.nodeId()
                        + " is in no replicated group; start it with --join and the group's --log-servers");
              } else if (own.entryCount() == 0) {
                throw MemberChanges.createWait("all of " + own.addresses() + " have started");
              }
              return own.addresses();
            });
  }

  private CompletableFuture<MembershipProgress> removeLogGroup(
      NodeInfo server, boolean isFirstStep) {
    Integer group = members.findLogGroup(server);
    if (group != null && !layout.isDraining(group)) {
      if (!isFirstStep) {
        throw createRefusal("another command has added log group " + group + " again");
      }
      return commitStep(new Change.DrainLogGroup(group));
    }
    return reportMoves(
        group == null, "the group of " + server.nodeId() + " stores nothing, and can be stopped");
  }

  private CompletableFuture<MembershipProgress> commitStep(Change change) {
    return proposer
        .commitChange(change)
        .thenApply(_ -> new MembershipProgress(CommandState.RUNNING, ""));
  }

  private CompletableFuture<MembershipProgress> reportMoves(boolean isFinished, String result) {
    return CompletableFuture.completedFuture(
        new MembershipProgress(
            isFinished ? CommandState.FINISHED : CommandState.RUNNING,
            isFinished ? result : mover.describeProgress()));
  }

  private NodeInfo getLogServer(ChangeMembership command) {
    if (command.nodeIds().size() != 1) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "expected the node id of one server of the log group, but got " + command.nodeIds());
    }
    return getNodes(command, Role.LOG).getFirst();
  }

  private List<NodeInfo> getNodes(ChangeMembership command, Role role) {
    List<NodeInfo> found = new ArrayList<>();
    for (String nodeId : new LinkedHashSet<>(command.nodeIds())) {
      NodeRecord node = nodes.findNode(nodeId);
      if (node == null || node.info().role() != role) {
        throw new TermflowException(
            SqlState.UNDEFINED_OBJECT,
            "no node with role "
                + role.name().toLowerCase(Locale.ROOT)
                + " has registered with the id \""
                + nodeId
                + "\"");
      }
      found.add(node.info());
    }
    return found;
  }

  static TermflowException createRefusal(String reason) {
    return new TermflowException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason);
  }
}
