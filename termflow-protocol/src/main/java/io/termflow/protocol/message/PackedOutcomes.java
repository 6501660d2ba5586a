package io.termflow.protocol.message;

import io.termflow.protocol.message.LogMessage.StatementOutcome;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;

/** An immutable list that stores a successful outcome with a small row count in one byte. */
public final class PackedOutcomes extends AbstractList<StatementOutcome> implements RandomAccess {
  private static final int MIN_PACKED_COUNT = 4;
  private static final byte UNPACKED = -1;

  private final byte[] rowCounts;
  private final int[] unpackedIndexes;
  private final List<StatementOutcome> unpackedOutcomes;

  private PackedOutcomes(List<StatementOutcome> outcomes) {
    byte[] counts = new byte[outcomes.size()];
    for (int index = 0; index < counts.length; index++) {
      StatementOutcome outcome = outcomes.get(index);
      counts[index] = isPackable(outcome) ? (byte) outcome.rowCount() : UNPACKED;
    }
    rowCounts = counts;
    unpackedIndexes =
        IntStream.range(0, counts.length).filter(index -> counts[index] == UNPACKED).toArray();
    unpackedOutcomes = Arrays.stream(unpackedIndexes).mapToObj(outcomes::get).toList();
  }

  /** Returns a list that equals {@code outcomes}. */
  public static List<StatementOutcome> packOutcomes(List<StatementOutcome> outcomes) {
    return outcomes instanceof PackedOutcomes || outcomes.size() < MIN_PACKED_COUNT
        ? outcomes
        : new PackedOutcomes(outcomes);
  }

  private static boolean isPackable(StatementOutcome outcome) {
    return outcome.error() == null
        && outcome.rowCount() >= 0
        && outcome.rowCount() <= Byte.MAX_VALUE;
  }

  @Override
  public StatementOutcome get(int index) {
    return rowCounts[index] == UNPACKED
        ? unpackedOutcomes.get(Arrays.binarySearch(unpackedIndexes, index))
        : new StatementOutcome(rowCounts[index], null);
  }

  @Override
  public int size() {
    return rowCounts.length;
  }
}
