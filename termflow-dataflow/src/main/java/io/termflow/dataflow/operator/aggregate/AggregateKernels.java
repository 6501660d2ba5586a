package io.termflow.dataflow.operator.aggregate;

import org.jspecify.annotations.Nullable;

/** Loops that add rows of weight 1 to an array with one word per group. */
final class AggregateKernels {
  private AggregateKernels() {}

  static void markGroups(int[] groups, int count, boolean[] marks) {
    for (int index = 0; index < count; index++) {
      marks[groups[index]] = true;
    }
  }

  static void countRows(int[] groups, int count, long[] counts) {
    for (int index = 0; index < count; index++) {
      counts[groups[index]]++;
    }
  }

  static void countValues(int[] groups, int count, boolean[] nulls, long[] counts) {
    for (int index = 0; index < count; index++) {
      counts[groups[index]] += nulls[index] ? 0 : 1;
    }
  }

  static void addWords(int[] groups, long[] words, long[] sums) {
    for (int index = 0; index < groups.length; index++) {
      sums[groups[index]] += words[index];
    }
  }

  /** Each word of {@code sums} is twice the sum, plus 1 if the group has a value. */
  static void sumValues(int[] groups, int count, long[] values, long[] sums) {
    for (int index = 0; index < count; index++) {
      int group = groups[index];
      sums[group] = (sums[group] + (values[index] << 1)) | 1;
    }
  }

  static void sumNullableValues(
      int[] groups, int count, long[] values, boolean[] nulls, long[] sums) {
    for (int index = 0; index < count; index++) {
      int group = groups[index];
      long presence = nulls[index] ? 0 : 1;
      sums[group] = (sums[group] + (values[index] << 1 & -presence)) | presence;
    }
  }

  /**
   * For a prefix of the rows, adds each value that is not NULL to {@code sums} and sets its mark to
   * 1. Returns the length of that prefix, which ends before any overflow.
   */
  static int addToMarkedSums(
      int[] groups,
      int count,
      long[] values,
      boolean @Nullable [] nulls,
      long[] marks,
      long[] sums) {
    for (int index = 0; index < count; index++) {
      int group = groups[index];
      long presence = nulls == null ? 1 : nulls[index] ? 0 : 1;
      long value = values[index] & -presence;
      long previous = sums[group];
      long sum = previous + value;
      if (((previous ^ sum) & (value ^ sum)) < 0) {
        return index;
      }
      marks[group] |= presence;
      sums[group] = sum;
    }
    return count;
  }

  /** Keeps the greatest {@code (value ^ mask) + bias} of each group. */
  static void maximizeValues(
      int[] groups, int count, long[] values, long mask, long bias, long[] maxima) {
    for (int index = 0; index < count; index++) {
      int group = groups[index];
      long rank = (values[index] ^ mask) + bias;
      if (rank > maxima[group]) {
        maxima[group] = rank;
      }
    }
  }

  /** Returns whether all values are in {@code [-2^bitCount, 2^bitCount)}. */
  static boolean fitsBits(long[] values, int count, int bitCount) {
    long bound = 1L << bitCount;
    long bits = 0;
    for (int index = 0; index < count; index++) {
      bits |= values[index] + bound;
    }
    return bits >>> bitCount >>> 1 == 0;
  }
}
