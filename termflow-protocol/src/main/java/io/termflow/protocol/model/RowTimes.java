package io.termflow.protocol.model;

import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.value.DateTimes;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest dates and timestamps in the rows {@code [startOffset, endOffset)} of a partition. The
 * log keeps it after retention has removed those rows.
 *
 * @param writeMicros when the last of the rows was written
 * @param maxMicros for each of {@link #listTimeColumns} that the rows have, its greatest value;
 *     {@code Long.MIN_VALUE} if all are NULL. A date counts as its midnight in UTC
 */
public record RowTimes(long startOffset, long endOffset, long writeMicros, List<Long> maxMicros) {
  private static final int MAX_COLUMN_COUNT = 16;

  /** Columns are only appended, and keep their type, so each keeps its index in the result. */
  public static List<Integer> listTimeColumns(Relation.Table table) {
    List<Integer> positions = new ArrayList<>();
    for (int position = 0;
        position < table.columns().size() && positions.size() < MAX_COLUMN_COUNT;
        position++) {
      TypeKind kind = table.columns().get(position).type().kind();
      if (kind == TypeKind.DATE || kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ) {
        positions.add(position);
      }
    }
    return positions;
  }

  /** Converts a value of one of {@link #listTimeColumns}. */
  public static long toMicros(long value, DataType type) {
    if (type.kind() != TypeKind.DATE) {
      return value;
    }
    return Math.abs((double) value) < Long.MAX_VALUE / (2.0 * DateTimes.MICROS_PER_DAY)
        ? value * DateTimes.MICROS_PER_DAY
        : value < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  public long getMaxMicros(int index) {
    return index < maxMicros.size() ? maxMicros.get(index) : Long.MIN_VALUE;
  }

  /** {@code next} starts at this one's end. */
  public RowTimes mergeWith(RowTimes next) {
    List<Long> merged = new ArrayList<>();
    for (int index = 0; index < Math.max(maxMicros.size(), next.maxMicros.size()); index++) {
      merged.add(Math.max(getMaxMicros(index), next.getMaxMicros(index)));
    }
    return new RowTimes(startOffset, next.endOffset, next.writeMicros, merged);
  }
}
