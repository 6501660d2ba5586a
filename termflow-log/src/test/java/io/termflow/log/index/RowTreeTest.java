package io.termflow.log.index;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.budget.Budget;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.log.limits.LogLimits;
import io.termflow.log.state.LogCommand.KeyColumn;
import io.termflow.protocol.model.Relation;
import io.termflow.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares a tree that exceeds its memory, and each of its checkpoints, with a sorted set. */
class RowTreeTest {
  private static final long CACHE_BYTES = 128 << 10;
  private static final List<DataType> TYPES =
      List.of(DataType.TEXT, DataType.BIGINT, DataType.DOUBLE, DataType.TEXT);
  private static final long[] EXTREME_LONGS = {
    Long.MIN_VALUE, Long.MAX_VALUE, -256, -257, 255, 256
  };

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedDisk disk = new SimulatedDisk();
  private final Budget budget = Budget.createMemoryBudget("test", 1 << 30);

  @ParameterizedTest
  @CsvSource({"1, 0, 60000", "0 1, 0, 60000", "2 1 0, 0, 60000", "0, 9000, 4000", "0 1, 40, 30000"})
  void matchesASortedSet(String keyColumns, int commonPrefixLength, int operationCount) {
    List<Integer> key = Arrays.stream(keyColumns.split(" ")).map(Integer::valueOf).toList();
    var table =
        new Relation.Table(
            1,
            "t",
            TYPES.stream()
                .map(type -> new Relation.ColumnDefinition("", type, false, null))
                .toList(),
            key,
            1,
            -1);
    var codec = new RowCodec(table);
    var file = new PageFile(disk, "pages/1", new BitSet(), 1, _ -> {});
    RowTree tree = createTree(table, file, null, 0, budget);
    NavigableSet<Value[]> expected = new TreeSet<>(createComparator(key));
    for (int round = 0; round < 10; round++) {
      List<Value[]> capturedRows = List.copyOf(expected);
      PageAddress root = tree.getNodes().captureTree();
      BitSet blocks = file.beginCheckpoint();
      for (int count = 0; count < operationCount / 10; count++) {
        Value[] row = createRow(commonPrefixLength);
        boolean isRemoval = random.nextInt(10) < (round == 6 || round == 7 ? 10 : 2);
        if (isRemoval && expected.ceiling(row) instanceof Value[] existing) {
          row = existing;
        }
        changeRow(tree, codec, expected, row, isRemoval);
      }
      assertTrue(budget.getUsedBytes() < 8 * CACHE_BYTES, "used " + budget.getUsedBytes());
      assertRows(List.copyOf(expected), tree, codec);
      assertTrue(tree.getNodes().writeNodes(Long.MAX_VALUE));
      var copy = new PageFile(disk.copyDisk(), "pages/1", (BitSet) blocks.clone(), 0, _ -> {});
      Budget otherBudget = Budget.createMemoryBudget("copy", 1 << 30);
      assertRows(
          capturedRows, createTree(table, copy, root, capturedRows.size(), otherBudget), codec);
      file.finishCheckpoint(blocks);
    }
    List.copyOf(expected).forEach(row -> changeRow(tree, codec, expected, row, true));
    changeRow(tree, codec, expected, createRow(0), false);
    assertRows(List.copyOf(expected), tree, codec);
    tree.getNodes().captureTree();
    file.finishCheckpoint(file.beginCheckpoint());
    tree.getNodes().discardNodes();
    assertEquals(0, budget.getUsedBytes());
  }

  @Test
  void parallelSearchLocatesEveryRowOfALargeTree() {
    var key = new Relation.ColumnDefinition("id", DataType.BIGINT, true, null);
    var table = new Relation.Table(1, "t", List.of(key), List.of(0), 1, -1);
    var codec = new RowCodec(table);
    var cache = new PageCache(budget, LogLimits.createDefault(1 << 30));
    var file = new PageFile(disk, "pages/1", new BitSet(), 1, _ -> {});
    var order = new KeyOrder(KeyColumn.listColumns(table));
    var tree = new RowTree(order, new NodeStore(cache, file, new ReentrantLock(), null), 0);
    LongFunction<RowChange> createProbe =
        id -> order.createProbe(codec.packRow(new Value[] {Value.of(id)}));
    for (long id = 0; id < 1_100_000; id++) {
      RowChange probe = createProbe.apply(id);
      tree.putRow(probe, probe.getKey());
    }
    List<RowChange> probes = random.longs(5_000, 0, 1_100_000).mapToObj(createProbe).toList();
    List<RowChange> visited = new ArrayList<>();
    tree.visitRows(probes, visited::add);
    assertEquals(probes, visited);
    for (RowChange probe : probes) {
      assertArrayEquals(
          probe.getKey(), Page.copyRowOrKey(requireNonNull(probe.leaf).page, probe.entryIndex));
    }
  }

