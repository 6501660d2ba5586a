package io.termflow.logclient.block;

import io.termflow.core.codec.EncodedVector;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A dense copy of some rows of a block, made one column at a time on first use. Gathering a tenth
 * of a block's rows loads nearly every cache line of a column, so readers that select the same rows
 * share this copy instead.
 */
final class BlockSubset implements ColumnSource {
  private final Block block;
  private final int[] rows;
  private final AtomicReferenceArray<@Nullable EncodedVector> columns;
  private volatile @Nullable EncodedVector weights;

  BlockSubset(Block block, int[] rows) {
    this.block = block;
    this.rows = rows;
    columns = new AtomicReferenceArray<>(block.getStored().rows().columns().size());
  }

  @Override
  public int getRowCount() {
    return rows.length;
  }

  @Override
  public EncodedVector getColumn(int column) {
    EncodedVector vector = columns.get(column);
    if (vector == null) {
      vector = block.getColumn(column).copyRows(rows);
      columns.set(column, vector);
    }
    return vector;
  }

  @Override
  public @Nullable EncodedVector getWeights() {
    EncodedVector copy = weights;
    if (copy == null && block.getWeights() instanceof EncodedVector blockWeights) {
      copy = blockWeights.copyRows(rows);
      weights = copy;
    }
    return copy;
  }
}
