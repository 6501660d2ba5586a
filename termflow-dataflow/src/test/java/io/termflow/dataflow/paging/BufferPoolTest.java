package io.termflow.dataflow.paging;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BufferPoolTest {
  private static final int LIMIT_BYTES = 2 << 20;
  private static final int LIMIT_WORDS = LIMIT_BYTES / Long.BYTES;

  private final MemorySpillFile file = new MemorySpillFile();
  private final BufferPool pool = file.createPool(LIMIT_BYTES);
  private final PageSpace space = pool.createSpace();
  private final PagedLongArray array = new PagedLongArray(space);

  @Test
  void randomUpdatesOfTenTimesTheLimitStayExactAndWithinIt() {
    long[] expected = new long[10 * LIMIT_WORDS];
    appendIndexes(space, array, expected.length);
    Random random = new Random(1);
    for (int step = 0; step < 100_000; step++) {
      int index = random.nextInt(expected.length);
      expected[index] += step;
      array.addToWord(index, step);
    }
    space.enforceLimit(0);
    assertTrue(file.budget.getUsedBytes() <= LIMIT_BYTES);
    for (int index = 0; index < expected.length; index++) {
      assertEquals(index + expected[index], array.getWord(index));
    }
    space.releaseSpace();
    assertEquals(0, file.budget.getUsedBytes());
    assertEquals(0, file.content.length);
    assertFailure(SqlState.SERIALIZATION_FAILURE, () -> array.getWord(0));
  }

  @Test
  void temporaryPagesStayWithinTheLimitDuringOneStep() {
    PagedLongArray temporary = new PagedLongArray(space, PageSet.Access.TEMPORARY);
    temporary.ensureCapacity(10L * LIMIT_WORDS);
    for (int index = 0; index < 10 * LIMIT_WORDS; index++) {
      temporary.setWord(index, index);
    }
    assertTrue(pool.getUsedBytes() <= LIMIT_BYTES + LIMIT_BYTES / 8);
    for (int index = 0; index < 10 * LIMIT_WORDS; index++) {
      assertEquals(index, temporary.getWord(index));
    }
    assertEquals(space.getPageBytes(), space.getTemporaryBytes());

    space.freeTemporaryPages();
    assertEquals(0, space.getPageBytes());
    assertEquals(0, space.getTemporaryBytes());
  }

  @Test
  void pagesLeaveRoomForScratchBytesUntilTheirSpaceIsReleased() {
    PageSpace scratchSpace = pool.createSpace(LIMIT_BYTES / 2);
    appendIndexes(space, array, LIMIT_WORDS);
    assertTrue(file.budget.getUsedBytes() <= LIMIT_BYTES / 2);

    scratchSpace.releaseSpace();
    space.releaseSpace();
    assertEquals(0, pool.getUsedBytes());
  }

  @Test
  void smallSpaceStaysResidentAndHotBlocksStayCached() {
    PageSpace smallSpace = pool.createSpace();
    appendIndexes(smallSpace, new PagedLongArray(smallSpace), LIMIT_WORDS / 4);
    appendIndexes(space, array, 10 * LIMIT_WORDS);
    assertEquals(0, smallSpace.getSpilledBytes());
    long warmReadCount = 0;
    for (int round = 0; round < 10; round++) {
      warmReadCount = round == 5 ? pool.getStatistics().readBlockCount() : warmReadCount;
      for (int index = 0; index < array.getCapacity(); index += 40 * BlockFile.SLOT_WORD_COUNT) {
        array.addToWord(index, 1);
      }
    }
    assertEquals(warmReadCount, pool.getStatistics().readBlockCount());
  }

  @Test
  void pagesReturnToMemoryWhenAllFit() {
    appendIndexes(space, array, LIMIT_WORDS / 8 * 5);
    PageSpace other = pool.createSpace();
    appendIndexes(other, new PagedLongArray(other), LIMIT_WORDS / 2);
    assertTrue(space.getSpilledBytes() > 0);
    other.releaseSpace();
    for (int step = 0; step < 100; step++) {
      space.enforceLimit(0);
    }
    assertEquals(0, space.getSpilledBytes());
    assertIndexes();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 512, 700})
  void pinnedRecordSurvivesTheEvictionOfAllOtherBlocks(int recordWordCount) {
    WordPages pages = new WordPages(space, PageSet.Access.CLUSTERED, recordWordCount);
    pages.allocatePage(0, 3000 * recordWordCount);
    appendIndexes(space, array, 4 * LIMIT_WORDS);
    long[] block = pages.pinBlock(0, 2999 * recordWordCount);
    assertIndexes();
    block[pages.getBlockOffset(2999 * recordWordCount) + recordWordCount - 1] = 5;
    assertIndexes();
    assertEquals(5, pages.getWord(0, 3000 * recordWordCount - 1));
  }

  @Test
  void fullDiskFailsOnlyTheGrowingSpaceAndLosesNothing() {
    appendIndexes(space, array, 2 * LIMIT_WORDS);
    file.isFull = true;
    PageSpace growing = pool.createSpace();
    assertFailure(
        SqlState.DISK_FULL, () -> appendIndexes(growing, new PagedLongArray(growing), LIMIT_WORDS));
    space.enforceLimit(0);
    assertTrue(file.budget.getUsedBytes() < LIMIT_BYTES * 1.1);
    file.isFull = false;
    assertIndexes();
  }

  @Test
  void corruptBlockFailsEveryLaterAccess() {
    appendIndexes(space, array, 4 * LIMIT_WORDS);
    file.content[100] ^= 1;
    assertFailure(SqlState.IO_ERROR, this::assertIndexes);
    assertFailure(SqlState.IO_ERROR, () -> array.getWord(4 * LIMIT_WORDS - 1));
    assertFailure(SqlState.IO_ERROR, () -> space.enforceLimit(0));
  }

  private void assertIndexes() {
    for (int index = 0; index < array.getCapacity(); index++) {
      assertEquals(index, array.getWord(index));
    }
  }

  @Test
  void byteStringsCrossBlocks() {
    BytePages pages = new BytePages(space);
    byte[] expected = new byte[10_001];
    new Random(1).nextBytes(expected);
    pages.allocatePage(0, 4000);
    pages.writeBytes(0, 3, expected, 0, expected.length);
    appendIndexes(space, array, 4 * LIMIT_WORDS);
    pages.writeBytes(0, 15_001, expected, 0, expected.length);
    assertIndexes();
    assertArrayEquals(expected, pages.copySpilledBytes(0, 3, expected.length));
    assertArrayEquals(expected, pages.copySpilledBytes(0, 15_001, expected.length));
  }

  private static void appendIndexes(PageSpace space, PagedLongArray array, int count) {
    for (int index = 0; index < count; index++) {
      array.ensureCapacity(index + 1L);
      array.setWord(index, index);
      if (index % 1024 == 0) {
        space.enforceLimit(0);
      }
    }
  }

  private static void assertFailure(SqlState expected, Executable action) {
    assertEquals(expected, assertThrows(TermflowException.class, action).getSqlState());
  }
}
