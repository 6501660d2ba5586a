package io.termflow.consensus;

import io.termflow.protocol.model.Address;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;

/**
 * A Raft configuration, with the nodes' addresses by member index.
 *
 * @param logIndex of its entry, or -1 for the founding members
 * @param previous not empty during a change, when a quorum needs a majority of both maps
 */
record MemberSet(long logIndex, Map<Integer, Address> current, Map<Integer, Address> previous) {
  /** Founding members have their index in the configured list. */
  private static final int MIN_ADDED_INDEX = 100;

  static MemberSet createFounding(List<Address> addresses) {
    Map<Integer, Address> members = new TreeMap<>();
    addresses.forEach(address -> members.put(members.size(), address));
    return new MemberSet(-1, members, Map.of());
  }

  /** The index depends only on the address, so a repeated addition gives the same one. */
  static int computeAddedIndex(Address address) {
    int hash =
        UUID.nameUUIDFromBytes(address.toString().getBytes(StandardCharsets.UTF_8)).hashCode();
    return MIN_ADDED_INDEX + Math.floorMod(hash, Integer.MAX_VALUE - MIN_ADDED_INDEX);
  }

  /** Keeps this set's addresses, because a founding member's can change without an entry. */
  MemberSet withConfiguration(RaftConfiguration configuration) {
    return new MemberSet(
        configuration.getLogEntryIndex(),
        toAddresses(configuration.getCurrentPeers()),
        toAddresses(configuration.getPreviousPeers()));
  }

  private Map<Integer, Address> toAddresses(Collection<RaftPeer> peers) {
    Map<Integer, Address> known = getAddresses();
    Map<Integer, Address> addresses = new TreeMap<>();
    for (RaftPeer peer : peers) {
      int index = GroupLayout.parseMemberIndex(peer.getId());
      Address raftAddress = Address.parse(peer.getAddress());
      addresses.put(
          index,
          known.getOrDefault(index, new Address(raftAddress.host(), raftAddress.port() - 1)));
    }
    return addresses;
  }

  static List<RaftPeer> toPeers(Map<Integer, Address> addresses) {
    return addresses.entrySet().stream()
        .map(
            member ->
                RaftPeer.newBuilder()
                    .setId(GroupLayout.toPeerId(member.getKey()))
                    .setAddress(GroupLayout.toRaftAddress(member.getValue()).toString())
                    .build())
        .toList();
  }

  /** Returns a new map with both the current and the previous members. */
  Map<Integer, Address> getAddresses() {
    Map<Integer, Address> addresses = new TreeMap<>(previous);
    addresses.putAll(current);
    return addresses;
  }

  boolean hasMember(int index) {
    return current.containsKey(index) || previous.containsKey(index);
  }

  /** A change adds or removes one member, so one map contains the other. */
  int getMemberCount() {
    return Math.max(current.size(), previous.size());
  }

  int getMajority() {
    return getMemberCount() / 2 + 1;
  }
}
