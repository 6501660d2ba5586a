package io.termflow.consensus;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a leader's {@link ReplicationRecord} to all members, apart from the path of a write. */
final class ReplicationPublisher {
  static final long INTERVAL_MILLIS = 500;

  /** A member stops being a holder when it has confirmed none of this many latest records. */
  private static final long MAX_UNCONFIRMED_COUNT = 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationPublisher.class);

  private final int selfIndex;
  private final MemberTracker members;
  private final ReplicationStore store;
  private final VoteGuard guard;
  private final PeerTransport transport;
  private final NavigableMap<Long, Long> termStarts = new ConcurrentSkipListMap<>();
  private final Map<Integer, LogPosition> savedVersions = new ConcurrentHashMap<>();

  /**
   * By member index: the last record that it saved while it had the entries committed before the
   * previous one.
   */
  private final Map<Integer, LogPosition> confirmedVersions = new ConcurrentHashMap<>();

  private final Set<Integer> busyPeerIndexes = ConcurrentHashMap.newKeySet();
  private ReplicationRecord published = ReplicationRecord.NONE;
  private long previousCommitIndex = -1;

  ReplicationPublisher(
      int selfIndex,
      MemberTracker members,
      ReplicationStore store,
      VoteGuard guard,
      PeerTransport transport) {
    this.selfIndex = selfIndex;
    this.members = members;
    this.store = store;
    this.guard = guard;
    this.transport = transport;
  }

  /** May be called from any thread, and in any role. */
  void recordEntry(LogPosition entry) {
    termStarts.merge(entry.term(), entry.index(), Math::min);
    if (termStarts.size() > ReplicationRecord.MAX_TERM_COUNT) {
      termStarts.pollFirstEntry();
    }
  }

  /** Call it from one thread, every {@link #INTERVAL_MILLIS} while {@code member} leads. */
  void publishRecord(RaftServer.Division member, long term) {
    MemberSet current = members.getLoggedMembers();
    ReplicationRecord known = published.mergeRecord(store.getState().replication());
    boolean isNewTerm = published.version().term() != term;
    var version = new LogPosition(term, isNewTerm ? 1 : published.version().index() + 1);
    if (isNewTerm) {
      // A leader appends nothing to its first entry before that is applied, and so recorded.
      recordEntry(LogPosition.getLastEntry(member));
      current.getAddresses().keySet().stream()
          .filter(known::isHolder)
          .forEach(index -> confirmedVersions.put(index, new LogPosition(term, 0)));
    }
    confirmedVersions.put(selfIndex, version);
    var minVersion = new LogPosition(term, version.index() - MAX_UNCONFIRMED_COUNT);
    List<Integer> holderIndexes =
        current.getAddresses().keySet().stream()
            .filter(
                index ->
                    confirmedVersions.getOrDefault(index, LogPosition.EMPTY).isAtLeast(minVersion))
            .toList();
    published =
        known
            .mergeRecord(
                new ReplicationRecord(
                    version,
                    // A minority commits nothing that the previous holders would lack.
                    holderIndexes.size() >= current.getMajority()
                        ? holderIndexes
                        : known.holderIndexes(),
                    Map.copyOf(savedVersions),
                    Map.copyOf(termStarts)))
            .retainMembers(current);
    ReplicationRecord next = published;
    long requiredIndex = previousCommitIndex;
    previousCommitIndex = member.getRaftLog().getLastCommittedIndex();
    for (int index : current.getAddresses().keySet()) {
      if (index != selfIndex && busyPeerIndexes.add(index)) {
        Thread.startVirtualThread(() -> sendRecord(index, next, requiredIndex));
      }
    }
    if (guard.isRecovered() && store.trySaveRecord(next, current)) {
      savedVersions.put(selfIndex, next.version());
    }
  }

  private void sendRecord(int peerIndex, ReplicationRecord next, long requiredIndex) {
    try {
      if (transport.sendRecord(peerIndex, next)) {
        savedVersions.put(peerIndex, next.version());
        if (transport.getMatchIndex(peerIndex) >= requiredIndex) {
          confirmedVersions.merge(peerIndex, next.version(), LogPosition::selectLater);
        }
      }
    } catch (IOException failure) {
      LOGGER.debug("cannot send the replication record to member {}", peerIndex, failure);
    } finally {
      busyPeerIndexes.remove(peerIndex);
    }
  }
}
