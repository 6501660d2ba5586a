package io.termflow.frontend.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.memory.MemoryPool;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory of a read of a table with a primary key depends only on its current rows. */
class ConsolidationTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.TEXT);

  @ParameterizedTest
  @CsvSource({"1, 20000, 10000", "500, 20000, 10000", "20000, 8, 3000000"})
  void earlierVersionsTakeNoMemory(int rowCount, int valueBytes, int versionCount) {
    int step = Math.clamp(500_000 / valueBytes, 1, 2_000);
    Iterator<Batch> changes =
        IntStream.iterate(0, first -> first < versionCount, first -> first + step)
            .mapToObj(first -> createChanges(first, first + step, rowCount, valueBytes))
            .iterator();
    var runner =
        new QueryRunner(
            new TaskPrograms(),
            new MemoryPool(64 << 20).createReservation(),
            new Cancellation(),
            0);
    BatchSource result =
        runner.consolidateChanges(
            () -> changes.hasNext() ? changes.next() : null,
            TYPES,
            new ScanSpec(List.of(0, 1), null, List.of(), -1, "Z"));

    Set<List<Value>> expected = new HashSet<>();
    for (int version = versionCount - rowCount; version < versionCount; version++) {
      expected.add(createRow(version, rowCount, valueBytes));
    }
    for (Batch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
      for (int row = 0; row < batch.rowCount(); row++) {
        assertEquals(1, batch.getWeight(row));
        assertTrue(expected.remove(batch.getRow(row)));
      }
    }
    assertEquals(0, expected.size());
  }

  private static Batch createChanges(int first, int end, int rowCount, int valueBytes) {
    List<List<Value>> rows = new ArrayList<>();
    LongStream.Builder weights = LongStream.builder();
    for (int version = first; version < end; version++) {
      if (version >= rowCount) {
        rows.add(createRow(version - rowCount, rowCount, valueBytes));
        weights.add(-1);
      }
      rows.add(createRow(version, rowCount, valueBytes));
      weights.add(1);
    }
    return new Batch(rows.size(), Batch.fromRows(TYPES, rows).columns(), weights.build().toArray());
  }

  private static List<Value> createRow(int version, int rowCount, int valueBytes) {
    return List.of(Value.of(version % rowCount), Value.of(version + "x".repeat(valueBytes)));
  }
}
