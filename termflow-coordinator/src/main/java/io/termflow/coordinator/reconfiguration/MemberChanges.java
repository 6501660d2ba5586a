package io.termflow.coordinator.reconfiguration;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.LogLayout;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.Proposer;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.ReconfigurationMessage.GetGroupMembers;
import io.termflow.protocol.message.ReconfigurationMessage.SetMembership;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds and removes one coordinator or log server. Each method can be repeated at any point. */
final class MemberChanges {
  private static final int MIN_LOG_GROUP_SIZE = 3;
  private static final int MAX_GROUP_SIZE = 7;
  private static final long POLL_MILLIS = 50;

  private final EventLoop loop;
  private final NodeTable nodes;
  private final LogLayout layout;
  private final Proposer proposer;
  private final Membership membership;
  private final LogServerClient log;

  MemberChanges(
      EventLoop loop,
      NodeTable nodes,
      Proposer proposer,
      Membership membership,
      LogServerClient log) {
    this.loop = loop;
    this.nodes = nodes;
    this.proposer = proposer;
    this.membership = membership;
    this.log = log;
    layout = nodes.getLogLayout();
  }

  CompletableFuture<?> addCoordinator(NodeInfo node) {
    checkAddition(node, proposer.getCoordinators());
    return proposer.setMembership(node.address(), true).thenRun(() -> checkHasRecovered(node));
  }

  CompletableFuture<?> removeCoordinator(NodeInfo node) {
    if (isReplaced(node)) {
      return CompletableFuture.completedFuture(true);
    }
    checkRemoval(node, proposer.getCoordinators(), 1);
    return proposer.setMembership(node.address(), false);
  }

  /**
   * The layout lists a server before its group does, so that clients can always find the leader.
   */
  CompletableFuture<?> addLogServer(NodeInfo node, NodeInfo groupMember) {
    Integer group = findLogGroup(groupMember);
    if (group == null || layout.isSingleServer(groupMember.address())) {
      throw MembershipCommands.createRefusal(
          "log server " + groupMember.nodeId() + " is in no replicated group; use add_log_group");
    }
    List<Address> members = layout.getMembers(group);
    checkAddition(node, members);
    return (members.contains(node.address())
            ? CompletableFuture.completedFuture(true)
            : listLogServer(node, group, members))
        .thenCompose(_ -> log.callLeader(group, new SetMembership(node.address(), true)))
        .thenRun(() -> checkHasRecovered(node));
  }

  private CompletableFuture<?> listLogServer(NodeInfo node, int group, List<Address> members) {
    return log.callServer(node.address(), new GetGroupMembers())
        .thenCompose(
            own -> {
              if (!own.addresses().isEmpty() || layout.findGroup(node.address()) != null) {
                throw MembershipCommands.createRefusal(
                    "log server "
                        + node.nodeId()
                        + " is or was in another group; remove it, and start it with an empty directory, --join and no --log-servers");
              }
              return setLogMembers(
                  group,
                  members,
                  Stream.concat(members.stream(), Stream.of(node.address())).toList());
            });
  }

  CompletableFuture<?> removeLogServer(NodeInfo node) {
    Integer group = findLogGroup(node);
    if (group == null) {
      return CompletableFuture.completedFuture(true);
    }
    List<Address> members = layout.getMembers(group);
    List<Address> remaining = checkRemoval(node, members, MIN_LOG_GROUP_SIZE);
    return log.callLeader(group, new SetMembership(node.address(), false))
        .thenCompose(
            progress ->
                CompletableFuture.allOf(
                    remaining.stream()
                        .filter(this::isReady)
                        .map(server -> awaitEntries(server, progress.appliedEntryCount()))
                        .toArray(CompletableFuture<?>[]::new)))
        .thenRun(() -> checkRemoval(node, members, MIN_LOG_GROUP_SIZE))
        .thenCompose(_ -> setLogMembers(group, members, remaining));
  }

  /** The removed server may have been in the majority that stored a statement's rows. */
  private CompletableFuture<Boolean> awaitEntries(Address server, long entryCount) {
    return log.callServer(server, new GetGroupMembers())
        .thenCompose(
            own ->
                own.entryCount() >= entryCount
                    ? CompletableFuture.completedFuture(true)
                    : loop.createDelay(POLL_MILLIS)
                        .thenCompose(_ -> awaitEntries(server, entryCount)));
  }

  private CompletableFuture<?> setLogMembers(
      int group, List<Address> expected, List<Address> servers) {
    return proposer
        .commitChange(new Change.SetLogMembers(group, expected, servers))
        .thenAccept(
            isApplied -> {
              if (!isApplied) {
                throw createWait("the servers of log group " + group + " stop changing");
              }
            });
  }

  /** Returns null also for a server whose address now belongs to another node. */
  @Nullable Integer findLogGroup(NodeInfo server) {
    return isReplaced(server) ? null : layout.findGroup(server.address());
  }

  private boolean isReplaced(NodeInfo node) {
    return nodes.isReplaced(nodes.getNode(node.nodeId()));
  }

  private void checkAddition(NodeInfo node, List<Address> members) {
    if (!nodes.getNode(node.nodeId()).isAlive()) {
      throw MembershipCommands.createRefusal(
          "node " + node.nodeId() + " is not alive; start it and repeat the command, or remove it");
    } else if (members.size() >= MAX_GROUP_SIZE && !members.contains(node.address())) {
      throw MembershipCommands.createRefusal(
          "cannot add " + node.nodeId() + ": a group has at most " + MAX_GROUP_SIZE + " members");
    }
  }

  /** Returns the members that remain. */
  private List<Address> checkRemoval(NodeInfo node, List<Address> members, int minCount) {
    List<Address> remaining =
        members.stream().filter(member -> !member.equals(node.address())).toList();
    if (remaining.size() < minCount) {
      throw MembershipCommands.createRefusal(
          "cannot remove "
              + node.nodeId()
              + ": its group needs at least "
              + minCount
              + " members; add another one first");
    } else if (2 * remaining.stream().filter(this::isReady).count() <= remaining.size()) {
      throw createWait("a majority of " + remaining + " is alive and has caught up");
    }
    return remaining;
  }

  private void checkHasRecovered(NodeInfo node) {
    if (!isReady(node.address())) {
      throw createWait(node.nodeId() + " has caught up");
    }
  }

  private boolean isReady(Address address) {
    return nodes.getNodes().stream()
        .anyMatch(
            node ->
                node.info().address().equals(address)
                    && !membership.isLate(node.getNodeId())
                    && !membership.isRecovering(node.getNodeId()));
  }

  static TermflowException createWait(String condition) {
    return new TermflowException(SqlState.CANNOT_CONNECT_NOW, "waiting until " + condition);
  }
}
