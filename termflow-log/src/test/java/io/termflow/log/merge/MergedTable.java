package io.termflow.log.merge;

import io.termflow.core.batch.Value;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.protocol.message.LogMessage.CheckChanges;
import io.termflow.protocol.message.LogMessage.MergeChanges;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.message.LogMessage.SweepRows;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange;
import io.termflow.protocol.model.SourcePosition;
import io.termflow.protocol.model.StateTable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the merge logic on rows in memory, one event at a time, as a reader would. */
final class MergedTable {
  static final class MemoryRows implements SortedRows {
    final NavigableSet<Value[]> rows;

    MemoryRows(Relation.Table table) {
      Comparator<Value[]> order = (_, _) -> 0;
      for (int column : table.primaryKey()) {
        ValueOrder values = ValueOrder.of(table.columns().get(column).type());
        order =
            order.thenComparing(
                row -> row[column],
                (left, right) ->
                    left.isNull() || right.isNull()
                        ? Boolean.compare(right.isNull(), left.isNull())
                        : values.compareValues(left, right));
      }
      rows = new TreeSet<>(order);
    }

    @Override
    public long getRowCount() {
      return rows.size();
    }

    @Override
    public Value @Nullable [] findRow(Value[] probe) {
      return rows.contains(probe) ? rows.floor(probe) : null;
    }

    @Override
    public Value @Nullable [] findRowAfter(Value @Nullable [] probe) {
      return probe != null ? rows.higher(probe) : rows.isEmpty() ? null : rows.first();
    }

    @Override
    public void putRow(Value[] row) {
      rows.remove(row);
      rows.add(row);
    }

    @Override
    public void removeRow(Value[] probe) {
      rows.remove(probe);
    }
  }

  final MemoryRows rows;
  final MemoryRows state;
  Relation.Table table;
  int partitionCount;
  boolean canBeCompacted;
  long nowMillis = 1_000_000;
  @Nullable SourcePosition untrackedBound;
  private final long[] offsets = new long[8];

  MergedTable(int keyColumn, int partitionCount) {
    table = SourceEvent.createTable(keyColumn);
    this.partitionCount = partitionCount;
    rows = new MemoryRows(table);
    state = new MemoryRows(StateTable.createDefinition(table));
  }

  Set<List<Value>> getRows() {
    return rows.rows.stream().map(Arrays::asList).collect(Collectors.toSet());
  }

  void seekPartition(int partition, long offset) {
    offsets[partition] = offset;
  }

  /** Skips the event if it has a problem. */
  List<MergeProblem> applyEvent(int partition, SourceEvent event) {
    return applyChange(partition, event, event.toChange(table, offsets[partition]));
  }

  List<MergeProblem> applyChange(int partition, SourceEvent event, SourceChange change) {
    offsets[partition] = change.offset() + 1;
    if (change.operation() == SourceChange.Operation.TRUNCATE) {
      runSweep(new SweepRows(partition, change, createContext()));
      return List.of();
    }
    Iterator<List<Value>> input = event.listRows().iterator();
    return ChangeMerger.mergeChanges(
        table,
        rows,
        state,
        new MergeChanges(List.of(), partition, List.of(change), createContext(), true),
        () -> input.next().toArray(Value[]::new));
  }

  /** Each step deletes one key. */
  void runSweep(SweepRows request) {
    for (var sweep = new RowSweep(request); !sweep.isComplete(); ) {
      sweep.runStep(table, rows, state, () -> true);
    }
  }

  List<MergeProblem> checkTable(boolean acceptsProblems) {
    return TableCheck.checkTable(
        table, rows, state, new CheckChanges(createContext(), acceptsProblems, false), () -> false);
  }

  MergeContext createContext() {
    return new MergeContext(partitionCount, canBeCompacted, nowMillis, untrackedBound, null);
  }
}
