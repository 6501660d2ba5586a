package io.termflow.logclient;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage.ExpectGroup;
import io.termflow.protocol.message.LogMessage.FetchPartitions;
import io.termflow.protocol.message.LogMessage.GetLogProgress;
import io.termflow.protocol.message.Message.Ping;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows the servers of one log group, which of them leads, and which one this client reads from.
 */
final class ServerDirectory {
  static final long LOOKUP_TIMEOUT_MILLIS = 5_000;
  private static final long REFRESH_INTERVAL_MILLIS = 1_000;
  private static final long DISCOVERY_INTERVAL_MILLIS = 50;
  private static final long LATE_RESPONSE_MILLIS = 300;
  private static final int DISCOVERY_ROUND_COUNT = 10;
  private static final long COMPARISON_INTERVAL_MILLIS = 4_000;
  private static final long URGENT_COMPARISON_INTERVAL_MILLIS = 300;
  private static final long URGENT_PENALTY_MILLIS = 100;
  private static final long MIN_IMPROVEMENT_MILLIS = 2;

  /** Makes a replica on this machine the best one, even if it leads, unless it is slow. */
  private static final long REMOTE_PENALTY_MILLIS = 30;

  private static final long SLOW_PING_MILLIS = 75;
  private static final long SLOW_REPLICA_RETENTION_MILLIS = 30_000;

  /** Bounds the fetches that are sent twice if all replicas are overloaded. */
  private static final long MIN_REPLICA_CHANGE_INTERVAL_MILLIS = 1_000;

  private final EventLoop loop;
  private final Supplier<CompletableFuture<?>> serverLookup;
  private final Predicate<Address> isLocal;
  private final ConnectionPool readConnections;
  private final ConnectionPool leaderConnections;

  /** 1 or -1, which divides the readers that leave a replica between its two neighbors. */
  private final int direction;

  /** Replicas whose connection has failed, until they answer again. */
  private final Set<Address> silentReplicas = new HashSet<>();

  private List<Address> addresses = List.of();
  private long nextRefreshMillis = Long.MIN_VALUE;
  private @Nullable CompletableFuture<Connection> leader;

  private long layoutVersion;
  private int replicaIndex;
  private @Nullable Address slowReplica;
  private long slowReplicaMillis = Long.MIN_VALUE;
  private boolean isCheckingReplica;
  private int trialCount;
  private long nextTrialMillis = Long.MIN_VALUE;
  private long nextComparisonMillis = Long.MIN_VALUE;
  private long nextUrgentComparisonMillis = Long.MIN_VALUE;
  private long nextSuccessorCheckMillis = Long.MIN_VALUE;

  /** A successful {@code serverLookup} has called {@link #setAddresses}. */
  ServerDirectory(
      EventLoop loop,
      int group,
      Supplier<CompletableFuture<?>> serverLookup,
      Predicate<Address> isLocal) {
    this.isLocal = isLocal;
    this.loop = loop;
    this.serverLookup = serverLookup;
    readConnections = new ConnectionPool(loop, Connection.Handler.NONE, new ExpectGroup(group));
    leaderConnections = new ConnectionPool(loop, Connection.Handler.NONE, new ExpectGroup(group));
    replicaIndex = loop.getRandom().nextInt(1 << 16);
    direction = loop.getRandom().nextBoolean() ? 1 : -1;
  }

  long getLayoutVersion() {
    return layoutVersion;
  }

  int getServerCount() {
    return addresses.size();
  }

  /** Returns the replica to read from: at first a random one. */
  CompletableFuture<Address> findReplica() {
    return findAddresses().thenApply(_ -> getAddress(replicaIndex));
  }

  Connection connectToReplica(Address address) {
    return readConnections.getConnection(address);
  }

  /**
   * Moves to the next replica that is not silent; a return to a frozen one would cost a timeout.
   */
  void handleReplicaFailure(Address address, boolean isSilent) {
    if (isSilent && addresses.size() > 1 && silentReplicas.add(address)) {
      pingSilentReplica(address);
    }
    if (address.equals(getAddress(replicaIndex))) {
      do {
        replicaIndex += direction;
      } while (silentReplicas.contains(getAddress(replicaIndex))
          && !silentReplicas.containsAll(addresses));
    }
    refreshAddresses();
  }

  /** Returns whether new fetches go to {@code address}. */
  boolean isCurrentReplica(Address address) {
    return address.equals(getAddress(replicaIndex));
  }

