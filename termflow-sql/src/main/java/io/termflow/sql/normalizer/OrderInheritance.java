package io.termflow.sql.normalizer;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.ast.WindowNode;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.AggregateSignatures;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.ColumnAllocator;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.DistinctOn;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.SetOperation;
import io.termflow.sql.logical.LogicalPlan.Sort;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import io.termflow.sql.logical.LogicalPlan.Values;
import io.termflow.sql.logical.LogicalPlan.Window;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.logical.WindowFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives a LIMIT, string_agg or window that has no ORDER BY the order of its input: that of a sorted
 * subquery, of a set-returning function, of VALUES or of UNION ALL. SQL does not promise that
 * order, but PostgreSQL keeps it and queries rely on it.
 */
public final class OrderInheritance {
  /**
   * A plan with further columns, on which {@code order} is defined.
   *
   * @param isStrict whether no two rows tie in {@code order} with its {@code copyKeys}
   */
  private record Ordered(
      LogicalPlan plan, List<OrderKey> order, List<CopyKey> copyKeys, boolean isStrict) {
    Ordered(LogicalPlan plan, List<OrderKey> order) {
      this(plan, order, List.of(), false);
    }

    Ordered withPlan(LogicalPlan newPlan) {
      return withOrder(newPlan, order);
    }

    Ordered withOrder(LogicalPlan newPlan, List<OrderKey> newOrder) {
      return new Ordered(newPlan, newOrder, copyKeys, isStrict);
    }
  }

  /**
   * The keys before {@code index} can be equal in identical rows, whose number belongs there.
   *
   * @param guardIndex -1, or a key that is NULL in the rows of a union's other inputs
   */
  private record CopyKey(int index, int guardIndex) {
    CopyKey shiftIndexes(int distance, int defaultGuardIndex) {
      return new CopyKey(
          index + distance, guardIndex < 0 ? defaultGuardIndex : guardIndex + distance);
    }
  }

  /** Every input of a union gets a column for each key of every other input. */
  private static final int MAX_UNION_KEY_COUNT = 64;

  private final ColumnAllocator allocator;

  private final LogicalPlan root;
  private final Set<PlanDefect> avoidedDefects;

  /** Whether the last search found an order that has {@link PlanDefect#IGNORED_INPUT_ORDER}. */
  private boolean hasNewSource;

  /** Whether that order includes the positions of an array. */
  private boolean hasArraySource;

  /** Whether the operator of the current search stores or returns all rows of its input. */
  private boolean keepsAllRows;

  /** Computed on first use, because each reference to a WITH query has its own instance. */
  private @Nullable BitSet unusedIds;

  private OrderInheritance(
      LogicalPlan root, ColumnAllocator allocator, Set<PlanDefect> avoidedDefects) {
    this.allocator = allocator;
    this.avoidedDefects = avoidedDefects;
    this.root = root;
  }

  private boolean isUsed(Column column) {
    if (unusedIds == null) {
      unusedIds = Plans.collectUnusedIds(root);
    }
    return !unusedIds.get(column.index());
  }

  public static LogicalPlan rewritePlan(LogicalPlan root) {
    return rewritePlan(root, EnumSet.noneOf(PlanDefect.class));
  }

  public static LogicalPlan rewritePlan(LogicalPlan root, Set<PlanDefect> avoidedDefects) {
    OrderInheritance inheritance =
        new OrderInheritance(root, Plans.createAllocator(root), avoidedDefects);
    LogicalPlan plan = Plans.rewriteNodes(root, inheritance::rewriteNode);
    return plan instanceof Sort ? plan : inheritance.sortResult(plan);
  }

  public static LogicalPlan inheritOrders(
      LogicalPlan plan, ColumnAllocator allocator, Set<PlanDefect> avoidedDefects) {
    return Plans.rewriteNodes(
        plan, new OrderInheritance(plan, allocator, avoidedDefects)::rewriteNode);
  }

