package io.termflow.dataflow.task;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueOrder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates plans over one source, and rows for that source. */
final class RandomPlans {
  static final long SECOND = 1_000_000;
  static final DataType WIDE_NUMERIC = DataType.ofNumeric(30, 2);
  static final List<DataType> TYPES =
      List.of(
          DataType.INTEGER,
          DataType.TEXT,
          DataType.BIGINT,
          DataType.TIMESTAMPTZ,
          DataType.TIMESTAMPTZ,
          DataType.DOUBLE,
          DataType.NUMERIC,
          WIDE_NUMERIC,
          DataType.INTERVAL);

  private final Random random;
  private final int keyCount;
  private final int timeFactor;

  /** Properties of the output of the plan so far. */
  private PlanNode node = new PlanNode.Scan(0, TYPES);

  private boolean isAppendOnly;
  private @Nullable List<Integer> uniqueKey;

  RandomPlans(Random random, boolean isSourceAppendOnly, int keyCount) {
    this(random, isSourceAppendOnly, keyCount, 1);
  }

  /** A {@code timeFactor} above 1 spreads the times of the rows over that many more seconds. */
  RandomPlans(Random random, boolean isSourceAppendOnly, int keyCount, int timeFactor) {
    this.timeFactor = timeFactor;
    this.random = random;
    this.keyCount = keyCount;
    isAppendOnly = isSourceAppendOnly;
  }

  static DataflowPlan createPlan(
      PlanNode root, @Nullable List<Integer> uniqueKey, @Nullable List<Integer> partitionKeys) {
    return new DataflowPlan(
        List.of(new DataflowPlan.Source(1, new ScanSpec(List.of(), null, List.of(), -1, "UTC"))),
        root,
        uniqueKey,
        partitionKeys,
        "UTC");
  }

  /** The doubles are small multiples of 1/4, so an append-only sum is exact in any order. */
  List<Value> createRow(long timeMicros) {
    long[] bigints = {
      RowStore.NULL_WORD,
      Long.MAX_VALUE,
      Long.MIN_VALUE,
      0,
      random.nextLong(),
      random.nextInt(keyCount)
    };
    int key = random.nextInt(keyCount);
    return Stream.of(
            Value.of(random.nextInt(keyCount)),
            Value.of("k".repeat(key % 11) + key),
            Value.of(bigints[random.nextInt(bigints.length)]),
            Value.of(timeMicros + random.nextInt(-2, 9 * timeFactor) * SECOND / 2),
            Value.of(timeMicros + random.nextInt(-6, 6 * timeFactor) * SECOND / 2),
            Value.of(Double.doubleToLongBits(random.nextInt(-40, 40) / 4.0)),
            Value.of(
                Numerics.encode(
                    BigDecimal.valueOf(random.nextInt(-50, 50) * 10L + 1, random.nextInt(4)))),
            Numerics.toValue(
                new BigDecimal(
                    new BigInteger(random.nextInt(1, 90), random)
                        .multiply(BigInteger.valueOf(random.nextInt(-1, 2))),
                    2),
                WIDE_NUMERIC),
            Intervals.toValue(new Interval(0, random.nextInt(-3, 3), random.nextInt(5))))
        .map(value -> random.nextInt(12) == 0 ? Value.NULL : value)
        .toList();
  }