  /**
   * Pings the current replica, whose fetch is late, and leaves it for a while unless it answers
   * promptly.
   */
  void checkReplica() {
    if (isCheckingReplica
        || loop.getMonotonicMillis() < slowReplicaMillis + MIN_REPLICA_CHANGE_INTERVAL_MILLIS) {
      return;
    }
    isCheckingReplica = true;
    Address address = getAddress(replicaIndex);
    CompletableFuture<?> ping = connectToReplica(address).call(new Ping(), LOOKUP_TIMEOUT_MILLIS);
    loop.schedule(
        SLOW_PING_MILLIS,
        () -> {
          isCheckingReplica = false;
          if (!ping.isDone()) {
            leaveSlowReplica(address);
          }
        });
  }

  void leaveSlowReplica(Address address) {
    if (isCurrentReplica(address)) {
      slowReplica = address;
      slowReplicaMillis = loop.getMonotonicMillis();
      handleReplicaFailure(address, false);
    }
  }

  /** Returns the other replicas in turn, and null if the previous one was returned recently. */
  @Nullable Address chooseTrialReplica() {
    if (addresses.size() == 1 || loop.getMonotonicMillis() < nextTrialMillis) {
      return null;
    }
    nextTrialMillis = loop.getMonotonicMillis() + MIN_REPLICA_CHANGE_INTERVAL_MILLIS;
    return getAddress(replicaIndex + 1 + Math.floorMod(trialCount++, addresses.size() - 1));
  }

  private boolean isAvoided(Address address) {
    return silentReplicas.contains(address)
        || (address.equals(slowReplica)
            && loop.getMonotonicMillis() < slowReplicaMillis + SLOW_REPLICA_RETENTION_MILLIS);
  }

  /** Every few seconds, or soon if the replica lags, moves to a neighbor that is clearly faster. */
  void handleFetched(long penaltyMillis) {
    long nowMillis = loop.getMonotonicMillis();
    if (addresses.size() == 1
        || nowMillis
            < (penaltyMillis >= URGENT_PENALTY_MILLIS
                ? nextUrgentComparisonMillis
                : nextComparisonMillis)) {
      return;
    }
    // The jitter keeps the readers of a busy replica from all moving at once.
    nextComparisonMillis =
        nowMillis
            + COMPARISON_INTERVAL_MILLIS / 2
            + loop.getRandom().nextLong(COMPARISON_INTERVAL_MILLIS);
    nextUrgentComparisonMillis = nowMillis + URGENT_COMPARISON_INTERVAL_MILLIS;
    int currentIndex = replicaIndex;
    int otherIndex = currentIndex + (loop.getRandom().nextBoolean() ? 1 : -1);
    if (!isAvoided(getAddress(otherIndex))) {
      var _ =
          measureDelayMillis(currentIndex)
              .thenAcceptBoth(
                  measureDelayMillis(otherIndex),
                  (currentMillis, otherMillis) -> {
                    if (replicaIndex == currentIndex
                        && otherMillis * 3 / 2 + MIN_IMPROVEMENT_MILLIS < currentMillis) {
                      replicaIndex = otherIndex;
                    }
                  });
    }
  }

  /** An empty fetch waits in the same network and loop queues as a real one. */
  private CompletableFuture<Long> measureDelayMillis(int index) {
    long startMillis = loop.getMonotonicMillis();
    return connectToReplica(getAddress(index))
        .call(new FetchPartitions(List.of()), LOOKUP_TIMEOUT_MILLIS)
        .thenApply(
            fetched ->
                loop.getMonotonicMillis()
                    - startMillis
                    + fetched.penaltyMillis()
                    + (addresses.stream().anyMatch(isLocal) && !isLocal.test(getAddress(index))
                        ? REMOTE_PENALTY_MILLIS
                        : 0));
  }

  private void pingSilentReplica(Address address) {
    Connection connection = connectToReplica(address);
    loop.observe(
        connection.call(new Ping(), LOOKUP_TIMEOUT_MILLIS),
        _ -> silentReplicas.remove(address),
        _ -> {
          connection.close();
          if (addresses.contains(address)) {
            loop.schedule(REFRESH_INTERVAL_MILLIS, () -> pingSilentReplica(address));
          } else {
            silentReplicas.remove(address);
          }
        });
  }

