package io.termflow.dataflow.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.value.Numerics;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BytesPoolTest {
  @Test
  void copiesLongValuesOnceAlthoughTheirCodesCollide() {
    BytesPool pool = new BytesPool(PageSpace.createResidentSpace());
    // There are more values than slots in the cache of codes.
    int valueCount = 1025;
    long[] ids = new long[2 * valueCount];
    int[] expectedCodes = new int[ids.length];
    for (int row = 0; row < ids.length; row++) {
      expectedCodes[row] = row % valueCount;
      int length = 1000 + expectedCodes[row];
      ids[row] = pool.findId(new byte[length], 0, length, true);
    }
    assertArrayEquals(expectedCodes, pool.createVector(ids, null, ids.length).codes());
  }

  @Test
  void idsAreEqualExactlyForEqualValuesOfEveryLength() {
    Random random = new Random(1);
    BytesPool pool = new BytesPool(PageSpace.createResidentSpace());
    Map<Long, Value> valuesById = new HashMap<>();
    for (int batch = 0; batch < 50; batch++) {
      int count = 1 + random.nextInt(2000);
      BytesVectorBuilder builder = new BytesVectorBuilder(count);
      for (int row = 0; row < count; row++) {
        byte[] value =
            random.nextBoolean()
                ? new byte[random.nextInt(27)]
                : Numerics.encode(
                    BigDecimal.valueOf(
                        random.nextLong() >> random.nextInt(64), random.nextInt(-25, 35)));
        for (int change = 0; value.length > 0 && change < batch % 3; change++) {
          value[random.nextInt(value.length)] = (byte) (random.nextInt(3) - 1);
        }
        builder.appendBytes(value);
      }
      BytesVector vector = builder.build();
      long[] ids = new long[count];
      pool.findIds(vector, count, true, ids);
      BytesVector copy = pool.createVector(ids, null, count);
      for (int row = 0; row < count; row++) {
        Value expected = vector.getValue(row);
        assertEquals(expected, copy.getValue(row));
        long otherId = ids[row / 2];
        assertEquals(
            otherId == ids[row],
            pool.hasValue(otherId, expected.getBytes(), 0, expected.getBytes().length));
        assertEquals(expected, valuesById.computeIfAbsent(ids[row], _ -> expected));
        assertEquals(
            ids[row], pool.findId(expected.getBytes(), 0, expected.getBytes().length, false));
      }
    }
  }

  @Test
  void keepsValuesAndBoundsMemoryWhileFewOfEachPageSurvive() {
    Random random = new Random(1);
    BytesPool pool = new BytesPool(PageSpace.createResidentSpace());
    Map<Long, byte[]> retained = new HashMap<>();
    long retainedBytes = 0;
    for (int epoch = 0; epoch < 200; epoch++) {
      for (int count = 0; count < 500; count++) {
        byte[] value = new byte[random.nextInt(1 << random.nextInt(12))];
        random.nextBytes(value);
        long id = pool.findId(value, 0, value.length, true);
        if (random.nextInt(20) == 0 && retained.putIfAbsent(id, value) == null) {
          pool.retainId(id);
          retainedBytes += value.length;
        }
      }
      for (boolean isFinished = false; !isFinished; ) {
        isFinished = pool.collectGarbage();
      }
      retained.forEach(
          (id, value) -> {
            assertArrayEquals(
                value, Arrays.copyOfRange(pool.getData(id), pool.getStart(id), pool.getEnd(id)));
            assertEquals(id, pool.findId(value, 0, value.length, false));
          });
    }
    assertTrue(
        pool.space.getPageBytes() < 4 * retainedBytes,
        pool.space.getPageBytes() + " bytes for values of " + retainedBytes);
  }
}
