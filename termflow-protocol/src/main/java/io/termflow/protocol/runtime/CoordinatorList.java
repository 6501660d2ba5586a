package io.termflow.protocol.runtime;

import io.termflow.protocol.model.Address;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The coordinators that a process knows: the configured ones, until a leader reports others. */
public final class CoordinatorList {
  private final Set<Address> knownAddresses = new LinkedHashSet<>();
  private volatile List<Address> addresses;
  private long leaderTerm;
  private long witnessedTerm;

  /** The coordinator that reported {@link #leaderTerm}, if it was the only one. */
  private @Nullable Address singleLeader;

  public CoordinatorList(List<Address> configured) {
    addresses = configured;
  }

  public List<Address> getAddresses() {
    return addresses;
  }

  /**
   * Returns the addresses that a leader's report has removed. They are still the coordinators if
   * that leader ran on a copy of its directory from before they were added.
   */
  public synchronized List<Address> listFormerAddresses() {
    return knownAddresses.stream().filter(address -> !addresses.contains(address)).toList();
  }

  /** Returns the term below which a leader is known to be deposed. */
  public synchronized long getLeaderTerm() {
    return leaderTerm;
  }

  /** Records the {@code term} of a coordinator position that this process has witnessed. */
  public synchronized void recordWitnessedTerm(long term) {
    witnessedTerm = Math.max(witnessedTerm, term);
  }

  /** A leader's report replaces the list; a follower's, whose {@code term} is 0, extends it. */
  public synchronized void addReport(long term, List<Address> reported) {
    if (term == 0) {
      addresses = Stream.concat(addresses.stream(), reported.stream()).distinct().toList();
    } else if (term >= leaderTerm || canLowerTerm(term, reported)) {
      leaderTerm = term;
      singleLeader = reported.size() == 1 ? reported.getFirst() : null;
      knownAddresses.addAll(addresses);
      addresses = reported.isEmpty() ? addresses : reported;
    }
  }

  /**
   * The term of the only coordinator decreases only if its directory was an older copy. Each start
   * of a copy raises its term, so a term above {@code witnessedTerm} proves no later history. The
   * real history continues at that address, or in a group to which that coordinator has grown.
   */
  private boolean canLowerTerm(long term, List<Address> reported) {
    return singleLeader != null
        && term >= witnessedTerm
        && (reported.size() > 1 || reported.contains(singleLeader));
  }
}