  private LogicalPlan sortResult(LogicalPlan plan) {
    LogicalPlan top = plan;
    while (top instanceof Project project) {
      top = project.input();
    }
    return (top instanceof Filter || top instanceof Window) && findOrder(top, false) != null
        ? rewriteNode(new Sort(plan, List.of(), null, null, false))
        : plan;
  }

  private LogicalPlan rewriteNode(LogicalPlan node) {
    boolean needsOrder =
        switch (node) {
          case Sort sort -> sort.order().isEmpty() || (!sort.isWithTies() && expandsSet(sort));
          case DistinctOn distinct ->
              distinct.order().stream().allMatch(key -> distinct.keys().contains(key.expression()));
          case Window window -> window.order().isEmpty();
          case Aggregate aggregate ->
              aggregate.functions().stream().anyMatch(OrderInheritance::needsOrder);
          default -> false;
        };
    hasNewSource = node instanceof DistinctOn;
    hasArraySource = false;
    keepsAllRows = node instanceof Sort sort ? !selectsRows(sort) : !(node instanceof DistinctOn);
    Ordered found =
        needsOrder ? findOrder(Plans.getInputs(node).getFirst(), dependsOnPositions(node)) : null;
    if (found == null) {
      return node;
    }
    // SQL leaves the order of a series, a list or a union open, so ignoring it was no defect.
    boolean isOrderNew =
        node instanceof Sort sort
            ? selectsRows(sort) && (hasNewSource || findOrder(sort.input(), false) == null)
            : hasNewSource;
    if (isOrderNew && hasArraySource && exposesOrder(node)) {
      avoidedDefects.add(PlanDefect.IGNORED_ELEMENT_ORDER);
    }
    Ordered input = numberCopies(found, node);
    LogicalPlan ordered =
        switch (node) {
          case Sort sort ->
              new Sort(
                  input.plan(),
                  Lists.concatenate(sort.order(), input.order()),
                  sort.offset(),
                  sort.limit(),
                  false,
                  sort.isBarrier());
          case DistinctOn distinct -> new DistinctOn(input.plan(), distinct.keys(), input.order());
          case Window window ->
              new Window(
                  input.plan(),
                  window.partitionKeys(),
                  List.of(),
                  window.functions(),
                  input.order());
          case Aggregate aggregate ->
              new Aggregate(
                  input.plan(),
                  aggregate.keys(),
                  Lists.mapList(
                      aggregate.functions(),
                      function ->
                          needsOrder(function)
                              ? new AggregateFunction(
                                  function.column(),
                                  function.name(),
                                  function.arguments(),
                                  false,
                                  function.filter(),
                                  input.order())
                              : function));
          default -> node;
        };
    return new Project(ordered, Assignment.createIdentities(node.getColumns()));
  }

  /**
   * Numbers the rows that tie in the order of {@code input}. They are the same element of identical
   * rows, so the n-th ones of all elements stand for the n-th of those rows.
   */
  private Ordered numberCopies(Ordered input, LogicalPlan consumer) {
    if (input.copyKeys().isEmpty()
        || consumer instanceof DistinctOn
        || (consumer instanceof Sort sort
            && sort.offset() == null
            && Expressions.createBigint(1).equals(sort.limit()))) {
      return input;
    }
    List<OrderKey> keys = new ArrayList<>(consumer instanceof Sort sort ? sort.order() : List.of());
    keys.addAll(input.order());
    if (!input.isStrict()) {
      keys.addAll(
          createOrder(
              input.plan().getColumns().stream()
                  .filter(column -> isUsed(column) && Failures.isSafeInside(column, input.plan()))
                  .toList()));
    }
    List<Expression> partitionKeys = Lists.mapList(keys, OrderKey::expression);
    if (consumer instanceof Aggregate aggregate) {
      // A condition on a group key passes only a window that has this key.
      aggregate.keys().stream()
          .map(Assignment::expression)
          .filter(Column.class::isInstance)
          .forEach(partitionKeys::add);
    }
    WindowFunction number = createRanking("row_number");
    List<OrderKey> order = new ArrayList<>(input.order());
    for (CopyKey key : input.copyKeys().reversed()) {
      Expression value =
          key.guardIndex() < 0
              ? number.column()
              : Expressions.createIf(
                  Expressions.createIsNull(input.order().get(key.guardIndex()).expression()),
                  Expressions.createNull(DataType.BIGINT),
                  number.column());
      order.add(key.index(), new OrderKey(value, false, false));
    }
    LogicalPlan rows =
        consumer instanceof Sort sort ? pruneRows(input.plan(), keys, sort) : input.plan();
    return new Ordered(
        new Window(
            rows,
            partitionKeys.stream().distinct().toList(),
            List.of(keys.getLast()),
            List.of(number)),
        order);
  }

