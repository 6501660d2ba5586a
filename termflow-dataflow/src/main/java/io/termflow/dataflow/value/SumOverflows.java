package io.termflow.dataflow.value;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;

/**
 * The values that stand for a partial sum that has overflowed. No SQL value has their encoding, and
 * every sum that includes one is out of range, so the error belongs to the final group.
 */
public final class SumOverflows {
  /** A NaN that no computation yields. */
  public static final long FLOAT_BITS = 0x7FF8_0000_0000_0BADL;

  /** The offset of an interval's remaining microseconds, which are otherwise never negative. */
  private static final int MICROS_OFFSET = Long.BYTES;

  private SumOverflows() {}

  /** Returns false for the types whose partial sums are wide enough for every input. */
  public static boolean hasMarker(DataType type) {
    return ValueOrder.of(type) == ValueOrder.FLOAT || type.kind() == TypeKind.INTERVAL;
  }

  public static Value createMarker(DataType type) {
    if (type.isLong()) {
      return Value.of(FLOAT_BITS);
    }
    byte[] encoded = new byte[Intervals.LENGTH];
    encoded[MICROS_OFFSET] = -1;
    return Value.of(encoded);
  }

  public static boolean isIntervalMarker(byte[] source, int start) {
    return source[start + MICROS_OFFSET] < 0;
  }
}
