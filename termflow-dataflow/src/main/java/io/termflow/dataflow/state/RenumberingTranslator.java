package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.paging.PageSpace;
import java.util.List;

/** Gives each row of each writer an output row of its own. */
final class RenumberingTranslator extends TableTranslator {
  private final RowSet usedRows = new RowSet();
  private int freeRowSearchStart;

  RenumberingTranslator(TableSpec spec, int tableIndex, PageSpace space, ByteWriter output) {
    super(spec, tableIndex, space, output);
  }

  @Override
  void storeRows(RowMapping mapping, SectionKind kind, IntList writerRows, Batch batch) {
    IntList rows = new IntList();
    for (int index = 0; index < writerRows.size(); index++) {
      int writerRow = writerRows.get(index);
      if (!mapping.containsRow(writerRow)) {
        int row = usedRows.findAbsent(freeRowSearchStart);
        usedRows.add(row);
        freeRowSearchStart = row + 1;
        mapping.putRow(writerRow, row);
      }
      rows.add(mapping.getRow(writerRow));
    }
    writeSection(kind, rows, batch.columns());
  }

  @Override
  void deleteRows(RowMapping mapping, IntList writerRows) {
    IntList rows = new IntList();
    for (int index = 0; index < writerRows.size(); index++) {
      int row = mapping.removeRow(writerRows.get(index));
      usedRows.remove(row);
      freeRowSearchStart = Math.min(freeRowSearchStart, row);
      rows.add(row);
    }
    writeSection(SectionKind.DELETIONS, rows, List.of());
  }
}
