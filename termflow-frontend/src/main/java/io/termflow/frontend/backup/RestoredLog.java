package io.termflow.frontend.backup;

import io.termflow.core.batch.Batch;
import io.termflow.frontend.session.Execution;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of a backup so that each saved epoch ends between two statements. An append-only
 * table keeps its offsets. Those of a table with a primary key are translated, because the backup
 * omits replaced rows.
 */
final class RestoredLog {
  private final Execution execution;
  private final SavedOffsets offsets;
  private final RowLoader loader;

  /** By table id in the source cluster, the new offsets of a table with a primary key. */
  private final Map<Long, Map<Long, Long>> newOffsets = new HashMap<>();

  /** By table id in the source cluster and partition, the first saved offset. */
  private final Map<Long, Map<Integer, Long>> startOffsets = new HashMap<>();

  /** Null in a backup without offsets, whose rows can go to any partition. */
  private BackupRecord.@Nullable SavedPartition partition;

  /** The source cluster's offset of the next row of an append-only table. */
  private long savedOffset;

  /** The end of the last statement in the current partition. */
  private long writtenOffset;

  RestoredLog(Execution execution, SavedOffsets offsets, long statementBytes) {
    this.execution = execution;
    this.offsets = offsets;
    loader = new RowLoader(this::writeStatement, statementBytes);
  }

  void beginPartition(Relation.Table table, BackupRecord.SavedPartition saved) {
    partition = saved;
    startOffsets
        .computeIfAbsent(saved.tableId(), _ -> new HashMap<>())
        .put(saved.partition(), saved.startOffset());
    savedOffset = saved.startOffset();
    writtenOffset = 0;
    long firstOffset = saved.startOffset();
    if (!table.primaryKey().isEmpty()) {
      // The content at these offsets is not saved. They keep their order, and stay unreadable.
      Map<Long, Long> translated = new HashMap<>();
      offsets
          .getEpochOffsets(saved.tableId(), 0)
          .headSet(saved.startOffset())
          .forEach(offset -> translated.put(offset, (long) translated.size()));
      newOffsets.put(saved.tableId(), translated);
      firstOffset = translated.size();
    }
    if (firstOffset > 0) {
      writeStatement(table, new LogMessage.StartPartition(firstOffset, saved.removedRowTimes()));
    }
  }

  void addRows(Relation.Table table, Batch rows, boolean areDeleted) {
    if (partition == null || !table.primaryKey().isEmpty()) {
      loader.addRows(table, rows, areDeleted);
      return;
    }
    int start = 0;
    for (long stop :
        offsets
            .getEpochOffsets(partition.tableId(), partition.partition())
            .subSet(savedOffset, false, savedOffset + rows.rowCount(), true)) {
      int end = (int) (stop - savedOffset);
      loader.addRows(table, rows.slice(start, end), areDeleted);
      loader.flushRows();
      start = end;
    }
    if (start < rows.rowCount()) {
      loader.addRows(table, start == 0 ? rows : rows.slice(start, rows.rowCount()), areDeleted);
    }
    savedOffset += rows.rowCount();
  }

  void flushRows() {
    loader.flushRows();
  }

  /** Follows {@link #flushRows}. */
  void recordOffset(BackupRecord.SavedOffset saved) {
    Map<Long, Long> translated = newOffsets.get(saved.tableId());
    if (translated == null) {
      throw BackupFormat.createCorruption(
          "an offset of table " + saved.tableId() + " precedes its partition");
    }
    translated.put(saved.offset(), writtenOffset);
  }

  /** Returns whether the backup has all rows that {@code view} reads after {@code epoch}. */
  boolean hasInput(Relation.View view, CommittedEpoch epoch) {
    return RelationCatalog.listInputIds(view).stream()
        .allMatch(
            inputId ->
                startOffsets.getOrDefault(inputId, Map.of()).entrySet().stream()
                    .allMatch(
                        start ->
                            PartitionRange.findRange(epoch.offsets(), inputId, start.getKey())
                                    instanceof PartitionRange range
                                && range.endOffset() >= start.getValue()));
  }

  /** Returns {@code saved}, which is a range of a table or view, in this cluster. */
  PartitionRange translateRange(PartitionRange saved, long newRelationId) {
    Map<Long, Long> translated = newOffsets.get(saved.relationId());
    if (translated == null) {
      return new PartitionRange(
          newRelationId, saved.partition(), saved.startOffset(), saved.endOffset());
    }
    Long endOffset = translated.get(saved.endOffset());
    if (endOffset == null) {
      throw BackupFormat.createCorruption(
          "it lacks offset " + saved.endOffset() + " of table " + saved.relationId());
    }
    return new PartitionRange(newRelationId, saved.partition(), 0, endOffset);
  }

  private void writeStatement(Relation.Table table, Mutation mutation) {
    execution.cancellation.throwIfCanceled();
    writtenOffset =
        (partition == null
                ? execution.cluster.write(table, mutation, null)
                : execution.cluster.writePartition(table, partition.partition(), mutation))
            .endOffset();
  }
}
