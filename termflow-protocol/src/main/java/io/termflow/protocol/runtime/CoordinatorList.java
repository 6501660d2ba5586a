package io.termflow.protocol.runtime;

import io.termflow.protocol.model.Address;
import java.util.List;
import java.util.stream.Stream;

/** The coordinators that a process knows: the configured ones, until a leader reports others. */
public final class CoordinatorList {
  private volatile List<Address> addresses;
  private long leaderTerm;

  public CoordinatorList(List<Address> configured) {
    addresses = configured;
  }

  public List<Address> getAddresses() {
    return addresses;
  }

  /** A leader's report replaces the list; a follower's, whose {@code term} is 0, extends it. */
  public synchronized void addReport(long term, List<Address> reported) {
    if (term == 0) {
      addresses = Stream.concat(addresses.stream(), reported.stream()).distinct().toList();
    } else if (term >= leaderTerm && !reported.isEmpty()) {
      leaderTerm = term;
      addresses = reported;
    }
  }
}
