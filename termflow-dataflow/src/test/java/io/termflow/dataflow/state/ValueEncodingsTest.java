package io.termflow.dataflow.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.PageSpace;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Numbered text and decimal doubles in ids, checkpoint columns and segments. */
class ValueEncodingsTest {
  private static final List<String> PREFIXES =
      List.of(
          "",
          "A",
          "order-",
          "9",
          "x/:",
          "é",
          "exactly-sixteen-",
          "a-prefix-of-more-than-twenty-bytes-");
  private static final double[] SPECIAL_DOUBLES = {
    0.0, -0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.MIN_VALUE, 1e15, 1e-11, Math.PI
  };

  private final Random random = new Random(1);

  @Test
  void idsOfTextAreEqualExactlyForEqualValues() {
    BytesPool pool = new BytesPool(PageSpace.createResidentSpace());
    Map<Long, Value> valuesById = new HashMap<>();
    for (int trial = 0; trial < 2000; trial++) {
      Batch batch = createColumn(DataType.TEXT, createTexts());
      int count = batch.rowCount();
      Vector vector = batch.getColumn(0);
      long[] ids = new long[count];
      pool.findIds((BytesVector) vector, count, true, ids);
      assertEquals(
          listValues(vector, count),
          listValues(pool.createVector(ids, vector.nulls(), count), count));
      for (int row = 0; row < count; row++) {
        Value value = vector.getValue(row);
        assertEquals(value, valuesById.computeIfAbsent(ids[row], _ -> value));
        if (!value.isNull()) {
          byte[] bytes = value.getBytes();
          assertEquals(ids[row], pool.findId(bytes, 0, bytes.length, false));
          assertEquals(ids[row] == ids[0], pool.hasValue(ids[0], bytes, 0, bytes.length));
        }
      }
    }
  }

  @Test
  void columnsAndSegmentsPreserveValues() {
    for (int trial = 0; trial < 4000; trial++) {
      boolean isText = trial % 2 == 0;
      List<Batch> batches =
          Stream.generate(
                  () ->
                      isText
                          ? createColumn(DataType.TEXT, createTexts())
                          : createColumn(DataType.DOUBLE, createDoubles()))
              .limit(3)
              .toList();
      SegmentRuns runs = new SegmentRuns();
      for (Batch batch : batches) {
        int count = batch.rowCount();
        ByteReader input = new ByteReader(encodeColumn(batch));
        assertEquals(
            listValues(batch.getColumn(0), count),
            listValues(ColumnCodec.readColumn(input, count, new long[count]), count));
        assertEquals(0, input.getRemaining());
        runs.addRun(new Segment(SegmentWriter.encodeRows(batch), 0), 0, count);
      }
      assertEquals(
          listValues(Batch.concatenate(batches).getColumn(0), runs.getRowCount()),
          listValues(runs.readColumn(0), runs.getRowCount()));
    }
  }

  @Test
  void codesAndCoordinatesTakeUnderThreeBytesEach() {
    for (Batch batch :
        List.of(
            createColumn(
                DataType.TEXT, () -> Value.of("SKU-" + (100_000 + random.nextInt(500_000))), 1000),
            createColumn(
                DataType.DOUBLE,
                () -> createDouble((48_000_000 + random.nextInt(2_000_000)) / 1e6),
                1000))) {
      assertTrue(encodeColumn(batch).length < 3000);
      assertTrue(SegmentWriter.encodeRows(batch).length < 3000);
    }
  }

  private Supplier<Value> createTexts() {
    String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
    int digitCount = 1 + random.nextInt(12);
    long bound = (long) Math.pow(10, 1 + random.nextInt(digitCount));
    boolean hasOutliers = random.nextInt(3) == 0;
    return () -> {
      String text =
          prefix + String.format(Locale.ROOT, "%0" + digitCount + "d", random.nextLong(bound));
      int cut = random.nextInt(text.length());
      return Value.of(
          hasOutliers && random.nextInt(20) == 0
              ? text.substring(0, cut)
                  + List.of("", "/", ":", "7").get(random.nextInt(4))
                  + text.substring(cut + 1)
              : text);
    };
  }

  private Supplier<Value> createDoubles() {
    int maxScale = random.nextInt(12);
    boolean hasOutliers = random.nextInt(3) == 0;
    return () ->
        createDouble(
            hasOutliers && random.nextInt(50) == 0
                ? SPECIAL_DOUBLES[random.nextInt(SPECIAL_DOUBLES.length)]
                : random.nextInt(-999, 1000) / Math.pow(10, random.nextInt(maxScale + 1)));
  }

  private static Value createDouble(double value) {
    return Value.of(Double.doubleToRawLongBits(value));
  }

  /** Some columns have NULLs, and some repeat the entries of a small dictionary. */
  private Batch createColumn(DataType type, Supplier<Value> values) {
    int nullPercent = List.of(0, 0, 20, 100).get(random.nextInt(4));
    Batch rows =
        createColumn(
            type,
            () -> random.nextInt(100) < nullPercent ? Value.NULL : values.get(),
            1 + random.nextInt(1 << random.nextInt(8)));
    return random.nextBoolean()
        ? rows
        : rows.gather(random.ints(100, 0, rows.rowCount()).toArray(), 100);
  }

  private static Batch createColumn(DataType type, Supplier<Value> values, int rowCount) {
    return Batch.fromRows(
        List.of(type), Stream.generate(values).limit(rowCount).map(List::of).toList());
  }

  private static byte[] encodeColumn(Batch batch) {
    ByteWriter output = new ByteWriter(16);
    ColumnCodec.writeColumn(output, batch.getColumn(0), batch.rowCount());
    return output.toByteArray();
  }

  private static List<Value> listValues(Vector vector, int count) {
    return IntStream.range(0, count).mapToObj(vector::getValue).toList();
  }
}
