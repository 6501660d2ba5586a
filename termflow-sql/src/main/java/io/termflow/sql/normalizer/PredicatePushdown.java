package io.termflow.sql.normalizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Union;
import io.termflow.sql.logical.LogicalPlan.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Moves each conjunct of a normalized plan as far down as it can go. On the way it narrows outer
 * joins, turns mark joins into semi and anti joins, limits row_number() and orders inner joins.
 * Conjuncts of an inner query stay ahead of those that arrive from an outer one.
 */
public final class PredicatePushdown {
  private final PlannerContext context;

  public PredicatePushdown(PlannerContext context) {
    this.context = context;
  }

  public LogicalPlan optimizePlan(LogicalPlan plan) {
    return pushConjuncts(plan, List.of());
  }

  private LogicalPlan pushConjuncts(LogicalPlan plan, List<Expression> predicates) {
    List<Expression> conjuncts = splitConjuncts(predicates);
    return switch (plan) {
      case Filter filter ->
          pushConjuncts(filter.input(), Lists.concatenate(List.of(filter.predicate()), conjuncts));
      case Project project -> {
        UnaryOperator<Expression> inliner = Columns.createInliner(project.assignments());
        yield pushToInput(
            project,
            conjuncts,
            conjunct ->
                Columns.countNodes(inliner.apply(conjunct))
                    <= Columns.countNodes(conjunct) + Columns.MAX_INLINED_NODE_COUNT,
            inliner);
      }
      case Aggregate aggregate when !aggregate.keys().isEmpty() -> {
        BitSet keyIds = collectKeyIds(Assignment.getColumns(aggregate.keys()));
        yield pushToInput(
            aggregate,
            conjuncts,
            conjunct -> Columns.readsOnly(conjunct, keyIds),
            Columns.createInliner(aggregate.keys()));
      }
      case TopN fence when fence.isFence() -> {
        List<Expression> pushed =
            Lists.extractItems(
                conjuncts,
                conjunct ->
                    fence.isBarrier()
                        ? Failures.revealsNoRowInside(conjunct, fence.input())
                        : Failures.isSafeInside(conjunct, fence.input()));
        yield Plans.addFilter(pushConjuncts(fence.input(), pushed), conjuncts);
      }
      case TopN topN -> pushOnColumns(topN, conjuncts, collectKeyIds(topN.keys()));
      case Window window ->
          pushOnColumns(
              context.isEnabled(RankLimits.class)
                  ? RankLimits.limitWindow(window, conjuncts)
                  : window,
              conjuncts,
              collectKeyIds(window.partitionKeys()));
      case TableFunction function ->
          pushOnColumns(function, conjuncts, Columns.getOutputIds(function.input()));
      case Union union ->
          new Union(
              IntStream.range(0, union.inputs().size())
                  .mapToObj(
                      index ->
                          pushConjuncts(
                              union.inputs().get(index),
                              Lists.mapList(
                                  conjuncts,
                                  Columns.createSubstitution(
                                      union.columns(), union.inputColumns().get(index)))))
                  .toList(),
              union.inputColumns(),
              union.columns());
      case Join join -> pushToJoin(join, conjuncts);
      default -> Plans.addFilter(Plans.mapInputs(plan, this::optimizePlan), conjuncts);
    };
  }

  private LogicalPlan pushOnColumns(LogicalPlan plan, List<Expression> conjuncts, BitSet ids) {
    return pushToInput(
        plan, conjuncts, conjunct -> Columns.readsOnly(conjunct, ids), UnaryOperator.identity());
  }

  private LogicalPlan pushToInput(
      LogicalPlan plan,
      List<Expression> conjuncts,
      Predicate<Expression> canPush,
      UnaryOperator<Expression> translator) {
    List<Expression> pushed = Lists.mapList(Lists.extractItems(conjuncts, canPush), translator);
    return Plans.addFilter(Plans.mapInputs(plan, input -> pushConjuncts(input, pushed)), conjuncts);
  }

  /** Omits keys such as 1.0 and 1.00, which a predicate can tell apart within one group. */
  static BitSet collectKeyIds(List<? extends Expression> keys) {
    return Columns.collectIds(
        keys.stream()
            .filter(key -> key instanceof Column && ValueOrder.isCanonical(key.type()))
            .toList());
  }

