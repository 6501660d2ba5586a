package io.termflow.connector.postgres.source;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.source.ReplicaWriter;
import io.termflow.connector.source.SourceContext;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the batches of one {@link ChangeStream} to a fixed set of tables, and stores commits. */
final class ReplicationSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationSession.class);

  private static final class Replica {
    final Relation.Table table;
    final ReplicaWriter writer;
    TablePosition position;

    /** A schema with new enum labels, which had no other names from {@code labelsLsn} on. */
    @Nullable ExternalSchema labeledSchema;

    long labelsLsn;

    /** That under which the schema was stored, which omits the components of later versions. */
    int featureVersion;

    Replica(Relation.Table table, ReplicaWriter writer, TablePosition position) {
      this.table = table;
      this.writer = writer;
      this.position = position;
    }
  }

  private final SourceContext context;
  private final SourceCatalog catalog;
  private final Map<Long, String> tableStops;
  private final Set<Long> outdatedTableIds = ConcurrentHashMap.newKeySet();
  private final SlotPosition start;
  private final long serverStartMicros;
  private final Map<Long, Replica> replicas = new TreeMap<>();
  private Map<Long, String> storedStops = Map.of();
  private @Nullable List<PartitionRange> storedRanges;

  /** The written transactions that PostgreSQL's queries are not known to see. */
  private List<Integer> invisibleXids;

  private boolean needsSnapshot;

  /** Other threads add to {@code tableStops} too, and nothing is removed from it. */
  ReplicationSession(
      SourceContext context,
      SourceCatalog catalog,
      Map<Long, String> tableStops,
      SlotPosition start,
      long serverStartMicros) {
    this.start = start;
    this.serverStartMicros = serverStartMicros;
    invisibleXids = new ArrayList<>(start.invisibleXids());
    this.context = context;
    this.catalog = catalog;
    this.tableStops = tableStops;
  }

  /** Other threads add the tables that need a new snapshot to the result. */
  Set<Long> getOutdatedTableIds() {
    return outdatedTableIds;
  }

  /** Returns whether a table has left the session for a new snapshot. */
  boolean needsSnapshot() {
    return needsSnapshot;
  }

  /** Returns null, and does not add {@code table}, if it needs a snapshot. */
  @Nullable TablePosition tryAddTable(Relation.Table table) throws SQLException {
    ReplicaWriter writer = ReplicaWriter.open(context, table);
    TablePosition stored = TablePosition.decodePosition(writer.getPosition());
    if (stored == null || !stored.isCurrent(context.getTask(), table.id())) {
      return null;
    } else if (stored.nextChange() == TablePosition.SNAPSHOT
        && stored.commitLsn() > start.lsn()
        && stored.timeMicros() != 0
        && stored.timeMicros() != serverStartMicros) {
      // No transaction proves that the restarted server has the history of this snapshot.
      writer.storePosition(stored.markOutdated().encodePosition());
      return null;
    }
    TablePosition position = stored.withSchema(stored.schema().selectColumns(table));
    var replica = new Replica(table, writer, position);
    replicas.put(table.id(), replica);
    if (position.schema().fingerprint() != null) {
      replica.featureVersion = FeatureVersion.getActive();
    } else {
      // The decoder needs the components that feature version 1 has omitted.
      checkSchemas(List.of(replica), start.lsn());
    }
    return replica.position;
  }

  /** Returns once the log has the changes of the tables that are not stopped. */
  void writeChanges(ChangeStream.ChangeBatch changes) {
    invisibleXids.addAll(changes.xids());
    List<PgoutputDecoder.TableBatch> batches = changes.tables();
    for (PgoutputDecoder.TableBatch batch : batches) {
      runUnlessStopped(batch.tableId(), replica -> startWrite(replica, batch));
    }
    for (PgoutputDecoder.TableBatch batch : batches) {
      runUnlessStopped(batch.tableId(), replica -> replica.writer.awaitWrite());
    }
  }

  private void startWrite(Replica replica, PgoutputDecoder.TableBatch batch) {
    ExternalSchema schema = replica.position.schema();
    for (ExternalSchema.Column column : schema.columns()) {
      // An unknown label can have been renamed since, which the catalog would not show.
      if (!column.labelVersions().isEmpty()
          && !batch
              .changes()
              .hasOnlyValues(replica.table.findPosition(column.name()), column.encodeLabels())) {
        outdatedTableIds.add(replica.table.id());
        return;
      }
    }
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
      if (!tableStops.containsKey(tableId) && !outdatedTableIds.contains(tableId)) {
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
   * Returns the written transactions that PostgreSQL's queries do not see yet. Until there are
   * none, its catalog proves nothing about them, and {@link #storeCommit} makes nothing readable.
   */
  List<Integer> refreshInvisibleXids() throws SQLException {
    invisibleXids = new ArrayList<>(catalog.selectInvisibleXids(invisibleXids));
    return List.copyOf(invisibleXids);
  }

  /**
   * Makes the tables readable as of {@code lsn}, before which the log has all transactions, unless
   * a table is still ahead of that, and returns whether it did. It stores {@code restartPosition}
   * if that is not null.
   */
  boolean storeCommit(long lsn, @Nullable SlotPosition restartPosition) throws SQLException {
    boolean isReadable =
        invisibleXids.isEmpty()
            && replicas.values().stream()
                .allMatch(replica -> replica.position.getMinStreamLsn() <= lsn);
    if (isReadable) {
      checkSchemas(replicas.values(), lsn);
    }
    Map<Long, String> stops = Map.copyOf(tableStops);
    replicas.keySet().removeAll(stops.keySet());
    removeOutdatedTables();
    List<PartitionRange> ranges = storedRanges;
    if (isReadable) {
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
    return isReadable;
  }

  /** This precedes each position that passes the changes which these tables have skipped. */
  private void removeOutdatedTables() {
    for (long tableId : outdatedTableIds) {
      if (replicas.remove(tableId) instanceof Replica replica) {
        LOGGER.info(
            "table {} takes a new snapshot, because a change of the definition or storage of {} can have altered its rows",
            replica.table.name(),
            replica.position.schema().name());
        replica.writer.storePosition(replica.position.markOutdated().encodePosition());
        needsSnapshot = true;
      }
    }
  }

  /** This follows the visibility of a commit, so it sees every change of a definition before it. */
  private void checkSchemas(Collection<Replica> checked, long lsn) throws SQLException {
    Map<Long, ExternalSchema> schemas =
        catalog.readSchemas(
            checked.stream().map(replica -> replica.position.schema().oid()).toList());
    for (Replica replica : checked) {
      try {
        if (!tableStops.containsKey(replica.table.id())) {
          checkSchema(replica, schemas.get(replica.position.schema().oid()), lsn);
        }
      } catch (TableStoppedException stop) {
        tableStops.putIfAbsent(replica.table.id(), stop.getMessage());
      }
    }
  }

  private void checkSchema(Replica replica, @Nullable ExternalSchema current, long lsn)
      throws SQLException {
    ExternalSchema known = replica.position.schema();
    String declaredName = requireNonNull(replica.table.source()).name();
    if (current == null) {
      throw new TableStoppedException(known.name() + " was dropped");
    }
    long namedOid = current.name().equals(declaredName) ? 0 : catalog.findTableOid(declaredName);
    if (namedOid != 0 && namedOid != current.oid()) {
      throw new TableStoppedException(
          "%s was renamed to %s, and a new snapshot would copy the table that now has its name"
              .formatted(declaredName, current.name()));
    }
    ExternalSchema selected = current.selectColumns(replica.table);
    int featureVersion = FeatureVersion.getActive();
    if (selected.equals(known) && replica.featureVersion == featureVersion) {
      return;
    }
    catalog.checkPublication();
    known.checkDefinition(selected);
    if (!known.isContinuedBy(selected)) {
      replica.position = replica.position.withSchema(selected);
      outdatedTableIds.add(replica.table.id());
    } else if (known.hasEqualLabels(selected) || getLabelsLsn(replica, selected) <= lsn) {
      replica.position = replica.position.withSchema(selected);
      replica.writer.storePosition(replica.position.encodePosition());
      replica.featureVersion = featureVersion;
    }
  }

  private long getLabelsLsn(Replica replica, ExternalSchema current) throws SQLException {
    if (!current.equals(replica.labeledSchema)) {
      replica.labelsLsn = catalog.readLogEnd();
      replica.labeledSchema = current;
    }
    return replica.labelsLsn;
  }
}