  DataflowPlan createRandomPlan() {
    if (isAppendOnly && random.nextInt(5) == 0) {
      PlanNode projection = projectColumns(pickColumns(random.nextInt(1, 6), _ -> true));
      return new DataflowPlan(
          createPlan(projection, null, null).sources(), projection, null, null, "UTC", true);
    }
    if (isAppendOnly && random.nextInt(5) == 0) {
      node = new PlanNode.Delay(node, pickTime().index(), null);
    }
    if (isAppendOnly && random.nextInt(4) == 0) {
      addPackedJoin();
    }
    List<Integer> partitionKeys = List.of();
    for (int depth = random.nextInt(1, 4); depth > 0; depth--) {
      List<Integer> keys = pickColumns(random.nextInt(3), ValueOrder::isCanonical);
      partitionKeys = keys.subList(0, random.nextInt(4) == 0 ? keys.size() / 2 : keys.size());
      PlanNode input = new PlanNode.Exchange(node, partitionKeys);
      switch (random.nextInt(7)) {
        case 0, 1, 2 -> {
          addAggregate(input, keys, partitionKeys);
          partitionKeys = ColumnLists.createRange(partitionKeys.size());
        }
        case 3, 4, 5 -> addTopN(input, keys, partitionKeys);
        default ->
            node =
                new PlanNode.TemporalFilter(
                    input,
                    random.nextBoolean() ? null : pickTime(),
                    random.nextInt(4) == 0 ? null : pickTime(),
                    partitionKeys);
      }
      isAppendOnly = false;
    }
    if (random.nextBoolean()) {
      return createPlan(node, uniqueKey, partitionKeys);
    }
    List<Integer> columns = pickColumns(random.nextInt(1, 9), _ -> true);
    PlanNode root = projectColumns(columns);
    List<Integer> key =
        uniqueKey != null && columns.containsAll(uniqueKey)
            ? ColumnLists.findIndexes(columns, uniqueKey)
            : null;
    List<Integer> rootKeys = key == null ? List.of(0) : key;
    return createPlan(new PlanNode.Exchange(root, rootKeys), key, rootKeys);
  }

  DataflowPlan createRunningWindowPlan() {
    return new RandomOrderedPlans(random, isAppendOnly, /* requiresKey= */ keyCount > 100)
        .createRunningWindowPlan();
  }

  DataflowPlan createOrderedPlan() {
    return new RandomOrderedPlans(random, isAppendOnly, /* requiresKey= */ keyCount > 100)
        .createPlan();
  }

  /** Joins a table of any kind or a stream with an aggregate or a stream, by up to one key. */
  DataflowPlan createJoinPlan() {
    List<Integer> keys =
        keyCount < 100 && random.nextInt(5) == 0 ? List.of() : List.of(random.nextInt(2));
    JoinKind kind =
        List.of(JoinKind.INNER, JoinKind.INNER, JoinKind.LEFT, JoinKind.ANTI, JoinKind.FULL)
            .get(random.nextInt(5));
    boolean joinsStreams =
        isAppendOnly
            && kind == JoinKind.INNER
            && !keys.isEmpty()
            && keyCount > 4
            && random.nextBoolean();
    int sourceCount = random.nextInt(1, 3);
    PlanNode.JoinInput left =
        joinsStreams
            ? createSealedInput(0, keys)
            : createTableInput(0, keys, kind == JoinKind.FULL);
    PlanNode.JoinInput right =
        joinsStreams
            ? createSealedInput(sourceCount - 1, keys)
            : createTableInput(sourceCount - 1, keys, true);
    List<DataType> types = new ArrayList<>(left.node().getOutputTypes());
    types.addAll(right.node().getOutputTypes());
    int boundColumn = types.size() - 1 - random.nextInt(right.node().getOutputTypes().size());
    DataType type = types.get(boundColumn);
    Expression residual =
        kind == JoinKind.FULL || random.nextBoolean()
            ? null
            : Expressions.createCall(
                "<=",
                DataType.BOOLEAN,
                new Expression.Column(types.indexOf(type), type),
                new Expression.Column(boundColumn, type));
    List<Boolean> areNullsEqual =
        Collections.nCopies(keys.size(), keyCount < 100 && random.nextBoolean());
    node =
        joinsStreams
            ? new PlanNode.Join(kind, left, right, areNullsEqual, residual)
            : new PlanNode.LookupJoin(kind, left, right, areNullsEqual, residual);
    return createDistributedPlan(
        projectColumns(pickColumns(random.nextInt(1, 6), _ -> true)), sourceCount);
  }

  private PlanNode.JoinInput createSealedInput(int sourceIndex, List<Integer> keys) {
    node = new PlanNode.Scan(sourceIndex, TYPES);
    return new PlanNode.JoinInput(
        new PlanNode.Exchange(node, keys), keys, pickTime(), keys, true, false, true);
  }

