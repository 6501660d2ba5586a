package io.termflow.dataflow.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.dataflow.paging.PageSpace;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PagedIntStackTest {
  private final PageSpace space = PageSpace.createResidentSpace();
  private final PagedIntStack stack = new PagedIntStack(space);

  @Test
  void findsPairsInAllPagesUntilCleared() {
    for (int value = 0; value < 3_000; value++) {
      stack.add(value % 7 - 3);
      stack.add(value);
    }
    IntList found = new IntList();
    stack.findPairs(-3, found);
    assertArrayEquals(
        IntStream.range(0, 3_000).filter(value -> value % 7 == 0).toArray(),
        Arrays.stream(found.getArray(), 0, found.size()).sorted().toArray());
    assertTrue(space.getPageBytes() > 0);

    stack.clear();
    assertTrue(stack.isEmpty());
    assertEquals(0, space.getPageBytes());
  }

  @Test
  void removesLastValuesInOrder() {
    IntStream.range(0, 3_000).forEach(stack::add);
    int[] target = new int[2_000];
    assertEquals(2_000, stack.removeInto(target));
    assertArrayEquals(IntStream.range(1_000, 3_000).toArray(), target);
    assertEquals(1_000, stack.removeInto(target));
    assertArrayEquals(IntStream.range(0, 1_000).toArray(), Arrays.copyOf(target, 1_000));
    assertTrue(stack.isEmpty());
  }
}
