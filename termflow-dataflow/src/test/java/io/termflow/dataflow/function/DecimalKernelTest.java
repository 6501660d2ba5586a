package io.termflow.dataflow.function;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.value.CompactDecimal;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueOrder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DecimalKernelTest {
  private static final int CASE_COUNT = 100_000;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(chars = {'+', '-', '*', '/'})
  void compactArithmeticEqualsBigDecimal(char operator) {
    int compactCount = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      BigDecimal left = createDecimal();
      BigDecimal right = createDecimal();
      CompactDecimal result = new CompactDecimal();
      CompactDecimal operand = new CompactDecimal();
      if (!tryLoad(left, result)
          || !tryLoad(right, operand)
          || !DecimalKernel.tryComputeCompact(operator, result, operand)) {
        continue;
      }
      compactCount++;
      ByteWriter output = new ByteWriter(0);
      result.encodeValue(output);
      byte[] actual = output.toByteArray();
      BigDecimal expected = DecimalKernel.computeDecimal(operator, left, right);
      assertEquals(
          expected, Numerics.decode(actual, 0, actual.length), () -> left + " " + operator + right);
      // This many zeros exceed 128 bits, so the other encoder writes the digits.
      byte[] padded = Numerics.encode(expected.setScale(expected.scale() + 40));
      assertEquals(
          0, ValueOrder.NUMERIC.compareBytes(actual, 0, actual.length, padded, 0, padded.length));
    }
    assertTrue(compactCount > CASE_COUNT / 10, compactCount + " cases were compact");
  }

  private boolean tryLoad(BigDecimal value, CompactDecimal target) {
    if (value.unscaledValue().bitLength() < Long.SIZE && random.nextBoolean()) {
      target.setValue(value.unscaledValue().longValue(), value.scale());
      return true;
    }
    byte[] encoded = Numerics.encode(value);
    assertEquals(value, Numerics.decode(encoded, 0, encoded.length));
    return target.tryDecode(encoded, 0, encoded.length);
  }

  private BigDecimal createDecimal() {
    BigInteger magnitude =
        switch (random.nextInt(4)) {
          case 0 -> BigInteger.TEN.pow(random.nextInt(40));
          case 1 -> BigInteger.TWO.pow(random.nextInt(130));
          default -> new BigInteger(random.nextInt(130), random);
        };
    BigInteger unscaled = magnitude.add(BigInteger.valueOf(random.nextLong(-1, 2)));
    return new BigDecimal(
        random.nextBoolean() ? unscaled : unscaled.negate(),
        random.nextInt(1 << random.nextInt(6)));
  }
}
