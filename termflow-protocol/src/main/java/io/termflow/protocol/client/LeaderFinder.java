package io.termflow.protocol.client;

import io.termflow.protocol.message.MembershipMessage.GetLeader;
import io.termflow.protocol.message.MembershipMessage.LeaderStatus;
import io.termflow.protocol.runtime.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the coordinator leader by asking all coordinators, over one connection to each. */
final class LeaderFinder {
  private static final long PROBE_TIMEOUT_MILLIS = 2000;
  private static final long MIN_PROBE_INTERVAL_MILLIS = 50;
  private static final long MAX_PROBE_INTERVAL_MILLIS = 200;

  record Leader(Address address, long term, Connection connection) {}

  private final EventLoop loop;
  private final List<Address> coordinators;
  private final ConnectionPool connections;
  private final Consumer<Leader> listener;
  private final Set<Address> probedAddresses = new HashSet<>();
  private long highestTerm;
  private boolean isSearching;
  private boolean isProbeScheduled;
  private String lastError = "no coordinator has answered";

  LeaderFinder(
      EventLoop loop,
      List<Address> coordinators,
      Connection.Handler handler,
      Consumer<Leader> listener) {
    this.loop = loop;
    this.coordinators = coordinators;
    this.connections = new ConnectionPool(loop, handler);
    this.listener = listener;
  }

  /** Probes until a coordinator that is not known to be deposed says it leads, and reports it. */
  void startSearch() {
    isSearching = true;
    if (!isProbeScheduled) {
      probeCoordinators();
    }
  }

  String getLastError() {
    return lastError;
  }

  private void probeCoordinators() {
    isProbeScheduled = isSearching;
    if (!isSearching) {
      return;
    }
    for (Address address : coordinators) {
      if (probedAddresses.add(address)) {
        Connection connection = connections.getConnection(address);
        loop.observe(
            connection.call(new GetLeader(), PROBE_TIMEOUT_MILLIS),
            status -> handleStatus(address, connection, status),
            failure -> {
              probedAddresses.remove(address);
              lastError = failure.getMessage();
            });
      }
    }
    loop.schedule(
        loop.getRandom().nextLong(MIN_PROBE_INTERVAL_MILLIS, MAX_PROBE_INTERVAL_MILLIS),
        this::probeCoordinators);
  }

  private void handleStatus(Address address, Connection connection, LeaderStatus status) {
    probedAddresses.remove(address);
    if (!status.isLeader()) {
      lastError = "coordinator " + address + " is not the leader";
    } else if (status.leaderTerm() > highestTerm
        || (isSearching && status.leaderTerm() == highestTerm)) {
      highestTerm = status.leaderTerm();
      isSearching = false;
      listener.accept(new Leader(address, highestTerm, connection));
    }
  }
}
