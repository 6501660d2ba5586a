package io.termflow.consensus;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;

/**
 * The vote of a member whose log lacks the end of a change of members. Ratis refuses it until a
 * leader has made contact, although the election of that leader may need it.
 */
final class TransitionalVote {
  private TransitionalVote() {}

  static boolean isNeeded(RaftServer.Division member, RequestVoteRequestProto request) {
    RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    return member.getInfo().getLifeCycleState() == LifeCycle.State.STARTING
        || member.getRaftConf().getPeer(member.getId()) == null
        || member.getRaftConf().getPeer(candidate) == null;
  }

  /** Calls must not overlap other votes of {@code member}. */
  static RequestVoteReplyProto requestVote(
      RaftServer.Division member, VoteGuard guard, RequestVoteRequestProto request)
      throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    boolean isGranted =
        (request.getPreVote() || tryEnterTerm(member, guard, request))
            && LogPosition.fromTermIndex(TermIndex.valueOf(request.getCandidateLastEntry()))
                .isAtLeast(LogPosition.getLastEntry(member));
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(header.getRequestorId())
                .setReplyId(header.getReplyId())
                .setRaftGroupId(header.getRaftGroupId())
                .setSuccess(isGranted))
        .setTerm(member.getInfo().getCurrentTerm())
        .build();
  }

  /** Ratis stores the term but no vote, so only the request that begins a term can be granted. */
  private static boolean tryEnterTerm(
      RaftServer.Division member, VoteGuard guard, RequestVoteRequestProto request)
      throws IOException {
    if (request.getCandidateTerm() <= member.getInfo().getCurrentTerm()) {
      return false;
    }
    guard.refuseVotes(request.getCandidateTerm());
    // This heartbeat has no entries and commits none.
    AppendEntriesReplyProto reply =
        member
            .getRaftServer()
            .appendEntries(
                AppendEntriesRequestProto.newBuilder()
                    .setServerRequest(request.getServerRequest())
                    .setLeaderTerm(request.getCandidateTerm())
                    .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                    .build());
    return reply.getResult() != AppendEntriesReplyProto.AppendResult.NOT_LEADER;
  }
}
