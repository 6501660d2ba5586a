package io.termflow.coordinator.reconfiguration;

import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.LogLayout;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.Proposer;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.client.RemoteLogClient;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.ReconfigurationMessage.ChangeMembership;
import io.termflow.protocol.message.ReconfigurationMessage.CommandState;
import io.termflow.protocol.message.ReconfigurationMessage.GetGroupMembers;
import io.termflow.protocol.message.ReconfigurationMessage.MembershipProgress;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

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

  public MembershipCommands(
      EventLoop loop, NodeTable nodes, Proposer proposer, RemoteLogClient logClient) {
    this.loop = loop;
    this.nodes = nodes;
    this.proposer = proposer;
    layout = nodes.getLogLayout();
    log = new LogServerClient(loop, logClient);
    mover = new PartitionMover(loop, layout, proposer, log);
  }

  public void handleTick() {
    mover.advanceMoves();
  }

  public void stop() {
    mover.stop();
  }

  /** A slow step or a retryable error would make the client look for another leader. */
  public CompletableFuture<MembershipProgress> handleCommand(ChangeMembership command) {
    CompletableFuture<MembershipProgress> response =
        takeStep(command)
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
      case ADD_LOG_GROUP -> addLogGroup(getLogServer(command), command.isFirstStep());
      case REMOVE_LOG_GROUP -> removeLogGroup(getLogServer(command), command.isFirstStep());
    };
  }

  private CompletableFuture<MembershipProgress> addLogGroup(NodeInfo server, boolean isFirstStep) {
    Integer group = layout.findGroup(server.address());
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
            members -> {
              if (members.addresses().size() < 3) {
                throw createRefusal(
                    "log server "
                        + server.nodeId()
                        + " is in no replicated group; start it with --join and the group's --log-servers");
              } else if (members.entryCount() == 0) {
                throw new TermflowException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "waiting until all of " + members.addresses() + " have started");
              }
              return members.addresses();
            });
  }

  private CompletableFuture<MembershipProgress> removeLogGroup(
      NodeInfo server, boolean isFirstStep) {
    Integer group = layout.findGroup(server.address());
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
