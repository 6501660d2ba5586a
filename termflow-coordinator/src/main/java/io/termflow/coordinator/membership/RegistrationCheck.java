package io.termflow.coordinator.membership;

import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.LogLayout;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.MembershipMessage.Register;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.model.Role;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a node whose address or node id would take the identity of another member or group, or
 * that belongs to another history of the coordinators. It precedes the proposal, so that stored
 * registrations replay unchanged.
 */
final class RegistrationCheck {
  private final ClusterState state;
  private final LogLayout layout;
  private final Register request;
  private final NodeInfo node;

  /** The node's own group according to its --log-servers; empty without that option. */
  private final List<Address> listedMembers;

  RegistrationCheck(ClusterState state, Register request) {
    this.state = state;
    this.request = request;
    layout = state.getNodes().getLogLayout();
    node = request.node();
    List<Address> servers = request.logServers();
    listedMembers =
        LogGroups.getMembers(servers, LogGroups.getServerGroup(servers, node.address()));
  }

  /**
   * A refusal is valid only once the leadership is confirmed, because the state may be outdated.
   */
  void checkRegistration(List<Address> coordinators) {
    long observedIndex = request.observedPosition().toEntryPosition().index();
    if (observedIndex > state.getLeaders().getLastIndex()) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED,
          "node "
              + node.nodeId()
              + " has seen entry "
              + observedIndex
              + " of the coordinators, whose log ends at "
              + state.getLeaders().getLastIndex()
              + "; restore their current directories, or start this node with an empty one");
    }
    if (!state.getLeaders().containsPosition(request.observedPosition())) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED,
          "node "
              + node.nodeId()
              + " has seen entry "
              + request.observedPosition().index()
              + " of another history of the coordinators"
              + "; restore their current directories, or start this node with an empty one");
    }
    checkStorageId();
    NodeRecord record = state.getNodes().findNode(node.nodeId());
    NodeInfo previous =
        record == null || state.getNodes().isReplaced(record) ? null : record.info();
    if (previous != null && previous.role() != node.role()) {
      return;
    }
    if (node.role() == Role.COORDINATOR) {
      if (previous != null
          && coordinators.contains(previous.address())
          && !coordinators.contains(node.address())) {
        throw createAddressRefusal(previous);
      }
    } else if (node.role() == Role.LOG) {
      checkLogHistory();
      boolean hasKnownStorage = previous != null && previous.storageId() == node.storageId();
      Integer previousGroup = previous == null ? null : layout.findGroup(previous.address());
      if (!request.isJoining() && !layout.isManaged()) {
        checkReplacedGroups(hasKnownStorage && previousGroup != null);
      } else if (previous != null
          && previousGroup != null
          && !previous.address().equals(node.address())) {
        throw createAddressRefusal(previous);
      } else if (!hasKnownStorage) {
        checkSharedAddresses();
      }
    }
  }

  /** A refused server must not change the layout, which it does if its list has other addresses. */
  private void checkLogHistory() {
    Long historyId = request.logHistoryId();
    Integer group =
        request.isJoining() || layout.isManaged()
            ? layout.findGroup(node.address())
            : Integer.valueOf(LogGroups.getServerGroup(request.logServers(), node.address()));
    if (historyId != null && group != null) {
      layout
          .describeAssignment(group, false)
          .checkHistory(node.nodeId(), node.dataDirectory(), historyId);
    }
  }

  /** A used directory whose position proves nothing must have registered with this cluster. */
  private void checkStorageId() {
    if ((node.role() == Role.LOG || node.role() == Role.WORKER)
        && (request.hasLegacyDirectory() || request.observedPosition().leadershipId() != 0)
        && !state.getLeaders().canVerifyPosition(request.observedPosition())
        && !state.getNodes().isKnownStorage(node)) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED,
          "node "
              + node.nodeId()
              + " has the data directory "
              + node.dataDirectory()
              + " of another history of the coordinators"
              + "; restore their current directories, or start this node with an empty one");
    }
  }

  /** A list may change the addresses of a group's majority only if a member has moved its data. */
  private void checkReplacedGroups(boolean hasMemberStorage) {
    if (hasMemberStorage || state.getCatalog().listTables().isEmpty()) {
      return;
    }
    List<List<Address>> listedGroups = LogGroups.splitServers(request.logServers());
    for (int group : layout.listActiveGroups()) {
      List<Address> members = layout.getMembers(group);
      if (members.size() > 1
          && group < listedGroups.size()
          && 2 * countShared(members, listedGroups.get(group)) <= members.size()) {
        throw createRefusal(
            "lists "
                + listedGroups.get(group)
                + " as log group "
                + group
                + ", but the tables are stored on "
                + members
                + "; to add a group, start its servers with --join and run add-log-group");
      }
    }
  }

  /** A new group must not reuse an address that another group still sends its entries to. */
  private void checkSharedAddresses() {
    for (Integer group :
        listedMembers.stream().map(layout::findGroup).filter(Objects::nonNull).toList()) {
      List<Address> members = layout.getMembers(group);
      boolean isConversion = members.size() == 1 && !request.isJoining();
      if (!isConversion && !members.contains(node.address())) {
        throw createRefusal(
            "has a new data directory and lists the log servers "
                + listedMembers
                + ", which overlap log group "
                + group
                + " on "
                + members
                + "; a new group needs other addresses, and a new member of that group --join without --log-servers");
      }
    }
  }

  /**
   * Returns the change that turns a single server into the group that it lists, or null. The
   * registration does that itself until a command has changed the layout.
   */
  @Nullable Change planConversion() {
    return node.role() == Role.LOG
            && layout.isSingleServer(node.address())
            && !request.isJoining()
            && listedMembers.size() > 1
        ? new Change.SetLogMembers(
            Objects.requireNonNull(layout.findGroup(node.address())),
            List.of(node.address()),
            listedMembers)
        : null;
  }

  private static long countShared(List<Address> first, List<Address> second) {
    return first.stream().filter(second::contains).count();
  }

  private TermflowException createAddressRefusal(NodeInfo previous) {
    return createRefusal(
        "is a member of its group at "
            + previous.address()
            + ", not at "
            + node.address()
            + "; start it at that address, or add it with another node id and remove "
            + node.nodeId());
  }

  private TermflowException createRefusal(String reason) {
    return new TermflowException(
        SqlState.CONFIG_FILE_ERROR, "node " + node.nodeId() + " " + reason);
  }
}
