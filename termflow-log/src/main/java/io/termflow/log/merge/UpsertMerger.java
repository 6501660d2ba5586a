package io.termflow.log.merge;

import io.termflow.core.batch.Value;
import io.termflow.log.merge.MergeState.Address;
import io.termflow.log.merge.MergeState.Kind;
import io.termflow.log.merge.StateEntry.LatestUpsert;
import io.termflow.log.merge.StateEntry.Marker;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.message.LogMessage.MergeUpserts;
import io.termflow.protocol.message.LogMessage.UpsertRecord;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Applies the upserts and tombstones of one partition. A key's records are ordered by offset within
 * a partition, and by timestamp across partitions.
 */
public final class UpsertMerger {
  /** A write removes this many more expired tombstones than it has records. */
  private static final int EXTRA_EXPIRY_COUNT = 256;

  private final Relation.Table table;
  private final SortedRows rows;
  private final MergeState state;
  private final MergeUpserts request;

  private UpsertMerger(
      Relation.Table table, SortedRows rows, SortedRows stateRows, MergeUpserts request) {
    this.table = table;
    this.rows = rows;
    this.request = request;
    state = new MergeState(stateRows, table.primaryKey().size());
  }

  /** Returns the problems of the skipped records. {@code input} supplies a row for each record. */
  public static List<MergeProblem> mergeUpserts(
      Relation.Table table,
      SortedRows rows,
      SortedRows stateRows,
      MergeUpserts request,
      Supplier<Value[]> input) {
    var merger = new UpsertMerger(table, rows, stateRows, request);
    List<MergeProblem> problems = new ArrayList<>();
    for (UpsertRecord record : request.records()) {
      try {
        merger.applyRecord(record, input.get());
      } catch (ProblemException refusal) {
        if (!request.skipsProblems()) {
          throw refusal.toStatementError();
        }
        problems.add(refusal.problem);
      }
    }
    merger.removeExpiredTombstones();
    return problems;
  }

  private void applyRecord(UpsertRecord record, Value[] row) {
    List<Value> key = new ArrayList<>(table.primaryKey().size());
    table.primaryKey().forEach(column -> key.add(row[column]));
    Address address = Kind.LATEST_UPSERT.createAddress(key);
    LatestUpsert latest = state.findEntry(address, LatestUpsert.class);
    if (latest != null
        && latest.partition() != request.partition()
        && !isLater(record, row, latest)) {
      return;
    }
    if (record.isTombstone()) {
      rows.removeRow(row);
      Value expiryName = Kind.TOMBSTONE_EXPIRY.createAddress(request.nowMillis()).name();
      state.putEntry(new Address(expiryName, key), Marker.class, new Marker());
    } else {
      rows.putRow(row);
    }
    // The maximum makes the result independent of how the partitions are interleaved.
    long timestampMillis =
        Math.max(record.timestampMillis(), latest == null ? -1 : latest.timestampMillis());
    state.putEntry(
        address,
        LatestUpsert.class,
        new LatestUpsert(
            request.partition(), timestampMillis, record.isTombstone() ? request.nowMillis() : -1));
  }

  /** Returns whether {@code record} follows {@code latest}, which is from another partition. */
  private boolean isLater(UpsertRecord record, Value[] row, LatestUpsert latest) {
    if (record.timestampMillis() != latest.timestampMillis()
        && Math.min(record.timestampMillis(), latest.timestampMillis()) >= 0
        && (record.timestampMillis() > latest.timestampMillis()
            || !hasMovedToAddedPartition(latest))) {
      return record.timestampMillis() > latest.timestampMillis();
    }
    if (Arrays.equals(rows.findRow(row), record.isTombstone() ? null : row)) {
      return false;
    }
    throw new ProblemException(
        new MergeProblem(
            MergeProblem.Kind.UNKNOWN_ORDER,
            request.partition(),
            record.offset(),
            -1,
            "the key of the record also has a record in partition "
                + latest.partition()
                + ", and their timestamps "
                + record.timestampMillis()
                + " and "
                + latest.timestampMillis()
                + " do not show which came first; skip this record, and send the key's row again"));
  }

  /**
   * Producers move keys to added partitions, so an earlier timestamp there contradicts the order of
   * the partitions.
   */
  private boolean hasMovedToAddedPartition(LatestUpsert latest) {
    return request.partition() > latest.partition()
        && table.kafka() instanceof KafkaSource source
        && !source.startOffsets().isEmpty()
        && request.partition() >= source.startOffsets().size();
  }

  private void removeExpiredTombstones() {
    Address prefix = Kind.TOMBSTONE_EXPIRY.createAddress();
    Address cursor = prefix;
    for (int count = 0; count < request.records().size() + EXTRA_EXPIRY_COUNT; count++) {
      cursor = state.findNextAddress(prefix, cursor);
      if (cursor == null) {
        return;
      }
      long deletedMillis = ByteBuffer.wrap(cursor.name().getBytes()).getLong(1);
      if (deletedMillis >= request.expiryMillis()) {
        return;
      }
      state.removeEntry(cursor);
      Address address = Kind.LATEST_UPSERT.createAddress(cursor.key());
      if (state.findEntry(address, LatestUpsert.class) instanceof LatestUpsert latest
          && latest.deletedMillis() == deletedMillis) {
        state.removeEntry(address);
      }
    }
  }
}
