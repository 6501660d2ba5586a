package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Hashing;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import java.util.Arrays;
import java.util.List;

/** Assigns rows to tasks. Exchanges and restores share it, so it is part of the disk format. */
public final class Partitioner {
  private static final long SEED = 0x5851F42D4C957F2DL;

  private Partitioner() {}

  /** Returns the task of each row by the values of {@code keys}; task 0 if there are no keys. */
  public static int[] assignTasks(Batch batch, List<Integer> keys, int taskCount) {
    int rowCount = batch.rowCount();
    int[] tasks = new int[rowCount];
    if (keys.isEmpty()) {
      return tasks;
    }
    long[] hashes = hashRows(batch, keys);
    for (int row = 0; row < rowCount; row++) {
      tasks[row] = (int) (((hashes[row] >>> Integer.SIZE) * taskCount) >>> Integer.SIZE);
    }
    return tasks;
  }

  /** Hashes the physical values of {@code keys}. The high 32 bits of a hash select the task. */
  public static long[] hashRows(Batch batch, List<Integer> keys) {
    int rowCount = batch.rowCount();
    long[] hashes = new long[rowCount];
    for (int key : keys) {
      Vector vector = batch.getColumn(key);
      long[] words =
          vector instanceof LongVector longs
              ? longs.values()
              : ((BytesVector) vector).hashValues(rowCount);
      boolean[] nulls = vector.nulls();
      if (nulls != null) {
        words = Arrays.copyOf(words, rowCount);
        for (int row = 0; row < rowCount; row++) {
          words[row] = nulls[row] ? RowStore.NULL_WORD : words[row];
        }
      }
      combineHashes(hashes, words);
    }
    return hashes;
  }

  /** Returns whether the hash ranges of two tasks, of different task counts, overlap. */
  static boolean haveCommonKeys(int task, int taskCount, int otherTask, int otherCount) {
    return task * otherCount < (otherTask + 1) * taskCount
        && otherTask * taskCount < (task + 1) * otherCount;
  }

  /** Stores the positions at which {@code tasks} equals {@code task}, and returns their number. */
  public static int selectRows(int[] tasks, int task, int[] positions) {
    int count = 0;
    for (int row = 0; row < tasks.length; row++) {
      positions[count] = row;
      count += ((tasks[row] ^ task) - 1) >>> 31;
    }
    return count;
  }

  private static void combineHashes(long[] hashes, long[] words) {
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = Hashing.combineHash(hashes[row] + SEED, words[row]);
    }
  }
}
