package io.termflow.consensus;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.NodeTls;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;

/**
 * A member and its group, as known at the start.
 *
 * @param groupId derived from the cluster id, the role and the founding member count
 * @param isFounding whether {@code members} come from the settings of the node
 * @param tls null if the node has no credentials
 */
record GroupLayout(
    UUID groupId,
    MemberSet members,
    boolean isFounding,
    int selfIndex,
    Address listenAddress,
    @Nullable NodeTls tls) {
  static final List<Integer> FOUNDING_COUNTS = List.of(1, 3, 5);
  private static final String PEER_ID_PREFIX = "member";

  static GroupLayout create(NodeConfig config, List<Address> members) {
    int memberCount = members.size();
    if (!FOUNDING_COUNTS.contains(memberCount) || new HashSet<>(members).size() != memberCount) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "a replicated group needs 1, 3 or 5 distinct addresses, but has "
              + members
              + "; to enter a group that was changed, use --join");
    }
    Address self = new Address(config.advertiseHost(), config.listenAddress().port());
    if (!members.contains(self)) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "address "
              + self
              + " of node "
              + config.nodeId()
              + " is not one of the members "
              + members);
    }
    return new GroupLayout(
        computeGroupId(config, memberCount),
        MemberSet.createFounding(members),
        true,
        members.indexOf(self),
        toRaftAddress(config.listenAddress()),
        NodeTls.load(config));
  }

  static GroupLayout create(NodeConfig config, MemberIdentity identity) {
    return new GroupLayout(
        UUID.fromString(identity.groupId()),
        identity.members(),
        false,
        identity.index(),
        toRaftAddress(config.listenAddress()),
        NodeTls.load(config));
  }

  static UUID computeGroupId(NodeConfig config, int foundingCount) {
    String groupName = config.clusterId() + "/" + config.role() + "/" + foundingCount;
    return UUID.nameUUIDFromBytes(groupName.getBytes(StandardCharsets.UTF_8));
  }

  static Address toRaftAddress(Address address) {
    return new Address(address.host(), address.port() + 1);
  }

  static int parseMemberIndex(RaftPeerId peerId) {
    return Integer.parseInt(peerId.toString().substring(PEER_ID_PREFIX.length()));
  }

  static RaftPeerId toPeerId(int memberIndex) {
    return RaftPeerId.valueOf(PEER_ID_PREFIX + memberIndex);
  }

  /** Ratis reads the members of a changed group from its log, or receives them from the leader. */
  RaftGroup toRaftGroup() {
    return RaftGroup.valueOf(
        RaftGroupId.valueOf(groupId),
        isFounding ? MemberSet.toPeers(members.current()) : List.of());
  }
}
