package io.termflow.dataflow.join;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.Partitioner;
import io.termflow.dataflow.state.Segment;
import io.termflow.dataflow.state.SegmentRuns;
import io.termflow.dataflow.state.Thresholds;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the {@link SealedRows} of a batch of keys in bounded steps. NULL equals NULL. */
final class SegmentLookup {
  private static final int MAX_STEP_ENTRY_COUNT =
      Thresholds.selectValue(4 * Batch.TARGET_ROW_COUNT, 8);

  private final SealedRows rows;
  private final SegmentIndex index;
  private final List<Integer> keyColumns;
  private final Batch keys;
  private final List<ValueRange> ranges;
  private final long[] hashes;
  private final Iterator<SegmentIndex.Generation> generations;
  private final IntList pairProbes = new IntList();

  /** The probes whose bucket in {@code generation} has further entries, and the next of each. */
  private final int[] activeProbes;

  private final int[] cursors;

  /** The entries of the current round. They are loaded at once, so their cache misses overlap. */
  private final long[] entryWords;

  private SegmentIndex.@Nullable Generation generation;
  private int roundSize;
  private int roundPosition;
  private int nextRoundSize;

  SegmentLookup(
      SealedRows rows,
      SegmentIndex index,
      List<Integer> keyColumns,
      Batch keys,
      List<ValueRange> ranges) {
    this.rows = rows;
    this.index = index;
    this.keyColumns = keyColumns;
    this.keys = keys;
    this.ranges = ranges;
    hashes = Partitioner.hashRows(keys, ColumnLists.createRange(keyColumns.size()));
    generations = index.getGenerations().iterator();
    cursors = new int[hashes.length];
    activeProbes = new int[hashes.length];
    entryWords = new long[hashes.length];
  }

  /** Returns the position of the key of each row that {@link #readMatches} last returned. */
  int[] getProbes() {
    return pairProbes.getArray();
  }

  /** Returns more rows, possibly none; null at the end. */
  @Nullable Batch readMatches() {
    if (roundPosition == roundSize && nextRoundSize == 0 && !generations.hasNext()) {
      return null;
    }
    SegmentRuns runs = collectRuns();
    int[] probes = getProbes();
    int[] positions = new int[runs.getRowCount()];
    for (ValueRange range : ranges) {
      if (runs.getRowCount() > 0) {
        runs =
            runs.selectRows(
                positions,
                range.selectPositions(runs::readColumn, probes, runs.getRowCount(), positions));
      }
    }
    Batch candidates = rows.readRows(runs);
    Batch candidateKeys = candidates.selectColumns(keyColumns);
    int count = 0;
    for (int position = 0; position < candidates.rowCount(); position++) {
      if (Batches.areRowsIdentical(candidateKeys, position, keys, probes[position])) {
        probes[count] = probes[position];
        positions[count++] = position;
      }
    }
    return count == candidates.rowCount() ? candidates : candidates.gather(positions, count);
  }

  private SegmentRuns collectRuns() {
    SegmentRuns runs = new SegmentRuns();
    pairProbes.clear();
    for (int budget = MAX_STEP_ENTRY_COUNT;
        budget > 0 && SealedRows.hasRoomForSegment(runs);
        budget--) {
      if (roundPosition < roundSize) {
        visitEntry(requireNonNull(generation), roundPosition++, runs);
      } else if (nextRoundSize > 0) {
        startRound(requireNonNull(generation));
      } else if (generations.hasNext()) {
        generation = generations.next();
        generation.findHeads(hashes, cursors);
        for (int probe = 0; probe < hashes.length; probe++) {
          enqueueProbe(probe, cursors[probe]);
        }
        budget -= hashes.length;
      } else {
        break;
      }
    }
    return runs;
  }

  private void startRound(SegmentIndex.Generation entries) {
    roundSize = nextRoundSize;
    roundPosition = nextRoundSize = 0;
    for (int position = 0; position < roundSize; position++) {
      entryWords[position] = entries.getEntryWord(cursors[position]);
    }
  }

  private void visitEntry(SegmentIndex.Generation entries, int position, SegmentRuns runs) {
    int probe = activeProbes[position];
    int entry = cursors[position];
    enqueueProbe(probe, SegmentIndex.Generation.getPrevious(entryWords[position]));
    int tableRow = entries.findSegment(entryWords[position], hashes[probe]);
    if (tableRow < 0) {
      return;
    }
    Segment segment = index.openSegment(tableRow);
    for (ValueRange range : ranges) {
      if (!range.mayOverlap(segment, probe)) {
        return;
      }
    }
    int start = entries.getStartRow(entry);
    if (rows.isPresent(tableRow, segment, start)) {
      rows.addRun(runs, tableRow, segment, start, entries.getEndRow(entry, segment));
      while (pairProbes.size() < runs.getRowCount()) {
        pairProbes.add(probe);
      }
    }
  }

  private void enqueueProbe(int probe, int entry) {
    cursors[nextRoundSize] = entry;
    activeProbes[nextRoundSize] = probe;
    nextRoundSize += entry != 0 ? 1 : 0;
  }
}
