package io.termflow.frontend.backup;

import io.termflow.core.batch.Batch;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.StoredName;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.model.AccessEntry;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.protocol.model.Sink;
import io.termflow.protocol.model.SqlRole;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record of a backup. A backup has all tables, then their rows, their producers, the roles and
 * other access entries, the views in dependency order, their change logs, the warnings and one
 * {@link EndOfBackup}.
 */
public sealed interface BackupRecord {
  @StoredName("SavedTable")
  record SavedTable(Relation.Table table) implements BackupRecord {}

  /** {@code tableId} is the table's id in the source cluster. The batch has no weights. */
  @StoredName("SavedRows")
  record SavedRows(long tableId, Batch batch) implements BackupRecord {}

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
  }

  /** {@code rowCount} is the total of all {@link SavedRows}, less the {@link SavedDeletions}. */
  @StoredName("EndOfBackup")
  record EndOfBackup(long rowCount) implements BackupRecord {}
}
