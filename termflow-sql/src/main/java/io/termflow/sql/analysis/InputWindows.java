package io.termflow.sql.analysis;

import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.InputWindow;
import io.termflow.dataflow.plan.InputWindow.Expiry;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.value.Interval;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * Finds for how long a row of each append-only input can affect a query. It carries the predicates
 * on now() from the root down to the scans, and drops those that it cannot carry exactly.
 *
 * <p>Above a scan, an {@link Expiry} has a column id, and states that the rows of that node for
 * which it has passed can be added or removed without changing the query's result.
 */
public final class InputWindows {
  private final ZoneId zone;
  private final List<InputWindow> windows = new ArrayList<>();

  private InputWindows(ZoneId zone) {
    this.zone = zone;
  }

  /** {@code query} is the binder's plan. */
  public static List<InputWindow> findWindows(LogicalPlan query, ZoneId zone) {
    var finder = new InputWindows(zone);
    finder.visitNode(query, List.of());
    return finder.windows.stream().distinct().toList();
  }

  private void visitNode(LogicalPlan node, List<Expiry> candidates) {
    List<Expiry> expiries =
        candidates.isEmpty() ? candidates : selectExpiries(candidates, node.getColumns());
    switch (node) {
      case LogicalPlan.Scan scan -> {
        if (scan.isAppendOnly()) {
          windows.add(
              new InputWindow(
                  scan.relationId(), mapColumns(expiries, scan.columns(), position -> position)));
        }
      }
      case LogicalPlan.Filter filter ->
          visitNode(filter.input(), addPredicate(expiries, filter.predicate()));
      case LogicalPlan.Project project ->
          visitNode(project.input(), traceAssignments(expiries, project.assignments()));
      case LogicalPlan.Aggregate aggregate ->
          visitNode(aggregate.input(), traceAssignments(expiries, aggregate.keys()));
      case LogicalPlan.Window window ->
          visitNode(window.input(), selectExpiries(expiries, window.partitionKeys()));
      case LogicalPlan.DistinctOn distinct ->
          visitNode(distinct.input(), selectExpiries(expiries, distinct.keys()));
      case LogicalPlan.Sort sort when sort.limit() == null && sort.offset() == null ->
          visitNode(sort.input(), expiries);
      case LogicalPlan.TopN top when top.isFence() -> visitNode(top.input(), expiries);
      case LogicalPlan.TableFunction function ->
          visitNode(function.input(), concatenate(expiries, traceSeries(function, expiries)));
      case LogicalPlan.Join join -> visitJoin(join, expiries);
      case LogicalPlan.Apply apply -> visitApply(apply, expiries);
      case LogicalPlan.SetOperation operation -> {
        for (LogicalPlan input : List.of(operation.left(), operation.right())) {
          List<Column> columns = input.getColumns();
          visitNode(
              input,
              mapColumns(expiries, operation.columns(), position -> columns.get(position).index()));
        }
      }
      default -> Plans.getInputs(node).forEach(input -> visitNode(input, List.of()));
    }
  }

  /** A row that loses its match has NULL in the expiry's column, so it stays without effect. */
  private void visitJoin(LogicalPlan.Join join, List<Expiry> expiries) {
    List<Expiry> withCondition = addPredicate(expiries, join.condition());
    visitNode(
        join.left(),
        join.kind() == JoinKind.INNER || join.kind() == JoinKind.RIGHT ? withCondition : expiries);
    visitNode(
        join.right(),
        join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT ? withCondition : expiries);
  }

  private void visitApply(LogicalPlan.Apply apply, List<Expiry> expiries) {
    if (apply.kind() == LogicalPlan.Apply.Kind.INNER) {
      List<Expiry> withCondition = addPredicate(expiries, apply.condition());
      visitNode(
          apply.left(), concatenate(withCondition, traceSeries(apply.right(), withCondition)));
      visitNode(apply.right(), withCondition);
    } else {
      visitNode(apply.left(), expiries);
      visitNode(apply.right(), List.of());
    }
  }

