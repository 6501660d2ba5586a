package io.termflow.frontend.changefeed;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.budget.HeapSizes;
import io.termflow.core.budget.Reservation;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.plan.Expression;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.protocol.model.EpochStep;
import java.nio.BufferOverflowException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The net changes of one step of a view, with the indexes and encodings that its subscribers share.
 * Those are built on demand, and only in free memory. Thread-safe.
 */
public final class EpochChanges {
  private static final int MAX_BATCH_ROW_COUNT = 1 << 16;
  private static final long MAX_BATCH_BYTES = 4 << 20;

  /** Sorting a batch costs about as much as this many scans. */
  static final int MIN_INDEX_USE_COUNT = 16;

  /** Bounds the use counts of computed keys, of which each subscriber can have its own. */
  private static final int MAX_COMPUTED_KEY_COUNT = 256;

  private static final long MAX_ENCODING_BYTES = 16 << 20;

  /** Appends encoded rows to {@code sink}, in pieces. */
  public interface Encoder {
    void encodeRows(Consumer<ByteWriter> sink);
  }

  private record IndexKey(int batchIndex, Expression key, @Nullable ZoneId zone) {}

  private record IndexUse(AtomicInteger count, SharedValue<RowIndex> index) {}

  private final EpochStep step;
  private final List<Batch> batches;
  private final Reservation memory;
  private final Map<IndexKey, IndexUse> indexes = new ConcurrentHashMap<>();
  private final Map<Object, SharedValue<List<byte[]>>> encodings = new ConcurrentHashMap<>();

  /** {@code memory} grows by the size of {@code changes}, which are already allocated. */
  EpochChanges(EpochStep step, List<Batch> changes, Reservation memory) {
    this.step = step;
    this.memory = memory;
    batches = mergeBatches(changes);
    long byteCount = HeapSizes.estimateBytes(batches);
    if (!memory.tryReserveBytes(byteCount)) {
      memory.setReservedBytes(memory.getReservedBytes() + byteCount);
    }
  }

  /** A subscriber searches each batch, so they should be few. */
  private static List<Batch> mergeBatches(List<Batch> changes) {
    List<Batch> merged = new ArrayList<>();
    int start = 0;
    long rowCount = 0;
    long byteCount = 0;
    for (int index = 0; index < changes.size(); index++) {
      rowCount += changes.get(index).rowCount();
      byteCount += changes.get(index).estimateBytes();
      if (index == changes.size() - 1
          || rowCount >= MAX_BATCH_ROW_COUNT
          || byteCount >= MAX_BATCH_BYTES) {
        merged.add(Batch.concatenate(changes.subList(start, index + 1)));
        start = index + 1;
        rowCount = 0;
        byteCount = 0;
      }
    }
    return merged;
  }

  public EpochStep getStep() {
    return step;
  }

  /** The retractions come first. */
  List<Batch> getBatches() {
    return batches;
  }

  /**
   * Returns the index of a batch by {@code key}; null while few subscribers have asked for it, if
   * it does not fit, or if {@code key} fails for a row. Call it within a step of a statement's
   * memory.
   */
  @Nullable RowIndex findIndex(
      int batchIndex, Expression key, ZoneId zone, Cancellation cancellation) {
    boolean isColumn = key instanceof Expression.Column;
    IndexKey indexKey = new IndexKey(batchIndex, key, isColumn ? null : zone);
    IndexUse use = indexes.get(indexKey);
    if (use == null) {
      if (!isColumn && indexes.size() >= MAX_COMPUTED_KEY_COUNT * batches.size()) {
        return null;
      }
      use =
          indexes.computeIfAbsent(
              indexKey, _ -> new IndexUse(new AtomicInteger(), new SharedValue<>()));
    }
    if (use.count().get() < MIN_INDEX_USE_COUNT
        && use.count().incrementAndGet() < MIN_INDEX_USE_COUNT) {
      return null;
    }
    return use.index()
        .computeOnce(() -> buildIndex(batches.get(batchIndex), key, zone), cancellation);
  }

  private @Nullable RowIndex buildIndex(Batch batch, Expression key, ZoneId zone) {
    Vector keys;
    try {
      keys = ExpressionCompiler.compile(key, zone).evaluate(batch, 0);
    } catch (TermflowException failure) {
      // A scan reports the error to each subscriber whose filter reaches that row.
      return null;
    }
    long keyBytes =
        key instanceof Expression.Column
            ? 0
            : new Batch(batch.rowCount(), List.of(keys), null).estimateBytes();
    return memory.tryReserveFreeBytes(keyBytes + (long) Integer.BYTES * batch.rowCount())
        ? new RowIndex(keys, key.type(), batch.rowCount())
        : null;
  }

  /**
   * Returns the pieces that {@code encoder} or an earlier one with the same {@code groupKey} has
   * produced; null if they do not fit.
   */
  public @Nullable List<byte[]> findEncoding(
      Object groupKey, Encoder encoder, Cancellation cancellation) {
    return encodings
        .computeIfAbsent(groupKey, _ -> new SharedValue<>())
        .computeOnce(() -> collectPieces(encoder), cancellation);
  }

  private @Nullable List<byte[]> collectPieces(Encoder encoder) {
    List<byte[]> pieces = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    try {
      encoder.encodeRows(
          piece -> {
            if (byteCount.get() + piece.getLength() > MAX_ENCODING_BYTES
                || !memory.tryReserveFreeBytes(piece.getLength())) {
              throw new BufferOverflowException();
            }
            byteCount.addAndGet(piece.getLength());
            pieces.add(piece.toByteArray());
          });
      return pieces;
    } catch (BufferOverflowException overflow) {
      memory.releaseBytes(byteCount.get());
      return null;
    } catch (RuntimeException failure) {
      memory.releaseBytes(byteCount.get());
      throw failure;
    }
  }
}
