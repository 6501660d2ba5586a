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
  private static final byte[] NO_POSITION = new byte[0];
  private static final CopyOptions TEXT_FORMAT =
      new CopyOptions(
          CopyOptions.Format.TEXT,
          (byte) '\t',
          "\\N",
          CopyOptions.Header.ABSENT,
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
  private volatile boolean hasStarted;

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
                copyTables(stream, slotName);
              } catch (SQLException failure) {
                throw SourceDatabase.convertFailure(failure);
              }
            },
            Thread.ofPlatform().daemon().name("source-snapshot")::start);
  }

  /** Returns whether PostgreSQL has created the temporary slot. */
  boolean hasStarted() {
    return hasStarted;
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

  private void copyTables(SlotPosition stream, String slotName) throws SQLException {
    Connection connection = database.openReplicationConnection();
    stream.checkContainedIn(SlotPosition.identifyServer(connection));
    SourceDatabase.executeCommand(connection, "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ");
    long lsn =
        queryRows(
                connection,
                "CREATE_REPLICATION_SLOT %s_%d TEMPORARY LOGICAL pgoutput USE_SNAPSHOT"
                    .formatted(slotName, connection.unwrap(PGConnection.class).getBackendPID()),
                row -> SlotPosition.parseLsn(row.getString("consistent_point")))
            .getFirst();
    hasStarted = true;
    for (Relation.Table table : tables) {
      try {
        copyTable(connection, table, lsn);
      } catch (SQLException | TermflowException failure) {
        String cause = TableStoppedException.findStopCause(failure);
        if (cause == null) {
          throw failure;
        }
        tableStops.put(table.id(), cause);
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

  private void copyTable(Connection connection, Relation.Table table, long lsn)
      throws SQLException {
    var catalog = new SourceCatalog(connection, database.getPublication());
    ExternalSchema schema = catalog.readPublishedTable(requireNonNull(table.source()).name());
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
    ReplicaWriter writer = ReplicaWriter.open(context, table);
    writer.deleteAllRows(NO_POSITION);
    String selectList =
        IntStream.range(0, table.columns().size())
            .mapToObj(position -> formatColumn(table, position))
            .collect(Collectors.joining(", "));
    CopyOut copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (SELECT " + selectList + " FROM ONLY " + schema.name() + ") TO STDOUT");
    var decoder =
        new CopyDecoder(
            schema.name(), table.columns(), TEXT_FORMAT, ZoneOffset.UTC, new CopyReader(copy));
    for (Batch rows = decoder.readBatch(); rows != null; rows = decoder.readBatch()) {
      writer.startWrite(new InsertRows(List.of(rows), null, "Z"), NO_POSITION);
    }
    SourceTask task = context.getTask();
    writer.storePosition(
        new TablePosition(
                task.generation(),
                task.resumeCounts().getOrDefault(table.id(), 0L),
                schema.selectColumns(table),
                lsn,
                TablePosition.SNAPSHOT)
            .encodePosition());
  }

  /** Joins PostgreSQL's messages, which have one row each. */
  private static final class CopyReader implements CopyInput {
    private final CopyOut copy;
    private ByteBuffer row = ByteBuffer.allocate(0);
    private boolean isComplete;

    CopyReader(CopyOut copy) {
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
            SqlState.CANNOT_CONNECT_NOW,
            SourceDatabase.convertFailure(failure).getMessage(),
            failure);
      }
    }
  }
}
