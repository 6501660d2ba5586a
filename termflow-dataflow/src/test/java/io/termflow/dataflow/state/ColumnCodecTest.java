package io.termflow.dataflow.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.LongVector;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ColumnCodecTest {
  @Test
  void preservesValuesOfEveryWidthAndStride() {
    Random random = new Random(1);
    for (int trial = 0; trial < 5_000; trial++) {
      int shift = random.nextInt(64);
      long origin = random.nextLong();
      long stride = random.nextBoolean() ? 1 : random.nextLong() >>> random.nextInt(64);
      long[] values =
          random
              .longs(random.nextInt(200))
              .map(value -> origin + (value >>> shift) * stride)
              .toArray();
      ByteWriter output = new ByteWriter(16);
      ColumnCodec.writeColumn(output, new LongVector(values, null), values.length);
      ByteReader input = new ByteReader(output.toByteArray());
      assertArrayEquals(
          values,
          ((LongVector) ColumnCodec.readColumn(input, values.length, new long[values.length]))
              .values(),
          "trial " + trial);
      assertEquals(0, input.getRemaining());
    }
  }

  @Test
  void storesWindowStartsInAboutOneBitEach() {
    long[] values =
        new Random(1)
            .longs(4096, 0, 2)
            .map(minute -> 1_800_000_000_000_000L + minute * 60_000_000)
            .toArray();
    ByteWriter output = new ByteWriter(16);
    ColumnCodec.writeColumn(output, new LongVector(values, null), values.length);
    assertTrue(output.getLength() < 700, output.getLength() + " bytes");
  }
}
