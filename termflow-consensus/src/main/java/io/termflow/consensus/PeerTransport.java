package io.termflow.consensus;

import static java.util.Objects.requireNonNull;

import io.termflow.consensus.PeerSocket.Frame;
import io.termflow.consensus.PeerSocket.FrameKind;
import io.termflow.core.codec.RecordCodec;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.ClusterIdentity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageImpl;
import org.jspecify.annotations.Nullable;

/**
 * Carries Ratis's calls and the probes between members, subject to the {@link VoteGuard} and the
 * {@link GroupHistory}.
 */
final class PeerTransport implements RaftServerRpc, ServerFactory {
  private static final int PROBE_TIMEOUT_MILLIS = 1000;
  private static final int CALL_TIMEOUT_MILLIS = 10_000;

  /** Ratis instantiates this by name, and passes it the parameters that hold the transport. */
  static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(name(), PeerTransport.class);
    }
  }

  private final RaftLogFiles logFiles;
  private final StorageMarker marker;
  private final ReplicationStore store;
  private final GroupHistory history;
  private final VoteGuard guard;
  private final Candidacy candidacy;
  private final Runnable resignationListener;
  private final Runnable reportListener;
  private final Runnable progressListener;
  private final PeerListener listener;
  private final GroupLayout layout;
  private final String hostId;
  private final ClusterIdentity cluster;
  private final MemberTracker members;
  private final Map<Integer, PeerClient> clients = new ConcurrentHashMap<>();
  private final Map<Integer, LogAppender> appenders = new ConcurrentHashMap<>();
  private final Set<Integer> appendingPeers = ConcurrentHashMap.newKeySet();

  /** The term whose leader is to be asked for a transfer, or 0. */
  private final AtomicLong requestedTerm = new AtomicLong();

  private volatile RaftServer.@Nullable Division division;

  PeerTransport(
      GroupLayout layout,
      String hostId,
      ClusterIdentity cluster,
      MemberTracker members,
      RaftLogFiles logFiles,
      StorageMarker marker,
      ReplicationStore store,
      GroupHistory history,
      VoteGuard guard,
      Candidacy candidacy,
      Runnable resignationListener,
      Runnable reportListener,
      Runnable progressListener)
      throws IOException {
    this.progressListener = progressListener;
    this.candidacy = candidacy;
    this.reportListener = reportListener;
    this.resignationListener = resignationListener;
    this.logFiles = logFiles;
    this.marker = marker;
    this.store = store;
    this.history = history;
    this.guard = guard;
    this.layout = layout;
    this.hostId = hostId;
    this.cluster = cluster;
    this.members = members;
    listener =
        new PeerListener(
            layout.listenAddress(), cluster, layout.tls(), history::getId, this::checkHandshake);
    layout.members().getAddresses().forEach(this::addPeer);
  }

  private boolean checkHandshake(MemberIdentity expected, long senderHistoryId) {
    boolean isThisMember =
        expected.index() == layout.selfIndex()
            && expected.groupId().equals(layout.groupId().toString());
    if (isThisMember && history.admitsPeer(requireNonNull(division), senderHistoryId)) {
      members.addReport(expected.members());
      reportListener.run();
    }
    return isThisMember;
  }

  /** A member keeps the first address that this process has known for it. */
  void addPeer(int index, Address address) {
    clients.computeIfAbsent(
        index,
        _ ->
            new PeerClient(
                layout,
                cluster,
                history::getId,
                address,
                () ->
                    new MemberIdentity(
                        layout.groupId().toString(), index, members.getLatestMembers())));
  }

  private PeerClient getClient(int peerIndex) {
    if (!clients.containsKey(peerIndex)) {
      members.getLoggedMembers().getAddresses().forEach(this::addPeer);
    }
    return requireNonNull(clients.get(peerIndex));
  }

  Parameters createParameters() {
    Parameters parameters = new Parameters();
    parameters.put(getRpcType().name(), this, PeerTransport.class);
    return parameters;
  }

  /** Starts to answer the peers, once Ratis has loaded the log. */
  void startServing(RaftServer.Division startedDivision) {
    division = startedDivision;
    listener.start(this::handleRequest);
  }

  /** Asks for the peer's status and, if {@code leaderTerm} is positive, for a lease. */
  MemberStatus probePeer(int peerIndex, long leaderTerm) throws IOException {
    PeerClient client = getClient(peerIndex);
    Resignation resignation = guard.getResignation();
    byte[] request =
        ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
            .putLong(leaderTerm)
            .putLong(resignation.term())
            .putInt(resignation.successorIndex())
            .array();
    try {
      Frame response = client.sendRequest(FrameKind.PROBE, request, PROBE_TIMEOUT_MILLIS);
      MemberStatus status = RecordCodec.decode(MemberStatus.class, response.body());
      if (!status.lastEntry().equals(LogPosition.EMPTY)
          && !history.admitsPeer(requireNonNull(division), response.historyId())) {
        history.logConflict(peerIndex, response.historyId());
        throw new IOException("the history id of member " + peerIndex + " is not admitted");
      }
      LogAppender appender = appenders.get(peerIndex);
      if (status.isLeaseGranted() && appender != null && appendingPeers.contains(peerIndex)) {
        // Without this, a slow sync on the followers would make the leader step down. At other
        // times it would suppress the heartbeats, which Ratis schedules from the last response.
        appender.getFollower().updateLastRpcResponseTime();
      }
      return status;
    } catch (IOException failure) {
      client.closeConnections();
      throw failure;
    }
  }

  /** Returns whether the peer has synced {@code replication}. */
  boolean sendRecord(int peerIndex, ReplicationRecord replication) throws IOException {
    byte[] request = RecordCodec.encode(ReplicationRecord.class, replication);
    return getClient(peerIndex)
            .sendRequest(FrameKind.REPLICATION_RECORD, request, CALL_TIMEOUT_MILLIS)
            .body()[0]
        != 0;
  }

  /** Returns the last entry that at least {@code followerCount} followers have synced, or -1. */
  long getFollowerQuorumIndex(int followerCount) {
    return appenders.values().stream()
        .map(appender -> appender.getFollower().getMatchIndex())
        .sorted(Comparator.reverseOrder())
        .skip(followerCount - 1L)
        .findFirst()
        .orElse(-1L);
  }

  /** Returns the last entry that the follower has synced, or -1. */
  long getMatchIndex(int peerIndex) {
    LogAppender appender = appenders.get(peerIndex);
    return appender == null ? -1 : appender.getFollower().getMatchIndex();
  }

  /** Sends the commit index to the followers without waiting for the next entry or heartbeat. */
  void triggerHeartbeats() {
    appenders.values().forEach(LogAppender::triggerHeartbeat);
  }

  private byte[] handleRequest(Frame frame) throws IOException {
    RaftServer.Division member = requireNonNull(division);
    RaftServer server = member.getRaftServer();
    if (!history.admitsPeer(member, frame.historyId())) {
      if (frame.kind() == FrameKind.PROBE && ByteBuffer.wrap(frame.body()).getLong() == 0) {
        // The sender can be empty, and then needs this status before it can adopt the history.
        return RecordCodec.encode(MemberStatus.class, describeMember(member));
      }
      throw new IOException("the member does not admit the sender's history id");
    }
    return switch (frame.kind()) {
      case PROBE ->
          RecordCodec.encode(
              MemberStatus.class, answerProbe(member, ByteBuffer.wrap(frame.body())));
      case REQUEST_VOTE -> {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(frame.body());
        if (member.getInfo().isLeader()
            && (request.getPreVote()
                || request.getCandidateTerm() <= member.getInfo().getCurrentTerm())) {
          // Ratis would check its leadership, and if that has expired, wait 5 s for its appenders
          // to
          // stop while holding the lock that they need.
          throw new IOException(
              "no vote in term " + request.getCandidateTerm() + ": the member is the leader");
        }
        yield decideVote(member, request).toByteArray();
      }
      case APPEND_ENTRIES -> {
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(frame.body());
        checkLeader(request.getLeaderTerm());
        history.adoptLeader(member, frame.historyId(), request.getLeaderTerm());
        store.checkEntries(member, request);
        AppendEntriesReplyProto reply = server.appendEntries(request);
        marker.recordEntries(LogPosition.getSyncedPosition(member));
        yield addMatchIndex(member, request, reply).toByteArray();
      }
      case INSTALL_SNAPSHOT -> {
        InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(frame.body());
        checkLeader(request.getLeaderTerm());
        history.adoptLeader(member, frame.historyId(), request.getLeaderTerm());
        store.checkSnapshot(request.getLeaderTerm());
        InstallSnapshotReplyProto reply = server.installSnapshot(request);
        marker.recordWrite();
        yield reply.toByteArray();
      }
      case REPLICATION_RECORD -> {
        ReplicationRecord replication = RecordCodec.decode(ReplicationRecord.class, frame.body());
        store.checkRecord(replication);
        // An earlier save would hide that this member's disk is an older image.
        boolean isSaved =
            guard.isRecovered() && store.trySaveRecord(replication, members.getLatestMembers());
        yield new byte[] {(byte) (isSaved ? 1 : 0)};
      }
      case HANDSHAKE, RESPONSE, ERROR -> throw new IOException("unexpected frame " + frame.kind());
    };
  }

  private synchronized RequestVoteReplyProto decideVote(
      RaftServer.Division member, RequestVoteRequestProto request) throws IOException {
    checkVote(request);
    RequestVoteReplyProto reply =
        TransitionalVote.isNeeded(member, request)
            ? TransitionalVote.requestVote(member, guard, request)
            : member.getRaftServer().requestVote(request);
    syncVote(request);
    return reply;
  }

  /**
   * Ratis learns a match index only from new entries. In an idle group, a follower whose earlier
   * reply was lost would therefore never count as caught up.
   */
  private static AppendEntriesReplyProto addMatchIndex(
      RaftServer.Division member,
      AppendEntriesRequestProto request,
      AppendEntriesReplyProto reply) {
    return request.getEntriesCount() > 0
        ? reply
        : reply.toBuilder()
            .setMatchIndex(
                request.hasPreviousLog()
                    ? Math.min(
                        request.getPreviousLog().getIndex(), member.getRaftLog().getFlushIndex())
                    : RaftLog.INVALID_LOG_INDEX)
            .build();
  }

  private MemberStatus answerProbe(RaftServer.Division member, ByteBuffer request) {
    long leaderTerm = request.getLong();
    if (request.hasRemaining()
        && guard.recordResignation(new Resignation(request.getLong(), request.getInt()))) {
      resignationListener.run();
    }
    long term = member.getInfo().getCurrentTerm();
    if (leaderTerm > 0) {
      // Reading the log takes a lock that a slow disk can hold, and a leader has no use for it.
      return new MemberStatus(
          term,
          LogPosition.EMPTY,
          guard.isRecovered(),
          guard.grantLease(leaderTerm, term),
          false,
          canTakeOver(),
          requestedTerm.compareAndSet(leaderTerm, 0),
          null,
          ReplicationStore.State.NONE);
    }
    MemberStatus status = describeMember(member);
    if (status.isLeaderSilent()) {
      guard.ignoreLeader(status.lastEntry().term());
    }
    return status;
  }

  MemberStatus describeMember(RaftServer.Division member) {
    long term = member.getInfo().getCurrentTerm();
    return new MemberStatus(
        term,
        LogPosition.getLastEntry(member),
        guard.isRecovered(),
        false,
        isLeaderSilent(member.getInfo()),
        canTakeOver(),
        false,
        members.getLatestMembers(),
        store.getState(),
        hostId,
        guard.canConfirmPeers());
  }

  /** Adds the request to the next response to the leader of {@code term}. */
  void requestLeadership(long term, boolean isForced) {
    if (isForced || canTakeOver()) {
      requestedTerm.set(term);
    }
  }

  private boolean canTakeOver() {
    return guard.isRecovered() && candidacy.canTakeOver();
  }

  boolean isLeaderSilent(DivisionInfo info) {
    return info.isFollower()
        && guard.getSilenceMillis() >= VoteGuard.VOTE_DELAY_MILLIS
        && canStandForElection();
  }

  private boolean canStandForElection() {
    return guard.getAwaitedSuccessorIndex() == layout.selfIndex()
        || candidacy.canStandForElection(guard.getSilenceMillis());
  }

  private void checkVote(RequestVoteRequestProto request) throws IOException {
    LogPosition lastEntry =
        LogPosition.fromTermIndex(TermIndex.valueOf(request.getCandidateLastEntry()));
    int candidateIndex =
        GroupLayout.parseMemberIndex(
            RaftPeerId.valueOf(request.getServerRequest().getRequestorId()));
    if (!guard.admitCandidate(candidateIndex)
        || !guard.admitVote(request.getCandidateTerm(), lastEntry, request.getPreVote())) {
      throw new IOException(
          "no vote in term "
              + request.getCandidateTerm()
              + ": the member is recovering, has granted a lease or awaits another candidate");
    }
  }

  private void syncVote(RequestVoteRequestProto request) throws IOException {
    if (!request.getPreVote()) {
      logFiles.syncVote();
      marker.recordWrite();
    }
  }

  private void checkLeader(long leaderTerm) throws IOException {
    if (!guard.admitLeader(leaderTerm)) {
      throw new IOException(
          "the member is recovering, or the leader of term " + leaderTerm + " has resigned");
    }
  }

  private boolean hasResigned() {
    RaftServer.Division member = division;
    return member != null && member.getInfo().getCurrentTerm() <= guard.getResignation().term();
  }

  private static int getTargetIndex(RaftRpcRequestProto header) {
    return GroupLayout.parseMemberIndex(RaftPeerId.valueOf(header.getReplyId()));
  }

  private byte[] sendRequest(RaftRpcRequestProto header, FrameKind kind, byte[] body)
      throws IOException {
    if (kind == FrameKind.REQUEST_VOTE ? !canStandForElection() : hasResigned()) {
      throw new IOException("the member has resigned");
    }
    return getClient(getTargetIndex(header)).sendRequest(kind, body, CALL_TIMEOUT_MILLIS).body();
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    checkVote(request);
    syncVote(request);
    if (!request.getPreVote()) {
      history.prepareElection(requireNonNull(division), request.getCandidateTerm());
    }
    RequestVoteReplyProto reply =
        RequestVoteReplyProto.parseFrom(
            sendRequest(request.getServerRequest(), FrameKind.REQUEST_VOTE, request.toByteArray()));
    // Ratis ignores the vote of a member that reports an empty log. Its VoteGuard makes it safe.
    return reply.toBuilder().clearLastEntry().build();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    int peerIndex = getTargetIndex(request.getServerRequest());
    AppendEntriesReplyProto reply;
    appendingPeers.add(peerIndex);
    try {
      reply =
          AppendEntriesReplyProto.parseFrom(
              sendRequest(
                  request.getServerRequest(), FrameKind.APPEND_ENTRIES, request.toByteArray()));
    } finally {
      appendingPeers.remove(peerIndex);
    }
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      throw reportFollowerTerm(peerIndex, reply.getTerm());
    }
    FollowerInfo follower = requireNonNull(appenders.get(peerIndex)).getFollower();
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
        && reply.getNextIndex() <= follower.getMatchIndex()) {
      // The follower lost entries. Only this call lowers the match index, below which Ratis would
      // resend nothing while the group is idle.
      follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    } else if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
        && request.getLeaderTerm() == requireNonNull(division).getInfo().getCurrentTerm()
        && follower.updateMatchIndex(reply.getMatchIndex())) {
      progressListener.run();
    }
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    InstallSnapshotReplyProto reply =
        InstallSnapshotReplyProto.parseFrom(
            sendRequest(
                request.getServerRequest(),
                FrameKind.INSTALL_SNAPSHOT,
                addConfiguration(request).toByteArray()));
    if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
      throw reportFollowerTerm(getTargetIndex(request.getServerRequest()), reply.getTerm());
    }
    return reply;
  }

  /**
   * Replaces the appender's own report, which needs the server's lock. A leader that steps down
   * holds that lock while it waits up to 5 s for its appenders, and cannot vote meanwhile.
   */
  private IOException reportFollowerTerm(int peerIndex, long term) {
    LogAppender appender = requireNonNull(appenders.get(peerIndex));
    appender.getLeaderState().onFollowerTerm(appender.getFollower(), term);
    return new IOException("member " + peerIndex + " refuses this leader in term " + term);
  }

  /** Ratis sends none, so the follower would miss the changes of members before the snapshot. */
  private InstallSnapshotRequestProto addConfiguration(InstallSnapshotRequestProto request)
      throws IOException {
    RaftConfiguration applied =
        ((RaftStorageImpl) requireNonNull(division).getRaftStorage()).readRaftConfiguration();
    if (applied == null || !request.getSnapshotChunk().getDone()) {
      return request;
    }
    TermIndexProto position = request.getSnapshotChunk().getTermIndex();
    return request.toBuilder()
        .setLastRaftConfigurationLogEntryProto(
            LogProtoUtils.toLogEntryProto(
                applied,
                position.getTerm(),
                Math.min(applied.getLogEntryIndex(), position.getIndex())))
        .build();
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("leadership transfer is not supported");
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division member, LeaderState leader, FollowerInfo follower) {
    LogAppender appender = LogAppender.newLogAppenderDefault(member, leader, follower);
    appenders.put(GroupLayout.parseMemberIndex(follower.getId()), appender);
    return appender;
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return listener.getLocalAddress();
  }

  /** Serving starts later, with {@link #startServing}. */
  @Override
  public void start() {}

  /** The addresses come from {@link #addPeer}. */
  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  /** A {@link PeerClient} replaces failed connections by itself. */
  @Override
  public void handleException(RaftPeerId peerId, Exception failure, boolean shouldReconnect) {}

  @Override
  public void close() throws IOException {
    listener.close();
    clients.values().forEach(PeerClient::closeConnections);
  }
}
