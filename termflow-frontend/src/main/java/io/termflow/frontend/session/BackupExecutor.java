package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.backup.BackupFormat;
import io.termflow.frontend.backup.BackupFormat.MessageType;
import io.termflow.frontend.backup.BackupRecord;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.query.QueryRunner;
import io.termflow.frontend.query.TableSource;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.read.EpochClient;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Streams the catalog, and the rows of all tables at one instant, as COPY data. */
final class BackupExecutor {
  private static final int MAX_SNAPSHOT_ATTEMPTS = 20;

  /** {@code ranges} were read atomically while {@code catalog} was current. */
  private record Snapshot(
      CatalogVersion catalog, List<PartitionRange> ranges, List<ViewEpoch> views) {}

  private final Execution execution;
  private final ClusterGateway cluster;
  private final ClientChannel client;
  private final boolean allowsRemovedRows;
  private final boolean skipsKafkaRows;
  private final Snapshot snapshot;

  /** By table name, the views that have read rows which retention has removed. */
  private final Map<String, Set<String>> affectedViews = new TreeMap<>();

  BackupExecutor(Execution execution, boolean allowsRemovedRows, boolean skipsKafkaRows) {
    this.execution = execution;
    this.allowsRemovedRows = allowsRemovedRows;
    this.skipsKafkaRows = skipsKafkaRows;
    cluster = execution.cluster;
    client = execution.session.client;
    snapshot = takeSnapshot();
  }

  /** Returns the number of saved rows. */
  long streamBackup() {
    List<Relation.Table> tables = listRelations(snapshot.catalog(), Relation.Table.class);
    List<String> warnings = new ArrayList<>(checkKafkaTables(tables));
    snapshot.ranges().forEach(range -> findAffectedViews(range, range.startOffset()));
    checkAffectedViews();

    client.beginCopyOut(true, 0);
    tables.forEach(table -> sendRecord(new BackupRecord.SavedTable(table)));
    long rowCount = 0;
    // Tables with a primary key go first, because a compaction can remove their pinned offsets.
    for (Relation.Table table :
        tables.stream()
            .filter(table -> table.kafka() == null)
            .sorted(Comparator.comparing(table -> table.primaryKey().isEmpty()))
            .toList()) {
      long tableRowCount = 0;
      for (PartitionRange range : snapshot.ranges()) {
        if (range.relationId() == table.id()) {
          tableRowCount +=
              table.primaryKey().isEmpty() ? sendPartition(table, range) : sendRange(table, range);
        }
      }
      sendProgress("Table " + table.name() + ": " + tableRowCount + " rows");
      rowCount += tableRowCount;
    }
    for (ViewEpoch epoch : snapshot.views()) {
      Relation.View view = (Relation.View) snapshot.catalog().getRelation(epoch.viewId());
      sendRecord(
          new BackupRecord.SavedView(
              view.name(), view.columns(), view.query(), view.plan().timeZone()));
      if (epoch.state() == ViewState.SUSPENDED) {
        warnings.add(
            "view "
                + view.name()
                + " was suspended, and the backup does not contain its last result");
      }
    }
    snapshot.catalog().getRoles().forEach(role -> sendRecord(new BackupRecord.SavedRole(role)));
    sendProgress(
        "Views: " + snapshot.views().size() + "; roles: " + snapshot.catalog().getRoles().size());
    if (!affectedViews.isEmpty()) {
      warnings.add(describeAffectedViews() + "; a restore rebuilds them from the retained rows");
    }
    for (String warning : warnings) {
      sendRecord(new BackupRecord.SavedWarning(warning));
      sendProgress("Warning: " + warning);
    }
    sendRecord(new BackupRecord.EndOfBackup(rowCount));
    client.finishCopyOut();
    return rowCount;
  }

  private Snapshot takeSnapshot() {
    for (int attempt = 0; attempt < MAX_SNAPSHOT_ATTEMPTS; attempt++) {
      CatalogVersion catalog =
          execution.session.services.catalogCache().getCurrent(execution.cancellation);
      List<PartitionRange> ranges =
          cluster.getOffsets(listRelations(catalog, Relation.Table.class), execution.cancellation);
      Epochs epochs =
          cluster.getEpochs(
              listRelations(catalog, Relation.View.class).stream().map(Relation.View::id).toList(),
              execution.cancellation);
      if (epochs.catalogVersion() == catalog.getVersion()) {
        // A view's id is above those of its inputs.
        return new Snapshot(
            catalog,
            ranges,
            listRelations(catalog, Relation.View.class).stream()
                .map(Relation.View::id)
                .sorted()
                .map(id -> requireNonNull(EpochClient.findView(epochs, id)))
                .toList());
      }
    }
    throw new TermflowException(
        SqlState.SERIALIZATION_FAILURE,
        "the catalog changed during each of "
            + MAX_SNAPSHOT_ATTEMPTS
            + " attempts to start the backup; repeat it");
  }

