package io.termflow.consensus;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * The vote of a member that started while it was in only one half of a joint configuration. Ratis
 * refuses it until a leader has made contact, although the election of that leader may need it.
 */
final class TransitionalVote {
  private TransitionalVote() {}

  static RequestVoteReplyProto requestVote(
      RaftServer.Division member, RequestVoteRequestProto request) throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    long term = member.getInfo().getCurrentTerm();
    if (request.getPreVote()) {
      // A pre-vote promises nothing, and Ratis would refuse it after the heartbeat below.
      return RequestVoteReplyProto.newBuilder()
          .setServerReply(
              RaftRpcReplyProto.newBuilder()
                  .setRequestorId(header.getRequestorId())
                  .setReplyId(header.getReplyId())
                  .setRaftGroupId(header.getRaftGroupId())
                  .setSuccess(true))
          .setTerm(term)
          .build();
    }
    // This heartbeat has no entries and commits none. Ratis then decides the vote by its own rules.
    member
        .getRaftServer()
        .appendEntries(
            AppendEntriesRequestProto.newBuilder()
                .setServerRequest(header)
                .setLeaderTerm(term)
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .build());
    return member.getRaftServer().requestVote(request);
  }
}
