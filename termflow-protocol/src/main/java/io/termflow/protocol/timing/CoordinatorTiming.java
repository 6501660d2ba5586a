package io.termflow.protocol.timing;

/** The coordinator's timeouts and intervals, with their defaults in milliseconds. */
public enum CoordinatorTiming implements Timing {
  // Membership
  QUARANTINE_WINDOW(60_000),
  FIRST_QUARANTINE(30_000),
  MAX_QUARANTINE(600_000),
  /** Failures closer together than this, such as those of a worker's tasks, count once. */
  MIN_NODE_FAILURE_INTERVAL(500),
  MAX_ACTIVE_CLOCK_STEP(100),
  LEADER_GRACE(3000),
  RESTART_GRACE(15_000),
  MAX_GRACE(90_000),
  REGISTRATION_GAP(100),
  /** A view with a degraded member commits now and then, which must not end the measurement. */
  PROBE_DURATION(1500),
  /** A node that has been silent for this long is pinged. */
  PING_DELAY(350),

  /** A node that has been silent for this long gets no new task, and its process is inspected. */
  LATE_NODE(550),

  /**
   * The silence after which a node is dead if its process is known not to be busy, or it is
   * degraded.
   */
  CONFIRMED_SILENCE(1000),

  /** The minimum for a worker: a stall of 1.5 s can begin {@link #PING_DELAY} after a contact. */
  MIN_WORKER_SILENCE(2000),

  /** The silence after which a node is dead without further evidence. */
  SILENCE_TIMEOUT(3000),

  /** The same for a busy process, and while many hosts are silent. */
  MAX_SILENCE(8000),

  /** Nodes that were silent together resume one after another, so the last ones get more time. */
  RESUME_GRACE(500),
  MAX_EVENT_LOOP_STALL(15_000),

  /** For this long after its start, a process is not degraded by its delays. */
  PROCESS_WARM_UP(10_000),
  INSPECTION_INTERVAL(100),
  INSPECTION_TIMEOUT(1000),
  PING_TIMEOUT(8000),
  STABLE_MEMBERSHIP(30_000),
  /** A view can leave a failing worker this long before that is declared dead. */
  REBALANCE_DETECTION(10_000),
  BROKEN_LINK_RETENTION(120_000),

  // Terms and epochs
  /** Each tick starts the epochs that are due. */
  TICK(25),
  MAINTENANCE_INTERVAL(1000),
  MIN_EPOCH_INTERVAL(300),
  MAX_EPOCH_INTERVAL(600),
  /**
   * For how long a view with a longer epoch interval has the default one after an event. It exceeds
   * {@link #LONG_POLL_TIMEOUT}.
   */
  EXPEDITED_PERIOD(2000),
  /** A view without input for this long becomes idle. */
  IDLE_DELAY(5000),
  /** The interval of an idle view's check for lost copies, which also renews its standbys. */
  IDLE_CHECK_INTERVAL(10_000),
  /**
   * If the log does not report its end offsets in this time, the views' tasks ask it themselves.
   */
  IDLE_POLL_TIMEOUT(600),
  /** The longest epoch interval that a congested disk causes. */
  MAX_CONGESTED_EPOCH_INTERVAL(2000),
  MIN_CUT_TIMEOUT(100),
  MAX_CUT_TIMEOUT(1000),
  /** A term that commits for this long clears the record of the failures before it. */
  STABLE_TERM(10_000),
  CAPACITY_CHECK_INTERVAL(1000),
  PROGRESS_TIMEOUT(12_000),
  MAX_PROGRESS_TIMEOUT(120_000),
  FIRST_RESET_BACKOFF(250),
  MAX_RESET_BACKOFF(10_000),
  /**
   * For how long commits skip the batching delay after a term starts or a client begins to wait.
   */
  URGENT_COMMIT_PERIOD(500),
  /**
   * Bounds the rate of entries without an urgent change, because each costs milliseconds of CPU.
   */
  MIN_PROPOSAL_INTERVAL(20),
  PROGRESS_CHECK_INTERVAL(50),
  /** In a cluster of few views, the typical view may be the one with the degraded member. */
  MAX_OVERLOAD_DELAY(300),
  /** A view that finds no better placement is not reset for the same worker any sooner. */
  FAILOVER_BACKOFF(10_000),
  /** A view earns one move from a silent member in this time, and can save a few. */
  EARLY_MOVE_INTERVAL(10_000),

