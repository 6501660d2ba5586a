package io.termflow.connector.postgres.source;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.source.SourceContext;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Reservation;
import io.termflow.protocol.model.ConnectorPosition;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceTask;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of a source. A new session starts after a failure, a snapshot or a change of tables. */
final class ReplicationTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationTask.class);
  private static final long MAX_BATCH_BYTES = 16 << 20;

  /** One batch is decoded, and one is held as text, as columns and encoded. */
  private static final int BATCH_COPY_COUNT = 4;

  private static final long RETRY_NANOS = 500_000_000;
  private static final long SNAPSHOT_RETRY_NANOS = 5_000_000_000L;

  private final SourceContext context;
  private final SourceTask task;
  private final Map<Long, String> tableStops;
  private final long batchBytes;

  /** The latest position that the coordinator is known to have. */
  private @Nullable SlotPosition storedPosition;

  private @Nullable SnapshotCopy snapshot;
  private @Nullable String snapshotFailure;
  private long nextSnapshotNanos = System.nanoTime();
  private volatile @Nullable SourceDatabase database;
  private @Nullable String lastFailure;

  ReplicationTask(SourceContext context) {
    this.context = context;
    task = context.getTask();
    tableStops = new ConcurrentHashMap<>(task.progress().tableStops());
    storedPosition =
        task.progress().position() instanceof ConnectorPosition stored
            ? SlotPosition.decodePosition(stored)
            : null;
    batchBytes =
        Math.min(MAX_BATCH_BYTES, context.getCluster().getMemoryBudget().getCapacityBytes() / 32);
  }

  void runTerm() {
    context.runAtEnd(
        () -> {
          if (database instanceof SourceDatabase current) {
            current.close();
          }
        });
    while (!context.hasEnded()) {
      try {
        try {
          runSession();
        } catch (SourceStoppedException stop) {
          cancelSnapshot();
          context.stopSource(stop.getMessage());
          LOGGER.warn("source {} has stopped: {}", task.source().name(), stop.getMessage());
          return;
        }
      } catch (SQLException failure) {
        handleFailure(SourceDatabase.convertFailure(failure));
      } catch (InterruptedException | RuntimeException | OutOfMemoryError failure) {
        handleFailure(TermflowException.from(failure));
      }
    }
    cancelSnapshot();
  }

  /** A snapshot has no timeout of its own, so it ends with a session that fails. */
  private void handleFailure(TermflowException failure) {
    if (!context.hasEnded() && !failure.getMessage().equals(lastFailure)) {
      LOGGER.warn(
          "source {} is failing: {}",
          task.source().name(),
          failure.getMessage(),
          failure.getSqlState() == SqlState.INTERNAL_ERROR ? failure : null);
    }
    lastFailure = failure.getMessage();
    context.reportFailure(lastFailure);
    cancelSnapshot();
    LockSupport.parkNanos(RETRY_NANOS);
  }

  private void cancelSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }

  private void runSession() throws SQLException, InterruptedException {
    try (Reservation memory = context.getCluster().getMemoryBudget().createReservation("sources");
        var opened = new SourceDatabase(task.source(), context.getCluster().getConfig())) {
      database = opened;
      memory.reserveBytes(BATCH_COPY_COUNT * batchBytes);
      // This fails unless the term is current, so an earlier task ends no reader of a later one.
      context.storeProgress(null, null, Map.of());
      Connection queries = opened.openQueryConnection();
      Connection replication = opened.openReplicationConnection();
      var catalog = new SourceCatalog(queries, opened.getPublication());
      var slot = new ReplicationSlot(queries, task.source(), task.generation());
      SlotPosition server = SlotPosition.identifyServer(replication);
      if (storedPosition != null) {
        storedPosition.checkContainedIn(server);
      }
      catalog.checkPublication();
      SlotPosition start =
          storedPosition != null ? storedPosition : createSlot(slot, server, replication);
      slot.terminateReader(slot.checkSlot(start.lsn()).activePid());

      List<Relation.Table> tables = context.getTables();
      var session = new ReplicationSession(context, catalog, tableStops);
      var decoder = new PgoutputDecoder(start.lsn(), tableStops);
      List<Relation.Table> unfilled = new ArrayList<>();
      long replicatedLsn = start.lsn();
      for (Relation.Table table : tables) {
        if (tableStops.containsKey(table.id())
            || (snapshot != null && snapshot.containsTable(table.id()))) {
          continue;
        }
        if (session.tryAddTable(table) instanceof TablePosition position) {
          replicatedLsn = Math.max(replicatedLsn, position.commitLsn());
          decoder.addTable(table, position);
        } else {
          unfilled.add(table);
        }
      }
      // An earlier term can have written until its tables were fenced, so the server is asked
      // again.
      start.withLsn(replicatedLsn).checkContainedIn(SlotPosition.identifyServer(replication));
      if (unfilled.isEmpty()) {
        snapshotFailure = null;
      }
      var stream =
          new ChangeStream(
              replication, slot.getName(), opened.getPublication(), decoder, batchBytes);
      int readerPid = replication.unwrap(PGConnection.class).getBackendPID();
      do {
        if (snapshot == null && !unfilled.isEmpty() && System.nanoTime() - nextSnapshotNanos >= 0) {
          snapshot = new SnapshotCopy(context, unfilled, tableStops, start, slot.getName());
        }
        checkSlot(slot, readerPid);
        applyBatch(stream, session);
      } while (!context.hasEnded() && tables.equals(context.getTables()) && !tryEndSnapshot());
    }
  }

  private SlotPosition createSlot(ReplicationSlot slot, SlotPosition server, Connection replication)
      throws SQLException {
    SlotPosition first = server.withLsn(slot.createSlot(replication));
    context.storeProgress(first.encodePosition(), null, Map.of());
    storedPosition = first;
    return first;
  }

  /** The stream has no timeout, so this also finds a server or a connection that is gone. */
  private void checkSlot(ReplicationSlot slot, int readerPid) throws SQLException {
    long storedLsn = requireNonNull(storedPosition).lsn();
    ReplicationSlot.Status status = slot.checkSlot(storedLsn);
    if (status.activePid() != readerPid) {
      throw new SQLException("the replication connection has ended");
    }
    context.reportProgress(Math.max(0, status.serverLsn() - storedLsn));
  }

  private void applyBatch(ChangeStream stream, ReplicationSession session)
      throws SQLException, InterruptedException {
    ChangeStream.ChangeBatch batch = stream.takeBatch();
    if (batch == null) {
      return;
    }
    session.writeChanges(batch.tables());
    if (batch.isWhole()) {
      SlotPosition stored = requireNonNull(storedPosition);
      // The tables of a running snapshot need the changes from its start on.
      boolean advances = snapshot == null && batch.lsn() > stored.lsn();
      session.storeCommit(batch.lsn(), advances ? stored.withLsn(batch.lsn()) : null);
      if (advances) {
        storedPosition = stored.withLsn(batch.lsn());
        stream.confirmPosition(batch.lsn());
      }
    }
    if (snapshot != null && snapshot.hasStarted()) {
      snapshotFailure = null;
    }
    lastFailure = null;
    context.reportFailure(snapshotFailure);
  }

  /** Returns whether the session must end, so that the next one includes the snapshot's tables. */
  private boolean tryEndSnapshot() {
    if (snapshot == null || !(snapshot.isOutdated() || snapshot.isFinished())) {
      return false;
    }
    if (snapshot.findFailure() instanceof TermflowException failure) {
      // The other tables go on until the next attempt.
      LOGGER.warn(
          "a snapshot of source {} has failed: {}", task.source().name(), failure.getMessage());
      snapshotFailure = "a snapshot has failed: " + failure.getMessage();
      nextSnapshotNanos = System.nanoTime() + SNAPSHOT_RETRY_NANOS;
    }
    cancelSnapshot();
    return true;
  }
}
