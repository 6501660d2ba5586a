package io.termflow.dataflow.plan;

import io.termflow.core.schema.Added;
import io.termflow.core.schema.StoredName;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.value.ValueOrder;
import java.util.List;

/**
 * A function of the sorted rows of a group. Aggregates ignore rows whose first argument is NULL.
 *
 * @param argumentColumns the SQL arguments; for an ordered-set aggregate, the WITHIN GROUP key and
 *     then the fraction
 * @param frame contains every row that the result depends on, also for a function that ignores it
 */
public record WindowCall(Kind kind, List<Integer> argumentColumns, Frame frame, DataType type) {
  /**
   * Returns whether this is an aggregate whose result does not depend on the order of its
   * operations.
   */
  public boolean isExactAggregate() {
    return switch (kind) {
      case COUNT -> true;
      case SUM -> type.kind() == TypeKind.BIGINT || type.kind() == TypeKind.NUMERIC;
      case MIN, MAX -> ValueOrder.isCanonical(type);
      default -> false;
    };
  }

  /** Each constant is the SQL function of that name. */
  public enum Kind {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE,
    COUNT,
    SUM,
    MIN,
    MAX,
    STRING_AGG,
    /** Keeps NULLs, and ignores the rows whose second argument is NULL. */
    ARRAY_AGG,
    BIT_AND,
    BIT_OR,
    BIT_XOR,
    PERCENTILE_CONT,
    PERCENTILE_DISC,
    MODE
  }

  /** The rows that a function sees from the current row. */
  public record Frame(Bound start, Bound end, Exclusion exclusion) {
    public static final Frame WHOLE_GROUP =
        new Frame(new Unbounded(), new Unbounded(), Exclusion.NO_OTHERS);
    private static final int MAX_SMALL_ROW_OFFSET = 128;

    /** Returns how many rows from the current one the frame can end; the maximum if unknown. */
    public long getMaxDistance() {
      return start instanceof RowOffset(long first) && end instanceof RowOffset(long last)
          ? Math.max(Math.abs(first), Math.abs(last))
          : Long.MAX_VALUE;
    }

    public boolean hasSmallRowOffsets() {
      return getMaxDistance() <= MAX_SMALL_ROW_OFFSET;
    }
  }

  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  /** An inclusive end of a frame. */
  public sealed interface Bound {}

  @StoredName("Unbounded")
  public record Unbounded() implements Bound {}

  /** The row at {@code offset} from the current one; a negative offset precedes it. */
  @StoredName("RowOffset")
  public record RowOffset(long offset) implements Bound {}

  /** The peer group at {@code offset} from the current one. */
  @StoredName("PeerGroupOffset")
  public record PeerGroupOffset(long offset) implements Bound {}

  /**
   * The rows whose {@code keyColumn}, which is sorted like the only order key, reaches the current
   * row's {@code boundColumn}. Both columns have one physical representation.
   *
   * @param isMonotonic whether the bound of a row is known never to precede that of an earlier row
   */
  @StoredName("ValueBound")
  public record ValueBound(int keyColumn, int boundColumn, @Added boolean isMonotonic)
      implements Bound {}
}