  private static <T extends Relation> List<T> listRelations(CatalogVersion catalog, Class<T> type) {
    return catalog.getRelations().stream().filter(type::isInstance).map(type::cast).toList();
  }

  /**
   * Returns the warnings about Kafka tables. Rows without their Kafka positions would be
   * duplicated.
   */
  private List<String> checkKafkaTables(List<Relation.Table> tables) {
    List<String> names =
        tables.stream().filter(table -> table.kafka() != null).map(Relation.Table::name).toList();
    if (names.isEmpty()) {
      return List.of();
    }
    String message =
        "the rows of the Kafka tables "
            + names
            + " cannot be saved, so restored tables read what their topics still retain";
    if (!skipsKafkaRows) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          message + "; to accept that, pass --skip-kafka-rows");
    }
    return List.of(message);
  }

  /**
   * Records the views that began to read the partition of {@code range} before {@code startOffset}.
   */
  private void findAffectedViews(PartitionRange range, long startOffset) {
    Relation.Table table = (Relation.Table) snapshot.catalog().getRelation(range.relationId());
    if (startOffset == 0 || !table.primaryKey().isEmpty() || table.kafka() != null) {
      return;
    }
    for (ViewEpoch epoch : snapshot.views()) {
      Relation.View view = (Relation.View) snapshot.catalog().getRelation(epoch.viewId());
      CommittedEpoch committed = epoch.committed();
      // The start of a view without a commit is unknown, so it counts as affected.
      boolean isAffected =
          committed == null
              ? view.plan().sources().stream().anyMatch(source -> source.relationId() == table.id())
              : committed.offsets().stream()
                  .anyMatch(
                      input ->
                          input.relationId() == table.id()
                              && input.partition() == range.partition()
                              && input.startOffset() < startOffset);
      if (isAffected) {
        affectedViews.computeIfAbsent(table.name(), _ -> new TreeSet<>()).add(view.name());
      }
    }
  }

  private void checkAffectedViews() {
    if (!affectedViews.isEmpty() && !allowsRemovedRows) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          describeAffectedViews()
              + "; a restore would rebuild them, and the views that read them, from the retained rows only; to accept that, pass --rebuild-from-retained-rows");
    }
  }

  private String describeAffectedViews() {
    return "retention has removed rows that views have read: "
        + affectedViews.entrySet().stream()
            .map(entry -> "table " + entry.getKey() + ", views " + entry.getValue())
            .collect(Collectors.joining("; "));
  }

  /**
   * Starts again at the new oldest row if retention overtakes the read, so the rows have no gap.
   */
  private long sendPartition(Relation.Table table, PartitionRange range) {
    sendMessage(MessageType.BEGIN_PARTITION, new byte[0]);
    long startOffset = range.startOffset();
    while (true) {
      try {
        return sendRange(
            table,
            new PartitionRange(table.id(), range.partition(), startOffset, range.endOffset()));
      } catch (TermflowException failure) {
        if (failure.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
          throw failure;
        }
        long retainedOffset =
            cluster.getOffsets(List.of(table), execution.cancellation).stream()
                .filter(current -> current.partition() == range.partition())
                .mapToLong(PartitionRange::startOffset)
                .max()
                .orElse(0);
        if (retainedOffset <= startOffset) {
          throw failure;
        }
        startOffset = Math.min(retainedOffset, range.endOffset());
        findAffectedViews(range, startOffset);
        checkAffectedViews();
        sendMessage(MessageType.RESTART_PARTITION, new byte[0]);
      }
    }
  }

  /** Returns the number of rows sent. */
  private long sendRange(Relation.Table table, PartitionRange range) {
    ScanSpec scan =
        new ScanSpec(
            IntStream.range(0, table.columns().size()).boxed().toList(), null, List.of(), -1, "Z");
    QueryRunner runner =
        new QueryRunner(
            execution.session.services.programs(),
            execution.memory,
            execution.cancellation,
            execution.nowMicros);
    BatchSource source =
        TableSource.open(cluster, execution.cancellation, runner, table, scan, List.of(range));
    long rowCount = 0;
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      execution.cancellation.throwIfCanceled();
      // Rows of a stream, and consolidated rows with a unique key, all have weight 1.
      sendRecord(
          new BackupRecord.SavedRows(
              table.id(), new Batch(batch.rowCount(), batch.columns(), null)));
      rowCount += batch.rowCount();
    }
    execution.memory.releaseAll();
    return rowCount;
  }

  private void sendRecord(BackupRecord record) {
    sendMessage(MessageType.FRAME, BackupFormat.encodeFrame(record));
  }

  private void sendProgress(String line) {
    sendMessage(MessageType.PROGRESS, line.getBytes(StandardCharsets.UTF_8));
    client.flush();
  }

  private void sendMessage(MessageType type, byte[] body) {
    client.sendCopyData(
        output -> {
          output.writeByte(type.getCode());
          output.writeRaw(body, 0, body.length);
        });
  }
}
