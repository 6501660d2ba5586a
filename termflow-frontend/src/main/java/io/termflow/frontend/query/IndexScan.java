package io.termflow.frontend.query;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.IndexRead;
import io.termflow.protocol.message.LogMessage.IndexResult;
import io.termflow.protocol.message.LogMessage.IndexResults;
import io.termflow.protocol.model.KeyLookup;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table with a primary key through the index of the log's leader: the rows of some keys, or
 * the first rows for a LIMIT. The result equals that of a {@link TableSource} at the same offset,
 * which also supplies whatever else the query goes on to read.
 */
public final class IndexScan {
  private static final int MAX_FIRST_ROW_COUNT = 1 << 14;

  /** A filter can reject most of the first rows. */
  private static final int FILTERED_ROW_COUNT = 1024;

  private final ClusterGateway cluster;
  private final Cancellation cancellation;
  private final QueryRunner runner;
  private final Relation.Table table;
  private final ScanSpec scan;

  public IndexScan(
      ClusterGateway cluster,
      Cancellation cancellation,
      QueryRunner runner,
      Relation.Table table,
      ScanSpec scan) {
    this.cluster = cluster;
    this.cancellation = cancellation;
    this.runner = runner;
    this.table = table;
    this.scan = scan;
  }

  /**
   * Returns the rows at the table's range in {@code tableRanges}, to which it adds the current one
   * if there is none. Returns null if the scan must read the log instead.
   */
  public @Nullable BatchSource openRows(Map<Long, List<PartitionRange>> tableRanges) {
    if (table.primaryKey().isEmpty()) {
      return null;
    }
    List<Value[]> keys = KeyLookup.findKeys(table, scan.filter());
    if (keys == null && (scan.limit() < 0 || !scan.order().isEmpty())) {
      return null;
    }
    List<Integer> columns = new ArrayList<>(scan.columns());
    Expression filter =
        scan.filter() == null
            ? null
            : Expressions.remapColumns(scan.filter(), column -> obtainIndex(columns, column));
    IndexResults response = cluster.readIndex(table, createRead(keys, columns), cancellation);
    PartitionRange current = response.range();
    if (current == null) {
      return null;
    }
    IndexResult result = response.results().getFirst();
    List<PartitionRange> ranges = tableRanges.computeIfAbsent(table.id(), _ -> List.of(current));
    var laterChanges =
        new PartitionRange(table.id(), 0, ranges.getFirst().endOffset(), current.endOffset());
    boolean hasLaterChanges = laterChanges.startOffset() != laterChanges.endOffset();
    // No expression may raise an error on a row that the query does not see.
    if (laterChanges.startOffset() > laterChanges.endOffset()
        || (hasLaterChanges && filter != null && Expressions.canFail(filter))) {
      return null;
    }
    List<Batch> batches = new ArrayList<>();
    for (EncodedBatch encoded : result.rows()) {
      batches.add(EncodedBatches.decodeBatch(encoded));
      runner.getMemory().reserveBytes(batches.getLast().estimateBytes());
    }
    List<Integer> outputColumns = IntStream.range(0, scan.columns().size()).boxed().toList();
    BatchSource rows =
        BatchSource.fromBatches(batches)
            .applyScan(new ScanSpec(outputColumns, filter, List.of(), -1, scan.timeZone()));
    if (hasLaterChanges) {
      rows = revertChanges(rows, laterChanges, result.isComplete());
    }
    return result.isComplete() ? rows : continueInLog(rows, ranges);
  }

  private static int obtainIndex(List<Integer> columns, int column) {
    if (!columns.contains(column)) {
      columns.add(column);
    }
    return columns.indexOf(column);
  }

  private IndexRead createRead(@Nullable List<Value[]> keys, List<Integer> columns) {
    if (keys == null) {
      int minRowCount = scan.filter() == null ? 1 : FILTERED_ROW_COUNT;
      return new IndexRead(
          List.of(), Math.clamp(scan.limit(), minRowCount, MAX_FIRST_ROW_COUNT), columns);
    }
    return new IndexRead(
        keys.stream()
            .map(key -> table.primaryKey().stream().map(column -> key[column]).toList())
            .toList(),
        0,
        columns);
  }

  /**
   * Returns {@code rows} as they were before {@code changes}. Unless they are complete, it only
   * omits those that can be later.
   */
  private BatchSource revertChanges(BatchSource rows, PartitionRange changes, boolean isComplete) {
    Map<List<Value>, Long> counts = new LinkedHashMap<>();
    forEachRow(rows, (row, weight) -> addCount(counts, row, weight));
    forEachRow(
        TableSource.openChanges(cluster, cancellation, runner.getMemory(), table, scan, changes),
        (row, weight) -> {
          if (isComplete || (weight > 0 && counts.containsKey(row))) {
            addCount(counts, row, -weight);
          }
        });
    Batch distinct =
        Batch.fromRows(
            scan.columns().stream().map(table.getColumnTypes()::get).toList(),
            List.copyOf(counts.keySet()));
    runner.getMemory().reserveBytes(distinct.estimateBytes());
    long[] weights = counts.values().stream().mapToLong(Long::longValue).toArray();
    return BatchSource.fromBatches(
        List.of(new Batch(distinct.rowCount(), distinct.columns(), weights)));
  }

  /**
   * Returns {@code firstRows}, and reads the table's other rows only if the query asks for more.
   */
  private BatchSource continueInLog(BatchSource firstRows, List<PartitionRange> ranges) {
    Map<List<Value>, Long> returnedCounts = new LinkedHashMap<>();
    return new BatchSource() {
      private @Nullable BatchSource allRows;

      @Override
      public @Nullable Batch readBatch() {
        if (allRows == null) {
          Batch first = firstRows.readBatch();
          if (first != null) {
            forEachRow(
                BatchSource.fromBatches(List.of(first)),
                (row, weight) -> addCount(returnedCounts, row, weight));
            return first;
          }
          allRows = TableSource.open(cluster, cancellation, runner, table, scan, ranges);
        }
        Batch batch = requireNonNull(allRows).readBatch();
        Checks.checkState(
            batch != null || returnedCounts.isEmpty(), "the log lacks a row of the table's index");
        return batch == null || returnedCounts.isEmpty()
            ? batch
            : removeRows(batch, returnedCounts);
      }
    };
  }

  /** Removes the rows of {@code counts} from {@code batch}, and those that it has from the map. */
  private static Batch removeRows(Batch batch, Map<List<Value>, Long> counts) {
    int[] keptRows = new int[batch.rowCount()];
    long[] weights = new long[batch.rowCount()];
    int keptCount = 0;
    for (int index = 0; index < batch.rowCount(); index++) {
      List<Value> row = batch.getRow(index);
      long removedCount = Math.min(batch.getWeight(index), counts.getOrDefault(row, 0L));
      if (removedCount > 0) {
        addCount(counts, row, -removedCount);
      }
      keptRows[keptCount] = index;
      weights[keptCount] = batch.getWeight(index) - removedCount;
      keptCount += weights[keptCount] > 0 ? 1 : 0;
    }
    return new Batch(keptCount, batch.gather(keptRows, keptCount).columns(), weights);
  }

  private static void forEachRow(BatchSource source, ObjLongConsumer<List<Value>> consumer) {
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      for (int row = 0; row < batch.rowCount(); row++) {
        consumer.accept(batch.getRow(row), batch.getWeight(row));
      }
    }
  }

  private static void addCount(Map<List<Value>, Long> counts, List<Value> row, long count) {
    counts.merge(row, count, (first, second) -> first + second == 0 ? null : first + second);
  }
}