  /** No value of an ascending series exceeds its stop, so its expiries hold for that argument. */
  private List<Expiry> traceSeries(LogicalPlan node, List<Expiry> expiries) {
    if (node instanceof LogicalPlan.Project project
        && project.input() instanceof LogicalPlan.TableFunction) {
      return traceSeries(project.input(), traceAssignments(expiries, project.assignments()));
    }
    return !expiries.isEmpty()
            && node instanceof LogicalPlan.TableFunction function
            && function.name().equals("generate_series")
            && function.arguments().size() == 3
            && TemporalBounds.getInterval(
                    Expressions.foldConstants(function.arguments().getLast(), zone))
                instanceof Interval step
            && step.months() >= 0
            && step.days() >= 0
            && step.micros() >= 0
        ? traceAssignments(
            expiries, List.of(new Assignment(function.column(), function.arguments().get(1))))
        : List.of();
  }

  private List<Expiry> traceAssignments(List<Expiry> expiries, List<Assignment> assignments) {
    List<Expiry> traced = new ArrayList<>();
    for (Expiry expiry : expiries) {
      for (Assignment assignment : assignments) {
        if (assignment.column().index() == expiry.column()
            && TimeShift.find(Expressions.foldConstants(assignment.expression(), zone), zone)
                instanceof TimeShift(Column column, _, long maxMicros)
            && Math.abs(expiry.lagMicros()) < Long.MAX_VALUE / 2) {
          traced.add(new Expiry(column.index(), expiry.lagMicros() + maxMicros));
        }
      }
    }
    return traced;
  }

  private List<Expiry> addPredicate(List<Expiry> expiries, Expression predicate) {
    List<Expiry> all = new ArrayList<>(expiries);
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (Expressions.containsNow(conjunct)
          && Expressions.foldConstants(conjunct, zone)
              instanceof Expression.Call(String name, List<Expression> operands, _)
          && operands.size() == 2) {
        if (Set.of("<", "<=", "=").contains(name)) {
          addExpiry(all, operands.getFirst(), operands.getLast());
        }
        if (Set.of(">", ">=", "=").contains(name)) {
          addExpiry(all, operands.getLast(), operands.getFirst());
        }
      }
    }
    return all;
  }

  /** Adds the expiry that {@code lower <= upper} implies, if there is one. */
  private void addExpiry(List<Expiry> expiries, Expression lower, Expression upper) {
    // now() - t <= i compares intervals, with a month of 30 days.
    if (lower instanceof Expression.Call(String name, List<Expression> operands, _)
        && name.equals("-")
        && operands.size() == 2
        && TemporalBounds.getInterval(upper) instanceof Interval age
        && TimeShift.isBounded(age)) {
      addExpiry(expiries, operands.getFirst(), operands.getLast(), TimeShift.countMicros(age, 30));
    } else {
      addExpiry(expiries, lower, upper, 0);
    }
  }

  private void addExpiry(
      List<Expiry> expiries, Expression clock, Expression value, long ageMicros) {
    boolean needsNoZone =
        (clock.type().kind() == TypeKind.TIMESTAMPTZ)
            == (value.type().kind() == TypeKind.TIMESTAMPTZ);
    if (needsNoZone
        && TimeShift.find(clock, zone) instanceof TimeShift(Expression.Now _, long minMicros, _)
        && TimeShift.find(value, zone) instanceof TimeShift(Column column, _, long maxMicros)) {
      expiries.add(new Expiry(column.index(), maxMicros + ageMicros - minMicros));
    }
  }

  /** Returns the expiries whose column is one of {@code keys}. */
  private static List<Expiry> selectExpiries(
      List<Expiry> expiries, List<? extends Expression> keys) {
    return expiries.stream()
        .distinct()
        .filter(
            expiry ->
                keys.stream()
                    .anyMatch(
                        key -> key instanceof Column column && column.index() == expiry.column()))
        .toList();
  }

  /** {@code newColumn} takes a position in {@code columns}, which has the column of each expiry. */
  private static List<Expiry> mapColumns(
      List<Expiry> expiries, List<Column> columns, IntUnaryOperator newColumn) {
    List<Integer> ids = columns.stream().map(Column::index).toList();
    return expiries.stream()
        .map(
            expiry ->
                new Expiry(newColumn.applyAsInt(ids.indexOf(expiry.column())), expiry.lagMicros()))
        .toList();
  }

  private static List<Expiry> concatenate(List<Expiry> first, List<Expiry> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
