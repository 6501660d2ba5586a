package io.termflow.frontend.changefeed;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.SlicedProjection;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.state.Partitioner;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.sql.binder.RowSelection;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Filters and projects the changes of a view for one subscriber. The rows that its methods return
 * stay reserved in the statement's memory, unless they are few or shared.
 */
public final class SelectionEvaluator {
  /** Rows of up to this size count as a part of the connection's memory. */
  private static final long MAX_UNRESERVED_BYTES = 8 << 10;

  private final ZoneId zone;
  private final Cancellation cancellation;
  private final MemoryPool.Reservation memory;
  private final @Nullable CompiledPredicate filter;
  private final @Nullable KeyRanges ranges;

  /** Null if the outputs are the input's columns. */
  private final @Nullable List<CompiledExpression> outputs;

  private final boolean keepsAllColumns;

  /**
   * The constants of {@code selection} must be folded. Its input has {@code columnCount} columns.
   */
  public SelectionEvaluator(
      RowSelection selection,
      int columnCount,
      ZoneId zone,
      Cancellation cancellation,
      MemoryPool.Reservation memory) {
    this.zone = zone;
    this.cancellation = cancellation;
    this.memory = memory;
    Expression predicate = selection.filter();
    filter = predicate == null ? null : ExpressionCompiler.compilePredicate(predicate, zone);
    ranges = predicate == null ? null : KeyRanges.fromFilter(predicate);
    List<Integer> positions =
        selection.outputs().stream()
            .map(output -> output instanceof Expression.Column column ? column.index() : -1)
            .toList();
    List<Integer> allPositions = IntStream.range(0, columnCount).boxed().toList();
    keepsAllColumns = Set.copyOf(positions).containsAll(allPositions);
    outputs =
        positions.equals(allPositions)
            ? null
            : selection.outputs().stream()
                .map(output -> ExpressionCompiler.compile(output, zone))
                .toList();
  }

  /** Returns the net changes of the selection, the retractions first. */
  public List<Batch> selectChanges(EpochChanges changes) {
    List<Batch> selected = new ArrayList<>();
    for (int index = 0; index < changes.getBatches().size(); index++) {
      selected.addAll(selectRows(findCandidates(changes, index)));
    }
    return netChanges(selected);
  }

  private Batch findCandidates(EpochChanges changes, int batchIndex) {
    Batch batch = changes.getBatches().get(batchIndex);
    KeyRanges keyRanges = ranges;
    if (keyRanges == null) {
      return batch;
    }
    return memory.runStep(
        () -> {
          int[] rows =
              keyRanges.findRows(
                  key -> changes.findIndex(batchIndex, key, zone, cancellation), batch.rowCount());
          return rows == null ? batch : batch.gather(rows, rows.length);
        });
  }

  /** Returns the outputs of the rows that pass the filter, with their weights. */
  public List<Batch> selectRows(Batch batch) {
    CompiledPredicate predicate = filter;
    if (batch.rowCount() == 0 || (predicate == null && outputs == null)) {
      return batch.rowCount() == 0 ? List.of() : List.of(batch);
    }
    Batch rows = predicate == null ? batch : memory.runStep(() -> predicate.filterBatch(batch, 0));
    if (outputs == null) {
      return rows.rowCount() == 0 ? List.of() : List.of(reserveRows(rows));
    }
    List<Batch> slices = new ArrayList<>();
    SlicedProjection projection = new SlicedProjection(outputs, rows, 0);
    while (projection.hasRows()) {
      slices.add(reserveRows(memory.runStep(projection::computeSlice)));
    }
    return slices;
  }

  /** Returns whether different rows of the view can have equal outputs. */
  public boolean requiresNetting() {
    return !keepsAllColumns;
  }

  /**
   * Adds up the results of {@link #selectRows} for one epoch, so that a change of an omitted column
   * yields no row.
   */
  public List<Batch> netChanges(List<Batch> selected) {
    if (keepsAllColumns || selected.isEmpty()) {
      return selected;
    }
    Batch rows =
        selected.size() == 1 ? selected.getFirst() : reserveRows(Batch.concatenate(selected));
    long[] weights = sumWeights(rows);
    int[] order = new int[rows.rowCount()];
    int count = 0;
    for (int sign = -1; sign <= 1; sign += 2) {
      for (int row = 0; row < weights.length; row++) {
        if (Long.signum(weights[row]) == sign) {
          order[count++] = row;
        }
      }
    }
    return count == 0
        ? List.of()
        : List.of(
            reserveRows(new Batch(rows.rowCount(), rows.columns(), weights).gather(order, count)));
  }

  /** Returns, for the first of each set of physically equal rows, the set's weight; else 0. */
  private static long[] sumWeights(Batch rows) {
    long[] hashes =
        Partitioner.hashRows(rows, IntStream.range(0, rows.columns().size()).boxed().toList());
    long[] weights = new long[rows.rowCount()];
    // An open-addressed table of first rows, in which -1 is a free slot.
    int[] slots = new int[Integer.highestOneBit(weights.length) * 4];
    Arrays.fill(slots, -1);
    for (int row = 0; row < weights.length; row++) {
      int slot = Long.hashCode(hashes[row]) & (slots.length - 1);
      while (slots[slot] >= 0
          && (hashes[slots[slot]] != hashes[row]
              || !rows.getRow(slots[slot]).equals(rows.getRow(row)))) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] < 0) {
        slots[slot] = row;
      }
      weights[slots[slot]] += rows.getWeight(row);
    }
    return weights;
  }

  private Batch reserveRows(Batch rows) {
    long byteCount = rows.estimateBytes();
    if (byteCount > MAX_UNRESERVED_BYTES) {
      memory.reserveBytes(byteCount);
    }
    return rows;
  }
}
