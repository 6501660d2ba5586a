package io.termflow.frontend.backup;

import io.termflow.core.batch.Batch;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.StoredName;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.model.AccessEntry;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.protocol.model.RowTimes;
import io.termflow.protocol.model.Sink;
import io.termflow.protocol.model.Source;
import io.termflow.protocol.model.SourceCommit;
import io.termflow.protocol.model.SqlRole;
import io.termflow.protocol.model.ViewSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One record of a backup. A backup has all tables, the roles and other access entries, the views in
 * dependency order, their snapshots, the rows, the producers, the chunks, the change logs, the
 * warnings and one {@link EndOfBackup}. Before format version 5, it has no view state and no
 * offsets, and the rows precede the roles.
 */
public sealed interface BackupRecord {
  /**
   * Precedes the tables.
   *
   * @param commits oldest first, the ids of the tables whose saved rows are of one commit
   */
  @StoredName("SavedSource")
  record SavedSource(Source source, long lastCommitNumber, List<List<Long>> commits)
      implements BackupRecord {
    static SavedSource fromStatus(SourceMessage.SourceStatus status) {
      Map<Long, List<Long>> tableIdsByNumber = new TreeMap<>();
      for (Relation.Table table : status.tables()) {
        if (status.task().progress().findCommit(List.of(table.id()))
            instanceof SourceCommit commit) {
          tableIdsByNumber.computeIfAbsent(commit.number(), _ -> new ArrayList<>()).add(table.id());
        }
      }
      return new SavedSource(
          status.task().source(),
          status.task().progress().getLastNumber(),
          List.copyOf(tableIdsByNumber.values()));
    }
  }

  @StoredName("SavedTable")
  record SavedTable(Relation.Table table) implements BackupRecord {}

  /** {@code tableId} is the table's id in the source cluster. The batch has no weights. */
  @StoredName("SavedRows")
  record SavedRows(long tableId, Batch batch) implements BackupRecord {}

  /** The following rows of the table belong to {@code partition}, from {@code startOffset} on. */
  @StoredName("SavedPartition")
  record SavedPartition(
      long tableId, int partition, long startOffset, List<RowTimes> removedRowTimes)
      implements BackupRecord {}

  /** The rows so far are the content that a table with a primary key had at {@code offset}. */
  @StoredName("SavedOffset")
  record SavedOffset(long tableId, long offset) implements BackupRecord {}

  /** A materialized view with its plan, which defines the layout of its chunks. */
  @StoredName("SavedPlannedView")
  record SavedPlannedView(Relation.View view) implements BackupRecord {}

  /** Its epochs have the ids, offsets and holders of the source cluster. */
  @StoredName("SavedViewSnapshot")
  record SavedViewSnapshot(ViewSnapshot snapshot) implements BackupRecord {}

  /** A checkpoint chunk as its holders store it. */
  @StoredName("SavedChunk")
  record SavedChunk(TaskMessage.TaskId writer, long sequence, StateDelta.Chunk chunk)
      implements BackupRecord {}

  /** Rows of earlier {@link SavedRows} that a table with a primary key no longer has. */
  @StoredName("SavedDeletions")
  record SavedDeletions(long tableId, Batch batch) implements BackupRecord {}

  /** Adds rows to the table's {@code StateTable}, or deletes them. They are not counted. */
  @StoredName("SavedState")
  record SavedState(long tableId, Batch batch, boolean isDeletion) implements BackupRecord {}

  /** Rows of {@code termflow.kafka_errors}, which {@link EndOfBackup} does not count. */
  @StoredName("SavedKafkaErrors")
  record SavedKafkaErrors(long tableId, Batch batch) implements BackupRecord {}

  /** Write ids and Kafka positions, as of exactly the saved rows. */
  @StoredName("SavedProducers")
  record SavedProducers(List<ProducerPosition> producers) implements BackupRecord {}

  /** A view without its plan, because a restore plans {@code query} again. */
  @StoredName("SavedView")
  record SavedView(
      String name,
      List<Relation.ColumnDefinition> columns,
      String query,
      String timeZone,
      boolean isMaterialized,
      @Added long id,
      @Added List<InputBinding> inputBindings,
      @Added List<Relation.Index> indexes,
      @Added boolean skipsFailingRows,
      @Added long stateLimitBytes,
      @Added @Nullable String comment,
      @Added boolean hasDependencyIds,
      @Added List<Long> dependencyIds,
      @Added boolean hasStrictInput,
      @Added boolean hasUncertainZone,
      @Added long freshnessMillis,
      @Added @Nullable RelationAccess access)
      implements BackupRecord {}

  /**
   * A sink without its position or, if {@code sink} is null, the option retain_changes. {@code
   * viewId} is the id in the source cluster.
   */
  @StoredName("SavedChangeLog")
  record SavedChangeLog(long viewId, @Nullable Sink sink, long retentionMillis)
      implements BackupRecord {}

  @StoredName("SavedRole")
  record SavedRole(SqlRole role) implements BackupRecord {}

  /** A schema, or privileges that belong to no relation. */
  @StoredName("SavedAccessEntry")
  record SavedAccessEntry(AccessEntry entry) implements BackupRecord {}

  /** A difference between the source cluster and a restored one, which the restore reports. */
  @StoredName("SavedWarning")
  record SavedWarning(String message) implements BackupRecord {
    /** Starts the message about a view that the backup lacks, in the files of every release. */
    static final String OMITTED_VIEW_PREFIX = "the backup omits view ";

    static SavedWarning forSkippedTable(Relation.Table table) {
      return new SavedWarning(
          "the backup omits the rows of the Kafka table "
              + table.name()
              + ", so the restored table reads what its topic still retains");
    }
  }

  /** {@code rowCount} is the total of all {@link SavedRows}, less the {@link SavedDeletions}. */
  @StoredName("EndOfBackup")
  record EndOfBackup(long rowCount) implements BackupRecord {}
}
