package io.termflow.connector.postgres.source;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.source.ReplicaWriter;
import io.termflow.connector.source.SourceContext;
import io.termflow.connector.source.WriteTooLargeException;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Reservation;
import io.termflow.core.codec.FeatureVersion;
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
  private static final long VISIBILITY_POLL_NANOS = 5_000_000;

  /** How long a stream that the server has ended may take to reach the server's error. */
  private static final long STREAM_DRAIN_NANOS = 2_000_000_000;

  /** After this many attempts to allocate one message, new snapshots replace its transaction. */
  private static final int MAX_ALLOCATION_ATTEMPT_COUNT = 3;

  private final SourceContext context;
  private final SourceTask task;
  private final Map<Long, String> tableStops;
  private final long batchBytes;
  private final LogEndSamples logEnds = new LogEndSamples();

  /** The latest position that the coordinator is known to have. */
  private @Nullable SlotPosition storedPosition;

  private @Nullable SnapshotCopy snapshot;
  private @Nullable String snapshotFailure;
  private long nextSnapshotNanos = System.nanoTime();
  private volatile @Nullable SourceDatabase database;
  private @Nullable String lastFailure;

  private @Nullable String lastAllocationFailure;

  /** How many sessions have ended with {@code lastAllocationFailure}. */
  private int failureCount;

  private boolean needsNewSlot;

  /** That under which {@code storedPosition} was stored; 0 if an earlier term stored it. */
  private int positionFeatureVersion;

  /** The session's last batch, while PostgreSQL's queries do not see one of its transactions. */
  private ChangeStream.@Nullable ChangeBatch invisibleBatch;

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
        } catch (WriteTooLargeException _) {
          LOGGER.info("source {} repeats a write with fewer changes", task.source().name());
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
    if (failure instanceof MessageTooLargeException) {
      failureCount = failure.getMessage().equals(lastAllocationFailure) ? failureCount + 1 : 1;
      lastAllocationFailure = failure.getMessage();
      needsNewSlot |= failureCount >= MAX_ALLOCATION_ATTEMPT_COUNT;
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
      long serverStartMicros = catalog.readStartMicros();
      SlotPosition start = prepareSlot(catalog, slot, replication);
      slot.terminateReader(slot.checkSlot(start.lsn()).activePid());

      List<Relation.Table> tables = context.getTables();
      var session = new ReplicationSession(context, catalog, tableStops, start, serverStartMicros);
      // The previous reader can have confirmed a position until it ended.
      long slotLsn = slot.checkSlot(start.lsn()).confirmedLsn();
      var decoder = new PgoutputDecoder(slotLsn, start, tableStops, session.getOutdatedTableIds());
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
              replication,
              slot.getName(),
              opened.getPublication(),
              decoder,
              batchBytes,
              context.getWriteLimit());
      int readerPid = replication.unwrap(PGConnection.class).getBackendPID();
      invisibleBatch = null;
      long lastActiveNanos = System.nanoTime();
      do {
        if (snapshot == null && !unfilled.isEmpty() && System.nanoTime() - nextSnapshotNanos >= 0) {
          snapshot = new SnapshotCopy(context, unfilled, tableStops, start, slot.getName());
        }
        stream.setWithdrawn(snapshot != null);
        if (checkSlot(slot) == readerPid) {
          lastActiveNanos = System.nanoTime();
        } else if (System.nanoTime() - lastActiveNanos > STREAM_DRAIN_NANOS) {
          stream.checkFailure();
          throw new SQLException("the replication connection has ended");
        }
        applyBatch(stream, session, catalog);
      } while (!context.hasEnded()
          && tables.equals(context.getTables())
          && !tryEndSnapshot()
          && !session.needsSnapshot());
    }
  }

  /** Returns the position from which the slot continues the tables that have a snapshot. */
  private SlotPosition prepareSlot(
      SourceCatalog catalog, ReplicationSlot slot, Connection replication) throws SQLException {
    SlotPosition server = SlotPosition.identifyServer(replication);
    SlotPosition start = storedPosition;
    if (start != null) {
      long forkLsn = start.findForkLsn(replication, server);
      // A promoted standby has every replicated transaction, but not always the slot.
      if (forkLsn > start.getLastCommit().lsn()) {
        needsNewSlot |= forkLsn < start.lsn() || !slot.hasChangesFrom(start.lsn());
        start = start.withTimeline(server.timeline());
      } else {
        start.checkContainedIn(server);
      }
    }
    catalog.checkPublication();
    if (needsNewSlot) {
      discardSnapshots();
      slot.dropSlot();
    }
    if (start == null || needsNewSlot) {
      try (var _ = new ConnectionMonitor(context, replication)) {
        start = server.withLsn(slot.createSlot(replication));
      }
      context.storeProgress(start.encodePosition(), null, Map.of());
      needsNewSlot = false;
    }
    storedPosition = start;
    return start;
  }

  private void discardSnapshots() {
    LOGGER.info("source {} takes a new slot and new snapshots", task.source().name());
    cancelSnapshot();
    for (Relation.Table table : context.getTables()) {
      ReplicaWriter writer = ReplicaWriter.open(context, table);
      if (TablePosition.decodePosition(writer.getPosition()) instanceof TablePosition position) {
        writer.storePosition(position.markOutdated().encodePosition());
      }
    }
    context.storeProgress(null, List.of(), Map.of());
  }

  /**
   * Returns the process that reads the slot, or 0. The stream has no timeout, so this also finds a
   * server or a connection that is gone.
   */
  private int checkSlot(ReplicationSlot slot) throws SQLException {
    long storedLsn = requireNonNull(storedPosition).lsn();
    long wallMicros = context.getCluster().getWallMicros();
    ReplicationSlot.Status status = slot.checkSlot(storedLsn);
    logEnds.addSample(status.serverLsn(), wallMicros);
    context.reportProgress(Math.max(0, status.serverLsn() - storedLsn));
    return status.activePid();
  }

  private void applyBatch(ChangeStream stream, ReplicationSession session, SourceCatalog catalog)
      throws SQLException, InterruptedException {
    ChangeStream.ChangeBatch batch = invisibleBatch;
    if (batch != null) {
      LockSupport.parkNanos(VISIBILITY_POLL_NANOS);
    } else if ((batch = stream.takeBatch()) != null) {
      session.writeChanges(batch);
    } else {
      return;
    }
    SlotPosition stored = requireNonNull(storedPosition);
    // Before the stored position, the server's history is not verified.
    if (batch.isWhole() && batch.lsn() >= stored.lsn()) {
      List<Integer> invisibleXids = session.refreshInvisibleXids();
      invisibleBatch = invisibleXids.isEmpty() ? null : batch;
      int featureVersion = FeatureVersion.getActive();
      // A snapshot's tables need the changes from its start on. But that start waits for the open
      // transactions, whose commits can wait for this confirmation, as can the invisible ones.
      boolean advances =
          (batch.lsn() > stored.lsn() || positionFeatureVersion != featureVersion)
              && (snapshot == null
                  || (catalog.canBeSynchronousStandby()
                      && snapshot.tryReleaseChanges(batch.lsn())));
      SlotPosition next =
          advances ? stored.advanceTo(batch.lsn(), batch.lastCommit(), invisibleXids) : null;
      if (session.storeCommit(batch.lsn(), next)) {
        context.reportFreshness(logEnds.takeFreshMicros(batch.lsn()));
      }
      if (next != null) {
        storedPosition = next;
        positionFeatureVersion = featureVersion;
      }
      stream.confirmPosition((next != null ? next : stored).lsn());
      context.getWriteLimit().recordSuccess();
    }
    if (snapshot != null && snapshot.hasStarted()) {
      snapshotFailure = null;
    }
    lastFailure = null;
    context.reportSuccess(snapshotFailure);
  }

  /** Returns whether the session must end, so that the next one includes the snapshot's tables. */
  private boolean tryEndSnapshot() {
    if (snapshot == null || !(snapshot.isOutdated() || snapshot.isFinished())) {
      return false;
    }
    if (snapshot.findFailure() instanceof TermflowException failure
        && !(failure instanceof WriteTooLargeException)) {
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
