package io.termflow.sql.analysis;

import io.termflow.core.budget.CancellationScope;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.ColumnAllocator;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.Clock;
import io.termflow.sql.logical.LogicalPlan.DistinctOn;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Scan;
import io.termflow.sql.logical.LogicalPlan.SetOperation;
import io.termflow.sql.logical.LogicalPlan.Sort;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Union;
import io.termflow.sql.logical.LogicalPlan.Values;
import io.termflow.sql.logical.LogicalPlan.Window;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.logical.WindowFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Traverses and builds logical plans. */
public final class Plans {
  private Plans() {}

  public static List<LogicalPlan> getInputs(LogicalPlan plan) {
    CancellationScope.checkCurrent();
    List<LogicalPlan> inputs = new ArrayList<>();
    mapInputs(
        plan,
        input -> {
          inputs.add(input);
          return input;
        });
    return inputs;
  }

  public static LogicalPlan mapInputs(LogicalPlan plan, UnaryOperator<LogicalPlan> mapper) {
    CancellationScope.checkCurrent();
    return switch (plan) {
      case Scan _, Values _, Clock _ -> plan;
      case Filter node -> new Filter(mapper.apply(node.input()), node.predicate());
      case Project node -> new Project(mapper.apply(node.input()), node.assignments());
      case Join node ->
          new Join(
              node.kind(),
              mapper.apply(node.left()),
              mapper.apply(node.right()),
              node.condition(),
              node.markColumn());
      case Apply node ->
          new Apply(
              node.kind(),
              mapper.apply(node.left()),
              mapper.apply(node.right()),
              node.condition(),
              node.markColumn());
      case Aggregate node ->
          new Aggregate(mapper.apply(node.input()), node.keys(), node.functions());
      case Window node ->
          new Window(
              mapper.apply(node.input()),
              node.partitionKeys(),
              node.order(),
              node.functions(),
              node.tieBreakers());
      case DistinctOn node -> new DistinctOn(mapper.apply(node.input()), node.keys(), node.order());
      case Sort node ->
          new Sort(
              mapper.apply(node.input()),
              node.order(),
              node.offset(),
              node.limit(),
              node.isWithTies(),
              node.isBarrier());
      case TopN node ->
          new TopN(
              mapper.apply(node.input()),
              node.keys(),
              node.order(),
              node.offset(),
              node.limit(),
              node.rowNumber(),
              node.ranking(),
              node.isBarrier());
      case SetOperation node ->
          new SetOperation(
              node.kind(),
              node.isAll(),
              mapper.apply(node.left()),
              mapper.apply(node.right()),
              node.columns());
      case Union node ->
          new Union(Lists.mapList(node.inputs(), mapper), node.inputColumns(), node.columns());
      case TableFunction node ->
          new TableFunction(
              mapper.apply(node.input()),
              node.name(),
              node.arguments(),
              node.column(),
              node.ordinality());
    };
  }

  /** Returns the expressions of the node itself, without those of its inputs. */
  public static List<Expression> getExpressions(LogicalPlan plan) {
    CancellationScope.checkCurrent();
    List<Expression> expressions = new ArrayList<>();
    mapExpressions(
        plan,
        expression -> {
          expressions.add(expression);
          return expression;
        });
    return expressions;
  }

  /** Replaces the expressions of the node itself. */
  public static LogicalPlan mapExpressions(LogicalPlan plan, UnaryOperator<Expression> mapper) {
    return switch (plan) {
      case Scan _, Clock _, SetOperation _, Union _ -> plan;
      case Values node ->
          new Values(Lists.mapList(node.rows(), row -> Lists.mapList(row, mapper)), node.columns());
      case Filter node -> new Filter(node.input(), mapper.apply(node.predicate()));
      case Project node -> new Project(node.input(), mapAssignments(node.assignments(), mapper));
      case Join node ->
          new Join(
              node.kind(),
              node.left(),
              node.right(),
              mapper.apply(node.condition()),
              node.markColumn());
      case Apply node ->
          new Apply(
              node.kind(),
              node.left(),
              node.right(),
              mapper.apply(node.condition()),
              node.markColumn());
      case Aggregate node ->
          new Aggregate(
              node.input(),
              mapAssignments(node.keys(), mapper),
              Lists.mapList(node.functions(), function -> mapFunction(function, mapper)));
      case Window node ->
          new Window(
              node.input(),
              Lists.mapList(node.partitionKeys(), mapper),
              mapOrder(node.order(), mapper),
              Lists.mapList(node.functions(), function -> mapFunction(function, mapper)),
              mapOrder(node.tieBreakers(), mapper));
      case DistinctOn node ->
          new DistinctOn(
              node.input(), Lists.mapList(node.keys(), mapper), mapOrder(node.order(), mapper));
      case Sort node ->
          new Sort(
              node.input(),
              mapOrder(node.order(), mapper),
              mapOptional(node.offset(), mapper),
              mapOptional(node.limit(), mapper),
              node.isWithTies(),
              node.isBarrier());
      case TopN node ->
          new TopN(
              node.input(),
              Lists.mapList(node.keys(), mapper),
              mapOrder(node.order(), mapper),
              node.offset(),
              node.limit(),
              node.rowNumber(),
              node.ranking(),
              node.isBarrier());
      case TableFunction node ->
          new TableFunction(
              node.input(),
              node.name(),
              Lists.mapList(node.arguments(), mapper),
              node.column(),
              node.ordinality());
    };
  }

