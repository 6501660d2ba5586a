package io.termflow.dataflow.state;

import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** The kinds of section in a checkpoint chunk; their order is part of the disk format. */
@SuppressWarnings("EnumOrdinal")
enum SectionKind {
  /** Row ids with all columns but the derived ones. */
  ROWS,
  /** Row ids with the mutable columns. */
  UPDATES,
  /** Row ids. */
  DELETIONS;

  static final List<SectionKind> ALL = List.of(values());

  /** Returns the first of the columns that a section has. */
  int getFirstColumn(TableSpec spec) {
    return switch (this) {
      case ROWS -> 0;
      case UPDATES -> spec.immutableCount;
      case DELETIONS -> spec.types.size();
    };
  }

  /**
   * Decodes the columns of a section of {@code version}, and passes on those that are not derived.
   */
  void readColumns(
      TableSpec spec,
      int version,
      ByteReader input,
      int count,
      long[] words,
      ObjIntConsumer<Vector> consumer) {
    for (int column = getFirstColumn(spec); column < spec.types.size(); column++) {
      if (spec.isWritten(column, version)) {
        Vector vector = ColumnCodec.readColumn(input, count, words);
        if (!spec.isDerived(column)) {
          consumer.accept(vector, column);
        }
      }
    }
  }

  /** Writes a section up to its columns. {@code rows} ascend; {@code words} is scratch space. */
  void writeHeader(ByteWriter output, int tableIndex, int[] rows, int count, long[] words) {
    output.writeVarLong(tableIndex);
    output.writeByte(ordinal());
    output.writeVarLong(count);
    ColumnCodec.writeRowIds(output, rows, count, words);
  }
}