  // Moves and capacity
  MEMORY_FAILURE_WINDOW(600_000),
  /** Rows expire or are deleted, so a view that did not fit is tried again, ever more rarely. */
  FIRST_MEMORY_RETRY(30_000),
  MAX_MEMORY_RETRY(480_000),
  OVERLOAD_PERSISTENCE(15_000),
  MIN_TERM_AGE(30_000),
  /** Replaces {@link #OVERLOAD_PERSISTENCE} for a view that cannot keep up with its input. */
  URGENT_OVERLOAD_PERSISTENCE(2000),
  /** Until then, a recovery, a general overload or uncompiled code distorts the cost of a row. */
  URGENT_SETTLING_PERIOD(10_000),
  /** The least time between two moves of one view off a worker that is busy but keeps up. */
  LOAD_MOVE_INTERVAL(300_000),
  STANDBY_POLL_INTERVAL(100),
  /** Surplus tasks cost little, so a pause in the input should not remove them. */
  SURPLUS_PERSISTENCE(120_000),
  LAGGING_STALENESS(2000),
  MOVE_PROGRESS_TIMEOUT(10_000),
  /** A view that does not return to RUNNING within this time stops delaying other moves. */
  MOVE_TIMEOUT(60_000),
  STANDBY_RESPONSE_TIMEOUT(10_000),
  /** After a general overload, small tasks have no standby for one to two times this. */
  SMALL_STANDBY_PAUSE(120_000),
  /** For how long a worker that lacked the memory is not asked again. */
  STANDBY_REFUSAL_RETENTION(30_000),

  // Checkpoints
  /** The failure of a worker closes its session, which ends a call sooner. */
  HANDOVER_TIMEOUT(600_000),
  SURVEY_TIMEOUT(1000),
  /**
   * An epoch counts as idle in two consecutive checks; a healthy view's epochs last under a second.
   */
  IDLE_REPAIR_INTERVAL(5000),
  /** The worker keeps what it has copied, so a longer copy continues after the next check. */
  IDLE_COPY_TIMEOUT(60_000),
  IDLE_VERIFICATION_INTERVAL(300_000),

  // Requests
  LONG_POLL_TIMEOUT(1800),
  HOLD_CHANNELS_TIMEOUT(2000),
  MOVE_POLL_INTERVAL(100),
  /** A view that has not committed for this long no longer holds retention back on a full disk. */
  STALLED_VIEW_AGE(30_000),

  /**
   * A view that has not committed since a machine failed keeps its input for this long after the
   * last one returned. It exceeds the longest delay before a suspended view is retried.
   */
  VIEW_RECOVERY_TIMEOUT(900_000),

  // Failover by lack of progress; see journal/failover-by-progress.md
  /** The least age of an open barrier from which its view's workers are probed. */
  LATE_BARRIER(200),
  /** The part of a probe's round trip that does not count as delay. */
  PROBE_ROUND_TRIP(50),
  /** The accumulated delay from which a worker gets no new task. */
  SLOW_WORKER_DELAY(150),
  /**
   * The accumulated delay, beyond that of other workers, from which a worker is degraded. A stall
   * of 1.5 s stays within the 2 s that P4 allows, so it must end no term.
   */
  SUSPICION_DELAY(1600),

  /** The host of a degraded worker is degraded too, if most of its workers have this delay. */
  HOST_SUSPICION_DELAY(270),

  /** The age of an open barrier from which the members' links to the log are probed. */
  STALLED_BARRIER(900),

  /**
   * A host is degraded if most of its views, and few others, have waited this long for a barrier.
   */
  STALLED_HOST(2000),

  /** The interval of the pings to a host with a slow worker, which finds packet loss sooner. */
  FAST_PROBE_INTERVAL(10),
  /** For how long two responsive workers may fail to reach each other. */
  LINK_TIMEOUT(1800),
  /** For how long a frontend may fail to reach a log server. */
  FRONTEND_LINK_TIMEOUT(800),
  /** For how long new connections fail before a leader or a worker's views move elsewhere. */
  PARTITION_TIMEOUT(400),
  /** For how long a degraded worker gets no tasks and checkpoint copies, after its last delay. */
  DEGRADED_AVOIDANCE(20_000);

  private final long millis;

  CoordinatorTiming(long defaultMillis) {
    millis = Long.getLong(getPropertyName(), defaultMillis);
  }

  @Override
  public long getMillis() {
    return millis;
  }
}
