package io.termflow.consensus;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.system.NodeTls;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;

/**
 * The members of a group.
 *
 * @param groupId derived from the cluster id, the role and the member count
 * @param raftAddresses by member index
 * @param tls null if the node has no credentials
 */
record GroupLayout(
    UUID groupId,
    List<Address> raftAddresses,
    int selfIndex,
    Address listenAddress,
    @Nullable NodeTls tls) {
  private static final String PEER_ID_PREFIX = "member";

  static GroupLayout create(NodeConfig config, List<Address> members) {
    int memberCount = members.size();
    if ((memberCount != 1 && memberCount != 3 && memberCount != 5)
        || new HashSet<>(members).size() != memberCount) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "a replicated group needs 1, 3 or 5 distinct addresses, but has " + members);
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
    String groupName = config.clusterId() + "/" + config.role() + "/" + memberCount;
    return new GroupLayout(
        UUID.nameUUIDFromBytes(groupName.getBytes(StandardCharsets.UTF_8)),
        members.stream().map(GroupLayout::toRaftAddress).toList(),
        members.indexOf(self),
        toRaftAddress(config.listenAddress()),
        NodeTls.load(config));
  }

  private static Address toRaftAddress(Address address) {
    return new Address(address.host(), address.port() + 1);
  }

  static int parseMemberIndex(RaftPeerId peerId) {
    return Integer.parseInt(peerId.toString().substring(PEER_ID_PREFIX.length()));
  }

  static RaftPeerId toPeerId(int memberIndex) {
    return RaftPeerId.valueOf(PEER_ID_PREFIX + memberIndex);
  }

  int getMemberCount() {
    return raftAddresses.size();
  }

  int getMajority() {
    return getMemberCount() / 2 + 1;
  }

  List<Integer> getPeerIndexes() {
    return IntStream.range(0, getMemberCount())
        .filter(index -> index != selfIndex)
        .boxed()
        .toList();
  }

  RaftGroup toRaftGroup() {
    List<RaftPeer> peers =
        IntStream.range(0, getMemberCount())
            .mapToObj(
                index ->
                    RaftPeer.newBuilder()
                        .setId(toPeerId(index))
                        .setAddress(raftAddresses.get(index).toString())
                        .build())
            .toList();
    return RaftGroup.valueOf(RaftGroupId.valueOf(groupId), peers);
  }
}