  /**
   * The first n rows of {@code sort} have at most n values of {@code keys}; this omits the others.
   */
  private LogicalPlan pruneRows(LogicalPlan plan, List<OrderKey> keys, Sort sort) {
    Expression rowCount = sort.limit();
    if (rowCount == null) {
      return plan;
    }
    Expression unlimited = Expressions.createBigint(Long.MAX_VALUE);
    if (sort.offset() != null) {
      Expression offset =
          Expressions.createCall(
              Expressions.COALESCE, DataType.BIGINT, sort.offset(), Expressions.createBigint(0));
      rowCount =
          Failures.replaceFailure(
              Expressions.createCall("+", DataType.BIGINT, rowCount, offset), unlimited);
    }
    WindowFunction rank = createRanking("dense_rank");
    return new Filter(
        new Window(plan, List.of(), keys, List.of(rank)),
        Expressions.createCall(
            "<=",
            DataType.BOOLEAN,
            rank.column(),
            Expressions.createCall(Expressions.COALESCE, DataType.BIGINT, rowCount, unlimited)));
  }

  private WindowFunction createRanking(String name) {
    return new WindowFunction(
        allocator.createColumn(DataType.BIGINT),
        name,
        List.of(),
        null,
        WindowFunction.Frame.DEFAULT);
  }

  /** Returns false if the query uses only the number of rows of {@code node}, as EXISTS does. */
  private boolean exposesOrder(LogicalPlan node) {
    return node instanceof Sort sort && sort.input() instanceof Project project
        ? project.assignments().stream()
            .anyMatch(output -> isUsed(output.column()) && !Columns.readsNone(output.expression()))
        : node.getColumns().stream().anyMatch(this::isUsed);
  }

  /** Returns whether {@code sort} orders a select list that has a set-returning function. */
  private static boolean expandsSet(Sort sort) {
    return sort.input() instanceof Project(TableFunction function, List<Assignment> outputs)
        && !function.input().equals(LogicalPlan.SINGLE_ROW)
        && outputs.stream()
            .noneMatch(
                output ->
                    Columns.readsAny(
                            output.expression(), Columns.collectIds(List.of(function.column())))
                        && sort.order().stream()
                            .anyMatch(key -> key.expression().equals(output.column())));
  }

  static boolean selectsRows(Sort sort) {
    return sort.limit() != null
        || (sort.offset() != null && !sort.offset().equals(Expressions.createBigint(0)));
  }

  static boolean dependsOnPositions(LogicalPlan node) {
    return switch (node) {
      case Sort sort -> selectsRows(sort) || !sort.order().isEmpty();
      case Window window ->
          window.functions().stream()
              .anyMatch(
                  call ->
                      call.name().endsWith("_agg")
                          || !AggregateSignatures.isAggregate(call.name())
                          || call.frame().unit() == WindowNode.Unit.ROWS);
      default -> true;
    };
  }

