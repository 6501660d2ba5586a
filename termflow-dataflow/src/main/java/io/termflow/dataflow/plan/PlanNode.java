package io.termflow.dataflow.plan;

import io.termflow.core.batch.Value;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.StoredName;
import io.termflow.core.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A tree of incremental operators. Every task of a view runs the whole tree on its share of the
 * rows.
 *
 * <p>Keys are compared by their physical value, with NULL equal to NULL; the planner canonicalizes
 * keys of types that have several representations of one value. {@code partitionKeys} names the
 * input columns by which an {@link Exchange} distributed the rows of a stateful node, so state can
 * be redistributed when the parallelism changes. An empty list means that task 0 has all rows.
 *
 * <p>An {@code expiry} is a timestamptz expression on input rows. A row counts only while the
 * epoch's time is before its expiry, and never if that is NULL: the operator ignores a row that has
 * expired on arrival, and retracts the effect of the others when they expire.
 */
public sealed interface PlanNode {
  List<DataType> getOutputTypes();

  List<PlanNode> getInputs();

  /** A node with one input, whose columns it passes through unless it overrides the types. */
  sealed interface Unary extends PlanNode {
    PlanNode input();

    @Override
    default List<DataType> getOutputTypes() {
      return input().getOutputTypes();
    }

    @Override
    default List<PlanNode> getInputs() {
      return List.of(input());
    }
  }

  /** A node without inputs. */
  sealed interface Leaf extends PlanNode {
    List<DataType> types();

    @Override
    default List<DataType> getOutputTypes() {
      return types();
    }

    @Override
    default List<PlanNode> getInputs() {
      return List.of();
    }
  }

  /** The first columns of the rows of {@code DataflowPlan.sources[sourceIndex]}. */
  @StoredName("Scan")
  record Scan(int sourceIndex, List<DataType> types) implements Leaf {}

  /** Constant rows, which task 0 emits in epoch 1. */
  @StoredName("Values")
  record Values(List<List<Value>> rows, List<DataType> types) implements Leaf {}

  /** The epoch's time as one row on task 0, replaced whenever the time advances. */
  @StoredName("Clock")
  record Clock(List<DataType> types) implements Leaf {}

  /**
   * Stateless, so now() in {@code predicate} only discards rows that a later expiry ignores anyway.
   */
  @StoredName("Filter")
  record Filter(PlanNode input, Expression predicate) implements Unary {}

