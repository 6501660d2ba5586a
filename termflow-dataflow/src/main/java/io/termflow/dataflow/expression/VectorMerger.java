package io.termflow.dataflow.expression;

import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Assembles a vector from parts that cover some of its rows. A later part wins; other rows are
 * NULL.
 */
final class VectorMerger {
  private final boolean[] nulls;

  /** The values of a LONG type, or each row's position in {@link #parts}. */
  private final long[] values;

  private final @Nullable BytesVectorBuilder parts;

  VectorMerger(DataType type, int rowCount) {
    nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    values = new long[rowCount];
    parts = type.isLong() ? null : new BytesVectorBuilder(rowCount + 1);
    if (parts != null) {
      parts.appendNull();
    }
  }

  /**
   * Evaluates {@code evaluator} for {@code targetRows[0..count)} of {@code rows}, and adds the
   * result.
   */
  void addResult(Evaluator evaluator, Rows rows, int[] targetRows, int count) {
    if (count > 0) {
      addPart(evaluator.evaluate(rows.createSubset(targetRows, count)), targetRows, count);
    }
  }

  /** Stores row {@code i} of {@code part} in row {@code targetRows[i]}. */
  void addPart(Vector part, int[] targetRows, int count) {
    if (parts == null) {
      long[] source = ((LongVector) part).values();
      for (int index = 0; index < count; index++) {
        values[targetRows[index]] = source[index];
      }
    } else {
      for (int index = 0; index < count; index++) {
        values[targetRows[index]] = (long) parts.getRowCount() + index;
      }
      parts.appendRange(part, 0, count);
    }
    boolean[] partNulls = part.nulls();
    for (int index = 0; index < count; index++) {
      nulls[targetRows[index]] = partNulls != null && partNulls[index];
    }
  }

  /** Keeps those of {@code rows[0..count)} that are still NULL, and returns their count. */
  int retainNullRows(int[] rows, int count) {
    int kept = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      rows[kept] = row;
      kept += nulls[row] ? 1 : 0;
    }
    return kept;
  }

  Vector build() {
    boolean hasNull = false;
    for (int row = 0; row < nulls.length && !hasNull; row++) {
      hasNull = nulls[row];
    }
    if (parts == null) {
      return new LongVector(values, hasNull ? nulls : null);
    }
    BytesVector merged = parts.build();
    int[] codes = new int[values.length];
    for (int row = 0; row < codes.length; row++) {
      codes[row] = merged.codes()[(int) values[row]];
    }
    return new BytesVector(codes, merged.dictionary(), hasNull ? nulls : null);
  }
}