  /** Returns an open connection to a server that has confirmed its leadership. */
  CompletableFuture<Connection> findLeader() {
    CompletableFuture<Connection> known = leader;
    if (known != null
        && (!known.isDone() || (!known.isCompletedExceptionally() && known.join().isOpen()))) {
      return known;
    }
    CompletableFuture<Connection> discovery =
        findAddresses()
            .thenCompose(
                _ -> {
                  CompletableFuture<Connection> result = new CompletableFuture<>();
                  askServers(result, DISCOVERY_ROUND_COUNT);
                  return result;
                });
    leader = discovery;
    return discovery;
  }

  void handleLeaderFailure() {
    refreshAddresses();
    if (leader != null && leader.isDone()) {
      leader = null;
    }
  }

  /**
   * While {@code response} is late, asks the other servers whether they lead, and closes {@code
   * connection} if one does. Its calls then fail and are repeated, without waiting for a timeout.
   */
  void watchForSuccessor(Connection connection, CompletableFuture<?> response) {
    if (addresses.size() > 1) {
      scheduleSuccessorCheck(connection, response, LATE_RESPONSE_MILLIS);
    }
  }

  private void scheduleSuccessorCheck(
      Connection connection, CompletableFuture<?> response, long delayMillis) {
    EventLoop.Timer timer =
        loop.schedule(
            delayMillis,
            () -> {
              askForSuccessor(connection);
              scheduleSuccessorCheck(connection, response, DISCOVERY_INTERVAL_MILLIS);
            });
    var _ = response.whenComplete((_, _) -> timer.cancel());
  }

  private void askForSuccessor(Connection suspect) {
    if (!suspect.isOpen() || loop.getMonotonicMillis() < nextSuccessorCheckMillis) {
      return;
    }
    nextSuccessorCheckMillis = loop.getMonotonicMillis() + DISCOVERY_INTERVAL_MILLIS / 2;
    for (Address address : addresses) {
      Connection connection = leaderConnections.getConnection(address);
      if (connection != suspect) {
        var _ =
            connection.call(new GetLogProgress(), LOOKUP_TIMEOUT_MILLIS).thenRun(suspect::close);
      }
    }
  }

  /** Rounds do not wait for each other, so a frozen server delays nothing. */
  private void askServers(CompletableFuture<Connection> result, int remainingRounds) {
    if (result.isDone()) {
      return;
    }
    if (remainingRounds == 0) {
      refreshAddresses();
    }
    if (remainingRounds == -DISCOVERY_ROUND_COUNT) {
      result.completeExceptionally(
          new TermflowException(
              SqlState.CANNOT_CONNECT_NOW,
              "none of the log servers " + addresses + " answers as the leader"));
      return;
    }
    for (Address address : addresses) {
      Connection connection = leaderConnections.getConnection(address);
      var _ =
          connection
              .call(new GetLogProgress(), LOOKUP_TIMEOUT_MILLIS)
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      // A response that is slower than all rounds still identifies the leader.
                      if (!result.complete(connection) && result.isCompletedExceptionally()) {
                        leader = CompletableFuture.completedFuture(connection);
                      }
                    } else if (TermflowException.from(failure).getSqlState()
                            == SqlState.CONNECTION_FAILURE
                        && !result.isDone()) {
                      connection.close();
                    }
                  });
    }
    loop.schedule(DISCOVERY_INTERVAL_MILLIS, () -> askServers(result, remainingRounds - 1));
  }

  private Address getAddress(int index) {
    return addresses.get(Math.floorMod(index, addresses.size()));
  }

  CompletableFuture<?> findAddresses() {
    return addresses.isEmpty() ? lookUpAddresses() : CompletableFuture.completedFuture(addresses);
  }

  void refreshAddresses() {
    if (loop.getMonotonicMillis() >= nextRefreshMillis) {
      var _ = lookUpAddresses();
    }
  }

  CompletableFuture<?> lookUpAddresses() {
    nextRefreshMillis = loop.getMonotonicMillis() + REFRESH_INTERVAL_MILLIS;
    return serverLookup.get();
  }

  /** A removed group keeps its addresses, until the calls in progress have ended. */
  void setAddresses(List<Address> newAddresses, long newLayoutVersion) {
    layoutVersion = newLayoutVersion;
    if (newAddresses.isEmpty()) {
      return;
    }
    if (leader != null && leader.isDone() && !newAddresses.equals(addresses)) {
      leader = null;
    }
    addresses = newAddresses;
  }
}