  private List<Expression> splitConjuncts(List<Expression> predicates) {
    Set<Expression> conjuncts = new LinkedHashSet<>();
    for (Expression conjunct :
        Expressions.splitConjuncts(context.foldConstants(Expressions.joinConjuncts(predicates)))) {
      if (Expressions.isCall(conjunct, Expressions.NOT)
          && Expressions.isCall(Expressions.createNot(conjunct), Expressions.OR)) {
        conjuncts.addAll(
            splitConjuncts(
                Lists.mapList(
                    Expressions.splitDisjuncts(Expressions.createNot(conjunct)),
                    Expressions::createNot)));
      } else {
        conjuncts.addAll(factorDisjunction(removeNegation(conjunct)));
      }
    }
    return new ArrayList<>(conjuncts);
  }

  /** Rewrites NOT (a > b), which a comparison with ALL produces, as b >= a. */
  private static Expression removeNegation(Expression conjunct) {
    if (Expressions.isCall(conjunct, Expressions.NOT)
        && Expressions.createNot(conjunct) instanceof Expression.Call call
        && Set.of("<", "<=", ">", ">=").contains(call.name())) {
      return new Expression.Call(
          call.name().endsWith("=") ? call.name().substring(0, 1) : call.name() + "=",
          List.copyOf(call.arguments().reversed()),
          call.type());
    }
    return conjunct;
  }

  /** Rewrites (a AND b) OR (a AND c) as a, b OR c, which can expose a join key. */
  private static List<Expression> factorDisjunction(Expression predicate) {
    List<List<Expression>> branches =
        Lists.mapList(Expressions.splitDisjuncts(predicate), Expressions::splitConjuncts);
    if (branches.size() < 2) {
      return List.of(predicate);
    }
    List<Expression> common =
        branches.getFirst().stream()
            .filter(
                conjunct ->
                    !Expressions.canFail(conjunct)
                        && branches.stream().allMatch(branch -> branch.contains(conjunct)))
            .toList();
    Expression remainder =
        Expressions.joinDisjuncts(
            Lists.mapList(
                branches,
                branch ->
                    Expressions.joinConjuncts(
                        branch.stream().filter(conjunct -> !common.contains(conjunct)).toList())));
    return Lists.concatenate(common, List.of(remainder));
  }

  private LogicalPlan pushToJoin(Join original, List<Expression> conjuncts) {
    Column mark = original.markColumn();
    if (mark != null
        && (conjuncts.contains(mark) || conjuncts.contains(Expressions.createNot(mark)))) {
      boolean isSemi = conjuncts.contains(mark);
      Join join =
          new Join(
              isSemi ? JoinKind.SEMI : JoinKind.ANTI,
              original.left(),
              original.right(),
              original.condition());
      return pushConjuncts(
          Plans.addColumns(
              join, List.of(new Assignment(mark, isSemi ? Expressions.TRUE : Expressions.FALSE))),
          conjuncts);
    }
    List<Expression> rowChecks = Lists.extractItems(conjuncts, Decorrelator::containsRowCheck);
    Join join = narrowJoin(original, conjuncts);
    return Plans.addFilter(
        join.kind() == JoinKind.INNER
            ? pushToInnerJoin(join, conjuncts)
            : pushToOuterJoin(join, conjuncts),
        rowChecks);
  }

  /** Stops preserving rows that {@code conjuncts} reject when padded; RIGHT becomes LEFT. */
  private static Join narrowJoin(Join join, List<Expression> conjuncts) {
    if (!join.kind().hasRightColumns()) {
      return join;
    }
    Expression predicate = Expressions.joinConjuncts(conjuncts);
    boolean isLeftPreserved =
        join.kind().isLeftPreserved()
            && !Columns.rejectsNulls(predicate, Columns.getOutputIds(join.right()));
    boolean isRightPreserved =
        join.kind().isRightPreserved()
            && !Columns.rejectsNulls(predicate, Columns.getOutputIds(join.left()));
    if (isRightPreserved && !isLeftPreserved) {
      return new Join(JoinKind.LEFT, join.right(), join.left(), join.condition());
    }
    return new Join(
        isRightPreserved ? JoinKind.FULL : isLeftPreserved ? JoinKind.LEFT : JoinKind.INNER,
        join.left(),
        join.right(),
        join.condition());
  }

