package io.termflow.frontend.query;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.RowRetainer;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.logclient.DecodingList;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Streams the logged rows of a table from the log, one partition after another. */
public final class TableSource implements BatchSource {
  /** A response is held with its decoded batch, and with what the query computes from that. */
  private static final int RESPONSE_COPY_COUNT = 3;

  private final ClusterGateway cluster;
  private final Cancellation cancellation;
  private final Relation.Table table;
  private final ScanSpec scan;
  private final Deque<PartitionRange> remainingRanges;
  private final MemoryPool.Reservation memory;
  private Iterator<Batch> fetchedBatches = Collections.emptyIterator();
  private final AtomicLong reservedBytes = new AtomicLong();
  private boolean readsState;

  private TableSource(
      ClusterGateway cluster,
      Cancellation cancellation,
      MemoryPool.Reservation memory,
      Relation.Table table,
      ScanSpec scan,
      List<PartitionRange> ranges) {
    this.cluster = cluster;
    this.memory = memory;
    this.cancellation = cancellation;
    this.table = table;
    this.scan = scan;
    this.remainingRanges = new ArrayDeque<>(ranges);
  }

  /** Returns the content of {@code table} at the end of {@code ranges}, through {@code scan}. */
  public static BatchSource open(
      ClusterGateway cluster,
      Cancellation cancellation,
      QueryRunner runner,
      Relation.Table table,
      ScanSpec scan,
      List<PartitionRange> ranges) {
    // The log of a mutable table includes deleted rows, on which no expression may raise an error.
    boolean isMutable = !table.primaryKey().isEmpty();
    boolean isFilterDeferred =
        isMutable && scan.filter() != null && Expressions.canFail(scan.filter());
    List<Integer> columns =
        isFilterDeferred
            ? IntStream.range(0, table.columns().size()).boxed().toList()
            : scan.columns();
    ScanSpec logScan =
        new ScanSpec(
            columns, isFilterDeferred ? null : scan.filter(), List.of(), -1, scan.timeZone());
    BatchSource rows =
        new TableSource(cluster, cancellation, runner.getMemory(), table, logScan, ranges);
    if (isMutable) {
      try (RowRetainer _ = cluster.retainRows(ranges)) {
        rows =
            runner.consolidateChanges(
                rows, columns.stream().map(table.getColumnTypes()::get).toList(), logScan);
      }
    }
    return isFilterDeferred ? rows.applyScan(scan) : rows;
  }

  /** Returns the changes in {@code range} through {@code scan}, whose filter cannot fail. */
  static BatchSource openChanges(
      ClusterGateway cluster,
      Cancellation cancellation,
      MemoryPool.Reservation memory,
      Relation.Table table,
      ScanSpec scan,
      PartitionRange range) {
    var logScan = new ScanSpec(scan.columns(), scan.filter(), List.of(), -1, scan.timeZone());
    return new TableSource(cluster, cancellation, memory, table, logScan, List.of(range));
  }

  /** Returns all columns of the logged rows in {@code range}, with their weights. */
  public static BatchSource openLog(
      ClusterGateway cluster,
      Cancellation cancellation,
      MemoryPool.Reservation memory,
      Relation.Table table,
      PartitionRange range) {
    return createLogSource(cluster, cancellation, memory, table, range);
  }

  private static TableSource createLogSource(
      ClusterGateway cluster,
      Cancellation cancellation,
      MemoryPool.Reservation memory,
      Relation.Table table,
      PartitionRange range) {
    List<Integer> columns = IntStream.range(0, table.columns().size()).boxed().toList();
    return new TableSource(
        cluster,
        cancellation,
        memory,
        table,
        new ScanSpec(columns, null, List.of(), -1, "Z"),
        List.of(range));
  }

  /** Like {@link #openLog}, for the rows of {@code stateTable}, which is a {@code StateTable}. */
  public static BatchSource openState(
      ClusterGateway cluster,
      Cancellation cancellation,
      MemoryPool.Reservation memory,
      Relation.Table stateTable,
      PartitionRange range) {
    TableSource source = createLogSource(cluster, cancellation, memory, stateTable, range);
    source.readsState = true;
    return source;
  }

  @Override
  public @Nullable Batch readBatch() {
    while (!fetchedBatches.hasNext()) {
      fetchedBatches = Collections.emptyIterator();

      PartitionRange range = remainingRanges.pollFirst();
      if (range == null) {
        memory.reserveBytes(-reservedBytes.getAndSet(0));
        return null;
      }
      if (range.startOffset() < range.endOffset()) {
        PartitionData data = fetchRange(range);
        fetchedBatches = data.batches().getFirst().iterator();
        remainingRanges.addFirst(
            new PartitionRange(
                range.relationId(), range.partition(), data.nextOffset(), range.endOffset()));
      }
    }
    return fetchedBatches.next();
  }

  /**
   * Runs on arrival, because responses accumulate while many statements wait for a processor. The
   * reservation lasts until the next response, because operators keep their last batch.
   */
  private void reserveResponse(PartitionData data) {
    long byteCount = RESPONSE_COPY_COUNT * DecodingList.estimateBytes(data.batches().getFirst());
    memory.reserveBytes(byteCount - reservedBytes.get());
    reservedBytes.set(byteCount);
  }

  private PartitionData fetchRange(PartitionRange range) {
    try {
      return cluster.fetch(
          new PartitionRead(
              range.relationId(),
              range.partition(),
              range.startOffset(),
              range.endOffset(),
              List.of(scan),
              table.listMissingValues(),
              Long.MAX_VALUE,
              readsState),
          this::reserveResponse,
          cancellation);
    } catch (TermflowException failure) {
      if (failure.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        throw new TermflowException(SqlState.SERIALIZATION_FAILURE, failure.getMessage(), failure);
      }
      throw failure;
    }
  }
}
