package io.termflow.dataflow.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.SortKey;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PairingHeapTest {
  @Test
  void largeInterleavedQueuesYieldTheirRowsInOrder() {
    int rowCount = 700_000;
    List<DataType> types = List.of(DataType.BIGINT);
    RowStore store =
        new RowStore(types, PairingHeap.WORD_COUNT, new BytesPool(PageSpace.createResidentSpace()));
    store.reserveRows(rowCount);
    PairingHeap heap =
        new PairingHeap(
            store, 1, new RowComparator(types, 0, List.of(new SortKey(0, false, false))));
    Random random = new Random(1);
    int[] roots = {-1, -1};
    for (int row = 0; row < rowCount; row++) {
      store.setLong(row, 0, random.nextInt());
      roots[row % 2] = heap.insertRow(roots[row % 2], row);
    }
    for (int row = 0; row < rowCount; row += 3) {
      roots[row % 2] = heap.removeRow(roots[row % 2], row);
    }
    for (int queue = 0; queue < 2; queue++) {
      LongStream.Builder actual = LongStream.builder();
      for (int root = roots[queue]; root >= 0; root = heap.removeRow(root, root)) {
        actual.add(store.getWord(root, 0));
      }
      assertArrayEquals(
          IntStream.iterate(queue, row -> row < rowCount, row -> row + 2)
              .filter(row -> row % 3 != 0)
              .mapToLong(row -> store.getWord(row, 0))
              .sorted()
              .toArray(),
          actual.build().toArray());
    }
  }
}
