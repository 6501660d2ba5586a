package io.termflow.dataflow.function;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the divisions by a reciprocal with the JDK's, over all magnitudes. */
final class LongKernelsTest {
  @Test
  void divisionsMatchExactArithmetic() {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 50_000; iteration++) {
      long divisor = 1 + random.nextLong(1L << random.nextInt(40));
      long center = random.nextBoolean() ? 0 : random.nextLong() >> random.nextInt(6, 40);
      long spread = 1L << random.nextInt(36);
      long[] values = new long[4];
      Arrays.setAll(
          values,
          _ ->
              (center + random.nextLong(spread)) / divisor * divisor
                  + random.nextInt(-1, 2)
                  + (random.nextBoolean() ? 0 : divisor / 2));
      long origin = -(1L << 60) + random.nextLong(divisor);
      assertArrayEquals(
          Arrays.stream(values)
              .map(value -> value - Math.floorMod(value - origin, divisor))
              .toArray(),
          LongKernels.floorToStride(values, origin, divisor, values.length));
      assertArrayEquals(
          Arrays.stream(values).map(value -> value / divisor).toArray(),
          LongKernels.divideTruncating(values, divisor, values.length));
      assertArrayEquals(
          Arrays.stream(values)
              .map(value -> (value + Long.signum(value) * (divisor / 2)) / divisor)
              .toArray(),
          LongKernels.divideRounding(values, divisor, values.length));
    }
  }
}
