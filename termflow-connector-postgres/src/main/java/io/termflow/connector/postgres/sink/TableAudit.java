package io.termflow.connector.postgres.sink;

import io.termflow.connector.sink.SinkStoppedException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the whole table with the checksum in its progress row, which finds every change that the
 * sink has not made. Its scans run between the writer's transactions.
 */
final class TableAudit implements AutoCloseable {
  /** The pause after a scan, as a multiple of its duration. */
  private static final int PAUSE_FACTOR = 20;

  /** A longer scan has its own thread and connection, so that it delays no epoch. */
  private static final long MAX_FOREGROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private record Scan(TableChecksum actual, @Nullable TableChecksum expected, long durationNanos) {}

  private final TargetSession session;
  private final TargetTable target;
  private final ProgressTable progress;
  private @Nullable FutureTask<Scan> backgroundScan;
  private boolean isScanShort;
  private long nextScanNanos = System.nanoTime();

  TableAudit(TargetSession session, TargetTable target, ProgressTable progress) {
    this.session = session;
    this.target = target;
    this.progress = progress;
  }

  /** Stops the sink if a scan has found a difference, and starts the next one when it is due. */
  void continueAudit() {
    if (backgroundScan instanceof FutureTask<Scan> scan) {
      if (scan.isDone()) {
        backgroundScan = null;
        // The server can refuse a second connection.
        checkScan(scan.state() == Future.State.SUCCESS ? scan.resultNow() : scanTable(session));
      }
    } else if (System.nanoTime() - nextScanNanos >= 0) {
      if (isScanShort) {
        var _ = verifyTable();
      } else {
        backgroundScan = new FutureTask<>(this::scanInOwnSession);
        Thread.ofVirtual().start(backgroundScan);
      }
    }
  }

  /** Returns the table's checksum. Stops the sink if the progress row has another one. */
  TableChecksum verifyTable() {
    Scan scan = scanTable(session);
    checkScan(scan);
    return scan.actual();
  }

  /**
   * Returns the checksum in {@code types}, within a transaction that has locked the table. Stops
   * the sink unless the values have their old texts, or those result from casts that lose nothing.
   */
  TableChecksum convertChecksum(TableChecksum expected, List<ColumnType> types) {
    RowChecksum actual = computeChecksum(types, _ -> "");
    if (!actual.equals(expected.rows())) {
      List<ColumnType> oldTypes = expected.types();
      IntFunction<String> oldCast = index -> formatCast(types.get(index), oldTypes.get(index));
      checkRows(expected.rows(), computeChecksum(oldTypes, oldCast));
      checkRows(
          actual,
          computeChecksum(
              types,
              index -> oldCast.apply(index) + formatCast(oldTypes.get(index), types.get(index))));
    }
    return new TableChecksum(actual, types);
  }

  private String formatCast(ColumnType source, ColumnType result) {
    return source.equals(result) ? "" : "::" + result.loadName(session);
  }

  /**
   * {@code getCasts} maps the index of a column to the casts that give it that of {@code types}.
   */
  private RowChecksum computeChecksum(List<ColumnType> types, IntFunction<String> getCasts) {
    String aggregates =
        RowChecksum.formatAggregates(
            types, index -> target.columnNames().get(index) + getCasts.apply(index));
    return RowChecksum.fromResult(
        session.queryRows("SELECT %s FROM %s".formatted(aggregates, target.name())).getFirst());
  }

  private Scan scanInOwnSession() {
    try (TargetSession ownSession = session.openSibling()) {
      return scanTable(ownSession);
    }
  }

  /** The lock precedes the snapshot, to which a table that is rewritten later would be empty. */
  private Scan scanTable(TargetSession scanSession) {
    scanSession.executeStatement(
        "BEGIN; SET LOCAL max_parallel_workers_per_gather = 0; LOCK %s IN ACCESS SHARE MODE"
            .formatted(target.name()));
    List<ColumnType> types = target.loadTypes(scanSession);
    long startNanos = System.nanoTime();
    List<String> row =
        scanSession
            .queryRows(
                "SELECT %s, coalesce((%s), '') FROM %s t"
                    .formatted(
                        target.formatChecksum(types),
                        progress.formatProgressQuery(),
                        target.name()))
            .getFirst();
    long durationNanos = System.nanoTime() - startNanos;
    scanSession.executeStatement("COMMIT");
    return new Scan(
        new TableChecksum(RowChecksum.fromResult(row), types),
        TableChecksum.parsePrefix(row.getLast()),
        durationNanos);
  }

  private void checkScan(Scan scan) {
    isScanShort = scan.durationNanos() <= MAX_FOREGROUND_NANOS;
    nextScanNanos = System.nanoTime() + PAUSE_FACTOR * scan.durationNanos();
    // The writer verifies a change of the types.
    if (scan.expected() instanceof TableChecksum expected
        && expected.types().equals(scan.actual().types())) {
      checkRows(expected.rows(), scan.actual().rows());
    }
  }

  private void checkRows(RowChecksum expected, RowChecksum actual) {
    if (!expected.equals(actual)) {
      throw new SinkStoppedException(
          "the target table %s differs from the view: it has %s, as after another program's write, a TRUNCATE, a cascaded deletion, a trigger, or a change of a type that alters values; undo that and run ALTER SINK ... RESUME, or drop the sink and create it again"
              .formatted(
                  target.name(),
                  expected.rowCount() == actual.rowCount()
                      ? "other values"
                      : actual.rowCount() + " rows instead of " + expected.rowCount()));
    }
  }

  @Override
  public void close() {
    if (backgroundScan != null) {
      backgroundScan.cancel(true);
    }
  }
}
