package io.termflow.testkit.audit;

/** One line of a history. Times are Unix microseconds on the auditor's monotonic clock. */
sealed interface Event {
  /** A statement that the auditor sends. Its rows follow from its fields; see {@link Rows}. */
  enum WriteKind {
    COPY,
    INSERT,
    TRANSACTION,
    BAD_COPY,
    BAD_INSERT,
    ROLLBACK,
    ABANDONED_COPY,
    UPSERT,
    UPDATE,
    DELETE,
    DUPLICATE_KEY;

    boolean isKeyed() {
      return compareTo(UPSERT) >= 0;
    }

    boolean isApplied() {
      return compareTo(TRANSACTION) <= 0 || (isKeyed() && this != DUPLICATE_KEY);
    }

    /** Returns the SQLSTATE with which the statement must end, or "" if it must give no error. */
    String getExpectedSqlState() {
      return switch (this) {
        case BAD_COPY -> "22P02";
        case BAD_INSERT -> "23502";
        case DUPLICATE_KEY -> "23505";
        default -> "";
      };
    }
  }

  /**
   * Why a write is sent: for the first time or as a retry, again after its outcome, or after a
   * newer id.
   */
  enum Purpose {
    FIRST,
    REPEAT,
    STALE
  }

  enum ReadKind {
    /** One SELECT, whose epoch is unknown. */
    PLAIN,
    /** A transaction that reads the epoch and the rows. */
    PINNED,
    /** A pinned read after FLUSH or CREATE, which must contain every earlier write. */
    FRESH
  }

  record Node(String nodeId, String role, String hostId) implements Event {}

  /** The node behind the frontend address with this index, or "" if it is unknown. */
  record Frontend(int index, String nodeId) implements Event {}

  record View(String name, ViewShape shape) implements Event {}

  /** A materialized view that selects all rows of the view {@code input}. */
  record DependentView(String name, String input) implements Event {}

  /** The rows that a subscriber has after it applied the changes up to {@code epoch}. */
  record SubscribedEpoch(String view, long endMicros, long epoch, String rows) implements Event {}

  /** A batch of INSERTs. The statement at index {@code validCount}, if there is one, must fail. */
  record Pipeline(
      long sequence, int statementCount, int validCount, long endMicros, String sqlState)
      implements Event {}

  /**
   * The statements of a pipeline that the table has at the end of the run. Row counts are per
   * statement.
   */
  record StoredPipeline(
      long sequence, int statementCount, int maxStatementIndex, int minRowCount, int maxRowCount)
      implements Event {}

  record Write(int writer, long sequence, WriteKind kind, long seed, int rowCount, long startMicros)
      implements Event {}

  /** One transmission of a write. {@code sqlState} is "" after a success. */
  record Attempt(
      int writer,
      long sequence,
      Purpose purpose,
      int frontend,
      long startMicros,
      long endMicros,
      String position,
      String sqlState,
      String message)
      implements Event {}

  /**
   * A successful read.
   *
   * @param offsets entries {@code INPUT:PARTITION:END_OFFSET}, separated by commas
   * @param repeatedRows the rows of a second SELECT in the same transaction, or "="
   */
  record Read(
      String view,
      ReadKind kind,
      int frontend,
      long startMicros,
      long endMicros,
      long epoch,
      long epochSecond,
      String offsets,
      String rows,
      String repeatedRows)
      implements Event {}

  /** {@code idleSinceMicros} is the time of the last success on the connection that failed. */
  record FailedRead(
      String view,
      ReadKind kind,
      int frontend,
      long idleSinceMicros,
      long startMicros,
      long endMicros,
      String sqlState,
      String message)
      implements Event {}

  /** A view's state, term and comma-separated members, recorded whenever one of them changes. */
  record Status(
      String view,
      long startMicros,
      long endMicros,
      String state,
      long term,
      String members,
      String lastError)
      implements Event {}

  /** A row of termflow.resets at the end of the run. */
  record Reset(String view, long term, String outcome, String cause) implements Event {}

  /** The rows of a shape's query over the tables themselves, at the end of the run. */
  record TableScan(ViewShape shape, int frontend, String rows) implements Event {}

  /** {@code targets} are node ids, host ids or view names, separated by commas. */
  record Fault(long startMicros, long endMicros, String kind, String targets) implements Event {}

  /** The last event. {@code error} says why the final reads did not succeed, or is "". */
  record End(long endMicros, String error) implements Event {}
}
