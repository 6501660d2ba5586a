package io.termflow.sql.normalizer;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.analysis.TemporalBounds;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.DistinctOn;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Scan;
import io.termflow.sql.logical.LogicalPlan.SetOperation;
import io.termflow.sql.logical.LogicalPlan.Sort;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an uncorrelated subquery from failing while no outer row uses its result. The subquery
 * omits its failing rows. A second branch stores only those, and evaluates them while a row of the
 * outer table satisfies the condition for a use.
 */
final class SubqueryGates {
  private final PlannerContext context;

  /** Has a row whenever an outer row uses the subquery. */
  private final LogicalPlan uses;

  /** Plans without rows, which raise the errors. */
  private final List<LogicalPlan> checks = new ArrayList<>();

  private SubqueryGates(PlannerContext context, LogicalPlan uses) {
    this.context = context;
    this.uses = uses;
  }

  /**
   * Returns the new right input of {@code apply}, which only the left rows that satisfy {@code
   * conditions} read.
   */
  static LogicalPlan rewriteSubquery(
      Apply apply, List<Expression> conditions, PlannerContext context) {
    LogicalPlan right = apply.right();
    LogicalPlan uses = hasNoJoin(right) ? findUses(apply.left(), conditions, context) : null;
    if (uses == null) {
      return right;
    }
    SubqueryGates gates = new SubqueryGates(context, uses);
    LogicalPlan result =
        gates.rewriteBlock(
            right, apply.kind() == Apply.Kind.EXISTS ? new BitSet() : Columns.getOutputIds(right));
    List<Column> columns = right.getColumns();
    for (LogicalPlan check : gates.checks) {
      context.avoidedDefects().add(PlanDefect.NEEDLESS_SKIP);
      LogicalPlan noRows =
          new Project(
              check,
              Lists.mapList(
                  columns,
                  column -> new Assignment(column, Expressions.createNull(column.type()))));
      result = new SetOperation(SetOperation.Kind.UNION, true, result, noRows, columns);
    }
    return result;
  }

  /** A copy of a join would store an input that the subquery itself may only aggregate. */
  private static boolean hasNoJoin(LogicalPlan plan) {
    return !(plan instanceof Join)
        && !(plan instanceof Apply)
        && Plans.getInputs(plan).stream().allMatch(SubqueryGates::hasNoJoin);
  }

  /**
   * Returns the rows of one table of {@code plan} that can satisfy {@code conditions}, or null
   * unless that table has all columns of the first condition. No row can make the result fail.
   */
  private static @Nullable LogicalPlan findUses(
      LogicalPlan plan, List<Expression> conditions, PlannerContext context) {
    Expression isUsed = conditions.getFirst();
    if (!Columns.readsOnly(isUsed, Columns.getOutputIds(plan))
        || Expressions.containsNow(isUsed)
        || conditions.stream()
            .anyMatch(
                condition -> Columns.countNodes(condition) > Columns.MAX_INLINED_NODE_COUNT)) {
      return null;
    }
    List<Expression> known =
        conditions.stream()
            .filter(condition -> Columns.readsOnly(condition, Columns.getOutputIds(plan)))
            .toList();
    return switch (plan) {
      case Scan scan -> copyScan(scan, known, context);
      case Filter filter ->
          findUses(
              filter.input(),
              Lists.concatenate(known, Expressions.splitConjuncts(filter.predicate())),
              context);
      case Project project ->
          findUses(
              project.input(),
              Lists.mapList(known, Columns.createInliner(project.assignments())),
              context);
      case Aggregate aggregate when !aggregate.keys().isEmpty() ->
          findUses(
              aggregate.input(),
              Lists.mapList(known, Columns.createInliner(aggregate.keys())),
              context);
      case Apply _, Sort _, DistinctOn _, Window _, TableFunction _ ->
          findUses(Plans.getInputs(plan).getFirst(), known, context);
      case SetOperation operation -> {
        List<LogicalPlan> inputs = new ArrayList<>();
        for (LogicalPlan input : Plans.getInputs(operation)) {
          LogicalPlan rows =
              findUses(
                  input,
                  Lists.mapList(
                      known, Columns.createSubstitution(operation.columns(), input.getColumns())),
                  context);
          if (rows == null) {
            yield null;
          }
          inputs.add(new Project(rows, List.of()));
        }
        yield new SetOperation(
            SetOperation.Kind.UNION, true, inputs.getFirst(), inputs.getLast(), List.of());
      }
      case Join join -> {
        LogicalPlan left =
            join.kind().isRightPreserved() ? null : findUses(join.left(), known, context);
        yield left != null || join.kind().isLeftPreserved()
            ? left
            : findUses(join.right(), known, context);
      }
      default -> null;
    };
  }

