package io.termflow.log.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.block.Block;
import io.termflow.logclient.block.BlockScanner;
import io.termflow.logclient.block.FilterRegistry;
import io.termflow.logclient.block.ReadRange;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** Scans with equalities, which a block can answer from a sorted copy, against a loop over rows. */
class EqualityScanTest {
  private static final List<DataType> KEY_TYPES =
      List.of(DataType.BIGINT, DataType.TEXT, DataType.TEXT);
  private static final List<Integer> COLUMNS = List.of(0, 1, 2, 3);

  @Test
  void returnsTheMatchingRowsInTheirOrder() {
    BlockScanner scanner = new BlockScanner(new FilterRegistry(1 << 20));
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed * 7919L);
      int keyCount = List.of(1, 3, 12, 256, 300).get(random.nextInt(5));
      List<Batch> batches = new ArrayList<>();
      List<Block> blocks = new ArrayList<>();
      long endOffset = 0;
      for (int index = 0; index < 3; index++) {
        batches.add(createBatch(keyCount, random));
        blocks.add(
            new Block(
                new StoredBlock(
                    endOffset, EncodedBatches.encodeBatch(batches.getLast()), true, 0)));
        blocks.getLast().enableSubsets();
        endOffset += batches.getLast().rowCount();
      }
      for (int scanIndex = 0; scanIndex < 30; scanIndex++) {
        int firstColumn = random.nextInt(3);
        int secondColumn = random.nextBoolean() ? firstColumn : random.nextInt(3);
        int key = random.nextInt(-2, keyCount + 2);
        Expression filter =
            firstColumn == secondColumn
                ? createEquality(firstColumn, key)
                : new Expression.Call(
                    Expressions.AND,
                    List.of(createEquality(firstColumn, key), createEquality(secondColumn, key)),
                    DataType.BOOLEAN);
        List<String> expected = new ArrayList<>();
        for (Batch batch : batches) {
          addRows(
              batch,
              row -> hasKey(batch, firstColumn, row, key) && hasKey(batch, secondColumn, row, key),
              expected);
        }
        ScanSpec scan = new ScanSpec(COLUMNS, filter, List.of(), -1, "UTC");
        List<String> actual = new ArrayList<>();
        scanner
            .scanBlocks(
                new ReadRange(0, endOffset, endOffset, endOffset),
                blocks,
                new PartitionRead(1, 0, 0, -1, List.of(scan)),
                Long.MAX_VALUE,
                Long.MAX_VALUE)
            .batches()
            .getFirst()
            .forEach(batch -> addRows(EncodedBatches.decodeBatch(batch), _ -> true, actual));
        assertEquals(expected, actual, "seed " + seed + ", filter " + filter);
        if (random.nextInt(20) == 0) {
          blocks.get(random.nextInt(blocks.size())).releaseSubsets();
        }
      }
    }
  }

  private static Batch createBatch(int keyCount, Random random) {
    int rowCount = 200 + random.nextInt(800);
    List<VectorBuilder> keys =
        List.of(
            VectorBuilder.create(DataType.BIGINT, rowCount),
            new BytesVectorBuilder(rowCount),
            // The cache of so small a builder gives some values several entries.
            new BytesVectorBuilder(1));
    boolean hasNulls = random.nextBoolean();
    for (int row = 0; row < rowCount; row++) {
      for (int column = 0; column < keys.size(); column++) {
        if (hasNulls && random.nextInt(5) == 0) {
          keys.get(column).appendNull();
        } else {
          keys.get(column).appendValue(createKey(column, random.nextInt(keyCount)));
        }
      }
    }
    return new Batch(
        rowCount,
        List.of(
            keys.get(0).build(),
            keys.get(1).build(),
            keys.get(2).build(),
            new LongVector(random.longs(rowCount, 0, 1 << 20).toArray(), null)),
        random.nextBoolean() ? null : random.longs(rowCount, 1, 4).toArray());
  }

  private static Value createKey(int column, int key) {
    return column == 0 ? Value.of(key - 1L) : Value.of(key == 0 ? "" : key + " key");
  }

  private static boolean hasKey(Batch batch, int column, int row, int key) {
    return batch.getColumn(column).getValue(row).equals(createKey(column, key));
  }

  private static Expression createEquality(int column, int key) {
    DataType type = KEY_TYPES.get(column);
    return new Expression.Call(
        Expressions.EQUAL,
        List.of(
            new Expression.Column(column, type),
            new Expression.Literal(createKey(column, key), column == 0 ? DataType.INTEGER : type)),
        DataType.BOOLEAN);
  }

  private static void addRows(Batch batch, IntPredicate isSelected, List<String> output) {
    long[] weights = batch.weights();
    for (int row = 0; row < batch.rowCount(); row++) {
      if (isSelected.test(row)) {
        StringBuilder text = new StringBuilder().append(weights == null ? 1 : weights[row]);
        for (int column : COLUMNS) {
          text.append(", ").append(batch.getColumn(column).getValue(row));
        }
        output.add(text.toString());
      }
    }
  }
}
