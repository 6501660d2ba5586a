package io.termflow.protocol.message;

import io.termflow.core.SqlState;
import io.termflow.protocol.message.LogMessage.StatementOutcome;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list that stores each outcome in the bytes that the largest row count needs, and in
 * two more if any statement has failed.
 */
public final class PackedOutcomes extends AbstractList<StatementOutcome> implements RandomAccess {
  private static final int MIN_PACKED_COUNT = 4;
  private static final SqlState[] ERRORS = SqlState.values();

  private final int outcomeCount;
  private final int rowCountWidth;

  /** In little-endian order. */
  private final byte[] rowCounts;

  /** The ordinal of each error plus 1, or 0. It is empty if there is no error. */
  private final char[] errors;

  private PackedOutcomes(List<StatementOutcome> outcomes) {
    outcomeCount = outcomes.size();
    long usedBits = 0;
    boolean hasError = false;
    for (StatementOutcome outcome : outcomes) {
      usedBits |= outcome.rowCount();
      hasError |= outcome.error() != null;
    }
    rowCountWidth = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(usedBits), Byte.SIZE);
    rowCounts = new byte[rowCountWidth * outcomeCount];
    errors = new char[hasError ? outcomeCount : 0];
    for (int index = 0; index < outcomeCount; index++) {
      StatementOutcome outcome = outcomes.get(index);
      for (int digit = 0; digit < rowCountWidth; digit++) {
        rowCounts[rowCountWidth * index + digit] =
            (byte) (outcome.rowCount() >> (Byte.SIZE * digit));
      }
      if (outcome.error() instanceof SqlState error) {
        errors[index] = (char) (1 + error.ordinal());
      }
    }
  }

  /** Returns a list that equals {@code outcomes}. */
  public static List<StatementOutcome> packOutcomes(List<StatementOutcome> outcomes) {
    return outcomes instanceof PackedOutcomes || outcomes.size() < MIN_PACKED_COUNT
        ? outcomes
        : new PackedOutcomes(outcomes);
  }

  /** Returns the size of the result of {@link #packOutcomes}; 0 for a few outcomes. */
  public static long countPackedBytes(List<StatementOutcome> outcomes) {
    return packOutcomes(outcomes) instanceof PackedOutcomes packed
        ? packed.rowCounts.length + (long) Character.BYTES * packed.errors.length
        : 0;
  }

  @Override
  public StatementOutcome get(int index) {
    Objects.checkIndex(index, outcomeCount);
    long rowCount = 0;
    for (int digit = 0; digit < rowCountWidth; digit++) {
      rowCount |= (rowCounts[rowCountWidth * index + digit] & 0xFFL) << (Byte.SIZE * digit);
    }
    int error = errors.length == 0 ? 0 : errors[index];
    return new StatementOutcome(rowCount, error == 0 ? null : ERRORS[error - 1]);
  }

  @Override
  public int size() {
    return outcomeCount;
  }
}
