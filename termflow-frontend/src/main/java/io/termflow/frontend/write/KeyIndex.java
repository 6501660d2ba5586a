package io.termflow.frontend.write;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the steps of a transaction that can affect a primary key value. It is built on demand. */
final class KeyIndex {
  /** {@code rowOffset} is that of the step's input row with the key, or {@link #NO_ROW}. */
  record Entry(int stepIndex, long rowOffset, @Nullable Entry previous) {}

  static final long NO_ROW = -1;

  /** Excludes the values of the key. */
  private static final int ENTRY_BYTES = 128;

  private final Relation.Table table;
  private final List<WriteStep> steps;
  private final RowBuffer rows;
  private final MemoryPool.Reservation memory;
  private final Comparator<List<Value>> keyOrder;
  private final NavigableMap<List<Value>, Entry> latestEntries;

  /** The UPDATE and DELETE steps that are not restricted to one key. */
  private final List<Integer> scanStepIndexes = new ArrayList<>();

  private int indexedCount;
  private long reservedBytes;
  private boolean exceedsMemory;

  KeyIndex(
      Relation.Table table, List<WriteStep> steps, RowBuffer rows, MemoryPool.Reservation memory) {
    this.table = table;
    this.steps = steps;
    this.rows = rows;
    this.memory = memory;
    List<ValueOrder> orders =
        table.primaryKey().stream().map(table.getColumnTypes()::get).map(ValueOrder::of).toList();
    keyOrder =
        (left, right) -> {
          int order = 0;
          for (int index = 0; order == 0 && index < orders.size(); index++) {
            order = orders.get(index).compareValues(left.get(index), right.get(index));
          }
          return order;
        };
    latestEntries = new TreeMap<>(keyOrder);
  }

  Comparator<List<Value>> getKeyOrder() {
    return keyOrder;
  }

  /**
   * Indexes the first {@code stepCount} steps. Returns false if one can change a key, or the index
   * does not fit in memory.
   */
  boolean tryIndexSteps(int stepCount) {
    for (; indexedCount < stepCount; indexedCount++) {
      WriteStep step = steps.get(indexedCount);
      if (step.canChangeKey(table) || !tryReserveBytes(estimateBytes(step))) {
        return false;
      }
      if (!visitKeys(
          step,
          (key, rowOffset) ->
              latestEntries.compute(
                  key, (_, previous) -> new Entry(indexedCount, rowOffset, previous)))) {
        scanStepIndexes.add(indexedCount);
      }
    }
    return true;
  }

  @Nullable Entry findLatestEntry(List<Value> key) {
    return latestEntries.get(key);
  }

  /** Returns whether one of the first {@code stepCount} steps has {@code key}. */
  boolean hasEntryBefore(List<Value> key, int stepCount) {
    Entry entry = findLatestEntry(key);
    while (entry != null && entry.stepIndex() >= stepCount) {
      entry = entry.previous();
    }
    return entry != null;
  }

  List<Integer> getScanStepIndexes() {
    return scanStepIndexes;
  }

  /** Precedes the removal of all steps but the first {@code stepCount}. */
  void truncateSteps(int stepCount) {
    while (indexedCount > stepCount) {
      WriteStep step = steps.get(--indexedCount);
      memory.reserveBytes(-estimateBytes(step));
      reservedBytes -= estimateBytes(step);
      if (!visitKeys(
          step,
          (key, _) -> latestEntries.compute(key, (_, entry) -> requireNonNull(entry).previous()))) {
        scanStepIndexes.removeLast();
      }
    }
  }

  /** Frees the index for good, because the transaction's rows need its memory. */
  void releaseMemory() {
    exceedsMemory = true;
    latestEntries.clear();
    scanStepIndexes.clear();
    indexedCount = 0;
    memory.reserveBytes(-reservedBytes);
    reservedBytes = 0;
  }

  @Nullable Stream<List<Value>> findKeys(WriteStep step) {
    return WriteStep.findKeys(
        table, step.getMutation(), rows.listRows(step.rowOffset(), step.getEndOffset()));
  }

  private long estimateBytes(WriteStep step) {
    return ENTRY_BYTES * Math.max(1, step.request().inputRowCount());
  }

  private boolean tryReserveBytes(long byteCount) {
    if (!exceedsMemory) {
      try {
        memory.reserveBytes(byteCount);
        reservedBytes += byteCount;
      } catch (TermflowException shortage) {
        releaseMemory();
      }
    }
    return !exceedsMemory;
  }

  /**
   * Passes each key of {@code step} and its row's offset to {@code visitor}. Returns false for a
   * scan step.
   */
  private boolean visitKeys(WriteStep step, ObjLongConsumer<List<Value>> visitor) {
    Stream<List<Value>> found = findKeys(step);
    List<List<Value>> keys = found == null ? null : found.toList();
    boolean isInsert = step.getMutation() instanceof InsertRows;
    if (keys == null || (!isInsert && keys.size() > 1)) {
      return false;
    }
    for (int index = 0; index < keys.size(); index++) {
      visitor.accept(keys.get(index), isInsert ? step.rowOffset() + index : NO_ROW);
    }
    return true;
  }
}
