package io.termflow.core.codec;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Hashing;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Text that is collected and encoded as numbers must have the values of any other text. */
final class NumberedTextTest {
  private static final List<String> PREFIXES =
      List.of("", "A", "ORD-", "é-", "v1.", "7", "Invoice-", "a rather long prefix of a key/");

  @Test
  void preservesValuesThroughBuildersAndEncodings() {
    int numberedCount = 0;
    for (int seed = 0; seed < 1000; seed++) {
      Random random = new Random(seed);
      List<Value> values = createValues(random);
      BytesVector vector = buildVector(values, random);
      numberedCount += vector.dictionary().getFormat() == null ? 0 : 1;
      checkEncodings(values, vector, random);

      List<Value> otherValues = random.nextBoolean() ? values : createValues(random);
      int startRow = random.nextInt(values.size() + 1);
      BytesVectorBuilder builder = new BytesVectorBuilder(random.nextInt(50));
      builder.appendRange(vector, startRow, values.size());
      builder.appendNull();
      builder.appendRange(buildVector(otherValues, random), 0, otherValues.size());
      checkEncodings(
          Stream.of(values.subList(startRow, values.size()), List.of(Value.NULL), otherValues)
              .flatMap(List::stream)
              .toList(),
          builder.build(),
          random);
    }
    assertTrue(numberedCount > 100, numberedCount + " vectors had numbers");
  }

  @Test
  void encodesKeysInTheBytesOfTheirNumbers() {
    Random random = new Random(1);
    List<Value> values =
        random.ints(4000, 100_000, 900_000).mapToObj(number -> Value.of("ORD-" + number)).toList();
    BytesVector vector = buildVector(values, random);
    assertNotNull(vector.dictionary().getFormat());
    ByteWriter output = new ByteWriter(16);
    BatchCodec.writeCompactVector(output, vector, values.size());
    assertTrue(output.getLength() < 3 * values.size() + 32, output.getLength() + " bytes");
  }

  private static List<Value> createValues(Random random) {
    String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
    int digitCount = 1 + random.nextInt(10);
    long limit = (long) Math.pow(10, digitCount);
    long range = 1 + random.nextLong(Math.min(limit, random.nextBoolean() ? 300 : limit));
    long minimum = random.nextLong(limit - range + 1);
    int nullPercent = List.of(0, 0, 20, 100).get(random.nextInt(4));
    int otherPerMille = List.of(0, 0, 1, 300).get(random.nextInt(4));
    List<Value> values = new ArrayList<>();
    for (int count = random.nextInt(1200); count > 0; count--) {
      String text =
          prefix
              + String.format(
                  Locale.ROOT, "%0" + digitCount + "d", minimum + random.nextLong(range));
      if (random.nextInt(1000) < otherPerMille) {
        text =
            List.of("", text + "1", text + "\0", "B" + text.substring(1), text.replace('1', ':'))
                .get(random.nextInt(5));
      }
      values.add(random.nextInt(100) < nullPercent ? Value.NULL : Value.of(text));
    }
    return values;
  }

  /** Alternates between single values and runs, as COPY does. */
  private static BytesVector buildVector(List<Value> values, Random random) {
    BytesVectorBuilder builder = new BytesVectorBuilder(random.nextInt(2000));
    for (int start = 0; start < values.size(); ) {
      builder.appendValue(values.get(start++));
      int count = Math.min(values.size() - start, random.nextInt(200));
      ByteWriter source = new ByteWriter(16);
      int[] starts = new int[count];
      int[] ends = new int[count];
      int nullCount = 0;
      for (int index = 0; index < count; index++) {
        Value value = values.get(start++);
        starts[index] = value.isNull() ? -1 : source.getLength();
        if (value.isNull()) {
          nullCount++;
        } else {
          source.writeRaw(value.getBytes(), 0, value.getBytes().length);
        }
        ends[index] = source.getLength();
      }
      assertEquals(nullCount, builder.appendValues(source.toByteArray(), starts, ends, count));
    }
    return builder.build();
  }

  private static void checkEncodings(List<Value> values, BytesVector vector, Random random) {
    int count = values.size();
    assertEquals(values, readValues(vector, count));
    long[] hashes = vector.hashValues(count);
    for (int row = 0; row < count; row++) {
      if (!vector.isNull(row)) {
        byte[] value = values.get(row).getBytes();
        assertEquals(Hashing.hashBytes(value, 0, value.length), hashes[row]);
      }
    }
    ByteWriter output = new ByteWriter(16);
    BatchCodec.writeCompactVector(output, vector, count);
    byte[] bytes = output.toByteArray();
    assertEquals(values, readValues(BatchCodec.readVector(new ByteReader(bytes), count), count));

    EncodedVector encoded = new EncodedVector(bytes, count);
    long[] scratch = new long[count];
    int startRow = random.nextBoolean() ? 0 : random.nextInt(count + 1);
    assertEquals(
        values.subList(startRow, count),
        readValues(encoded.readRows(startRow, count - startRow, scratch), count - startRow));
    int[] rows = IntStream.range(0, count).filter(_ -> random.nextInt(3) == 0).toArray();
    List<Value> selected = IntStream.of(rows).mapToObj(values::get).toList();
    assertEquals(selected, readValues(encoded.gatherRows(rows, rows.length, scratch), rows.length));
    assertEquals(
        selected,
        readValues(encoded.copyRows(rows).readRows(0, rows.length, scratch), rows.length));
  }

  private static List<Value> readValues(Vector vector, int count) {
    return IntStream.range(0, count).mapToObj(vector::getValue).toList();
  }
}
