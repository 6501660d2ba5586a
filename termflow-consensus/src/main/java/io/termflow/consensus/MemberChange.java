package io.termflow.consensus;

import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftServer;

/** The addition or removal of one member. Both maps have the addresses by member index. */
record MemberChange(Map<Integer, Address> expected, Map<Integer, Address> target) {
  static MemberChange create(MemberSet members, Address address, boolean isMember) {
    Map<Integer, Address> target = members.getAddresses();
    if (!isMember) {
      target.values().remove(address);
    } else if (!target.containsValue(address)) {
      target.put(MemberSet.computeAddedIndex(address), address);
    }
    return new MemberChange(members.getAddresses(), target);
  }

  /** Completes on a thread of Ratis when {@code target} is committed, also if it is no change. */
  CompletableFuture<?> submitChange(RaftServer.Division leader) throws IOException {
    var arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(MemberSet.toPeers(expected))
            .setServersInNewConf(MemberSet.toPeers(target))
            .build();
    return leader
        .getRaftServer()
        .setConfigurationAsync(
            new SetConfigurationRequest(
                ClientId.randomId(),
                leader.getId(),
                leader.getMemberId().getGroupId(),
                0,
                arguments))
        .thenAccept(
            reply -> {
              if (!reply.isSuccess()) {
                throw new CompletionException(reply.getException());
              }
            });
  }
}