  /** The copy has its own column ids, so that the subquery stays uncorrelated. */
  private static LogicalPlan copyScan(
      Scan scan, List<Expression> conditions, PlannerContext context) {
    List<Column> columns =
        Lists.mapList(scan.columns(), column -> context.createColumn(column.type()));
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression condition : conditions) {
      if (!Expressions.containsNow(condition)) {
        conjuncts.add(Failures.replaceFailure(condition, Expressions.TRUE));
      } else if (TemporalBounds.solvePredicate(context.foldConstants(condition), context)
              instanceof TemporalBounds bounds
          && bounds.listBounds().stream().noneMatch(TemporalBounds::canFailInRange)) {
        conjuncts.add(condition);
      }
    }
    return Plans.addFilter(
        new Scan(
            scan.relationId(),
            scan.relationName(),
            columns,
            scan.notNullColumns(),
            scan.uniqueKey(),
            scan.isAppendOnly(),
            scan.isKeyedTable()),
        Lists.mapList(conjuncts, Columns.createSubstitution(scan.columns(), columns)));
  }

  /**
   * Rewrites the select list, the aggregate and the filters of the outermost query block, which
   * computes the columns {@code evaluatedIds} for all its rows.
   */
  private LogicalPlan rewriteBlock(LogicalPlan plan, BitSet evaluatedIds) {
    return switch (plan) {
      case Sort _ ->
          Plans.mapInputs(
              plan, input -> rewriteBlock(input, Columns.collectIds(Plans.getExpressions(plan))));
      case Project project when project.input() instanceof Sort ->
          Plans.mapInputs(plan, input -> rewriteBlock(input, new BitSet()));
      case Project project ->
          new Project(
              omitFailingRows(
                  rewriteClauses(project.input()),
                  Plans.getExpressions(
                      Plans.removeUnusedOutputs(
                          project, column -> evaluatedIds.get(column.index())))),
              project.assignments());
      default -> rewriteClauses(plan);
    };
  }

  private LogicalPlan rewriteClauses(LogicalPlan plan) {
    return switch (plan) {
      case Aggregate aggregate ->
          new Aggregate(
              omitFailingRows(
                  rewriteClauses(aggregate.input()),
                  Lists.concatenate(
                      Assignment.getExpressions(aggregate.keys()),
                      AggregateNormalizer.listOperands(aggregate.functions(), context))),
              aggregate.keys(),
              aggregate.functions());
      case Filter filter -> {
        List<Expression> fallible = new ArrayList<>(Expressions.splitConjuncts(filter.predicate()));
        LogicalPlan input =
            Plans.addFilter(
                filter.input(),
                Lists.extractItems(
                    fallible, conjunct -> Failures.isSafeInside(conjunct, filter.input())));
        LogicalPlan validRows =
            omitFailingRows(input, List.of(Expressions.joinConjuncts(fallible)));
        yield validRows.equals(input) ? filter : Plans.addFilter(validRows, fallible);
      }
      default -> plan;
    };
  }

  private LogicalPlan omitFailingRows(LogicalPlan input, List<Expression> expressions) {
    List<Expression> operands =
        expressions.stream()
            .distinct()
            .filter(operand -> Failures.failsOnlyAbove(operand, input))
            .toList();
    if (operands.isEmpty()) {
      return input;
    }
    Expression isFailing = Failures.createIsFailing(operands);
    Column hasUse = context.createColumn(DataType.BOOLEAN);
    LogicalPlan usedRows =
        new Filter(
            new Apply(
                Apply.Kind.EXISTS, new Filter(input, isFailing), uses, Expressions.TRUE, hasUse),
            hasUse);
    checks.add(
        new Filter(
            TopN.createFence(usedRows),
            Expressions.joinDisjuncts(
                Lists.mapList(
                    operands, operand -> Expressions.createNot(Failures.createCheck(operand))))));
    return new Filter(input, Expressions.createNot(isFailing));
  }
}
