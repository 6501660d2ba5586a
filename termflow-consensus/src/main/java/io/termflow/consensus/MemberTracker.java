package io.termflow.consensus;

import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Disk;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/** Follows the members of the group, and stores them after a change. Thread-safe. */
final class MemberTracker {
  private record Converted(@Nullable RaftConfiguration configuration, MemberSet members) {}

  private final Disk disk;
  private final GroupLayout layout;
  private final AtomicReference<MemberSet> reported;
  private volatile Converted logged;
  private volatile RaftServer.@Nullable Division division;
  private Map<Integer, Address> storedAddresses;

  MemberTracker(Disk disk, GroupLayout layout) {
    this.disk = disk;
    this.layout = layout;
    reported = new AtomicReference<>(layout.members());
    logged = new Converted(null, layout.members());
    storedAddresses = layout.members().getAddresses();
  }

  void setDivision(RaftServer.Division started) {
    division = started;
  }

  /** Returns the members in this member's log, which define its quorums. */
  @SuppressWarnings("ReferenceEquality")
  MemberSet getLoggedMembers() {
    RaftServer.Division member = division;
    Converted known = logged;
    RaftConfiguration configuration = member == null ? null : member.getRaftConf();
    if (configuration != null
        && configuration != known.configuration()
        && !configuration.getCurrentPeers().isEmpty()) {
      known = new Converted(configuration, layout.members().withConfiguration(configuration));
      logged = known;
    }
    return known.members();
  }

  /** Also considers what peers have reported, because the log may be empty or an older copy. */
  MemberSet getLatestMembers() {
    return selectLater(getLoggedMembers(), Objects.requireNonNull(reported.get()));
  }

  void addReport(MemberSet members) {
    reported.accumulateAndGet(members, MemberTracker::selectLater);
  }

  private static MemberSet selectLater(MemberSet first, MemberSet second) {
    return second.logIndex() > first.logIndex() ? second : first;
  }

  /** Stores {@code members} if their addresses have changed, which blocks. */
  synchronized void storeMembers(MemberSet members) {
    if (!members.getAddresses().equals(storedAddresses)) {
      new MemberIdentity(layout.groupId().toString(), layout.selfIndex(), members)
          .writeIdentity(disk);
      storedAddresses = members.getAddresses();
    }
  }
}