  @StoredName("Project")
  record Project(PlanNode input, List<Expression> expressions) implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return expressions.stream().map(Expression::type).toList();
    }
  }

  /** The rows of all inputs, with the weights of those in {@code negatedInputs} negated. */
  @StoredName("Union")
  record Union(List<PlanNode> inputs, List<Integer> negatedInputs) implements PlanNode {
    @Override
    public List<DataType> getOutputTypes() {
      return inputs.getFirst().getOutputTypes();
    }

    @Override
    public List<PlanNode> getInputs() {
      return inputs;
    }
  }

  /**
   * Sends each row to the task that the hash of {@code keys} selects, or to task 0 without keys.
   * Directly below an {@link Aggregate} or {@link TopN}, rows are reduced before they are sent.
   */
  @StoredName("Exchange")
  record Exchange(PlanNode input, List<Integer> keys) implements Unary {}

  /**
   * Passes each row while {@code validFrom <= time < expiry}; an absent bound is unlimited.
   *
   * @param partitionKeys null if rows may be on any task
   */
  @StoredName("TemporalFilter")
  record TemporalFilter(
      PlanNode input,
      @Nullable Expression validFrom,
      @Nullable Expression expiry,
      @Nullable List<Integer> partitionKeys)
      implements Unary {}

  /**
   * Emits the group keys followed by the aggregates, once per epoch for each changed group. Without
   * group keys, task 0 always has exactly one row.
   *
   * @param expiry depends on group keys only, so a group expires as a whole
   */
  @StoredName("Aggregate")
  record Aggregate(
      PlanNode input,
      List<Integer> groupKeys,
      List<AggregateCall> calls,
      boolean isInputAppendOnly,
      @Nullable Expression expiry,
      List<Integer> partitionKeys)
      implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      return Stream.concat(
              groupKeys.stream().map(input.getOutputTypes()::get),
              calls.stream().map(AggregateCall::type))
          .toList();
    }
  }

  /**
   * Emits, per group, the rows at positions {@code (offset, offset + limit]} in {@code order}. Ties
   * are broken by the remaining columns, so the result is deterministic.
   *
   * @param limit -1 for no limit
   * @param hasRowNumber whether the position is appended as a bigint column
   * @param expiry only with an append-only input
   * @param ranking any but ROW_NUMBER only without an offset and a row number
   * @param isExpiryUnordered false only if no row expires before one that follows it in its group,
   *     so that all rows beyond the limit can be discarded
   */
  @StoredName("TopN")
  record TopN(
      PlanNode input,
      List<Integer> groupKeys,
      List<SortKey> order,
      long offset,
      long limit,
      boolean hasRowNumber,
      boolean isInputAppendOnly,
      @Nullable Expression expiry,
      List<Integer> partitionKeys,
      @Added("ROW_NUMBER") Ranking ranking,
      @Added boolean isExpiryUnordered)
      implements Unary {
    public TopN(
        PlanNode input,
        List<Integer> groupKeys,
        List<SortKey> order,
        long offset,
        long limit,
        boolean hasRowNumber,
        boolean isInputAppendOnly,
        @Nullable Expression expiry,
        List<Integer> partitionKeys) {
      this(
          input,
          groupKeys,
          order,
          offset,
          limit,
          hasRowNumber,
          isInputAppendOnly,
          expiry,
          partitionKeys,
          Ranking.ROW_NUMBER,
          false);
    }

    @Override
    public List<DataType> getOutputTypes() {
      List<DataType> types = new ArrayList<>(input.getOutputTypes());
      if (hasRowNumber) {
        types.add(DataType.BIGINT);
      }
      return types;
    }
  }

  /**
   * A hash join. It emits the left columns, followed by the right ones or the mark if {@code kind}
   * has them. Each epoch retracts only rows of the previous result and adds only rows of the next.
   *
   * @param areNullsEqual for each key, whether NULL matches NULL
   * @param residual a further condition on the left columns followed by the right ones
   * @param nearestColumn -1, or an output column that {@code residual} bounds as an inequality;
   *     each row of the other input is then paired only with its matches nearest to the bound
   */
  @StoredName("Join")
  record Join(
      JoinKind kind,
      JoinInput left,
      JoinInput right,
      List<Boolean> areNullsEqual,
      @Nullable Expression residual,
      @Added("-1") int nearestColumn)
      implements PlanNode {
    public Join(
        JoinKind kind,
        JoinInput left,
        JoinInput right,
        List<Boolean> areNullsEqual,
        @Nullable Expression residual) {
      this(kind, left, right, areNullsEqual, residual, -1);
    }

    @Override
    public List<DataType> getOutputTypes() {
      List<DataType> types = new ArrayList<>(left.node().getOutputTypes());
      if (kind.hasRightColumns()) {
        types.addAll(right.node().getOutputTypes());
      } else if (kind == JoinKind.MARK) {
        types.add(DataType.BOOLEAN);
      }
      return types;
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(left.node(), right.node());
    }
  }

  /**
   * One input of a {@link Join}; {@code partitionKeys} are among its {@code keys}.
   *
   * @param ignoresDuplicates whether a row may just postpone the expiry of an otherwise equal one;
   *     only for an append-only input whose last column is its expiry
   * @param isSealed whether the join stores the rows as packed segments; only for an append-only
   *     input with an expiry, and unless the result depends on which of its rows have a match
   */
  record JoinInput(
      PlanNode node,
      List<Integer> keys,
      @Nullable Expression expiry,
      List<Integer> partitionKeys,
      boolean isAppendOnly,
      @Added boolean ignoresDuplicates,
      @Added boolean isSealed) {
    public JoinInput(
        PlanNode node,
        List<Integer> keys,
        @Nullable Expression expiry,
        List<Integer> partitionKeys,
        boolean isAppendOnly) {
      this(node, keys, expiry, partitionKeys, isAppendOnly, false, false);
    }

    public JoinInput(
        PlanNode node,
        List<Integer> keys,
        @Nullable Expression expiry,
        List<Integer> partitionKeys) {
      this(node, keys, expiry, partitionKeys, false);
    }
  }

  /**
   * Evaluates {@code calls} over the sorted rows of each group. Peers in {@code order} are ordered
   * by {@code tieBreakers} and then by the remaining columns, so the result is deterministic.
   *
   * @param isRowPerGroup whether to emit the group keys and the calls once per group, instead of
   *     each row followed by the calls
   */
  @StoredName("Window")
  record Window(
      PlanNode input,
      List<Integer> groupKeys,
      List<SortKey> order,
      List<SortKey> tieBreakers,
      List<WindowCall> calls,
      boolean isRowPerGroup,
      @Nullable Expression expiry,
      List<Integer> partitionKeys,
      @Added boolean isInputAppendOnly)
      implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      List<DataType> types = input.getOutputTypes();
      return Stream.concat(
              isRowPerGroup ? groupKeys.stream().map(types::get) : types.stream(),
              calls.stream().map(WindowCall::type))
          .toList();
    }
  }

  /**
   * Repeats each row for each value of a set-returning function, and appends that value and its
   * position as a bigint.
   */
  @StoredName("TableFunction")
  record TableFunction(PlanNode input, Kind kind, List<Integer> argumentColumns, DataType type)
      implements Unary {
    public enum Kind {
      /** Arguments: start, stop and step. */
      GENERATE_SERIES,
      /** Yields each argument in turn. */
      UNNEST,
      /** Yields each element of an array. */
      ARRAY_ELEMENTS,
      /** Yields each element of a jsonb array, in an array of its own. */
      JSONB_ARRAY_ELEMENTS,
      /** Yields an array of the key and the value for each member of a jsonb object. */
      JSONB_EACH
    }

    @Override
    public List<DataType> getOutputTypes() {
      return Stream.concat(input.getOutputTypes().stream(), Stream.of(type, DataType.BIGINT))
          .toList();
    }
  }

  /**
   * Precedes a top-N of an append-only input, or an aggregate of it with one min or max per group
   * and member. It may drop each row whose value follows those of {@code rankCount} members of its
   * group, with NULL last.
   */
  @StoredName("RankFilter")
  record RankFilter(
      PlanNode input,
      List<Integer> groupKeys,
      List<Integer> memberKeys,
      int valueColumn,
      boolean isDescending,
      int rankCount)
      implements Unary {}

  /**
   * Emits the group keys and the calls for any subsets of each group of an append-only input, which
   * together have each row once. It stores nothing. Results have LONG types, with the
   * representation of their arguments; a sum must have room for {@link #MAX_GROUP_ROW_COUNT} rows.
   */
  @StoredName("PartialAggregate")
  record PartialAggregate(PlanNode input, List<Integer> groupKeys, List<AggregateCall> calls)
      implements Unary {
    public static final int MAX_GROUP_ROW_COUNT = 1_000_000;

    @Override
    public List<DataType> getOutputTypes() {
      return toAggregate().getOutputTypes();
    }

    /** Returns the aggregate that has one row for each whole group. */
    public Aggregate toAggregate() {
      return new Aggregate(input, groupKeys, calls, true, null, List.of());
    }
  }

  /**
   * May omit each row of its input's table that follows {@code rankCount} others by {@code key}.
   */
  sealed interface Candidates extends Unary {
    SortKey key();

    int rankCount();
  }

  @StoredName("TopCandidates")
  record TopCandidates(Aggregate input, SortKey key, int rankCount) implements Candidates {}

  /** {@code input} is a {@link SlidingAggregate} or a {@link KeyedTable}. */
  @StoredName("TableCandidates")
  record TableCandidates(PlanNode input, SortKey key, int rankCount) implements Candidates {}

  /**
   * An inner join whose left input selects columns of an append-only aggregate with bigint counts
   * and sums. It may split each row into several whose counts and sums add up to those of the row.
   */
  @StoredName("AdditiveJoin")
  record AdditiveJoin(Join input) implements Unary {
    public Aggregate getAggregate() {
      PlanNode left = input.left().node();
      return (Aggregate) (left instanceof Project project ? project.input() : left);
    }

    /** Returns the aggregate's output column for each left column. */
    public List<Integer> getLeftColumns() {
      PlanNode left = input.left().node();
      return left instanceof Project project
          ? project.expressions().stream()
              .map(column -> ((Expression.Column) column).index())
              .toList()
          : IntStream.range(0, left.getOutputTypes().size()).boxed().toList();
    }
  }

  /**
   * An {@link Aggregate} of an append-only input whose rows expire one by one. The arguments of
   * sum, min and max have LONG types.
   *
   * @param expiryColumn the timestamptz column with the expiry of a row, in whole seconds
   * @param monotonicCalls the indexes of those min and max calls whose best row expires last, and
   *     so with its group; none without group keys, because that group never expires
   */
  @StoredName("SlidingAggregate")
  record SlidingAggregate(
      PlanNode input,
      List<Integer> groupKeys,
      List<AggregateCall> calls,
      int expiryColumn,
      List<Integer> monotonicCalls,
      List<Integer> partitionKeys)
      implements Unary {
    @Override
    public List<DataType> getOutputTypes() {
      List<DataType> types = new ArrayList<>(getPanes().getOutputTypes());
      types.remove(groupKeys.size());
      return types;
    }

    /** Returns the aggregate of the rows that share a group and an expiry. */
    public Aggregate getPanes() {
      return new Aggregate(
          input,
          Stream.concat(groupKeys.stream(), Stream.of(expiryColumn)).toList(),
          calls,
          true,
          new Expression.Column(expiryColumn, DataType.TIMESTAMPTZ),
          partitionKeys);
    }
  }

  /**
   * Withholds each row of an append-only input until the time in its {@code startColumn}; for ever
   * if that is NULL.
   *
   * @param partitionKeys null if rows may be on any task
   */
  @StoredName("Delay")
  record Delay(PlanNode input, int startColumn, @Nullable List<Integer> partitionKeys)
      implements Unary {}

  /**
   * The inner join of an append-only, expiring {@code stream} with a {@code table} that has no
   * expiry. NULL keys match nothing. An epoch may add and retract a pair that belongs to no epoch.
   */
  @StoredName("PackedJoin")
  record PackedJoin(JoinInput stream, JoinInput table) implements PlanNode {
    public static final int MAX_PACKED_COLUMN_COUNT = 5;

    /** Returns the stream's columns that are stored per row; the others are stored per value. */
    public List<Integer> listPackedColumns() {
      List<DataType> types = stream.node().getOutputTypes();
      return IntStream.range(0, types.size())
          .filter(column -> types.get(column).isLong() && !stream.keys().contains(column))
          .boxed()
          .toList();
    }

    @Override
    public List<DataType> getOutputTypes() {
      return getInputs().stream().flatMap(input -> input.getOutputTypes().stream()).toList();
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(stream.node(), table.node());
    }
  }

  /** Stores an input in which no two rows have equal {@code keys}, for a {@link LookupJoin}. */
  @StoredName("KeyedTable")
  record KeyedTable(PlanNode input, List<Integer> keys, List<Integer> partitionKeys)
      implements Unary {}

  /**
   * A join with at most one right row per key. Except for a sealed left input, it stores nothing,
   * but reads the tables of the nodes below it; see {@link PlanTables}. It emits the left columns,
   * the right ones, and whether they match. The keys of {@code right} are those of its table, and
   * the keys of {@code left} are among those of its table.
   *
   * @param kind INNER, LEFT or ANTI; or FULL without a residual, if the keys of {@code left} are
   *     those of its table too
   * @param residual a further condition on the left columns followed by the right ones
   */
  @StoredName("LookupJoin")
  record LookupJoin(
      JoinKind kind,
      JoinInput left,
      JoinInput right,
      List<Boolean> areNullsEqual,
      @Nullable Expression residual)
      implements PlanNode {
    @Override
    public List<DataType> getOutputTypes() {
      List<DataType> types = new ArrayList<>(left.node().getOutputTypes());
      types.addAll(right.node().getOutputTypes());
      types.add(DataType.BOOLEAN);
      return types;
    }

    @Override
    public List<PlanNode> getInputs() {
      return List.of(left.node(), right.node());
    }
  }

  /**
   * Passes each row of an append-only input on, and retracts it on any task at its {@code expiry}.
   */
  @StoredName("Expire")
  record Expire(PlanNode input, Expression expiry) implements Unary {}
}