  @Test
  void refusesAnotherIntactPageAtTheSameAddress() {
    var file = new PageFile(disk, "pages/1", new BitSet(), 1, _ -> {});
    PageAddress older = file.allocatePage(100);
    file.writePage(older, new byte[100]);
    file.releasePage(older);
    file.finishCheckpoint(file.beginCheckpoint());
    PageAddress newer = file.allocatePage(100);
    assertEquals(older.firstBlock(), newer.firstBlock());
    file.writePage(newer, new byte[100]);
    assertEquals(100, file.readPage(newer).length);
    var failure = assertThrows(TermflowException.class, () -> file.readPage(older));
    assertEquals(SqlState.DATA_CORRUPTED, failure.getSqlState());
  }

  private static void changeRow(
      RowTree tree,
      RowCodec codec,
      NavigableSet<Value[]> expected,
      Value[] row,
      boolean isRemoval) {
    byte[] packed = codec.packRow(row);
    RowChange probe = tree.getOrder().createProbe(packed);
    tree.visitRows(List.of(probe, tree.getOrder().createProbe(new byte[0])), _ -> {});
    boolean hadRow = expected.remove(row);
    // This search can evict the leaf of the first.
    assertEquals(hadRow, tree.findRow(tree.getOrder().createProbe(codec.packKey(row))) != null);
    if (isRemoval) {
      assertEquals(hadRow, tree.removeRow(probe));
    } else {
      assertEquals(!hadRow, tree.putRow(probe, packed));
      expected.add(row);
    }
  }

  private static void assertRows(List<Value[]> expected, RowTree tree, RowCodec codec) {
    List<Value[]> actual = new ArrayList<>();
    for (List<byte[]> rows = tree.listRowsAfter(null, 5_000);
        !rows.isEmpty();
        rows = tree.listRowsAfter(rows.getLast(), 5_000)) {
      rows.forEach(row -> actual.add(codec.unpackRow(row)));
      assertEquals(
          Arrays.asList(actual.getLast()), codec.unpackRows(rows, 1).getRow(rows.size() - 1));
    }
    assertArrayEquals(expected.toArray(), actual.toArray());
    assertEquals(expected.size(), tree.getRowCount());
  }

  private static RowTree createTree(
      Relation.Table table,
      PageFile file,
      @Nullable PageAddress root,
      long rowCount,
      Budget memory) {
    var cache = new PageCache(memory, LogLimits.createDefault(8 * CACHE_BYTES));
    return new RowTree(
        new KeyOrder(KeyColumn.listColumns(table)),
        new NodeStore(cache, file, new ReentrantLock(), root),
        rowCount);
  }

  private Value[] createRow(int commonPrefixLength) {
    byte[] text = new byte[commonPrefixLength + random.nextInt(commonPrefixLength > 0 ? 12 : 6)];
    for (int index = commonPrefixLength; index < text.length; index++) {
      text[index] = (byte) (random.nextInt(4) - 1);
    }
    long number =
        switch (random.nextInt(8)) {
          case 0 -> EXTREME_LONGS[random.nextInt(EXTREME_LONGS.length)];
          case 1 -> random.nextLong() >> random.nextInt(64);
          default -> random.nextInt(-20_000, 20_000);
        };
    double[] doubles = {0.0, -0.0, Double.NaN, -1.5, 1e300, Double.NEGATIVE_INFINITY};
    return new Value[] {
      random.nextInt(50) == 0 ? Value.NULL : Value.of(text),
      random.nextInt(50) == 0 ? Value.NULL : Value.of(number),
      Value.of(Double.doubleToRawLongBits(doubles[random.nextInt(doubles.length)])),
      Value.of(new byte[random.nextInt(random.nextInt(300) == 0 ? 30_000 : 200)])
    };
  }

  private static Comparator<Value[]> createComparator(List<Integer> key) {
    Comparator<Value[]> order = (_, _) -> 0;
    for (int column : key) {
      order =
          order.thenComparing(
              row -> row[column],
              (left, right) ->
                  left.isNull() || right.isNull()
                      ? Boolean.compare(right.isNull(), left.isNull())
                      : ValueOrder.of(TYPES.get(column)).compareValues(left, right));
    }
    return order;
  }
}
