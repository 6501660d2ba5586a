package io.termflow.core.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VectorGathererTest {
  private static final int MAX_PART_COUNT = 4;
  private static final int MAX_PART_ROW_COUNT = 700;

  private final VectorGatherer gatherer = new VectorGatherer(MAX_PART_COUNT * MAX_PART_ROW_COUNT);

  @Test
  void resultHasTheSelectedValuesOfAllParts() {
    for (int seed = 0; seed < 4000; seed++) {
      Random random = new Random(seed * 7919L);
      int kind = random.nextInt(4);
      boolean areWhole = random.nextBoolean();
      int bitCount = random.nextInt(Long.SIZE + 1);
      List<VectorGatherer.Part> parts = new ArrayList<>();
      VectorBuilder builder = kind == 0 ? new LongVectorBuilder(1) : new BytesVectorBuilder(1);
      for (int index = random.nextInt(MAX_PART_COUNT); index >= 0; index--) {
        int rowCount = 1 + random.nextInt(random.nextBoolean() ? 12 : MAX_PART_ROW_COUNT);
        Vector vector =
            switch (kind == 3 ? 1 + random.nextInt(2) : kind) {
              case 0 -> createLongs(rowCount, bitCount, random);
              case 1 -> createTexts(rowCount, random);
              default -> createNumberedTexts(rowCount, random);
            };
        parts.add(selectPart(vector, rowCount, areWhole, builder, random));
      }
      int rowCount = builder.getRowCount();
      Vector expected = builder.build();
      byte[] encoded = gatherParts(parts);
      Vector actual = BatchCodec.readVector(new ByteReader(encoded), rowCount);
      for (int row = 0; row < rowCount; row++) {
        assertEquals(expected.getValue(row), actual.getValue(row), "seed " + seed);
      }
      if (kind == 0) {
        assertArrayEquals(encodeVector(expected, rowCount), encoded, "seed " + seed);
      }
    }
  }

  @Test
  void resultOmitsTheEntriesOfOtherRows() {
    BytesVectorBuilder builder = new BytesVectorBuilder(3);
    builder.appendBytes(new byte[10_000]);
    builder.appendNull();
    builder.appendBytes(new byte[1]);
    EncodedVector vector = new EncodedVector(encodeVector(builder.build(), 3), 3);
    for (int row = 1; row < 3; row++) {
      byte[] encoded = gatherParts(List.of(new VectorGatherer.Part(vector, new int[] {row}, 1)));
      assertTrue(encoded.length < 16, "row " + row + " takes " + encoded.length + " bytes");
    }
  }

  /** Selects rows of the vector, or of a slice of a copy of it, and appends their values. */
  private static VectorGatherer.Part selectPart(
      Vector vector, int rowCount, boolean isWhole, VectorBuilder expected, Random random) {
    EncodedVector encoded = new EncodedVector(encodeVector(vector, rowCount), rowCount);
    boolean isCopy = random.nextBoolean();
    int[] sourceRows =
        (isCopy ? random.ints(rowCount, 0, rowCount) : IntStream.range(0, rowCount)).toArray();
    int startRow = isCopy ? random.nextInt(rowCount) : 0;
    int sliceRowCount = isCopy ? 1 + random.nextInt(rowCount - startRow) : rowCount;
    int[] rows =
        IntStream.range(0, sliceRowCount)
            .filter(row -> isWhole || row == sliceRowCount / 2 || random.nextBoolean())
            .toArray();
    for (int row : rows) {
      expected.appendValue(vector.getValue(sourceRows[startRow + row]));
    }
    return new VectorGatherer.Part(
        isCopy ? encoded.copyRows(sourceRows).sliceRows(startRow, sliceRowCount) : encoded,
        rows,
        rows.length);
  }

  private static LongVector createLongs(int rowCount, int usualBitCount, Random random) {
    int bitCount = random.nextInt(4) == 0 ? random.nextInt(Long.SIZE + 1) : usualBitCount;
    long base = random.nextInt(4) == 0 ? random.nextLong() : random.nextInt(-9, 9);
    boolean hasNulls = random.nextInt(4) == 0;
    LongVectorBuilder builder = new LongVectorBuilder(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (hasNulls && random.nextInt(3) == 0) {
        builder.appendNull();
      } else {
        builder.appendLong(base + (bitCount == 0 ? 0 : random.nextLong() >>> -bitCount));
      }
    }
    return builder.build();
  }

  private static Vector createTexts(int rowCount, Random random) {
    int distinctCount = 1 << random.nextInt(14);
    int nullPercent = random.nextBoolean() ? 0 : random.nextInt(120);
    BytesVectorBuilder builder = new BytesVectorBuilder(rowCount);
    for (int row = 0; row < rowCount; row++) {
      int number = random.nextInt(distinctCount);
      if (random.nextInt(100) < nullPercent) {
        builder.appendNull();
      } else {
        builder.appendValue(Value.of(Integer.toString(number, 36).repeat(number % 11)));
      }
    }
    return builder.build();
  }

  private static Vector createNumberedTexts(int rowCount, Random random) {
    byte[] prefix = (random.nextInt(8) == 0 ? "B-" : "A-").getBytes(StandardCharsets.UTF_8);
    boolean[] nulls = random.nextBoolean() ? null : new boolean[rowCount];
    for (int row = 0; nulls != null && row < rowCount; row++) {
      nulls[row] = random.nextInt(3) == 0;
    }
    int base = random.nextInt(1000);
    int[] numbers = random.ints(rowCount, base, base + (1 << random.nextInt(27))).toArray();
    return new NumberedText(prefix, 0, prefix.length, 8).createVector(numbers, rowCount, nulls);
  }

  private byte[] gatherParts(List<VectorGatherer.Part> parts) {
    ByteWriter output = new ByteWriter(1);
    gatherer.writeVector(output, parts);
    return output.toByteArray();
  }

  private static byte[] encodeVector(Vector vector, int rowCount) {
    ByteWriter output = new ByteWriter(1);
    BatchCodec.writeVector(output, vector, rowCount);
    return output.toByteArray();
  }
}
