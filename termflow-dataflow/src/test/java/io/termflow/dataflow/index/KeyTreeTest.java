package io.termflow.dataflow.index;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.dataflow.paging.MemorySpillFile;
import io.termflow.dataflow.paging.PageSpace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTreeTest {
  private final PageSpace space = new MemorySpillFile().createPool(2 << 20).createSpace();
  private final KeyTree tree = new KeyTree(space);
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, KeyEncoder.MAX_WORD_COUNT})
  void rangesEqualSortedMapWhileTreeGrowsSpillsAndShrinks(int maxWordCount) {
    TreeMap<IndexEntry, Integer> expected = new TreeMap<>();
    List<IndexEntry> added = new ArrayList<>();
    boolean hasSpilled = false;
    for (int addedPercent : new int[] {95, 50, 0, 70}) {
      for (int step = 0; step < 200_000; step++) {
        if (added.isEmpty() || random.nextInt(100) < addedPercent) {
          added.add(createEntry(maxWordCount));
          tree.addEntry(added.getLast());
          expected.merge(added.getLast(), 1, Integer::sum);
        } else {
          Collections.swap(added, random.nextInt(added.size()), added.size() - 1);
          tree.removeEntry(added.getLast());
          expected.computeIfPresent(
              added.removeLast(), (_, count) -> count == 1 ? null : count - 1);
        }
        if (step % 200 == 0) {
          space.enforceLimit(0);
          hasSpilled |= space.getSpilledBytes() > 0;
          checkRange(expected, createEntry(maxWordCount), createEntry(maxWordCount));
        }
      }
    }
    assertTrue(hasSpilled);
  }

  @Test
  void slidingRangeOfKeysReusesItsNodes() {
    int liveCount = 20_000;
    for (int row = 0; row < 100 * liveCount; row++) {
      tree.addEntry(new IndexEntry(new long[] {row + 1L}, row));
      if (row >= liveCount) {
        tree.removeEntry(new IndexEntry(new long[] {row + 1L - liveCount}, row - liveCount));
      }
    }
    assertTrue(space.getPageBytes() < 20L * liveCount, space.getPageBytes() + " bytes");
  }

  /** Most keys are short, and some entries repeat. */
  private IndexEntry createEntry(int maxWordCount) {
    long[] key = new long[random.nextInt(8) == 0 ? random.nextInt(1, maxWordCount + 1) : 1];
    for (int index = 0; index < key.length; index++) {
      key[index] = (long) random.nextInt(1, 4096) << 52;
    }
    return new IndexEntry(key, random.nextInt(200));
  }

  private void checkRange(NavigableMap<IndexEntry, Integer> all, IndexEntry start, IndexEntry end) {
    boolean isBackward = start.compareTo(end) > 0;
    int maxCount = random.nextInt(1, 400);
    List<IndexEntry> expected =
        (isBackward ? all.descendingMap() : all)
            .subMap(start, true, end, true).keySet().stream().limit(maxCount).toList();
    List<IndexEntry> actual = tree.listEntries(start, end, isBackward, maxCount);
    assertEquals(expected.size(), actual.size());
    for (int index = 0; index < expected.size(); index++) {
      assertEquals(0, expected.get(index).compareTo(actual.get(index)));
    }
  }
}
