package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.codec.ByteReader;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** The counts and sums of a sliding aggregate, which have the first fields of its panes. */
final class PaneSums {
  final List<PaneCall.Additive> calls;
  final int fieldCount;

  PaneSums(List<PaneCall.Additive> calls) {
    this.calls = calls;
    fieldCount = calls.stream().mapToInt(PaneCall::getFieldCount).sum();
  }

  /** Returns {@code panes} without those in which no count or sum has a value. */
  Panes dropEmptyPanes(Panes panes) {
    long[] firstCounts = panes.fields()[0];
    int index = 0;
    while (index < firstCounts.length && firstCounts[index] != 0) {
      index++;
    }
    if (index == firstCounts.length) {
      return panes;
    }
    int[] indexes = new int[panes.getCount()];
    for (PaneCall call : calls) {
      long[] counts = panes.fields()[call.field];
      for (int pane = 0; pane < indexes.length; pane++) {
        indexes[pane] |= counts[pane] == 0 ? 0 : 1;
      }
    }
    int count = 0;
    for (int pane = 0; pane < indexes.length; pane++) {
      int increment = indexes[pane];
      indexes[count] = pane;
      count += increment;
    }
    return panes.gather(indexes, count, fieldCount);
  }

  /**
   * Orders one or more panes by second and group, and merges the equal ones where that leaves the
   * totals of their group exactly as they are.
   */
  Panes mergePanes(Panes sources) {
    return mergePanes(
        sources, PaneOrder.compute(sources.groups(), sources.seconds(), sources.getCount()));
  }

  /** Rewrites rows of a {@link PaneLog}; see {@code TableSpec.ReferenceTranslator}. */
  Batch translateSegments(Batch segments, IntUnaryOperator newGroups) {
    BytesVectorBuilder shares = new BytesVectorBuilder(segments.rowCount());
    for (int row = 0; row < segments.rowCount(); row++) {
      ByteReader input = new ByteReader(segments.getColumn(0).getValue(row).getBytes());
      Panes panes = Panes.decode(input, 0, fieldCount);
      int[] indexes = new int[panes.getCount()];
      int count = 0;
      for (int pane = 0; pane < indexes.length; pane++) {
        panes.groups()[pane] = newGroups.applyAsInt(panes.groups()[pane]);
        indexes[count] = pane;
        count += panes.groups()[pane] < 0 ? 0 : 1;
      }
      if (count == 0) {
        shares.appendNull();
      } else {
        byte[] share = mergePanes(panes.gather(indexes, count, fieldCount)).encode();
        shares.appendBytes(share, 0, share.length);
      }
    }
    return new Batch(segments.rowCount(), List.of(shares.build(), segments.getColumn(1)), null);
  }

  private Panes mergePanes(Panes sources, PaneOrder order) {
    Panes merged = Panes.allocate(order, sources.groups(), sources.seconds(), fieldCount);
    boolean[] isInexact = new boolean[order.paneCount()];
    calls.forEach(call -> call.mergePanes(sources, order.paneIndexes(), merged, isInexact));
    for (boolean mustSplit : isInexact) {
      if (mustSplit) {
        return mergePanes(sources, order.splitPanes(isInexact));
      }
    }
    return merged;
  }
}