  /** Replaces every node by the result of {@code rewriter}, inputs first. */
  public static LogicalPlan rewriteNodes(LogicalPlan plan, UnaryOperator<LogicalPlan> rewriter) {
    return rewriter.apply(mapInputs(plan, input -> rewriteNodes(input, rewriter)));
  }

  public static LogicalPlan rewriteExpressions(
      LogicalPlan plan, UnaryOperator<Expression> rewriter) {
    return rewriteNodes(plan, node -> mapExpressions(node, rewriter));
  }

  public static void visitNodes(LogicalPlan plan, Consumer<LogicalPlan> visitor) {
    visitor.accept(plan);
    getInputs(plan).forEach(input -> visitNodes(input, visitor));
  }

  public static int countNodes(LogicalPlan plan) {
    return 1 + getInputs(plan).stream().mapToInt(Plans::countNodes).sum();
  }

  /** Returns the ids that any expression in the tree names. */
  public static BitSet collectReferences(LogicalPlan plan) {
    BitSet references = new BitSet();
    visitNodes(plan, node -> references.or(Columns.collectIds(getExpressions(node))));
    return references;
  }

  /** Returns the ids of the columns of a bound plan on which its result does not depend. */
  public static BitSet collectUnusedIds(LogicalPlan root) {
    BitSet usedIds = Columns.getOutputIds(root);
    addUsedIds(root, usedIds);
    BitSet ids = new BitSet();
    visitNodes(root, node -> ids.or(Columns.getOutputIds(node)));
    ids.andNot(usedIds);
    return ids;
  }

  private static void addUsedIds(LogicalPlan node, BitSet usedIds) {
    usedIds.or(
        Columns.collectIds(
            getExpressions(removeUnusedOutputs(node, column -> usedIds.get(column.index())))));
    if (node instanceof SetOperation operation) {
      boolean isUnionAll = operation.isAll() && operation.kind() == SetOperation.Kind.UNION;
      for (LogicalPlan input : getInputs(node)) {
        List<Column> columns = input.getColumns();
        for (int index = 0; index < columns.size(); index++) {
          if (!isUnionAll || usedIds.get(operation.columns().get(index).index())) {
            usedIds.set(columns.get(index).index());
          }
        }
      }
    }
    // A subquery can name the columns of the left input.
    getInputs(node).reversed().forEach(input -> addUsedIds(input, usedIds));
  }

  /** Returns {@code node} without the assignments and functions whose columns are not used. */
  public static LogicalPlan removeUnusedOutputs(LogicalPlan node, Predicate<Column> isUsed) {
    return switch (node) {
      case Project project ->
          new Project(
              project.input(),
              project.assignments().stream()
                  .filter(output -> isUsed.test(output.column()))
                  .toList());
      case Aggregate aggregate ->
          new Aggregate(
              aggregate.input(),
              aggregate.keys(),
              aggregate.functions().stream().filter(call -> isUsed.test(call.column())).toList());
      case Window window ->
          new Window(
              window.input(),
              window.partitionKeys(),
              window.order(),
              window.functions().stream().filter(call -> isUsed.test(call.column())).toList(),
              window.tieBreakers());
      default -> node;
    };
  }

  /** Returns an allocator of ids that the tree does not use. */
  public static ColumnAllocator createAllocator(LogicalPlan plan) {
    BitSet ids = new BitSet();
    visitNodes(plan, node -> ids.or(Columns.collectIds(node.getColumns())));
    return new ColumnAllocator(ids.length());
  }

  public static LogicalPlan addFilter(LogicalPlan input, List<Expression> conjuncts) {
    Expression predicate = Expressions.joinConjuncts(conjuncts);
    return predicate.equals(Expressions.TRUE) ? input : new Filter(input, predicate);
  }

  /** Returns the columns of {@code input}, followed by {@code assignments}. */
  public static LogicalPlan addColumns(LogicalPlan input, List<Assignment> assignments) {
    return new Project(
        input, Lists.concatenate(Assignment.createIdentities(input.getColumns()), assignments));
  }

  private static List<Assignment> mapAssignments(
      List<Assignment> assignments, UnaryOperator<Expression> mapper) {
    return Lists.mapList(
        assignments,
        assignment -> new Assignment(assignment.column(), mapper.apply(assignment.expression())));
  }

  private static List<OrderKey> mapOrder(List<OrderKey> order, UnaryOperator<Expression> mapper) {
    return Lists.mapList(order, key -> key.withExpression(mapper.apply(key.expression())));
  }

  private static AggregateFunction mapFunction(
      AggregateFunction function, UnaryOperator<Expression> mapper) {
    return new AggregateFunction(
        function.column(),
        function.name(),
        Lists.mapList(function.arguments(), mapper),
        function.isDistinct(),
        mapOptional(function.filter(), mapper),
        mapOrder(function.order(), mapper));
  }

  private static WindowFunction mapFunction(
      WindowFunction function, UnaryOperator<Expression> mapper) {
    WindowFunction.Frame frame = function.frame();
    UnaryOperator<WindowFunction.Bound> mapBound =
        bound -> new WindowFunction.Bound(bound.kind(), mapOptional(bound.offset(), mapper));
    return new WindowFunction(
        function.column(),
        function.name(),
        Lists.mapList(function.arguments(), mapper),
        mapOptional(function.filter(), mapper),
        new WindowFunction.Frame(
            frame.unit(),
            mapBound.apply(frame.start()),
            mapBound.apply(frame.end()),
            frame.exclusion()));
  }

  private static @Nullable Expression mapOptional(
      @Nullable Expression expression, UnaryOperator<Expression> mapper) {
    return expression == null ? null : mapper.apply(expression);
  }
}
