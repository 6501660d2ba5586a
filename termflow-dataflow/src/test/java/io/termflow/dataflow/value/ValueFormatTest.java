package io.termflow.dataflow.value;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ValueFormatTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void numericEncodingRoundTripsAndSortsAsBytes() {
    BigDecimal previous = BigDecimal.ZERO;
    for (int round = 0; round < 50_000; round++) {
      BigInteger unscaled =
          new BigInteger(random.nextInt(120), Random.from(random))
              .multiply(BigInteger.valueOf(random.nextInt(-1, 2) * 10L));
      BigDecimal value =
          new BigDecimal(unscaled.add(BigInteger.valueOf(random.nextInt(2))), random.nextInt(25));
      byte[] encoded = Numerics.encode(value);
      assertEquals(value, Numerics.decode(encoded, 0, encoded.length));
      if (value.compareTo(previous) != 0) {
        assertEquals(
            value.compareTo(previous),
            Integer.signum(Arrays.compareUnsigned(encoded, Numerics.encode(previous))));
      }
      long[] halves = new long[2];
      Numerics.decodeUnscaled(encoded, 0, encoded.length, value.scale(), halves);
      ByteWriter output = new ByteWriter(1);
      Numerics.encode(halves[0], halves[1], value.scale(), output);
      assertArrayEquals(encoded, output.toByteArray());
      previous = value;
    }
  }

  @Test
  void doublesAreCorrectlyRoundedAndRoundTrip() {
    ValueFormat format = ValueFormat.create(DataType.DOUBLE, ZoneOffset.UTC);
    for (int round = 0; round < 10_000; round++) {
      String text =
          BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(20))
              .toPlainString();
      assertEquals(
          Double.doubleToLongBits(Double.parseDouble(text)),
          parseText(DataType.DOUBLE, text).getLong(),
          text);
      Value value = Value.of(Double.doubleToLongBits(Double.longBitsToDouble(random.nextLong())));
      assertEquals(value, parseText(DataType.DOUBLE, format.formatValue(value)));
    }
  }

  @Test
  void daysMatchTheCalendar() {
    for (long day = DateTimes.MIN_DAY; day <= DateTimes.MAX_DAY; day += random.nextInt(1, 2000)) {
      LocalDate date = LocalDate.ofEpochDay(day);
      assertEquals(
          day, DateTimes.toDay(date.getYear(), date.getMonthValue(), date.getDayOfMonth()));
    }
    assertEquals(DateTimes.MAX_DAY, DateTimes.toDay(99_999, 12, 31));
  }

  @Test
  void refusesAmbiguousAndInvalidInput() {
    assertEquals(SqlState.INVALID_DATETIME_FORMAT, findError(DataType.DATE, "01/02/2020"));
    assertEquals(SqlState.INVALID_DATETIME_FORMAT, findError(DataType.DATE, "01/02/03"));
    assertEquals(SqlState.FEATURE_NOT_SUPPORTED, findError(DataType.TIMESTAMPTZ, "now"));
    assertEquals(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, findError(DataType.NUMERIC, "1e999999999"));
    assertEquals(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, findError(DataType.BIGINT, "18446744073709551617"));
    assertEquals(SqlState.INVALID_TEXT_REPRESENTATION, findError(DataType.DOUBLE, "1d"));
    assertEquals(
        SqlState.STRING_DATA_RIGHT_TRUNCATION,
        findError(new DataType(TypeKind.VARCHAR, 2, -1), "abc"));
    for (String hex : List.of("00", "c080", "e08080", "eda080", "f4908080", "e282", "80")) {
      ValueFormat format = ValueFormat.create(DataType.TEXT, ZoneOffset.UTC);
      assertEquals(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          assertThrows(
                  TermflowException.class,
                  () -> format.parseValue(HexFormat.of().parseHex(hex), false))
              .getSqlState(),
          hex);
    }
  }

  /** Mutated input either parses to a value that prints and parses again, or is refused cleanly. */
  @Test
  void mutatedInputNeverCausesAnInternalError() {
    Map<DataType, String> seeds =
        Map.of(
            DataType.INTEGER,
            "-12345",
            DataType.REAL,
            "1.5e-3",
            DataType.NUMERIC,
            "-12345.678",
            DataType.ofNumeric(9, 2),
            "12345.67",
            DataType.DATE,
            "Jan 8, 1999",
            DataType.TIMESTAMPTZ,
            "2021-03-04 05:06:07.891+05:30",
            DataType.INTERVAL,
            "1-2 3 days -04:05:06.7",
            DataType.UUID,
            "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
            DataType.JSONB,
            "{\"a\":[1.5,null]}");
    seeds.forEach(
        (type, seed) -> {
          SplittableRandom mutations = new SplittableRandom(seed.hashCode());
          ValueFormat format = ValueFormat.create(type, ZoneOffset.UTC);
          VectorBuilder builder = VectorBuilder.create(type, 1);
          builder.appendValue(parseText(type, seed));
          ByteWriter binary = new ByteWriter(1);
          format.formatBinary(builder.build(), 0, binary);
          for (int round = 0; round < 10_000; round++) {
            boolean isBinary = round % 4 == 0;
            byte[] input = isBinary ? binary.toByteArray() : Utf8.encode(seed);
            for (int count = mutations.nextInt(1, 4); count > 0; count--) {
              input[mutations.nextInt(input.length)] =
                  (byte)
                      (isBinary
                          ? mutations.nextInt()
                          : "0123456789-+:. eTZ/\"[".charAt(mutations.nextInt(21)));
            }
            Value value;
            try {
              value =
                  format.parseValue(
                      Arrays.copyOf(
                          input, Math.min(input.length, mutations.nextInt(3 * input.length))),
                      isBinary);
            } catch (TermflowException e) {
              assertNotEquals(SqlState.INTERNAL_ERROR, e.getSqlState());
              continue;
            }
            String text = format.formatValue(value);
            assertEquals(text, format.formatValue(parseText(type, text)));
          }
        });
  }

  private static Value parseText(DataType type, String text) {
    return ValueFormat.create(type, ZoneOffset.UTC).parseValue(Utf8.encode(text), false);
  }

  private static SqlState findError(DataType type, String text) {
    return assertThrows(TermflowException.class, () -> parseText(type, text)).getSqlState();
  }
}
