package io.termflow.log.state;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.block.Block;
import io.termflow.logclient.block.ColumnSource;
import io.termflow.logclient.block.Selection;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockTest {
  private static final int ROW_COUNT = 1000;

  @Test
  void subsetHasTheValuesNullsAndWeightsOfItsRows() {
    Random random = new Random(1);
    for (int bitCount = 0; bitCount < Long.SIZE; bitCount++) {
      long mask = (1L << bitCount) - 1;
      long[] values = random.longs(ROW_COUNT).map(value -> (value & mask) - 7).toArray();
      long[] weights = random.longs(ROW_COUNT, -2, 3).toArray();
      boolean[] nulls = new boolean[ROW_COUNT];
      for (int row = 0; row < ROW_COUNT; row++) {
        nulls[row] = random.nextInt(5) == 0;
      }
      Batch batch =
          new Batch(
              ROW_COUNT,
              List.of(new LongVector(values, null), new LongVector(values, nulls)),
              weights);
      Block block = createBlock(batch);
      // The last rows of an encoded column take a separate path.
      int[] rows =
          IntStream.range(0, ROW_COUNT)
              .filter(row -> random.nextInt(row < ROW_COUNT - 8 ? 10 : 2) == 0)
              .toArray();
      ColumnSource subset = block.shareRows(new Selection(block, rows)).source();
      assertEquals(rows.length, subset.getRowCount());

      int[] indexes = IntStream.range(0, rows.length).toArray();
      for (int column = 0; column < 2; column++) {
        Vector actual =
            subset.getColumn(column).gatherRows(indexes, rows.length, new long[rows.length]);
        for (int index : indexes) {
          assertEquals(batch.getColumn(column).getValue(rows[index]), actual.getValue(index));
        }
      }
      long[] actualWeights = new long[rows.length];
      requireNonNull(subset.getWeights()).gatherValues(indexes, rows.length, actualWeights, 0);
      assertArrayEquals(
          Arrays.stream(rows).mapToLong(row -> weights[row]).toArray(), actualWeights);
    }
  }

  @Test
  void subsetsAreBoundedAndReleased() {
    Block block = createBlock(new Batch(ROW_COUNT, List.of(), null));
    Selection selection = new Selection(block, IntStream.range(0, ROW_COUNT / 10).toArray());
    Selection shared = block.shareRows(selection);
    assertEquals(
        19,
        IntStream.range(0, 100).filter(_ -> block.shareRows(selection).source() != block).count());
    block.putSelection(1L, shared, shared.getRowCount());
    for (long filterId = 2; filterId < 100; filterId++) {
      block.putSelection(filterId, selection, selection.getRowCount());
    }
    assertNull(block.getSelection(99L));

    block.enableSubsets();
    block.releaseSubsets();
    assertNull(block.getSelection(1L));
    block.putSelection(99L, selection, selection.getRowCount());
    assertSame(selection, block.getSelection(99L));
    assertSame(selection, block.shareRows(selection));
  }

  private static Block createBlock(Batch batch) {
    Block block = new Block(new StoredBlock(0, EncodedBatches.encodeBatch(batch), true, 0));
    block.enableSubsets();
    return block;
  }
}