  /** Returns the order in which PostgreSQL produces the rows of {@code plan} itself, or null. */
  private @Nullable Ordered findPositions(LogicalPlan plan) {
    Ordered ordered =
        switch (plan) {
          case TableFunction function -> {
            hasArraySource |= !function.name().equals("generate_series");
            Ordered input = separateRows(function.input());
            Column position =
                Objects.requireNonNullElseGet(
                    function.ordinality(), () -> allocator.createColumn(DataType.BIGINT));
            yield input.withOrder(
                new TableFunction(
                    input.plan(),
                    function.name(),
                    function.arguments(),
                    function.column(),
                    position),
                Lists.concatenate(input.order(), createOrder(List.of(position))));
          }
          case Apply apply when !SubqueryHoisting.isExpression(apply) ->
              orderPairs(
                  apply.left(),
                  apply.right(),
                  (left, right) -> new Apply(apply.kind(), left, right, apply.condition(), null));
          case Join join
              when join.kind() == JoinKind.INNER && join.condition().equals(Expressions.TRUE) ->
              orderPairs(
                  join.left(),
                  join.right(),
                  (left, right) -> new Join(join.kind(), left, right, join.condition()));
          case Join join when !join.kind().isRightPreserved() -> {
            Ordered left = findOrder(join.left(), true);
            yield left == null
                ? null
                : keepLeftOrder(
                    left,
                    new Join(join.kind(), left.plan(), join.right(), join.condition()),
                    join.condition());
          }
          case Values values when values.rows().size() > 1 -> {
            Column position = allocator.createColumn(DataType.BIGINT);
            List<List<Expression>> rows = new ArrayList<>();
            values
                .rows()
                .forEach(
                    row ->
                        rows.add(
                            Lists.concatenate(
                                row, List.of(Expressions.createBigint(rows.size())))));
            yield new Ordered(
                new Values(rows, Lists.concatenate(values.columns(), List.of(position))),
                createOrder(List.of(position)),
                List.of(),
                true);
          }
          case SetOperation union when isUnionAll(union) -> orderUnion(union);
          default -> null;
        };
    hasNewSource |=
        ordered != null
            && !(plan instanceof TableFunction function && isSingleRow(function.input()));
    return ordered;
  }

  /** Orders as a nested loop does; returns null if neither input has an order. */
  private @Nullable Ordered orderPairs(
      LogicalPlan left, LogicalPlan right, BinaryOperator<LogicalPlan> createJoin) {
    Ordered inner = findOrder(right, true);
    Ordered outer = inner == null ? findOrder(left, true) : separateRows(left);
    if (outer == null) {
      return null;
    }
    if (inner == null) {
      return keepLeftOrder(outer, createJoin.apply(outer.plan(), right), Expressions.TRUE);
    }
    if (!outer.copyKeys().isEmpty() && !inner.isStrict() && hasSortedRows(right)) {
      // Its ties could not be told from the copies of an outer row.
      WindowFunction position = createRanking("row_number");
      inner =
          new Ordered(
              new Window(inner.plan(), List.of(), inner.order(), List.of(position)),
              createOrder(List.of(position.column())),
              List.of(),
              true);
    }
    return new Ordered(
        createJoin.apply(outer.plan(), inner.plan()),
        Lists.concatenate(outer.order(), inner.order()),
        inner.isStrict() || outer.copyKeys().isEmpty()
            ? Lists.concatenate(
                outer.copyKeys(),
                Lists.mapList(inner.copyKeys(), key -> key.shiftIndexes(outer.order().size(), -1)))
            : List.of(),
        inner.isStrict());
  }

  /** Returns whether {@code plan} is a sorted subquery that can have several rows. */
  private static boolean hasSortedRows(LogicalPlan plan) {
    return plan instanceof Project || plan instanceof Filter
        ? hasSortedRows(Plans.getInputs(plan).getFirst())
        : plan instanceof Sort sort
            && !sort.order().isEmpty()
            && !Expressions.createBigint(1).equals(sort.limit());
  }

  /** Several matches of one left row tie, although they come from no identical rows. */
  private static Ordered keepLeftOrder(Ordered left, LogicalPlan join, Expression condition) {
    return PlanProperties.hasAtMostOneMatch(Plans.getInputs(join).getLast(), condition)
        ? left.withPlan(join)
        : new Ordered(join, left.order());
  }

