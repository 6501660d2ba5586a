package io.termflow.client.node;

import io.termflow.protocol.message.MembershipMessage.GetLeader;
import io.termflow.protocol.message.MembershipMessage.LeaderStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.CoordinatorList;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the coordinator leader by asking all coordinators. It then keeps a connection to each, on
 * which a new leader announces itself, so a change of leader needs no timeout here.
 */
final class LeaderFinder {
  private static final long PROBE_TIMEOUT_MILLIS = 2000;
  private static final long MIN_PROBE_INTERVAL_MILLIS = 50;
  private static final long MAX_PROBE_INTERVAL_MILLIS = 200;
  private static final long RECONNECT_DELAY_MILLIS = 1000;

  /** A search that lasts longer than an election also probes the former coordinators. */
  private static final long FORMER_ADDRESS_DELAY_MILLIS = 2000;

  record Leader(Address address, long term, Connection connection) {}

  private final EventLoop loop;
  private final CoordinatorList coordinators;
  private final Map<Address, Link> links = new HashMap<>();
  private final Connection.Handler handler;
  private final Consumer<Leader> listener;
  private final Consumer<String> conflictListener;
  private final Set<Address> conflictingAddresses = new HashSet<>();
  private final Supplier<GetLeader> probeFactory;
  private long highestTerm;
  private long searchStartMillis;
  private boolean isSearching;
  private boolean isProbeScheduled;
  private String lastError = "no coordinator has answered";

  /**
   * {@code conflictListener} gets the reason while most coordinators refuse this node's identity.
   */
  LeaderFinder(
      EventLoop loop,
      CoordinatorList coordinators,
      Connection.Handler handler,
      Supplier<GetLeader> probeFactory,
      Consumer<Leader> listener,
      Consumer<String> conflictListener) {
    this.conflictListener = conflictListener;
    this.probeFactory = probeFactory;
    this.loop = loop;
    this.handler = handler;
    this.listener = listener;
    this.coordinators = coordinators;
  }

  /** Probes until a coordinator that is not known to be deposed says it leads, and reports it. */
  void startSearch() {
    if (!isSearching) {
      isSearching = true;
      searchStartMillis = loop.getMonotonicMillis();
    }
    if (!isProbeScheduled) {
      probeCoordinators();
    }
  }

  String getLastError() {
    return lastError;
  }

  private void probeCoordinators() {
    isProbeScheduled = isSearching;
    if (isSearching) {
      sendProbes(coordinators.getAddresses());
      if (loop.getMonotonicMillis() - searchStartMillis >= FORMER_ADDRESS_DELAY_MILLIS) {
        sendProbes(coordinators.listFormerAddresses());
      }
      loop.schedule(
          loop.getRandom().nextLong(MIN_PROBE_INTERVAL_MILLIS, MAX_PROBE_INTERVAL_MILLIS),
          this::probeCoordinators);
    }
  }

  private void sendProbes(List<Address> addresses) {
    addresses.forEach(address -> links.computeIfAbsent(address, Link::new).sendProbe());
  }

  private void recordConflict(Address address, @Nullable String reason) {
    if (reason == null) {
      conflictingAddresses.remove(address);
      return;
    }
    conflictingAddresses.add(address);
    List<Address> addresses = coordinators.getAddresses();
    if (2 * addresses.stream().filter(conflictingAddresses::contains).count() > addresses.size()) {
      conflictListener.accept(reason);
    }
  }

  private void handleStatus(Address address, Connection connection, LeaderStatus status) {
    coordinators.addReport(status.leaderTerm(), status.coordinators());
    highestTerm = Math.min(highestTerm, coordinators.getLeaderTerm());
    for (Address added : coordinators.getAddresses()) {
      if (!links.containsKey(added)) {
        links.computeIfAbsent(added, Link::new).sendProbe();
      }
    }
    if (!status.isLeader()) {
      lastError = "coordinator " + address + " is not the leader";
    } else if (status.leaderTerm() > highestTerm
        || (isSearching && status.leaderTerm() == highestTerm)) {
      highestTerm = status.leaderTerm();
      isSearching = false;
      listener.accept(new Leader(address, highestTerm, connection));
    }
  }

  /** The successive connections to one coordinator. */
  private final class Link implements Connection.Handler {
    private final Address address;
    private @Nullable Connection connection;
    private boolean isProbing;
    private boolean isReconnectScheduled;

    Link(Address address) {
      this.address = address;
    }

    void sendProbe() {
      if (isProbing) {
        return;
      }
      isProbing = true;
      Connection target =
          connection != null && connection.isOpen() ? connection : loop.connect(address, this);
      connection = target;
      loop.observe(
          target.call(probeFactory.get(), PROBE_TIMEOUT_MILLIS),
          status -> {
            isProbing = false;
            conflictingAddresses.remove(address);
            handleStatus(address, target, status);
          },
          failure -> {
            isProbing = false;
            lastError = failure.getMessage();
            recordConflict(address, target.getIdentityConflict());
          });
    }

    @Override
    public void handleMessage(Connection source, Message message) {
      if (message instanceof LeaderStatus status) {
        handleStatus(address, source, status);
      } else {
        handler.handleMessage(source, message);
      }
    }

    @Override
    public CompletableFuture<? extends Message> handleRequest(
        Connection source, Request<?> request) {
      return handler.handleRequest(source, request);
    }

    @Override
    public void handleClose(Connection source) {
      if (!coordinators.getAddresses().contains(address)) {
        links.remove(address, this);
      } else if (links.size() > 1 && !isReconnectScheduled) {
        isReconnectScheduled = true;
        loop.schedule(
            loop.getRandom().nextLong(RECONNECT_DELAY_MILLIS, 2 * RECONNECT_DELAY_MILLIS),
            () -> {
              isReconnectScheduled = false;
              sendProbe();
            });
      }
      handler.handleClose(source);
    }
  }
}
