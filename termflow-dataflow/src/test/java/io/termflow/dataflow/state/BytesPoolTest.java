package io.termflow.dataflow.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.dataflow.paging.PageSpace;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BytesPoolTest {
  @Test
  void copiesLongValuesOnceAlthoughTheirCodesCollide() {
    BytesPool pool = new BytesPool(PageSpace.createResidentSpace());
    for (int id = 0; id <= 1024; id++) {
      assertEquals(id, pool.findId(new byte[1000 + id], 0, 1000 + id, true));
    }
    long[] ids = {0, 1024, 0, 1024};
    assertArrayEquals(new int[] {0, 1, 0, 1}, pool.createVector(ids, null, ids.length).codes());
  }

  @Test
  void keepsValuesAndBoundsMemoryWhileFewOfEachPageSurvive() {
    Random random = new Random(1);
    BytesPool pool = new BytesPool(PageSpace.createResidentSpace());
    Map<Integer, byte[]> retained = new HashMap<>();
    long retainedBytes = 0;
    for (int epoch = 0; epoch < 200; epoch++) {
      for (int count = 0; count < 500; count++) {
        byte[] value = new byte[random.nextInt(1 << random.nextInt(12))];
        random.nextBytes(value);
        int id = pool.findId(value, 0, value.length, true);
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
