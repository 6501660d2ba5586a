package io.termflow.frontend.activity;

import io.termflow.frontend.cluster.Cancellation;
import io.termflow.protocol.message.SessionMessage.SessionStatus;
import java.net.InetSocketAddress;

/** What one session is doing. Its own thread records that, and any thread may read or end it. */
public final class SessionActivity implements AutoCloseable {
  /** The length at which PostgreSQL cuts pg_stat_activity.query by default. */
  private static final int MAX_QUERY_LENGTH = 1024;

  private static final int MAX_APPLICATION_NAME_LENGTH = 63;

  public enum State {
    ACTIVE("active"),
    IDLE("idle"),
    IDLE_IN_TRANSACTION("idle in transaction"),
    IDLE_IN_FAILED_TRANSACTION("idle in transaction (aborted)");

    final String label;

    State(String label) {
      this.label = label;
    }
  }

  /**
   * A session's connection.
   *
   * @param backendType the value of pg_stat_activity.backend_type
   * @param terminator wakes the session's thread if it waits for the client; it must not block
   */
  public record Client(
      InetSocketAddress address,
      String backendType,
      Cancellation cancellation,
      Runnable terminator) {}

  final int pid;
  final int secretKey;
  final long startMicros;

  private final SessionRegistry registry;
  private final long roleId;
  private final Client client;

  // Guarded by this.
  private State state = State.IDLE;
  private String applicationName = "";
  private String query = "";
  private long transactionStartMicros;
  private long queryStartMicros;
  private long stateChangeMicros;

  private QueryMetrics.Kind queryKind = QueryMetrics.Kind.OTHER;
  private long queryStartNanos;

  SessionActivity(SessionRegistry registry, int pid, int secretKey, long roleId, Client client) {
    this.registry = registry;
    this.pid = pid;
    this.secretKey = secretKey;
    this.roleId = roleId;
    this.client = client;
    startMicros = registry.getWallMicros();
    stateChangeMicros = startMicros;
  }

  /** Returns the start of {@code text} that {@link #beginStatement} takes. */
  public static String truncateQuery(String text) {
    return truncateText(text, MAX_QUERY_LENGTH);
  }

  private static String truncateText(String text, int maxLength) {
    return text.length() <= maxLength
        ? text
        : text.substring(
            0, Character.isLowSurrogate(text.charAt(maxLength)) ? maxLength - 1 : maxLength);
  }

  public int getPid() {
    return pid;
  }

  /** Returns what a CancelRequest must state with the pid. */
  public int getSecretKey() {
    return secretKey;
  }

  /** {@code text} must contain no secret. */
  public synchronized void beginStatement(String text, QueryMetrics.Kind kind) {
    if (state == State.ACTIVE && text.equals(query)) {
      return;
    }
    query = text;
    queryStartMicros = registry.getWallMicros();
    if (state == State.IDLE) {
      transactionStartMicros = queryStartMicros;
    }
    if (state != State.ACTIVE) {
      state = State.ACTIVE;
      stateChangeMicros = queryStartMicros;
      queryStartNanos = System.nanoTime();
      queryKind = kind;
    } else if (kind.compareTo(queryKind) > 0) {
      queryKind = kind;
    }
  }

  /** Ends a simple query or a pipeline. */
  public synchronized void finishQuery(State nextState) {
    if (state == State.ACTIVE) {
      registry.getMetrics().recordLatency(queryKind, System.nanoTime() - queryStartNanos);
    }
    if (state != nextState) {
      state = nextState;
      stateChangeMicros = registry.getWallMicros();
    }
    if (nextState == State.IDLE) {
      transactionStartMicros = 0;
      if (registry.isDraining()) {
        terminateIfIdle();
      }
    }
  }

  /** Ends the session unless it has a statement or transaction that can finish by itself. */
  synchronized void terminateIfIdle() {
    if (state == State.IDLE
        || (state == State.ACTIVE && queryKind == QueryMetrics.Kind.SUBSCRIPTION)) {
      terminateSession("terminating connection because the frontend is shutting down");
    }
  }

  public synchronized void setApplicationName(String name) {
    applicationName = truncateText(name, MAX_APPLICATION_NAME_LENGTH);
  }

  synchronized State getState() {
    return state;
  }

  synchronized SessionStatus getStatus(String nodeId) {
    return new SessionStatus(
        pid,
        nodeId,
        roleId,
        applicationName,
        client.address().getAddress().getHostAddress(),
        client.address().getPort(),
        startMicros,
        transactionStartMicros,
        queryStartMicros,
        stateChangeMicros,
        state.label,
        query,
        client.backendType());
  }

  void cancelStatement() {
    client.cancellation().requestCancel();
  }

  /** Ends the session with SQLSTATE 57P01 and {@code reason}. Does not block. */
  public void terminateSession(String reason) {
    client.cancellation().requestTermination(reason);
    client.terminator().run();
  }

  @Override
  public void close() {
    registry.removeSession(this);
  }
}
