package io.termflow.dataflow.window;

import static java.util.Objects.requireNonNull;

import io.termflow.dataflow.paging.PageSet;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.PagedLongArray;
import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Allocates the lists that have an element for each row of a slice, which can exceed the heap. */
final class SliceMemory {
  private static final int MAX_HEAP_ELEMENT_COUNT = Thresholds.selectValue(1 << 14, 4);

  private final PageSpace space;
  private final List<PagedLongArray> pagedArrays = new ArrayList<>();

  SliceMemory(PageSpace space) {
    this.space = space;
  }

  /** Returns an empty list, which can grow beyond {@code expectedSize}. */
  WordList createList(int expectedSize) {
    return new WordList(expectedSize);
  }

  /** Invalidates all lists that have been created. */
  void freeLists() {
    pagedArrays.forEach(PagedLongArray::freePages);
    pagedArrays.clear();
  }

  /** A growing list of words. The first ones are on the heap, and the others can spill. */
  final class WordList {
    private long[] heapWords;
    private @Nullable PagedLongArray pagedWords;
    private int size;

    private WordList(int expectedSize) {
      heapWords = new long[Math.clamp(expectedSize, 1, MAX_HEAP_ELEMENT_COUNT)];
    }

    int getSize() {
      return size;
    }

    void addWord(long word) {
      if (size >= MAX_HEAP_ELEMENT_COUNT) {
        if (pagedWords == null) {
          pagedWords = new PagedLongArray(space, PageSet.Access.TEMPORARY);
          pagedArrays.add(pagedWords);
        }
        pagedWords.ensureCapacity(size - MAX_HEAP_ELEMENT_COUNT + 1L);
      } else if (size == heapWords.length) {
        heapWords = Arrays.copyOf(heapWords, Math.min(2 * size, MAX_HEAP_ELEMENT_COUNT));
      }
      setWord(size++, word);
    }

    long getWord(int index) {
      return Objects.checkIndex(index, size) < MAX_HEAP_ELEMENT_COUNT
          ? heapWords[index]
          : requireNonNull(pagedWords).getWord(index - MAX_HEAP_ELEMENT_COUNT);
    }

    int getInt(int index) {
      return (int) getWord(index);
    }

    void setWord(int index, long word) {
      if (index < MAX_HEAP_ELEMENT_COUNT) {
        heapWords[index] = word;
      } else {
        requireNonNull(pagedWords).setWord(index - MAX_HEAP_ELEMENT_COUNT, word);
      }
    }

    /** Removes the elements from {@code startIndex} on. */
    void removeTail(int startIndex) {
      size = startIndex;
    }
  }
}