  /** Returns the plan of a {@code node} that has {@code sourceCount} scans. */
  static DataflowPlan createDistributedPlan(PlanNode node, int sourceCount) {
    PlanNode root = new PlanNode.Exchange(node, List.of(0));
    return new DataflowPlan(
        Collections.nCopies(sourceCount, createPlan(root, null, null).sources().getFirst()),
        root,
        null,
        List.of(0),
        "UTC");
  }

  private PlanNode.JoinInput createTableInput(
      int sourceIndex, List<Integer> keys, boolean isUnique) {
    node = new PlanNode.Scan(sourceIndex, TYPES);
    PlanNode input = new PlanNode.Exchange(node, keys);
    if (!isUnique && isAppendOnly && random.nextBoolean()) {
      return createSealedInput(sourceIndex, keys);
    }
    if (!isUnique && random.nextBoolean()) {
      if (isAppendOnly) {
        input = new PlanNode.Exchange(new PlanNode.Expire(node, requireNonNull(pickTime())), keys);
      }
      return new PlanNode.JoinInput(
          new PlanNode.TemporalFilter(
              input,
              random.nextBoolean() ? null : pickTime(),
              random.nextBoolean() ? null : pickTime(),
              keys),
          keys,
          null,
          keys);
    }
    addAggregate(
        input,
        ColumnLists.appendMissing(
            keys, pickColumns(isUnique ? 0 : random.nextInt(3), ValueOrder::isCanonical)),
        keys);
    List<Integer> outputKeys = ColumnLists.createRange(keys.size());
    return new PlanNode.JoinInput(
        random.nextBoolean()
            ? node
            : new PlanNode.KeyedTable(node, requireNonNull(uniqueKey), outputKeys),
        outputKeys,
        null,
        outputKeys);
  }

  private PlanNode projectColumns(List<Integer> columns) {
    List<DataType> types = node.getOutputTypes();
    return new PlanNode.Project(
        node,
        columns.stream()
            .<Expression>map(column -> new Expression.Column(column, types.get(column)))
            .toList());
  }

