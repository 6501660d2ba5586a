package io.termflow.frontend.system;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.query.BatchSource;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the rows of a system table to batches on demand, within the statement's memory. */
final class SystemRowSource implements BatchSource {
  private static final long TARGET_BATCH_BYTES = 256 << 10;
  private static final int VALUE_OVERHEAD_BYTES = 32;

  /** The values are held with the batch that is built from them. */
  private static final int COPY_COUNT = 2;

  private final List<DataType> types;
  private final Iterator<List<?>> rows;
  private final MemoryPool.Reservation memory;
  private long reservedBytes;

  SystemRowSource(
      List<Relation.ColumnDefinition> columns,
      Iterator<List<?>> rows,
      MemoryPool.Reservation memory) {
    types = columns.stream().map(Relation.ColumnDefinition::type).toList();
    this.rows = rows;
    this.memory = memory;
  }

  /** The reservation of a batch lasts until the next call. */
  @Override
  public @Nullable Batch readBatch() {
    List<List<Value>> values = new ArrayList<>();
    long byteCount = 0;
    while (byteCount < TARGET_BATCH_BYTES && rows.hasNext()) {
      List<Value> row = rows.next().stream().map(SystemTable::toValue).toList();
      byteCount += row.stream().mapToLong(SystemRowSource::estimateBytes).sum();
      values.add(row);
    }
    memory.reserveBytes(COPY_COUNT * byteCount - reservedBytes);
    reservedBytes = COPY_COUNT * byteCount;
    return values.isEmpty() ? null : Batch.fromRows(types, values);
  }

  private static long estimateBytes(Value value) {
    return VALUE_OVERHEAD_BYTES
        + (value instanceof Value.BytesValue ? value.getBytes().length : 0L);
  }
}
