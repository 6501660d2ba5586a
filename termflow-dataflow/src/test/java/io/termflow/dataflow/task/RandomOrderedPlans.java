package io.termflow.dataflow.task;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.plan.WindowCall;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Generates windows, percentiles and nearest-match joins over the rows of {@link RandomPlans}. */
final class RandomOrderedPlans {
  // The columns of an input. The last two are absent from narrow inputs, whose rows repeat often.
  private static final int INTEGER = 0;
  private static final int TEXT = 1;
  private static final int EXPIRY = 2;
  private static final int TIME = 3;

  private final Random random;
  private final boolean isAppendOnly;
  private final List<Integer> keys;

  /**
   * {@code requiresKey} keeps groups small, because the model's cost is quadratic in their size.
   */
  RandomOrderedPlans(Random random, boolean isAppendOnly, boolean requiresKey) {
    this.random = random;
    this.isAppendOnly = isAppendOnly;
    keys = !requiresKey && random.nextInt(4) == 0 ? List.of() : List.of(random.nextInt(2));
  }

  DataflowPlan createPlan() {
    PlanNode node =
        switch (random.nextInt(5)) {
          case 0, 1 -> createWindow();
          case 2 -> createPercentiles();
          default -> createNearestJoin();
        };
    return RandomPlans.createDistributedPlan(node, node.getInputs().size());
  }

  /** Returns ranks of expiring rows, whose evaluation starts at a remembered prefix. */
  DataflowPlan createRunningWindowPlan() {
    PlanNode.JoinInput input = createInput(0, EXPIRY + 1);
    List<WindowCall> calls =
        Stream.of(WindowCall.Kind.ROW_NUMBER, WindowCall.Kind.RANK)
            .map(
                kind ->
                    new WindowCall(kind, List.of(), WindowCall.Frame.WHOLE_GROUP, DataType.BIGINT))
            .toList();
    return RandomPlans.createDistributedPlan(
        new PlanNode.Window(
            input.node(),
            keys,
            List.of(createSortKey(random.nextInt(EXPIRY + 1))),
            List.of(),
            calls,
            false,
            input.expiry(),
            keys,
            isAppendOnly),
        1);
  }

  private PlanNode.JoinInput createInput(int sourceIndex, int columnCount) {
    List<Expression> columns =
        Stream.of(0, 1, 3, 4)
            .limit(columnCount)
            .<Expression>map(column -> new Expression.Column(column, RandomPlans.TYPES.get(column)))
            .toList();
    return new PlanNode.JoinInput(
        new PlanNode.Exchange(
            new PlanNode.Project(new PlanNode.Scan(sourceIndex, RandomPlans.TYPES), columns), keys),
        keys,
        columnCount > EXPIRY && random.nextInt(4) > 0
            ? new Expression.Column(EXPIRY, DataType.TIMESTAMPTZ)
            : null,
        keys,
        isAppendOnly);
  }

  private PlanNode createWindow() {
    PlanNode.JoinInput input = createInput(0, random.nextInt(4) == 0 ? TEXT + 1 : TIME + 1);
    List<DataType> types = input.node().getOutputTypes();
    List<WindowCall> calls =
        Stream.generate(() -> createWindowCall(types)).limit(random.nextInt(1, 3)).toList();
    return new PlanNode.Window(
        input.node(),
        keys,
        List.of(createSortKey(random.nextInt(types.size()))),
        List.of(),
        calls,
        false,
        input.expiry(),
        keys,
        isAppendOnly);
  }

  private WindowCall createWindowCall(List<DataType> types) {
    int column = random.nextInt(types.size());
    WindowCall.Kind kind =
        pickItem(
            WindowCall.Kind.LAG,
            WindowCall.Kind.LAG,
            WindowCall.Kind.LEAD,
            WindowCall.Kind.SUM,
            WindowCall.Kind.COUNT,
            WindowCall.Kind.MAX,
            pickItem(WindowCall.Kind.ROW_NUMBER, WindowCall.Kind.RANK, WindowCall.Kind.DENSE_RANK));
    WindowCall.Frame frame =
        random.nextInt(3) == 0
            ? createFrame(
                new WindowCall.Unbounded(),
                pickItem(
                    new WindowCall.RowOffset(0),
                    new WindowCall.PeerGroupOffset(0),
                    new WindowCall.Unbounded()))
            : createFrame(
                new WindowCall.RowOffset(random.nextInt(-3, 1)),
                new WindowCall.RowOffset(random.nextInt(-1, 3)));
    return switch (kind) {
      case LAG, LEAD ->
          new WindowCall(
              kind,
              List.of(column),
              createFrame(
                  new WindowCall.RowOffset(kind == WindowCall.Kind.LAG ? -1 : 0),
                  new WindowCall.RowOffset(kind == WindowCall.Kind.LAG ? 0 : 1)),
              types.get(column));
      case SUM -> new WindowCall(kind, List.of(INTEGER), frame, DataType.BIGINT);
      case COUNT -> new WindowCall(kind, List.of(column), frame, DataType.BIGINT);
      case MAX -> new WindowCall(kind, List.of(column), frame, types.get(column));
      default -> new WindowCall(kind, List.of(), WindowCall.Frame.WHOLE_GROUP, DataType.BIGINT);
    };
  }

  private PlanNode createPercentiles() {
    List<Expression> columns =
        List.of(
            new Expression.Column(0, DataType.INTEGER),
            new Expression.Column(1, DataType.TEXT),
            new Expression.Column(3, DataType.TIMESTAMPTZ),
            new Expression.Column(5, DataType.DOUBLE),
            new Expression.Literal(
                Value.of(Double.doubleToLongBits(random.nextInt(9) / 8.0)), DataType.DOUBLE));
    return new PlanNode.Window(
        new PlanNode.Exchange(
            new PlanNode.Project(new PlanNode.Scan(0, RandomPlans.TYPES), columns), keys),
        keys,
        List.of(createSortKey(3)),
        List.of(),
        Stream.of(WindowCall.Kind.PERCENTILE_DISC, WindowCall.Kind.PERCENTILE_CONT)
            .map(
                kind ->
                    new WindowCall(
                        kind, List.of(3, 4), WindowCall.Frame.WHOLE_GROUP, DataType.DOUBLE))
            .toList(),
        true,
        random.nextBoolean() ? columns.get(EXPIRY) : null,
        keys,
        false);
  }

  private PlanNode createNearestJoin() {
    PlanNode.JoinInput left = createInput(0, TIME + 1);
    int leftColumn = pickItem(INTEGER, EXPIRY, TIME);
    int rightColumn = TIME + 1 + (leftColumn == INTEGER ? INTEGER : pickItem(EXPIRY, TIME));
    DataType type = left.node().getOutputTypes().get(leftColumn);
    return new PlanNode.Join(
        JoinKind.INNER,
        left,
        createInput(1, TIME + 1),
        Collections.nCopies(keys.size(), random.nextInt(4) == 0),
        Expressions.createCall(
            pickItem("<", "<=", ">", ">="),
            DataType.BOOLEAN,
            new Expression.Column(leftColumn, type),
            new Expression.Column(rightColumn, type)),
        pickItem(leftColumn, rightColumn));
  }

  private SortKey createSortKey(int column) {
    return new SortKey(column, random.nextBoolean(), random.nextBoolean());
  }

  private static WindowCall.Frame createFrame(WindowCall.Bound start, WindowCall.Bound end) {
    return new WindowCall.Frame(start, end, WindowCall.Exclusion.NO_OTHERS);
  }

  @SafeVarargs
  private <T> T pickItem(T... items) {
    return items[random.nextInt(items.length)];
  }
}
