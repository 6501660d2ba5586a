package io.termflow.protocol.timing;

/** The worker's timeouts and intervals, with their defaults in milliseconds. */
public enum WorkerTiming implements Timing {
  // Channels and peers
  CHANNEL_PARKING(1000),
  MIN_CHANNEL_BACKOFF(10),
  MAX_CHANNEL_BACKOFF(500),
  PEER_PROBE_RETRY(100),

  // Tasks
  VIEW_INPUT_TIMEOUT(2000),
  SOURCE_RETRY(100),
  FIRST_EPOCH(125),
  MAX_EPOCH(1000),
  STALL_CHECK_INTERVAL(500),
  /** Ends a standby that a change of coordinator leader has left without an assignment. */
  STANDBY_LEASE(60_000),
  COORDINATOR_TIMEOUT(5000),
  RETIRED_STATE_RETENTION(3000),
  WARM_UP_INTERVAL(75),

  // Budgets
  MAX_DISK_MEASUREMENT_AGE(2000),
  DISK_REPORT_INTERVAL(2000),
  MEMORY_POLL_INTERVAL(5),

  // Reads
  MAX_READ_DELAY(1000),
  CURSOR_TIMEOUT(60_000),
  CURSOR_CLEANUP_INTERVAL(5000),
  CHECKPOINT_RESULT_RETENTION(3000),

  // Checkpoints
  /** The longest wait for predicted deltas, which then share a sync. */
  CHUNK_LINGER(25),
  /**
   * On a busy store, small deltas wait until this long after the start of the previous write, and
   * share a sync.
   */
  CHUNK_SYNC_INTERVAL(20),
  COLLECTION_INTERVAL(4000),
  CHUNK_VERIFICATION_INTERVAL(600_000),
  /** A more recent write belongs to the current epoch. */
  MIN_PREDICTED_EPOCH(100),
  /** A writer that was silent for longer has no changes, or stores them elsewhere. */
  MAX_PREDICTED_EPOCH(1000),
  PREDICTION_CLEANUP_INTERVAL(2000),
  FIRST_CHUNK_TIMEOUT(1000),
  SILENT_DOMAIN_TIMEOUT(750),
  LOCAL_STORE_TIMEOUT(30_000),
  /** The views of a lost machine catch up before its checkpoint copies are replaced. */
  CHAIN_REPAIR_DELAY(1500),
  MAX_CHAIN_REPAIR_PAUSE(500),
  COPY_CONFIRMATION_LIFETIME(300_000),
  /** A holder that is this much slower than the finished copies is bypassed. */
  HOLDER_BYPASS(150),
  HOLDER_STORE_TIMEOUT(10_000),
  HOLDER_FAILURE_RETENTION(10_000);

  private final long millis;

  WorkerTiming(long defaultMillis) {
    millis = Long.getLong(getPropertyName(), defaultMillis);
  }

  @Override
  public long getMillis() {
    return millis;
  }
}