  private LogicalPlan pushToOuterJoin(Join join, List<Expression> conjuncts) {
    if (join.kind() == JoinKind.FULL) {
      return Plans.addFilter(Plans.mapInputs(join, this::optimizePlan), conjuncts);
    }
    BitSet leftIds = Columns.getOutputIds(join.left());
    List<Expression> condition = splitConjuncts(List.of(join.condition()));
    List<Expression> rightConjuncts =
        Lists.extractItems(condition, conjunct -> !Columns.readsAny(conjunct, leftIds));
    List<Expression> leftConjuncts =
        Lists.extractItems(conjuncts, conjunct -> Columns.readsOnly(conjunct, leftIds));
    if (join.kind() == JoinKind.SEMI) {
      leftConjuncts.addAll(
          Lists.extractItems(
              condition,
              conjunct -> Columns.readsOnly(conjunct, leftIds) && !Expressions.canFail(conjunct)));
    }
    BitSet rightIds = Columns.getOutputIds(join.right());
    rightConjuncts.addAll(
        inferConstants(leftConjuncts, condition).stream()
            .filter(conjunct -> Columns.readsOnly(conjunct, rightIds))
            .toList());
    return Plans.addFilter(
        new Join(
            join.kind(),
            pushConjuncts(join.left(), leftConjuncts),
            pushConjuncts(join.right(), rightConjuncts),
            Expressions.joinConjuncts(condition),
            join.markColumn()),
        conjuncts);
  }

  private LogicalPlan pushToInnerJoin(Join join, List<Expression> outerConjuncts) {
    List<LogicalPlan> inputs = new ArrayList<>();
    List<Expression> predicates = new ArrayList<>();
    flattenInnerJoin(join, inputs, predicates);
    List<Expression> known = splitConjuncts(Lists.concatenate(predicates, outerConjuncts));
    List<Expression> conjuncts =
        splitConjuncts(Lists.concatenate(known, inferConstants(known, known)));
    List<Expression> rowChecks = Lists.extractItems(conjuncts, Decorrelator::containsRowCheck);
    inputs.replaceAll(
        input -> {
          BitSet ids = Columns.getOutputIds(input);
          List<Expression> pushed =
              Lists.extractItems(conjuncts, conjunct -> Columns.readsOnly(conjunct, ids));
          return pushConjuncts(input, Lists.concatenate(pushed, inferNotNull(input, conjuncts)));
        });
    return Plans.addFilter(JoinOrdering.joinInputs(inputs, conjuncts), rowChecks);
  }

  /** Returns IS NOT NULL for each column of a stream whose NULL fails one of {@code conjuncts}. */
  private static List<Expression> inferNotNull(LogicalPlan input, List<Expression> conjuncts) {
    BitSet notNullIds = PlanProperties.getNotNullIds(input);
    Expression condition =
        Streams.isStream(input) ? Expressions.joinConjuncts(conjuncts) : Expressions.TRUE;
    return input.getColumns().stream()
        .filter(
            column ->
                !notNullIds.get(column.index())
                    && Columns.rejectsNulls(condition, Expressions.collectColumns(column)))
        .map(Expressions::createIsNotNull)
        .filter(conjunct -> Failures.isSafeInside(conjunct, input))
        .toList();
  }

  private static void flattenInnerJoin(
      LogicalPlan plan, List<LogicalPlan> inputs, List<Expression> predicates) {
    if (plan instanceof Join join && join.kind() == JoinKind.INNER) {
      flattenInnerJoin(join.left(), inputs, predicates);
      flattenInnerJoin(join.right(), inputs, predicates);
      predicates.add(join.condition());
    } else if (plan instanceof Filter filter) {
      flattenInnerJoin(filter.input(), inputs, predicates);
      predicates.add(filter.predicate());
    } else {
      inputs.add(plan);
    }
  }

  /** Derives b = constant from a = constant in {@code facts} and a = b in {@code equalities}. */
  private static List<Expression> inferConstants(
      List<Expression> facts, List<Expression> equalities) {
    List<Expression> inferred = new ArrayList<>();
    for (Expression fact : facts) {
      BitSet ids = Expressions.collectColumns(fact);
      EquiCondition constant = ids.cardinality() == 1 ? EquiCondition.match(fact, ids) : null;
      if (constant == null
          || constant.areNullsEqual()
          || !(constant.inside() instanceof Column column)
          || Expressions.containsNow(fact)) {
        continue;
      }
      for (Expression conjunct : equalities) {
        EquiCondition equality = EquiCondition.match(conjunct, ids);
        if (equality != null
            && equality.inside().equals(column)
            && equality.outside() instanceof Column other
            && other.type().equals(column.type())) {
          inferred.add(Expressions.substituteColumns(fact, _ -> other));
        }
      }
    }
    return inferred;
  }
}