  /**
   * Returns an order of {@code plan}. Identical rows, whose elements would otherwise interleave,
   * are numbered here or by {@link #numberCopies}.
   */
  private Ordered separateRows(LogicalPlan plan) {
    if (isSingleRow(plan)) {
      return new Ordered(plan, List.of(), List.of(), true);
    }
    Ordered known = Objects.requireNonNullElse(findOrder(plan, true), new Ordered(plan, List.of()));
    List<BitSet> keys = PlanProperties.getUniqueKeys(plan);
    List<Column> columns =
        plan.getColumns().stream()
            .filter(column -> keys.isEmpty() ? isUsed(column) : keys.getFirst().get(column.index()))
            .toList();
    List<OrderKey> order = Lists.concatenate(known.order(), createOrder(columns));
    if (known.isStrict() || !keys.isEmpty()) {
      return new Ordered(known.plan(), order, known.copyKeys(), true);
    }
    if (!keepsAllRows
        || !readsOneTable(plan)
        || !columns.stream().allMatch(column -> Failures.isSafeInside(column, plan))) {
      return new Ordered(
          known.plan(),
          order,
          Lists.concatenate(known.copyKeys(), List.of(new CopyKey(order.size(), -1))),
          true);
    }
    WindowFunction number = createRanking("row_number");
    return new Ordered(
        new Window(known.plan(), List.copyOf(columns), List.of(), List.of(number)),
        Lists.concatenate(order, createOrder(List.of(number.column()))),
        List.of(),
        true);
  }

  /**
   * Above a join, a window would keep some conditions of the enclosing filter from reaching that
   * join.
   */
  private static boolean readsOneTable(LogicalPlan plan) {
    return plan instanceof Filter || plan instanceof Project
        ? readsOneTable(Plans.getInputs(plan).getFirst())
        : plan instanceof LogicalPlan.Scan;
  }

  /**
   * Orders by the index of the input, and then by the keys of each input, which are NULL for the
   * others.
   */
  private Ordered orderUnion(SetOperation union) {
    List<LogicalPlan> leaves = new ArrayList<>();
    Normalizer.collectUnionInputs(union, /* isAll= */ true, leaves);
    List<Ordered> inputs =
        Lists.mapList(
            leaves,
            leaf ->
                Objects.requireNonNullElse(findOrder(leaf, true), new Ordered(leaf, List.of())));
    List<OrderKey> keys =
        inputs.stream()
            .flatMap(input -> input.order().stream())
            .limit(MAX_UNION_KEY_COUNT)
            .toList();
    List<LogicalPlan> extended = new ArrayList<>();
    List<CopyKey> copyKeys = new ArrayList<>();
    int start = 0;
    for (Ordered input : inputs) {
      int end = start + input.order().size();
      for (CopyKey key : end <= keys.size() ? input.copyKeys() : List.<CopyKey>of()) {
        copyKeys.add(key.shiftIndexes(1 + start, end));
      }
      List<Expression> values = new ArrayList<>(List.of(Expressions.createBigint(extended.size())));
      for (int index = 0; index < keys.size(); index++) {
        Expression key = keys.get(index).expression();
        values.add(index >= start && index < end ? key : Expressions.createNull(key.type()));
      }
      List<Assignment> outputs =
          Lists.concatenate(
              Assignment.createIdentities(leaves.get(extended.size()).getColumns()),
              Lists.mapList(
                  values, value -> new Assignment(allocator.createColumn(value.type()), value)));
      extended.add(
          input.plan() instanceof Project project
              ? Plans.mapExpressions(
                  new Project(project.input(), outputs),
                  Columns.createInliner(project.assignments()))
              : new Project(input.plan(), outputs));
      start = end;
    }
    LogicalPlan plan = replaceInputs(union, extended.iterator());
    Iterator<Column> added = plan.getColumns().listIterator(union.columns().size());
    return new Ordered(
        plan,
        Lists.concatenate(
            createOrder(List.of(added.next())),
            Lists.mapList(keys, key -> key.withExpression(added.next()))),
        copyKeys,
        start == keys.size() && inputs.stream().allMatch(Ordered::isStrict));
  }

