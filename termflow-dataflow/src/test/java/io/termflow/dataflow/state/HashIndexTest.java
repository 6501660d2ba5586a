package io.termflow.dataflow.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.dataflow.paging.BufferPool;
import io.termflow.dataflow.paging.MemorySpillFile;
import io.termflow.dataflow.paging.PageSpace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashIndexTest {
  private static final int LIMIT_BYTES = 4 << 20;

  private final BufferPool pool = new MemorySpillFile().createPool(LIMIT_BYTES);
  private final PageSpace space = pool.createSpace();
  private final HashIndex index = new HashIndex(space);
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {2000, 40_000})
  void matchesAMultimapWhileSegmentsAreSpilledAndLoaded(int hashCount) {
    int[] hashes = random.ints(hashCount).toArray();
    hashes[0] = 0;
    Map<Integer, TreeSet<Integer>> expected = new HashMap<>();
    for (int step = 0; step < 150_000; step++) {
      int hash = hashes[random.nextInt(hashCount)];
      TreeSet<Integer> ids = expected.computeIfAbsent(hash, _ -> new TreeSet<>());
      int operation = random.nextInt(6);
      if (operation == 0) {
        assertEquals(List.copyOf(ids), listIds(hash));
      } else if (ids.isEmpty() || operation <= 3) {
        index.insertId(hash, step);
        ids.add(step);
      } else if (operation == 4) {
        index.replaceId(hash, ids.removeFirst(), step);
        ids.add(step);
      } else {
        index.removeId(hash, random.nextBoolean() ? ids.removeFirst() : ids.removeLast());
      }
      space.enforceLimit(step / 10_000 % 3 == 1 ? 0 : LIMIT_BYTES - 2L * step);
    }
    expected.forEach((hash, ids) -> assertEquals(List.copyOf(ids), listIds(hash)));
    assertTrue(pool.getStatistics().readBlockCount() > 0);
  }

  @Test
  void newAndHotKeysOfASpilledIndexNeedFewBlocks() {
    int[] hashes = random.ints().distinct().limit(1_000_000).toArray();
    for (int id = 0; id < hashes.length; id++) {
      assertEquals(-1, index.findFirst(hashes[id]));
      index.insertId(hashes[id], id);
      int hotId = random.nextInt(Math.min(id + 1, 10_000));
      assertEquals(hotId, index.findFirst(hashes[hotId]));
      if (id % 1000 == 0) {
        space.enforceLimit(0);
      }
    }
    assertTrue(space.getSpilledBytes() > 3 * LIMIT_BYTES);
    assertTrue(
        pool.getStatistics().readBlockCount() < hashes.length / 4, pool.getStatistics().toString());
  }

  private List<Integer> listIds(int hash) {
    List<Integer> ids = new ArrayList<>();
    for (int id = index.findFirst(hash); id >= 0; id = index.findNext(hash, id)) {
      ids.add(id);
    }
    return ids.stream().sorted().toList();
  }
}
