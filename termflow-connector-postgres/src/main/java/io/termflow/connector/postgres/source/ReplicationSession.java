package io.termflow.connector.postgres.source;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.source.ReplicaWriter;
import io.termflow.connector.source.SourceContext;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the batches of one {@link ChangeStream} to a fixed set of tables, and stores commits. */
final class ReplicationSession {
  private static final class Replica {
    final Relation.Table table;
    final ReplicaWriter writer;
    TablePosition position;

    Replica(Relation.Table table, ReplicaWriter writer, TablePosition position) {
      this.table = table;
      this.writer = writer;
      this.position = position;
    }
  }

  private final SourceContext context;
  private final SourceCatalog catalog;
  private final Map<Long, String> tableStops;
  private final Map<Long, Replica> replicas = new TreeMap<>();
  private Map<Long, String> storedStops = Map.of();
  private @Nullable List<PartitionRange> storedRanges;

  /** Other threads add to {@code tableStops} too, and nothing is removed from it. */
  ReplicationSession(SourceContext context, SourceCatalog catalog, Map<Long, String> tableStops) {
    this.context = context;
    this.catalog = catalog;
    this.tableStops = tableStops;
  }

  /** Returns null, and does not add {@code table}, if it needs a snapshot. */
  @Nullable TablePosition tryAddTable(Relation.Table table) {
    ReplicaWriter writer = ReplicaWriter.open(context, table);
    TablePosition stored =
        TablePosition.decodePosition(writer.getPosition(), context.getTask(), table.id());
    if (stored == null) {
      return null;
    }
    TablePosition position = stored.withSchema(stored.schema().selectColumns(table));
    replicas.put(table.id(), new Replica(table, writer, position));
    return position;
  }

  /** Returns once the log has the changes of the tables that are not stopped. */
  void writeChanges(List<PgoutputDecoder.TableBatch> batches) {
    for (PgoutputDecoder.TableBatch batch : batches) {
      runUnlessStopped(batch.tableId(), replica -> startWrite(replica, batch));
    }
    for (PgoutputDecoder.TableBatch batch : batches) {
      runUnlessStopped(batch.tableId(), replica -> replica.writer.awaitWrite());
    }
  }

  private static void startWrite(Replica replica, PgoutputDecoder.TableBatch batch) {
    ExternalSchema schema = replica.position.schema();
    LogMessage.Mutation mutation = batch.changes().createMutation();
    if (batch.changes().getTruncatePosition() instanceof TablePosition before) {
      replica.writer.deleteAllRows(before.withSchema(schema).encodePosition());
    }
    replica.position = batch.position().withSchema(schema);
    replica.writer.startWrite(mutation, replica.position.encodePosition());
  }

  /** A failure that only concerns this table stops it. */
  private void runUnlessStopped(long tableId, Consumer<Replica> action) {
    try {
      if (!tableStops.containsKey(tableId)) {
        action.accept(requireNonNull(replicas.get(tableId)));
      }
    } catch (TermflowException failure) {
      if (!(TableStoppedException.findStopCause(failure) instanceof String cause)) {
        throw failure;
      }
      tableStops.putIfAbsent(tableId, cause);
    }
  }

  /**
   * Makes the tables readable as of {@code lsn}, before which the log has all transactions, unless
   * a table is still ahead of that. It stores {@code restartPosition} if that is not null.
   */
  void storeCommit(long lsn, @Nullable SlotPosition restartPosition) throws SQLException {
    checkSchemas();
    Map<Long, String> stops = Map.copyOf(tableStops);
    replicas.keySet().removeAll(stops.keySet());
    List<PartitionRange> ranges = storedRanges;
    if (replicas.values().stream().allMatch(replica -> replica.position.getMinStreamLsn() <= lsn)) {
      ranges =
          replicas.isEmpty()
              ? List.of()
              : context
                  .getCluster()
                  .getPositions(replicas.values().stream().map(replica -> replica.table).toList())
                  .ranges();
    }
    boolean hasNewRanges = !Objects.equals(ranges, storedRanges);
    if (hasNewRanges || restartPosition != null || !stops.equals(storedStops)) {
      context.storeProgress(
          restartPosition == null ? null : restartPosition.encodePosition(),
          hasNewRanges ? ranges : null,
          stops);
      storedRanges = ranges;
      storedStops = stops;
    }
  }

  /**
   * The stream omits most changes of definitions. This follows the decoding of a commit, so it sees
   * every such change before that commit.
   */
  private void checkSchemas() throws SQLException {
    Map<Long, ExternalSchema> schemas =
        catalog.readSchemas(
            replicas.values().stream().map(replica -> replica.position.schema().oid()).toList());
    for (Replica replica : replicas.values()) {
      ExternalSchema known = replica.position.schema();
      try {
        if (!(schemas.get(known.oid()) instanceof ExternalSchema current)) {
          throw new TableStoppedException(known.name() + " was dropped");
        }
        ExternalSchema selected = current.selectColumns(replica.table);
        if (!selected.equals(known)) {
          catalog.checkPublication();
          known.checkContinuedBy(selected);
          replica.position = replica.position.withSchema(selected);
          replica.writer.storePosition(replica.position.encodePosition());
        }
      } catch (TableStoppedException stop) {
        tableStops.putIfAbsent(replica.table.id(), stop.getMessage());
      }
    }
  }
}
