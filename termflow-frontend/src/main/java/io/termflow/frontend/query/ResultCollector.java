package io.termflow.frontend.query;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.sql.planner.QueryPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a query's ORDER BY, OFFSET and LIMIT, and repeats each row by its weight. */
final class ResultCollector implements BatchSource {
  /** With a limit, the rows kept for sorting are pruned whenever this many more have arrived. */
  private static final int PRUNE_ROW_COUNT = 1 << 16;

  private static final long PRUNE_BYTES = 32 << 20;

  private final QueryPlan query;
  private final MemoryPool.Reservation memory;
  private final Cancellation cancellation;
  private final Queue<Batch> output = new ArrayDeque<>();
  private final BatchSource ordered;
  private long rowsToSkip;
  private long rowsToReturn;

  /** Sorts {@code source} at once; without an order, it is read on demand. */
  ResultCollector(
      QueryPlan query,
      BatchSource source,
      MemoryPool.Reservation memory,
      Cancellation cancellation) {
    this.query = query;
    this.memory = memory;
    this.cancellation = cancellation;
    rowsToSkip = query.offset();
    rowsToReturn = query.limit() < 0 ? Long.MAX_VALUE : query.limit();
    ordered = query.order().isEmpty() || rowsToReturn == 0 ? source : sortRows(source);
  }

  /** The returned batch has no weights, and is no longer charged to the statement's memory. */
  @Override
  public @Nullable Batch readBatch() {
    while (output.isEmpty() && rowsToReturn > 0) {
      Batch batch = ordered.readBatch();
      if (batch == null) {
        rowsToReturn = 0;
      } else {
        appendRows(
            new Batch(
                batch.rowCount(),
                batch.columns().subList(0, query.visibleColumnCount()),
                batch.weights()));
      }
    }
    Batch next = output.poll();
    if (next != null) {
      memory.reserveBytes(-next.estimateBytes());
    }
    return next;
  }

  private void appendRows(Batch batch) {
    if (batch.weights() == null && rowsToSkip == 0) {
      int rowCount = (int) Math.min(batch.rowCount(), rowsToReturn);
      rowsToReturn -= rowCount;
      addOutput(batch.slice(0, rowCount));
      return;
    }
    Batch unweighted = new Batch(batch.rowCount(), batch.columns(), null);
    int[] rows = new int[Math.clamp(batch.rowCount(), 64, Batch.TARGET_ROW_COUNT)];
    int rowCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      Checks.checkState(batch.getWeight(row) > 0, "a result row has a negative weight");
      long skipCount = Math.min(rowsToSkip, batch.getWeight(row));
      long copyCount = Math.min(rowsToReturn, batch.getWeight(row) - skipCount);
      rowsToSkip -= skipCount;
      rowsToReturn -= copyCount;
      for (; copyCount > 0; copyCount--) {
        rows[rowCount++] = row;
        if (rowCount == rows.length) {
          addOutput(unweighted.gather(rows, rowCount));
          rowCount = 0;
        }
      }
    }
    addOutput(unweighted.gather(rows, rowCount));
  }

  private void addOutput(Batch batch) {
    cancellation.throwIfCanceled();
    if (batch.rowCount() > 0) {
      memory.reserveBytes(batch.estimateBytes());
      output.add(batch);
    }
  }

  private BatchSource sortRows(BatchSource source) {
    long keptRowCount =
        Math.min(rowsToReturn, Integer.MAX_VALUE) + Math.min(rowsToSkip, Integer.MAX_VALUE);
    List<Batch> batches = new ArrayList<>();
    long rowCount = 0;
    long reservedBytes = 0;
    long keptBytes = 0;
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      cancellation.throwIfCanceled();
      batches.add(batch);
      rowCount += batch.rowCount();
      // Sorting holds the input, its concatenation and a boxed index per row.
      long byteCount = 2 * batch.estimateBytes() + 24L * batch.rowCount();
      reservedBytes += byteCount;
      memory.reserveBytes(byteCount);
      if (rowCount > 2 * keptRowCount + PRUNE_ROW_COUNT
          || (reservedBytes > keptBytes + PRUNE_BYTES
              && rowCount > keptRowCount + keptRowCount / 4)) {
        Batch kept = sortBatch(Batch.concatenate(batches), keptRowCount);
        batches = new ArrayList<>(List.of(kept));
        rowCount = kept.rowCount();
        memory.reserveBytes(kept.estimateBytes() - reservedBytes);
        reservedBytes = keptBytes = kept.estimateBytes();
      }
    }
    List<Batch> sorted =
        batches.isEmpty()
            ? List.of()
            : List.of(sortBatch(Batch.concatenate(batches), keptRowCount));
    memory.reserveBytes((sorted.isEmpty() ? 0 : sorted.getFirst().estimateBytes()) - reservedBytes);
    return BatchSource.fromBatches(sorted);
  }

  private Batch sortBatch(Batch batch, long maxRowCount) {
    List<DataType> types = query.plan().root().getOutputTypes();
    Comparator<Integer> comparator =
        query.order().stream()
            .map(
                key ->
                    createComparator(key, types.get(key.column()), batch.getColumn(key.column())))
            .reduce(Comparator::thenComparing)
            .orElseThrow();

    Stream<Integer> candidateRows =
        maxRowCount < batch.rowCount() / 4
            ? selectFirstRows(batch.rowCount(), (int) maxRowCount, comparator).stream()
            : IntStream.range(0, batch.rowCount()).boxed();
    int[] rows =
        candidateRows.sorted(comparator).limit(maxRowCount).mapToInt(Integer::intValue).toArray();
    return batch.gather(rows, rows.length);
  }

  /** Returns, unsorted, the first {@code limit} of the rows {@code [0, rowCount)}. */
  private static Collection<Integer> selectFirstRows(
      int rowCount, int limit, Comparator<Integer> comparator) {
    PriorityQueue<Integer> heap = new PriorityQueue<>(limit + 1, comparator.reversed());
    for (int row = 0; row < rowCount; row++) {
      if (heap.size() < limit) {
        heap.add(row);
      } else if (comparator.compare(row, heap.element()) < 0) {
        heap.remove();
        heap.add(row);
      }
    }
    return heap;
  }

  private static Comparator<Integer> createComparator(SortKey key, DataType type, Vector column) {
    ValueOrder order = ValueOrder.of(type);
    return (left, right) -> {
      if (column.isNull(left) || column.isNull(right)) {
        return Boolean.compare(
            column.isNull(left) != key.areNullsFirst(),
            column.isNull(right) != key.areNullsFirst());
      }
      return key.isDescending()
          ? order.compareRows(column, right, column, left)
          : order.compareRows(column, left, column, right);
    };
  }
}
