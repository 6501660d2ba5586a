package io.termflow.connector.postgres.source;

import static io.termflow.connector.postgres.source.SourceDatabase.queryRows;
import static java.util.Objects.requireNonNull;

import io.termflow.connector.source.ReplicaWriter;
import io.termflow.connector.source.SourceContext;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.formats.CopyDecoder;
import io.termflow.formats.CopyInput;
import io.termflow.formats.InputLimits;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Relation.ColumnDefinition;
import io.termflow.protocol.model.SourceTask;
import io.termflow.sql.binder.CopyOptions;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Copies tables at the position of a temporary slot, on a thread of its own. */
final class SnapshotCopy implements AutoCloseable {
  private static final String REMEDY =
      "; a snapshot fails until that is corrected in PostgreSQL, or the table is created again with other columns";
  private static final byte[] NO_POSITION = new byte[0];

  /** Without a header, the decoder would remove a byte order mark from the first value. */
  private static final CopyOptions TEXT_FORMAT =
      new CopyOptions(
          CopyOptions.Format.TEXT,
          (byte) '\t',
          "\\N",
          CopyOptions.Header.PRESENT,
          (byte) '"',
          (byte) '"',
          null,
          List.of(),
          List.of(),
          List.of());

  private final SourceContext context;
  private final SourceDatabase database;
  private final List<Relation.Table> tables;
  private final Map<Long, String> tableStops;
  private final CompletableFuture<Void> result;

  /** The position of the temporary slot; 0 until PostgreSQL has created it. */
  private long snapshotLsn;

  /** The highest position before which the source's slot may have discarded the changes. */
  private long releasedLsn;

  /** Adds the tables that cannot be copied to {@code tableStops}. */
  SnapshotCopy(
      SourceContext context,
      List<Relation.Table> tables,
      Map<Long, String> tableStops,
      SlotPosition stream,
      String slotName) {
    this.context = context;
    this.tables = tables;
    this.tableStops = tableStops;
    database = new SourceDatabase(context.getTask().source(), context.getCluster().getConfig());
    result =
        CompletableFuture.runAsync(
            () -> {
              try (database) {
                Connection connection = database.openReplicationConnection();
                try (var monitor = new ConnectionMonitor(context, connection)) {
                  copyTables(connection, monitor, stream, slotName);
                }
              } catch (SQLException failure) {
                throw SourceDatabase.convertFailure(failure);
              }
            },
            Thread.ofPlatform().daemon().name("source-snapshot")::start);
  }

  /** Returns whether PostgreSQL has created the temporary slot. */
  synchronized boolean hasStarted() {
    return snapshotLsn != 0;
  }

  /** Returns whether the tables can do without the changes before {@code lsn}, and if so, must. */
  synchronized boolean tryReleaseChanges(long lsn) {
    if (hasStarted() && lsn > snapshotLsn) {
      return false;
    }
    releasedLsn = Math.max(releasedLsn, lsn);
    return true;
  }

  private synchronized boolean tryStart(long lsn) {
    snapshotLsn = lsn;
    return releasedLsn <= lsn;
  }

  boolean containsTable(long tableId) {
    return tables.stream().anyMatch(table -> table.id() == tableId);
  }

  /** Returns whether one of the tables was dropped since the start. */
  boolean isOutdated() {
    return !context.getTables().stream()
        .map(Relation::id)
        .collect(Collectors.toSet())
        .containsAll(tables.stream().map(Relation::id).toList());
  }

  /** A finished copy can have left tables for the next one, also without a failure. */
  boolean isFinished() {
    return result.isDone();
  }

  @Nullable TermflowException findFailure() {
    return result.isCompletedExceptionally() ? TermflowException.from(result.exceptionNow()) : null;
  }

  /** Returns once the thread starts no further write. */
  @Override
  public void close() {
    database.close();
    result.exceptionally(_ -> null).join();
  }

  private void copyTables(
      Connection connection, ConnectionMonitor monitor, SlotPosition stream, String slotName)
      throws SQLException {
    stream.checkContainedIn(SlotPosition.identifyServer(connection));
    SourceDatabase.executeCommand(connection, "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ");
    long lsn =
        queryRows(
                connection,
                "CREATE_REPLICATION_SLOT %s_%d TEMPORARY LOGICAL pgoutput USE_SNAPSHOT"
                    .formatted(slotName, connection.unwrap(PGConnection.class).getBackendPID()),
                row -> SlotPosition.parseLsn(row.getString("consistent_point")))
            .getFirst();
    if (!tryStart(lsn)) {
      return;
    }
    for (Relation.Table table : tables) {
      try {
        copyTable(connection, monitor, table, lsn);
      } catch (SQLException | TermflowException failure) {
        String cause = TableStoppedException.findStopCause(failure);
        if (cause == null) {
          throw failure;
        }
        tableStops.put(table.id(), cause + REMEDY);
        // The transaction can be aborted, or within a COPY.
        return;
      }
    }
  }