  /** Replaces the inputs of nested unions by {@code inputs}, which have further columns. */
  private LogicalPlan replaceInputs(LogicalPlan plan, Iterator<LogicalPlan> inputs) {
    if (!(plan instanceof SetOperation union) || !isUnionAll(union)) {
      return inputs.next();
    }
    LogicalPlan left = replaceInputs(union.left(), inputs);
    List<Column> added =
        left.getColumns().stream()
            .skip(union.columns().size())
            .map(column -> allocator.createColumn(column.type()))
            .toList();
    return new SetOperation(
        union.kind(),
        true,
        left,
        replaceInputs(union.right(), inputs),
        Lists.concatenate(union.columns(), added));
  }

  private static boolean isUnionAll(SetOperation operation) {
    return operation.kind() == SetOperation.Kind.UNION && operation.isAll();
  }

  private static List<OrderKey> createOrder(List<Column> columns) {
    return Lists.mapList(columns, column -> new OrderKey(column, false, false));
  }

  /** Without {@code usesPositions}, only an ORDER BY defines an order. */
  private @Nullable Ordered findOrder(LogicalPlan plan, boolean usesPositions) {
    Ordered positions = usesPositions ? findPositions(plan) : null;
    if (positions != null) {
      return positions;
    }
    if (plan instanceof Sort sort && (!sort.order().isEmpty() || selectsRows(sort))) {
      return sort.order().isEmpty() ? null : new Ordered(sort, sort.order());
    }
    if (usesPositions
        && plan instanceof Window window
        && window.partitionKeys().isEmpty()
        && window.order().isEmpty()
        && !window.tieBreakers().isEmpty()
        && window.input() instanceof Window numbers
        && !numbers.partitionKeys().isEmpty()) {
      return new Ordered(window, window.tieBreakers());
    }
    Ordered input =
        plan instanceof Sort
                || plan instanceof Project
                || plan instanceof Filter
                || (plan instanceof Window window
                    && window.partitionKeys().isEmpty()
                    && window.order().isEmpty())
                || isSubqueryExpression(plan)
            ? findOrder(Plans.getInputs(plan).getFirst(), usesPositions)
            : null;
    hasNewSource |= input != null && plan instanceof Window;
    if (input != null && plan instanceof Apply apply) {
      return input.withPlan(
          new Apply(
              apply.kind(), input.plan(), apply.right(), apply.condition(), apply.markColumn()));
    }
    if (input == null || !(plan instanceof Project project)) {
      return input == null ? null : input.withPlan(Plans.mapInputs(plan, _ -> input.plan()));
    }
    List<Assignment> assignments = new ArrayList<>(project.assignments());
    List<OrderKey> order =
        Lists.mapList(
            input.order(),
            key -> {
              assignments.add(
                  new Assignment(
                      allocator.createColumn(key.expression().type()), key.expression()));
              return key.withExpression(assignments.getLast().column());
            });
    return input.withOrder(new Project(input.plan(), assignments), order);
  }

  private static boolean isSingleRow(LogicalPlan plan) {
    return isSubqueryExpression(plan)
        ? isSingleRow(((Apply) plan).left())
        : plan.equals(LogicalPlan.SINGLE_ROW);
  }

  /**
   * Returns whether {@code plan} only adds the value of a subquery to each row of its left input.
   */
  private static boolean isSubqueryExpression(LogicalPlan plan) {
    return plan instanceof Apply apply && SubqueryHoisting.isExpression(apply);
  }

  private static boolean needsOrder(AggregateFunction function) {
    return (function.name().equals("string_agg")
            || AggregateSignatures.JSON_AGGREGATES.contains(function.name()))
        && function.order().isEmpty()
        && !function.isDistinct();
  }
}
