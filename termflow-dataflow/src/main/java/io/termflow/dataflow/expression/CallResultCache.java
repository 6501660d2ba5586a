package io.termflow.dataflow.expression;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Limits;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Remembers the results of an expensive call by its one varying argument, while values repeat. */
final class CallResultCache {
  private static final int MAX_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** After a full cache with few hits, this many times its rows bypass it. */
  private static final int BACKOFF_FACTOR = 32;

  /** Runs the call on {@code rowCount} values of its argument. */
  interface Computation {
    Vector computeRows(Vector arguments, int rowCount);
  }

  private final DataType type;

  /** No budget counts the results, so the collector may discard them when the heap is full. */
  private SoftReference<Map<Value, Value>> resultsReference = new SoftReference<>(new HashMap<>());

  private long byteCount;
  private long lookupCount;
  private long remainingBypassRowCount;

  CallResultCache(DataType type) {
    this.type = type;
  }

  Vector computeResults(Vector arguments, int rowCount, Computation computation) {
    if (remainingBypassRowCount > 0) {
      remainingBypassRowCount -= rowCount;
      return computation.computeRows(arguments, rowCount);
    }
    Map<Value, Value> results = resultsReference.get();
    if (results == null) {
      results = new HashMap<>();
      resultsReference = new SoftReference<>(results);
      byteCount = lookupCount = 0;
    }
    @Nullable Value[] values = new @Nullable Value[rowCount];
    int[] missedRows = new int[rowCount];
    int missedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      values[row] = results.get(arguments.getValue(row));
      missedRows[missedCount] = row;
      missedCount += values[row] == null ? 1 : 0;
    }
    if (missedCount > 0) {
      Vector computed =
          computation.computeRows(arguments.gather(missedRows, missedCount), missedCount);
      for (int index = 0; index < missedCount; index++) {
        Value argument = arguments.getValue(missedRows[index]);
        Value result = computed.getValue(index);
        values[missedRows[index]] = result;
        results.put(argument, result);
        byteCount += ENTRY_OVERHEAD_BYTES + countBytes(argument) + countBytes(result);
      }
    }
    lookupCount += rowCount;
    if (byteCount > MAX_BYTES) {
      remainingBypassRowCount =
          lookupCount < 2L * results.size() ? BACKOFF_FACTOR * lookupCount : 0;
      results.clear();
      byteCount = lookupCount = 0;
    }
    VectorBuilder builder = VectorBuilder.create(type, rowCount);
    for (Value value : values) {
      builder.appendValue(requireNonNull(value));
      if (builder instanceof BytesVectorBuilder bytes) {
        Limits.checkVectorLength(bytes.getDataLength());
      }
    }
    return builder.build();
  }

  private static int countBytes(Value value) {
    return value instanceof Value.BytesValue(byte[] bytes) ? bytes.length : 0;
  }
}
