package io.termflow.dataflow.state;

import java.util.Arrays;

/** A growing list of primitive integers. */
public final class IntList {
  private int[] values = new int[16];
  private int size;

  public void add(int value) {
    if (size == values.length) {
      values = Arrays.copyOf(values, size * 2);
    }
    values[size++] = value;
  }

  public int get(int index) {
    return values[index];
  }

  public int removeLast() {
    return values[--size];
  }

  /** Moves as many of the last values as fit to {@code target}, and returns their number. */
  public int removeInto(int[] target) {
    int count = Math.min(size, target.length);
    size -= count;
    System.arraycopy(values, size, target, 0, count);
    return count;
  }

  public void removeFirstValues(int count) {
    size -= count;
    System.arraycopy(values, count, values, 0, size);
  }

  /** Returns the distinct values in ascending order. */
  public int[] toSortedSet() {
    int[] sorted = Arrays.copyOf(getArray(), size());
    Arrays.sort(sorted);
    int count = 0;
    for (int value : sorted) {
      if (count == 0 || sorted[count - 1] != value) {
        sorted[count++] = value;
      }
    }
    return count == sorted.length ? sorted : Arrays.copyOf(sorted, count);
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public void clear() {
    size = 0;
  }

  /** Returns the backing array, which the next {@link #add} may replace. */
  public int[] getArray() {
    return values;
  }
}
