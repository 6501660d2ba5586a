package io.termflow.frontend.query;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.plan.ScanSpec;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one input of a one-off query. */
public interface BatchSource {
  /** Returns more rows, possibly none, with positive weights; null at the end. */
  @Nullable Batch readBatch();

  static BatchSource fromBatches(List<Batch> batches) {
    Iterator<Batch> iterator = batches.iterator();
    return () -> iterator.hasNext() ? iterator.next() : null;
  }

  /** Returns the rows of {@code sources} in order, and keeps no reference to an exhausted one. */
  static BatchSource concatenateAll(List<BatchSource> sources) {
    Deque<BatchSource> remaining = new ArrayDeque<>(sources);
    return () -> {
      while (!remaining.isEmpty()) {
        Batch batch = remaining.getFirst().readBatch();
        if (batch != null) {
          return batch;
        }
        remaining.removeFirst();
      }
      return null;
    };
  }

  /** Returns the remaining batches that have rows. */
  default List<Batch> readAllBatches() {
    List<Batch> batches = new ArrayList<>();
    for (Batch batch = readBatch(); batch != null; batch = readBatch()) {
      if (batch.rowCount() > 0) {
        batches.add(batch);
      }
    }
    return batches;
  }

  /** Returns the rows of this source followed by those of {@code next}. */
  default BatchSource concatenate(BatchSource next) {
    return () -> {
      Batch batch = readBatch();
      return batch != null ? batch : next.readBatch();
    };
  }

  /** Applies the filter and columns of {@code scan} to this source, which has whole rows. */
  default BatchSource applyScan(ScanSpec scan) {
    CompiledPredicate filter =
        scan.filter() == null
            ? null
            : ExpressionCompiler.compilePredicate(scan.filter(), ZoneId.of(scan.timeZone()));
    return () -> {
      Batch batch = readBatch();
      return batch == null
          ? null
          : (filter == null ? batch : filter.filterBatch(batch, 0)).selectColumns(scan.columns());
    };
  }
}
