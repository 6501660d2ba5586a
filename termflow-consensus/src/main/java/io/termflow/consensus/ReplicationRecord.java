package io.termflow.consensus;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a leader knows of its members' disks. Every member saves the latest one, as evidence against
 * a disk that is later rolled back to an exact image; see model/rollback.pml.
 *
 * @param version the leader's term, with the number of the record in that term as the index
 * @param holderIndexes the members that have all but the most recent entries; none if unknown
 * @param savedVersions by member index, a version that the member has saved
 * @param termStarts by term, the lowest index at which an entry of that term is known
 */
record ReplicationRecord(
    LogPosition version,
    List<Integer> holderIndexes,
    Map<Integer, LogPosition> savedVersions,
    Map<Long, Long> termStarts) {
  static final ReplicationRecord NONE =
      new ReplicationRecord(LogPosition.EMPTY, List.of(), Map.of(), Map.of());

  static final int MAX_TERM_COUNT = 128;

  boolean isHolder(int memberIndex) {
    return holderIndexes.isEmpty() || holderIndexes.contains(memberIndex);
  }

  LogPosition getSavedVersion(int memberIndex) {
    return savedVersions.getOrDefault(memberIndex, LogPosition.EMPTY);
  }

  /** Returns the later record, with the saved versions and the term starts of both. */
  ReplicationRecord mergeRecord(ReplicationRecord other) {
    ReplicationRecord later = version.isAtLeast(other.version) ? this : other;
    Map<Integer, LogPosition> versions = new TreeMap<>(savedVersions);
    other.savedVersions.forEach(
        (index, saved) -> versions.merge(index, saved, LogPosition::selectLater));
    TreeMap<Long, Long> starts = new TreeMap<>(termStarts);
    other.termStarts.forEach((term, index) -> starts.merge(term, index, Math::min));
    while (starts.size() > MAX_TERM_COUNT) {
      starts.pollFirstEntry();
    }
    return new ReplicationRecord(later.version, later.holderIndexes, versions, starts);
  }

  /** Returns this record without the saved versions of former members. */
  ReplicationRecord retainMembers(MemberSet members) {
    Map<Integer, LogPosition> versions = new TreeMap<>(savedVersions);
    versions.keySet().removeIf(index -> !members.hasMember(index));
    return new ReplicationRecord(version, holderIndexes, versions, termStarts);
  }

  /**
   * Returns whether a later leader was elected without {@code entry}. Raft excludes that for an
   * entry that was committed in its own term, unless a disk has lost it.
   */
  boolean hasTermWithout(LogPosition entry) {
    return termStarts.entrySet().stream()
        .anyMatch(start -> start.getKey() > entry.term() && start.getValue() <= entry.index());
  }
}