  List<SortKey> pickOrder(int count) {
    return pickColumns(count, _ -> true).stream()
        .map(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
        .toList();
  }

  /** Joins the source with a table whose rows appear and disappear as time passes. */
  private void addPackedJoin() {
    List<Integer> keys = List.of(random.nextInt(2));
    List<Expression> columns =
        Stream.of(0, 1, 2, 3, 5)
            .<Expression>map(column -> new Expression.Column(column, TYPES.get(column)))
            .toList();
    Expression expiry = columns.get(3);
    PlanNode table =
        new PlanNode.TemporalFilter(
            new PlanNode.Values(
                IntStream.range(0, 12).mapToObj(second -> createRow(second * SECOND)).toList(),
                TYPES),
            new Expression.Column(4, DataType.TIMESTAMPTZ),
            expiry,
            List.of());
    node =
        new PlanNode.PackedJoin(
            new PlanNode.JoinInput(
                new PlanNode.Exchange(new PlanNode.Project(node, columns), keys),
                keys,
                expiry,
                keys,
                true),
            new PlanNode.JoinInput(new PlanNode.Exchange(table, keys), keys, null, keys));
    isAppendOnly = false;
  }

  private void addAggregate(PlanNode input, List<Integer> keys, List<Integer> partitionKeys) {
    List<DataType> types = input.getOutputTypes();
    List<AggregateCall> calls = new ArrayList<>();
    // Sums of unconstrained numerics can be equal with different scales, which makes ties
    // ambiguous.
    boolean canSumNumerics = random.nextBoolean();
    Expression.Column rowExpiry = isAppendOnly && random.nextBoolean() ? pickTime() : null;
    boolean isSliding = rowExpiry != null && !keys.contains(rowExpiry.index());
    for (int column : pickColumns(random.nextInt(5), type -> !isSliding || type.isLong())) {
      DataType type = types.get(column);
      AggregateCall.Kind kind = List.of(AggregateCall.Kind.values()).get(random.nextInt(4));
      DataType sumType =
          switch (type.kind()) {
            case INTEGER -> DataType.BIGINT;
            case BIGINT -> DataType.ofNumeric(38, 0);
            case NUMERIC ->
                type.scale() >= 0
                    ? DataType.ofNumeric(38, type.scale())
                    : canSumNumerics ? type : null;
            case DOUBLE, INTERVAL -> isSliding ? null : type;
            default -> null;
          };
      if (kind == AggregateCall.Kind.MIN || kind == AggregateCall.Kind.MAX) {
        calls.add(new AggregateCall(kind, column, type));
      } else if (sumType != null && random.nextInt(4) > 0) {
        calls.add(new AggregateCall(AggregateCall.Kind.SUM, column, sumType));
      } else {
        calls.add(
            new AggregateCall(
                AggregateCall.Kind.COUNT, random.nextBoolean() ? -1 : column, DataType.BIGINT));
      }
    }
    if (keys.isEmpty()) {
      calls.add(new AggregateCall(AggregateCall.Kind.COUNT, -1, DataType.BIGINT));
    }
    Expression expiry =
        keys.stream()
            .filter(key -> types.get(key).equals(DataType.TIMESTAMPTZ))
            .findFirst()
            .map(key -> new Expression.Column(key, DataType.TIMESTAMPTZ))
            .orElse(null);
    List<AggregateCall> distinctCalls = calls.stream().distinct().toList();
    int monotonicCall =
        isSliding && !keys.isEmpty()
            ? distinctCalls.indexOf(
                new AggregateCall(AggregateCall.Kind.MAX, rowExpiry.index(), rowExpiry.type()))
            : -1;
    node =
        isSliding
            ? new PlanNode.SlidingAggregate(
                input,
                keys,
                distinctCalls,
                rowExpiry.index(),
                monotonicCall < 0 ? List.of() : List.of(monotonicCall),
                partitionKeys)
            : new PlanNode.Aggregate(input, keys, calls, isAppendOnly, expiry, partitionKeys);
    uniqueKey = ColumnLists.createRange(keys.size());
  }

  private void addTopN(PlanNode input, List<Integer> keys, List<Integer> partitionKeys) {
    List<SortKey> order = new ArrayList<>(pickOrder(random.nextInt(3)));
    Expression.Column expiry = isAppendOnly && random.nextBoolean() ? pickTime() : null;
    boolean isExpiryUnordered = expiry != null && random.nextBoolean();
    Ranking ranking = List.of(Ranking.values()).get(Math.max(0, random.nextInt(-2, 3)));
    boolean keepsPeers = ranking != Ranking.ROW_NUMBER;
    if (expiry != null && !isExpiryUnordered) {
      order.addFirst(new SortKey(expiry.index(), true, true));
    }
    long limit = new long[] {-1, 0, 1, 1, 1, 2, 5, 40}[random.nextInt(8)];
    node =
        new PlanNode.TopN(
            input,
            keys,
            order,
            !keepsPeers && random.nextInt(4) == 0 ? 2 : 0,
            limit,
            !keepsPeers && random.nextBoolean(),
            isAppendOnly,
            expiry,
            partitionKeys,
            ranking,
            isExpiryUnordered);
    uniqueKey = limit == 1 && !keepsPeers ? keys : uniqueKey;
  }

  private Expression.@Nullable Column pickTime() {
    return pickColumns(1, DataType.TIMESTAMPTZ::equals).stream()
        .findFirst()
        .map(column -> new Expression.Column(column, DataType.TIMESTAMPTZ))
        .orElse(null);
  }

  private List<Integer> pickColumns(int count, Predicate<DataType> condition) {
    List<DataType> types = node.getOutputTypes();
    List<Integer> columns = new ArrayList<>(ColumnLists.createRange(types.size()));
    Collections.shuffle(columns, random);
    return columns.stream()
        .filter(column -> condition.test(types.get(column)))
        .limit(count)
        .toList();
  }
}
