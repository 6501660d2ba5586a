package io.termflow.protocol.runtime;

import io.termflow.protocol.model.Address;
import java.util.List;
import java.util.stream.Stream;

/** The coordinators that a process knows: the configured ones, until a leader reports others. */
public final class CoordinatorList {
  private volatile List<Address> addresses;
  private long leaderTerm;
  private long witnessedTerm;

  public CoordinatorList(List<Address> configured) {
    addresses = configured;
  }

  public List<Address> getAddresses() {
    return addresses;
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
      addresses = reported.isEmpty() ? addresses : reported;
    }
  }

  /**
   * The term of the only coordinator decreases only if its directory is replaced. Each start of an
   * older copy raises its term, so a term above {@code witnessedTerm} proves no later history.
   */
  private boolean canLowerTerm(long term, List<Address> reported) {
    return reported.size() == 1 && reported.equals(addresses) && term >= witnessedTerm;
  }
}
