package io.termflow.core.codec;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.TEXT);

  private static List<List<Value>> createRows(Random random) {
    long base = random.nextLong();
    int shift = random.nextInt(64);
    int nullPercent = random.nextInt(3) * 50;
    return Stream.generate(
            () ->
                List.of(
                    random.nextInt(100) < nullPercent
                        ? Value.NULL
                        : Value.of(base + (random.nextLong() >> shift)),
                    random.nextInt(100) < nullPercent
                        ? Value.NULL
                        : Value.of("é".repeat(random.nextInt(3)) + (random.nextLong() >>> shift))))
        .limit(random.nextInt(300))
        .toList();
  }

  private static List<List<Value>> getRows(Batch batch) {
    return IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow).toList();
  }

  @Test
  void preservesConcatenatedAndSlicedRows() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      List<List<Value>> first = createRows(random);
      List<List<Value>> second = createRows(random);
      List<List<Value>> rows = Stream.concat(first.stream(), second.stream()).toList();
      int startRow = random.nextInt(rows.size() + 1);
      Batch batch =
          Batch.concatenate(List.of(Batch.fromRows(TYPES, first), Batch.fromRows(TYPES, second)))
              .slice(startRow, rows.size());
      Batch decoded = RecordCodec.decode(Batch.class, RecordCodec.encode(Batch.class, batch));
      assertEquals(rows.subList(startRow, rows.size()), getRows(decoded), "seed " + seed);
    }
  }

  @Test
  void reportsTruncatedInput() {
    byte[] bytes =
        RecordCodec.encode(Batch.class, Batch.fromRows(TYPES, createRows(new Random(1))));
    TermflowException failure =
        assertThrows(
            TermflowException.class,
            () -> RecordCodec.decode(Batch.class, Arrays.copyOf(bytes, bytes.length / 2)));
    assertEquals(SqlState.DATA_CORRUPTED, failure.getSqlState());
  }
}
