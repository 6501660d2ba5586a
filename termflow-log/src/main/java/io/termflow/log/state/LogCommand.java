package io.termflow.log.state;

import io.termflow.core.schema.Added;
import io.termflow.core.schema.StoredName;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import io.termflow.protocol.message.LogMessage.StatementOutcome;
import io.termflow.protocol.model.ConnectorPosition;
import io.termflow.protocol.model.LegacyPosition;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RowTimes;
import io.termflow.protocol.model.WriteDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change of the replicated state. The leader has validated it, so applying it cannot fail. */
public sealed interface LogCommand {
  /** One entry of the journal or of the Raft log. */
  record LogEntry(long timeMicros, List<LogCommand> commands) {}

  /** See {@link RowTimes#maxMicros}. */
  record StatementTimes(List<Long> maxMicros) {}

  /** The owner of a sequence of write ids: a generated producer, or a named one in one table. */
  record ProducerKey(long tableId, String name) {
    /** The {@code tableId} of generated producers. */
    public static final long GENERATED = 0;
  }

  /**
   * Holds back the next part of a large payload, until its statement commits. Only format version 1
   * has it.
   */
  @StoredName("StorePiece")
  record StorePiece(long statementId, byte[] bytes) implements LogCommand {}

  /** Discards the statements that an earlier leader left incomplete. */
  @StoredName("DiscardPieces")
  record DiscardPieces() implements LogCommand {}

  /**
   * Makes a statement visible at once: its {@code blocks} if it has any, and otherwise the stored
   * pieces and {@code lastPiece}.
   *
   * @param tagRowCount the number for the command tag
   * @param times null for a table with a primary key, and in the entries of earlier releases
   * @param outcomes what each statement of a named producer's transaction block reported
   * @param baseRowCount how many of the last rows are a {@link PartitionBounds.Base}; -1 without
   *     one
   */
  @StoredName("CommitStatement")
  record CommitStatement(
      long statementId,
      PartitionId partition,
      ProducerKey producer,
      long sequence,
      long tagRowCount,
      long baseRowCount,
      byte[] lastPiece,
      @Added List<BlockAddress> blocks,
      @Added List<StatementOutcome> outcomes,
      @Added @Nullable LegacyPosition legacyPosition,
      @Added @Nullable WriteDigest digest,
      @Added @Nullable ConnectorPosition position,
      @Added @Nullable StatementTimes times)
      implements LogCommand {
    public CommitStatement {
      position = ConnectorPosition.migrateLegacy(legacyPosition, position);
      legacyPosition = null;
    }

    public CommitStatement(
        long statementId,
        PartitionId partition,
        ProducerKey producer,
        long sequence,
        long tagRowCount,
        long baseRowCount,
        byte[] lastPiece,
        List<BlockAddress> blocks,
        List<StatementOutcome> outcomes,
        @Nullable ConnectorPosition position,
        @Nullable WriteDigest digest) {
      this(
          statementId,
          partition,
          producer,
          sequence,
          tagRowCount,
          baseRowCount,
          lastPiece,
          blocks,
          outcomes,
          null,
          digest,
          position,
          null);
    }

    public CommitStatement withMaxMicros(@Nullable List<Long> values) {
      return new CommitStatement(
          statementId,
          partition,
          producer,
          sequence,
          tagRowCount,
          baseRowCount,
          lastPiece,
          blocks,
          outcomes,
          null,
          digest,
          position,
          values == null ? null : new StatementTimes(values));
    }

    public long countBlockRows() {
      return blocks.stream().mapToLong(BlockAddress::rowCount).sum();
    }
  }

  /**
   * Deletes {@code fileIds}, and the files below {@code firstOpenFileId} that no statement uses.
   */
  @StoredName("ReleaseRowFiles")
  record ReleaseRowFiles(List<Long> fileIds, long firstOpenFileId) implements LogCommand {}

  /** Makes the refusal of a generated write id final, so that a delayed attempt cannot succeed. */
  @StoredName("RefuseWrite")
  record RefuseWrite(ProducerTable.LastWrite refusal) implements LogCommand {}

  /**
   * Records a named producer's move, at its previous or next {@code partition}, unless that is
   * sealed.
   */
  @StoredName("MergeProducer")
  record MergeProducer(PartitionId partition, ProducerTable.LastWrite write)
      implements LogCommand {}

  @StoredName("TrimPartition")
  record TrimPartition(PartitionId partition, long floorOffset, long startOffset)
      implements LogCommand {}

  /**
   * Has no effect on a partition whose end is not 0. A table with a primary key starts with an
   * empty base.
   */
  @StoredName("SetFirstOffset")
  record SetFirstOffset(
      PartitionId partition, long offset, List<RowTimes> rowTimes, boolean hasPrimaryKey)
      implements LogCommand {}

  @StoredName("DropTable")
  record DropTable(long tableId) implements LogCommand {}

  /** From now on, leaders start no statement whose table has a lower {@code renameCount}. */
  @StoredName("FenceTable")
  record FenceTable(long tableId, long renameCount) implements LogCommand {}

  /** Ignores the partition's later statements, unless it has a newer generation in this group. */
  @StoredName("SealGeneration")
  record SealGeneration(PartitionId partition, int generation) implements LogCommand {}

  /** Records those of another group's {@code writes} that are newer than this group's. */
  @StoredName("MergeWrites")
  record MergeWrites(List<ProducerTable.LastWrite> writes) implements LogCommand {}

  /** Requires that the previous generation is sealed. A majority has stored the rows. */
  @StoredName("AdoptGeneration")
  record AdoptGeneration(PartitionBounds bounds) implements LogCommand {}

  /** Deletes the rows of a sealed generation. */
  @StoredName("ReleaseGeneration")
  record ReleaseGeneration(PartitionId partition, int generation) implements LogCommand {}

  /**
   * Rows with times from {@code firstMicros} may have been stamped up to {@code lagMicros} too
   * early, and were written before {@code endMicros}. Replaces the record with the same {@code
   * firstMicros}.
   */
  @StoredName("RecordClockLag")
  record RecordClockLag(long firstMicros, long endMicros, long lagMicros) implements LogCommand {
    /** As {@code endMicros} and {@code lagMicros}: the hosts have not confirmed the time yet. */
    public static final long UNKNOWN = Long.MAX_VALUE / 2;
  }

  /**
   * Precedes a term's first statement on a table with a primary key. It tells the replicas how to
   * index the table, and its random {@code markId} ties their checkpoints to this log's history.
   */
  @StoredName("MarkIndex")
  record MarkIndex(long tableId, List<KeyColumn> key, long markId) implements LogCommand {}

  /** A column of a primary key, by its index in the table. */
  record KeyColumn(int column, ValueOrder order) {
    public static List<KeyColumn> listColumns(Relation.Table table) {
      return table.primaryKey().stream()
          .map(column -> new KeyColumn(column, ValueOrder.of(table.columns().get(column).type())))
          .toList();
    }
  }

  /** Changes nothing. Once it is applied, so is every command submitted before it. */
  @StoredName("NoOperation")
  record NoOperation() implements LogCommand {}
}
