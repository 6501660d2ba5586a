package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.paging.PageSpace;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes the sections of one table for a {@link ChunkTranslator}. */
abstract sealed class TableTranslator permits MergingTranslator, RenumberingTranslator {
  final TableSpec spec;
  private final int tableIndex;
  private final PageSpace space;
  private final ByteWriter output;
  private final Map<Integer, RowMapping> mappings = new TreeMap<>();
  private final Map<Integer, ImmutableColumns> immutableColumns = new TreeMap<>();

  TableTranslator(TableSpec spec, int tableIndex, PageSpace space, ByteWriter output) {
    this.spec = spec;
    this.tableIndex = tableIndex;
    this.space = space;
    this.output = output;
  }

  /** {@code batch} has the columns of {@code kind} for {@code writerRows}, which this task owns. */
  abstract void storeRows(RowMapping mapping, SectionKind kind, IntList writerRows, Batch batch);

  /** All of {@code writerRows} are mapped. */
  abstract void deleteRows(RowMapping mapping, IntList writerRows);

  final RowMapping getMapping(int writerIndex) {
    return mappings.computeIfAbsent(writerIndex, _ -> new RowMapping(space));
  }

  /** Returns null unless an update can change a partition column. */
  final @Nullable ImmutableColumns findImmutableColumns(int writerIndex) {
    return spec.partitionColumns == null
            || spec.partitionColumns.stream().allMatch(column -> column < spec.immutableCount)
        ? null
        : immutableColumns.computeIfAbsent(writerIndex, _ -> new ImmutableColumns(spec, space));
  }

  void freePages() {
    immutableColumns.values().forEach(ImmutableColumns::freePages);
    mappings.values().forEach(RowMapping::freePages);
  }

  /** Writes a section of the distinct {@code rows}, which may be in any order. */
  final void writeSection(SectionKind kind, IntList rows, List<Vector> columns) {
    int count = rows.size();
    if (count == 0) {
      return;
    }
    long[] order = new long[count];
    Arrays.setAll(order, position -> (long) rows.get(position) << Integer.SIZE | position);
    Arrays.sort(order);
    int[] sortedRows = new int[count];
    int[] positions = new int[count];
    for (int index = 0; index < count; index++) {
      sortedRows[index] = (int) (order[index] >>> Integer.SIZE);
      positions[index] = (int) order[index];
    }
    kind.writeHeader(output, tableIndex, sortedRows, count, order);
    columns.forEach(
        column -> ColumnCodec.writeColumn(output, column.gather(positions, count), count));
  }
}
