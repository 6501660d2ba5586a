package io.termflow.frontend.activity;

import com.sun.management.UnixOperatingSystemMXBean;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.metrics.MetricSet;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.SessionMessage;
import io.termflow.protocol.message.SessionMessage.CancelStatement;
import io.termflow.protocol.message.SessionMessage.ListSessions;
import io.termflow.protocol.message.SessionMessage.Sessions;
import io.termflow.protocol.message.SessionMessage.SignalSession;
import io.termflow.protocol.model.SqlRole;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/**
 * The sessions of one frontend, over SQL and HTTP. Their number is limited by its memory and file
 * descriptors. Thread-safe.
 *
 * <p>The high bits of a pid are a hash of the frontend's id, so a signal goes only to the frontends
 * that can have the session.
 */
public final class SessionRegistry {
  private static final int LOCAL_PID_BITS = 20;
  private static final int PID_PREFIX_COUNT = (1 << (Integer.SIZE - 1 - LOCAL_PID_BITS)) - 1;

  /** The buffers, stack and state of a session; see journal/shared-subscriptions.md. */
  private static final long SESSION_BYTES = 40 << 10;

  private static final long TLS_SESSION_BYTES = SESSION_BYTES + (56 << 10);

  /** Up to this many sessions are in the part of the heap that is outside the budget. */
  private static final int MAX_UNRESERVED_SESSION_COUNT = 1000;

  /** The unreserved sessions take at most the budget divided by this, a quarter of that part. */
  private static final int UNRESERVED_MEMORY_DIVISOR = 8;

  /** For other nodes, the dashboard, and clients that have not logged in. */
  private static final int RESERVED_DESCRIPTOR_COUNT = 2048;

  /** Lets an operator connect to a full frontend, as superuser_reserved_connections does. */
  private static final int ADMINISTRATOR_SESSION_COUNT = 3;

  private final ClusterGateway cluster;
  private final Reservation memory;
  private final long sessionBytes;
  private final long unreservedSessionCount;
  private final int connectionLimit;
  private final SecureRandom random = new SecureRandom();
  private final QueryMetrics metrics = new QueryMetrics();
  private final NavigableMap<Integer, SessionActivity> sessionsByPid =
      new ConcurrentSkipListMap<>();

  // Guarded by this.
  private int sessionCount;
  private long openedCount;
  private int lastLocalPid = random.nextInt(1 << LOCAL_PID_BITS);

  /** Sessions may take half of {@code budget}. */
  public SessionRegistry(ClusterGateway cluster, Budget budget, boolean hasTls) {
    this.cluster = cluster;
    memory = budget.createReservation("connections");
    sessionBytes = hasTls ? TLS_SESSION_BYTES : SESSION_BYTES;
    unreservedSessionCount =
        Math.min(
            MAX_UNRESERVED_SESSION_COUNT,
            budget.getCapacityBytes() / UNRESERVED_MEMORY_DIVISOR / sessionBytes);
    long descriptorCount =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount();
    connectionLimit =
        (int)
            Math.min(
                Math.min(
                    unreservedSessionCount + budget.getCapacityBytes() / 2 / sessionBytes,
                    1 << (LOCAL_PID_BITS - 1)),
                Math.max(
                    MAX_UNRESERVED_SESSION_COUNT, descriptorCount - RESERVED_DESCRIPTOR_COUNT));
  }

  /** Returns whether the frontend {@code nodeId} can have a session with {@code pid}. */
  static boolean canHavePid(String nodeId, int pid) {
    return pid >>> LOCAL_PID_BITS == getPidPrefix(nodeId);
  }

  /** Ids that differ only in a final number of up to two digits have different prefixes. */
  private static int getPidPrefix(String nodeId) {
    return 1 + Math.floorMod(nodeId.hashCode(), PID_PREFIX_COUNT);
  }

  public int getConnectionLimit() {
    return connectionLimit;
  }

  public QueryMetrics getMetrics() {
    return metrics;
  }

  long getWallMicros() {
    return cluster.getWallMicros();
  }

  /** Fails with 53300 if the frontend is full. */
  public synchronized SessionActivity openSession(SqlRole role, SessionActivity.Client client) {
    if (sessionCount
        >= connectionLimit - (role.isAdministrator() ? 0 : ADMINISTRATOR_SESSION_COUNT)) {
      throw new TermflowException(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many clients: the memory and file descriptors of this frontend allow "
              + connectionLimit
              + " connections, of which "
              + ADMINISTRATOR_SESSION_COUNT
              + " are reserved for superusers");
    }
    int pid;
    do {
      lastLocalPid = (lastLocalPid + 1) % (1 << LOCAL_PID_BITS);
      pid = getPidPrefix(cluster.getConfig().nodeId()) << LOCAL_PID_BITS | lastLocalPid;
    } while (sessionsByPid.containsKey(pid));
    SessionActivity session = new SessionActivity(this, pid, random.nextInt(), role.id(), client);
    sessionsByPid.put(pid, session);
    openedCount++;
    setSessionCount(sessionCount + 1);
    return session;
  }

  synchronized void removeSession(SessionActivity session) {
    if (sessionsByPid.remove(session.pid, session)) {
      setSessionCount(sessionCount - 1);
    }
  }

  private void setSessionCount(int count) {
    sessionCount = count;
    memory.setReservedBytes(Math.max(0, count - unreservedSessionCount) * sessionBytes);
  }

  /** Answers a request of this or another frontend. Does not block. */
  public Message handleRequest(SessionMessage request) {
    switch (request) {
      case ListSessions(int firstPid, int maxCount) -> {
        return new Sessions(
            sessionsByPid.tailMap(firstPid, true).entrySet().stream()
                .limit(maxCount)
                .map(entry -> entry.getValue().getStatus(cluster.getConfig().nodeId()))
                .toList());
      }
      case SignalSession(int pid, long startMicros, boolean terminates) -> {
        if (sessionsByPid.get(pid) instanceof SessionActivity session
            && session.startMicros == startMicros) {
          if (terminates) {
            session.terminateSession("terminating connection due to administrator command");
          } else {
            session.cancelStatement();
          }
        }
      }
      case CancelStatement(int pid, int secretKey) -> {
        if (sessionsByPid.get(pid) instanceof SessionActivity session
            && session.secretKey == secretKey) {
          session.cancelStatement();
        }
      }
      case Sessions _ ->
          throw new TermflowException(SqlState.PROTOCOL_VIOLATION, "unexpected request Sessions");
    }
    return Message.DONE;
  }

  boolean hasSession(int pid) {
    return sessionsByPid.containsKey(pid);
  }

  public void collectMetrics(MetricSet samples) {
    Map<SessionActivity.State, Long> counts =
        sessionsByPid.values().stream()
            .collect(Collectors.groupingBy(SessionActivity::getState, Collectors.counting()));
    for (SessionActivity.State state : SessionActivity.State.values()) {
      samples.addGauge(
          "frontend_connections",
          "Sessions, by their state in pg_stat_activity.",
          counts.getOrDefault(state, 0L).doubleValue(),
          "state",
          state.label);
    }
    samples.addGauge(
        "frontend_connection_limit", "Sessions that the frontend can have.", connectionLimit);
    synchronized (this) {
      samples.addCounter("frontend_opened_connections", "Clients that were admitted.", openedCount);
    }
    metrics.collectMetrics(samples);
  }
}