  private static String formatColumn(Relation.Table table, int position) {
    ColumnDefinition column = table.columns().get(position);
    if (ColumnMapping.isRowId(table, position)) {
      return "ctid";
    }
    return column.isDropped() ? "NULL" : SourceDatabase.quoteIdentifier(column.name());
  }

  private void copyTable(
      Connection connection, ConnectionMonitor monitor, Relation.Table table, long lsn)
      throws SQLException {
    var catalog = new SourceCatalog(connection, database.getPublication());
    ReplicaWriter writer = ReplicaWriter.open(context, table);
    TablePosition previous = TablePosition.decodePosition(writer.getPosition());
    String name = requireNonNull(table.source()).name();
    // The stream follows a renamed table, until another one takes its name.
    ExternalSchema schema =
        catalog.readPublishedTable(
            previous == null
                    || catalog.findTableOid(name) != 0
                    || catalog.findTableOid(previous.schema().name()) == 0
                ? name
                : previous.schema().name());
    ColumnMapping.checkTable(catalog, table, schema);
    // This locks the table. A rewrite or truncation after the snapshot has hidden its rows.
    SourceDatabase.executeCommand(connection, "SELECT FROM ONLY " + schema.name() + " LIMIT 0");
    if (queryRows(
                connection,
                "SELECT pg_relation_filenode(?::regclass)::bigint",
                row -> row.getLong(1),
                schema.name())
            .getFirst()
        != schema.fileNode()) {
      return;
    }
    long serverStartMicros = catalog.readStartMicros();
    byte[] incomplete = previous == null ? NO_POSITION : previous.markOutdated().encodePosition();
    monitor.runPaused(() -> writer.deleteAllRows(incomplete));
    String selectList =
        IntStream.range(0, table.columns().size())
            .mapToObj(position -> formatColumn(table, position))
            .collect(Collectors.joining(", "));
    String query = "SELECT " + selectList + " FROM ONLY " + schema.name();
    CopyOut copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + query + ") TO STDOUT (HEADER)");
    var decoder =
        new CopyDecoder(
            schema.name(),
            table.columns(),
            TEXT_FORMAT,
            ZoneOffset.UTC,
            new CopyReader(copy, monitor));
    try {
      for (Batch rows = decoder.readBatch(); rows != null; rows = decoder.readBatch()) {
        var insertion = new InsertRows(List.of(rows), null, "Z");
        monitor.runPaused(() -> writer.startWrite(insertion, incomplete));
      }
    } catch (OutOfMemoryError failure) {
      monitor.close();
      checkRowSize(query, schema);
      throw failure;
    }
    SourceTask task = context.getTask();
    writer.storePosition(
        new TablePosition(
                task.generation(),
                task.resumeCounts().getOrDefault(table.id(), 0L),
                schema.selectColumns(table),
                lsn,
                TablePosition.SNAPSHOT,
                serverStartMicros)
            .encodePosition());
  }

  /** The driver allocates a whole row before its size can be checked. */
  private void checkRowSize(String query, ExternalSchema schema) throws SQLException {
    Connection connection = database.openQueryConnection();
    connection.setNetworkTimeout(Runnable::run, 0);
    long rowBytes =
        queryRows(
                connection,
                "SELECT max(octet_length(ROW(copied.*)::text)) FROM (" + query + ") copied",
                row -> row.getLong(1))
            .getFirst();
    if (rowBytes > InputLimits.MAX_COPY_ROW_BYTES) {
      throw new TableStoppedException(
          "%s has a row of %d bytes, and the limit is %d"
              .formatted(schema.name(), rowBytes, InputLimits.MAX_COPY_ROW_BYTES));
    }
  }

  /** Joins PostgreSQL's messages, which have one row each. */
  private static final class CopyReader implements CopyInput {
    private final CopyOut copy;
    private final ConnectionMonitor monitor;
    private ByteBuffer row = ByteBuffer.allocate(0);
    private boolean isComplete;

    CopyReader(CopyOut copy, ConnectionMonitor monitor) {
      this.monitor = monitor;
      this.copy = copy;
    }

    @Override
    public int readBytes(byte[] target, int offset, int maxLength) {
      int length = 0;
      while (length < maxLength && (row.hasRemaining() || readRow())) {
        int count = Math.min(maxLength - length, row.remaining());
        row.get(target, offset + length, count);
        length += count;
      }
      monitor.recordProgress();
      return length == 0 ? -1 : length;
    }

    private boolean readRow() {
      try {
        byte[] message = isComplete ? null : copy.readFromCopy();
        isComplete = message == null;
        row = message == null ? row : ByteBuffer.wrap(message);
        return !isComplete;
      } catch (SQLException failure) {
        // An aborted connection must not look like the end of the rows, or like a bad value.
        throw new TermflowException(
            SourceDatabase.isTransient(failure)
                ? SqlState.CANNOT_CONNECT_NOW
                : SqlState.INVALID_TEXT_REPRESENTATION,
            SourceDatabase.convertFailure(failure).getMessage(),
            failure);
      }
    }
  }
}
