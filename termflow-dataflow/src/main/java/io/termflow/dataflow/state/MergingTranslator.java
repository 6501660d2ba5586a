package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.PageSpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Gives the equal rows of several writers one output row, with the sum of their weights. */
final class MergingTranslator extends TableTranslator {
  /** The columns other than the weight. */
  private final List<Integer> valueColumns;

  /** The positions in {@code mergedRows} of the table's columns. */
  private final List<Integer> outputColumns = new ArrayList<>();

  /** The values, their weight, and the number of writers' rows; its row ids are the output's. */
  private final StateTable mergedRows;

  private final int weightWord;
  private final int referenceCountWord;

  MergingTranslator(TableSpec spec, int tableIndex, PageSpace space, ByteWriter output) {
    super(spec, tableIndex, space, output);
    valueColumns =
        IntStream.range(0, spec.types.size())
            .filter(column -> column != spec.weightColumn)
            .boxed()
            .toList();
    weightWord = valueColumns.size();
    referenceCountWord = weightWord + 1;
    IntStream.range(0, weightWord).forEach(outputColumns::add);
    outputColumns.add(spec.weightColumn, weightWord);
    List<DataType> types = new ArrayList<>(valueColumns.stream().map(spec.types::get).toList());
    types.addAll(List.of(TableSpec.WORD, TableSpec.WORD));
    mergedRows =
        new StateTable(
            new TableSpec(types).setKeyCount(weightWord).setWeightColumn(weightWord),
            new BytesPool(space),
            new KeyBatch());
  }

  @Override
  void freePages() {
    super.freePages();
    mergedRows.freePages();
    mergedRows.pool.freePages();
  }

  @Override
  void storeRows(RowMapping mapping, SectionKind kind, IntList writerRows, Batch batch) {
    int count = writerRows.size();
    int[] rows = new int[Batch.TARGET_ROW_COUNT];
    List<Vector> columns = new ArrayList<>();
    if (kind == SectionKind.UPDATES) {
      for (int index = 0; index < count; index++) {
        rows[index] = mapping.getRow(writerRows.get(index));
      }
      columns.addAll(gatherColumns(rows, count).subList(0, kind.getFirstColumn(spec)));
    }
    columns.addAll(batch.columns());
    mergedRows.findOrInsertRows(new Batch(count, columns, null).selectColumns(valueColumns), rows);
    long[] weights = ((LongVector) columns.get(spec.weightColumn)).values();
    IntList changedRows = releaseRows(mapping, writerRows);
    for (int index = 0; index < count; index++) {
      mapping.putRow(writerRows.get(index), rows[index]);
      // Copied weights would multiply with each change of parallelism, and overflow.
      long weight = spec.isResultMetadata ? 1 : weights[index];
      mapping.setWeight(writerRows.get(index), weight);
      addReference(rows[index], weight, 1);
      changedRows.add(rows[index]);
    }
    writeChanges(changedRows);
  }

  @Override
  void deleteRows(RowMapping mapping, IntList writerRows) {
    writeChanges(releaseRows(mapping, writerRows));
  }

  /** Subtracts those of {@code writerRows} that are mapped, and returns their output rows. */
  private IntList releaseRows(RowMapping mapping, IntList writerRows) {
    IntList rows = new IntList();
    for (int index = 0; index < writerRows.size(); index++) {
      int writerRow = writerRows.get(index);
      if (mapping.containsRow(writerRow)) {
        int row = mapping.removeRow(writerRow);
        addReference(row, -mapping.getWeight(writerRow), -1);
        rows.add(row);
      }
    }
    return rows;
  }

  private void addReference(int row, long weight, int referenceCount) {
    mergedRows.addWeight(row, weight);
    mergedRows.setWord(
        row, referenceCountWord, mergedRows.getWord(row, referenceCountWord) + referenceCount);
  }

  private void writeChanges(IntList changedRows) {
    int[] rows = Arrays.copyOf(changedRows.getArray(), changedRows.size());
    Arrays.sort(rows);
    for (int start = 0; start < rows.length; start += Batch.TARGET_ROW_COUNT) {
      IntList liveRows = new IntList();
      IntList cancelledRows = new IntList();
      IntList unreferencedRows = new IntList();
      for (int index = start;
          index < Math.min(rows.length, start + Batch.TARGET_ROW_COUNT);
          index++) {
        int row = rows[index];
        if (index == 0 || row != rows[index - 1]) {
          (mergedRows.getWord(row, weightWord) == 0 ? cancelledRows : liveRows).add(row);
          if (mergedRows.getWord(row, referenceCountWord) == 0) {
            unreferencedRows.add(row);
          }
        }
      }
      writeSection(SectionKind.DELETIONS, cancelledRows, List.of());
      if (!liveRows.isEmpty()) {
        writeSection(
            SectionKind.ROWS, liveRows, gatherColumns(liveRows.getArray(), liveRows.size()));
      }
      mergedRows.deleteRows(unreferencedRows.getArray(), unreferencedRows.size());
    }
  }

  private List<Vector> gatherColumns(int[] rows, int count) {
    return mergedRows
        .gatherRows(referenceCountWord, rows, count, null)
        .selectColumns(outputColumns)
        .columns();
  }
}
