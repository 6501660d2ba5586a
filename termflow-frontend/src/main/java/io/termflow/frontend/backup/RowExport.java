package io.termflow.frontend.backup;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.query.TableSource;
import io.termflow.frontend.session.Execution;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RowTimes;
import io.termflow.protocol.model.StateTable;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Reads the rows of a backup from the log. Each partition starts early enough for every view to
 * continue from its saved epoch.
 */
final class RowExport {
  private static final long MAX_WINDOW_BYTES = 64 << 20;

  private final Execution execution;
  private final ClusterGateway cluster;
  private final Consumer<BackupRecord> output;
  private final SavedOffsets offsets;

  RowExport(Execution execution, SavedOffsets offsets, Consumer<BackupRecord> output) {
    this.execution = execution;
    this.offsets = offsets;
    this.output = output;
    cluster = execution.cluster;
  }

  /** Returns false if retention or a compaction has removed the rows from {@code offset} on. */
  boolean isRetained(Relation.Table table, int partition, long offset) {
    try {
      readFirstOffset(table, partition, offset, offset);
      return true;
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        throw failure;
      }
      return false;
    }
  }

  private long readFirstOffset(
      Relation.Table table, int partition, long fromOffset, long toOffset) {
    var scan = new ScanSpec(List.of(), null, List.of(), -1, "Z");
    return cluster
        .fetch(
            new PartitionRead(
                table.id(),
                partition,
                fromOffset,
                toOffset,
                List.of(scan),
                table.listMissingValues()),
            execution.cancellation)
        .startOffset();
  }

  /** Sends {@code range} of a table without a primary key, and returns its number of rows. */
  long sendRows(Relation.Table table, PartitionRange range, boolean areKafkaErrors) {
    if (!areKafkaErrors) {
      output.accept(
          new BackupRecord.SavedPartition(
              table.id(),
              range.partition(),
              range.startOffset(),
              listRemovedRowTimes(table, range)));
    }
    var aligner =
        new RowAligner(
            table.getColumnTypes(),
            range.startOffset(),
            rows ->
                output.accept(
                    areKafkaErrors
                        ? new BackupRecord.SavedKafkaErrors(table.id(), rows)
                        : new BackupRecord.SavedRows(table.id(), rows)));
    readBatches(
        TableSource.openLog(cluster, execution.cancellation, execution.memory, table, range),
        aligner::addRows);
    aligner.flushRows();
    return range.endOffset() - range.startOffset();
  }

  private List<RowTimes> listRemovedRowTimes(Relation.Table table, PartitionRange range) {
    return cluster.getRowTimes(table, range.partition(), execution.cancellation).stream()
        .filter(times -> times.startOffset() < range.startOffset())
        .map(
            times ->
                new RowTimes(
                    times.startOffset(),
                    Math.min(times.endOffset(), range.startOffset()),
                    times.writeMicros(),
                    times.maxMicros()))
        .toList();
  }

  /**
   * Sends the log of a table with a primary key, from a base that precedes {@code neededOffset}.
   * Returns the table's number of rows.
   */
  long sendChanges(Relation.Table table, PartitionRange range, long neededOffset) {
    long offset =
        neededOffset == range.endOffset()
            ? range.startOffset()
            : readFirstOffset(table, 0, -1, neededOffset);
    if (offset > neededOffset) {
      throw NeededOffsets.createRemovedError(table, null);
    }
    output.accept(new BackupRecord.SavedPartition(table.id(), 0, offset, List.of()));

    long windowBytes = Math.min(MAX_WINDOW_BYTES, execution.memory.getLimitBytes() / 4);
    execution.memory.reserveBytes(windowBytes);
    var window = new ChangeWindow(table, windowBytes, output);
    NavigableSet<Long> stops =
        new TreeSet<>(offsets.getEpochOffsets(table.id(), 0).tailSet(offset));
    stops.add(range.endOffset());
    for (long stop : stops) {
      readBatches(
          TableSource.openLog(
              cluster,
              execution.cancellation,
              execution.memory,
              table,
              new PartitionRange(table.id(), 0, offset, stop)),
          window::addChanges);
      window.flushChanges();
      output.accept(new BackupRecord.SavedOffset(table.id(), stop));
      offset = stop;
    }
    if (table.kafka() != null) {
      sendState(table, range, windowBytes);
    }
    execution.memory.releaseAll();
    return window.getRowCount();
  }

  private void sendState(Relation.Table table, PartitionRange range, long windowBytes) {
    Relation.Table state = StateTable.createDefinition(table);
    var window =
        new ChangeWindow(
            state,
            windowBytes,
            (batch, isDeletion) ->
                output.accept(new BackupRecord.SavedState(table.id(), batch, isDeletion)));
    readBatches(
        TableSource.openState(cluster, execution.cancellation, execution.memory, state, range),
        window::addChanges);
    window.flushChanges();
  }

  private static void readBatches(BatchSource source, Consumer<Batch> consumer) {
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      consumer.accept(batch);
    }
  }
}
