package io.termflow.sql.normalizer;

import static java.util.Objects.requireNonNull;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PartialAggregation;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.analysis.Representations;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Union;
import io.termflow.sql.logical.LogicalPlan.Window;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decorrelates any subquery by computing it for all values of its outer columns (their domain) at
 * once, as in Neumann and Kemper, "Unnesting Arbitrary Queries". Where the subquery equates the
 * outer columns with its own, those replace the domain and the outer input is not read again.
 */
final class DomainPushdown {
  /** A plan whose {@code domain} columns hold the outer values that each row belongs to. */
  private record Bound(LogicalPlan plan, List<Column> domain) {}

  private final PlannerContext context;
  private final List<Column> outerColumns;
  private final BitSet outerIds;

  /** Whether the subquery must not be computed for values that no outer row has. */
  private final boolean requiresExactDomain;

  private LogicalPlan outerInput;

  DomainPushdown(PlannerContext context, LogicalPlan outerInput, LogicalPlan subquery) {
    this.context = context;
    this.outerInput = outerInput;
    BitSet references = Plans.collectReferences(subquery);
    outerColumns =
        outerInput.getColumns().stream()
            .filter(column -> references.get(column.index()))
            .distinct()
            .toList();
    outerIds = Columns.collectIds(outerColumns);
    requiresExactDomain = hasPartialFunction(subquery);
    Representations representations = new Representations(outerColumns);
    Plans.visitNodes(
        subquery,
        node -> {
          if (!Plans.getExpressions(node).stream().allMatch(representations::hasIdenticalResults)) {
            context.avoidedDefects().add(PlanDefect.SHARED_SUBQUERY_RESULT);
          }
        });
  }

  /** Filters are exempt, because SQL leaves the order of conditions open. */
  private boolean hasPartialFunction(LogicalPlan plan) {
    return isCorrelated(plan)
        && ((!(plan instanceof Filter) && Failures.hasPartialFunction(plan))
            || Plans.getInputs(plan).stream().anyMatch(this::hasPartialFunction));
  }

  LogicalPlan joinSubquery(
      JoinKind kind, LogicalPlan subquery, Expression condition, @Nullable Column mark) {
    Bound bound = bindPlan(subquery);
    return new Join(
        kind,
        outerInput,
        bound.plan(),
        matchDomains(outerColumns, bound.domain(), condition),
        mark);
  }

  /** Joins a subquery that has one row even for an outer row without input rows. */
  LogicalPlan joinGlobalAggregate(Aggregate aggregate) {
    Bound grouped = bindUnary(aggregate);
    return padGroups(new Bound(outerInput, outerColumns), grouped, aggregate);
  }

  private Bound bindPlan(LogicalPlan plan) {
    if (!isCorrelated(plan)) {
      Bound domain = createDomain();
      return new Bound(
          new Join(JoinKind.INNER, domain.plan(), plan, Expressions.TRUE), domain.domain());
    }
    return switch (plan) {
      case Join join -> bindJoin(join);
      case Union union -> bindUnion(union);
      case Aggregate aggregate when aggregate.keys().isEmpty() -> {
        Bound domain = createDomain();
        yield new Bound(padGroups(domain, bindUnary(aggregate), aggregate), domain.domain());
      }
      default -> bindUnary(plan);
    };
  }

  private Bound bindUnary(LogicalPlan plan) {
    Bound equated =
        plan instanceof Filter filter && !requiresExactDomain && !isCorrelated(filter.input())
            ? bindByEquality(filter)
            : null;
    Bound input = equated != null ? equated : bindPlan(Plans.getInputs(plan).getFirst());
    List<Column> domain = input.domain();
    LogicalPlan node =
        switch (Plans.mapInputs(
            Plans.mapExpressions(plan, Columns.createSubstitution(outerColumns, domain)),
            _ -> input.plan())) {
          case Project project ->
              new Project(
                  project.input(),
                  Lists.concatenate(project.assignments(), Assignment.createIdentities(domain)));
          case Aggregate aggregate ->
              new Aggregate(
                  aggregate.input(),
                  Lists.concatenate(
                      addRepresentationKeys(Assignment.createIdentities(domain)), aggregate.keys()),
                  aggregate.functions());
          case TopN topN ->
              new TopN(
                  topN.input(),
                  Lists.concatenate(context.addRepresentations(domain), topN.keys()),
                  topN.order(),
                  topN.offset(),
                  topN.limit(),
                  topN.rowNumber(),
                  topN.ranking(),
                  topN.isBarrier());
          case Window window ->
              new Window(
                  window.input(),
                  Lists.concatenate(context.addRepresentations(domain), window.partitionKeys()),
                  window.order(),
                  window.functions(),
                  window.tieBreakers());
          case LogicalPlan other -> other;
        };
    return new Bound(node, domain);
  }

  private LogicalPlan padGroups(Bound outer, Bound grouped, Aggregate aggregate) {
    List<Column> counts = PartialAggregation.listCounts(aggregate.functions());
    return PartialAggregation.replaceNullCounts(
        new Join(
            JoinKind.LEFT,
            outer.plan(),
            grouped.plan(),
            matchDomains(outer.domain(), grouped.domain(), Expressions.TRUE)),
        counts);
  }

  /** Returns the filter's input with the domain taken from its own columns, if that is possible. */
  private @Nullable Bound bindByEquality(Filter filter) {
    BitSet inputIds = Columns.getOutputIds(filter.input());
    Map<Expression, Expression> innerValues = new HashMap<>();
    for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
      EquiCondition equality = EquiCondition.match(conjunct, inputIds);
      if (equality != null
          && !equality.areNullsEqual()
          && (equality.inside() instanceof Column || !Expressions.canFail(equality.inside()))) {
        Expression value = convertExactly(equality.inside(), equality.outside().type());
        if (value != null) {
          innerValues.putIfAbsent(equality.outside(), value);
        }
      }
    }
    if (!innerValues.keySet().containsAll(outerColumns)) {
      return null;
    }
    List<Assignment> domain =
        Lists.mapList(
            outerColumns,
            column -> context.createAssignment(requireNonNull(innerValues.get(column))));
    return new Bound(Plans.addColumns(filter.input(), domain), Assignment.getColumns(domain));
  }

  /** Returns the only value of {@code type} that can equal {@code value}, or null if unknown. */
  private @Nullable Expression convertExactly(Expression value, DataType type) {
    if (value.type().equals(type)) {
      return ValueOrder.isCanonical(type) ? value : null;
    }
    long maximum = getMaximumInteger(type);
    if (maximum == 0 || getMaximumInteger(value.type()) == 0) {
      return null;
    }
    Expression converted = Expressions.createCast(value, type);
    if (maximum > getMaximumInteger(value.type())) {
      return converted;
    }
    Expression isInRange =
        Expressions.joinConjuncts(
            List.of(
                context.createCall(">=", value, Expressions.createBigint(~maximum)),
                context.createCall("<=", value, Expressions.createBigint(maximum))));
    return Expressions.createIf(isInRange, converted, Expressions.createNull(type));
  }

  private static long getMaximumInteger(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      case BIGINT -> Long.MAX_VALUE;
      default -> 0;
    };
  }

  private Bound bindJoin(Join join) {
    JoinKind kind = join.kind();
    if (!isCorrelated(join.right()) && !kind.isRightPreserved()) {
      Bound left = bindPlan(join.left());
      return new Bound(
          new Join(kind, left.plan(), join.right(), bindCondition(join, left), join.markColumn()),
          left.domain());
    }
    if (!isCorrelated(join.left()) && (kind == JoinKind.INNER || kind == JoinKind.RIGHT)) {
      Bound right = bindPlan(join.right());
      return new Bound(
          new Join(kind, join.left(), right.plan(), bindCondition(join, right)), right.domain());
    }
    Bound left = bindPlan(join.left());
    Bound right = bindPlan(join.right());
    LogicalPlan plan =
        new Join(
            kind,
            left.plan(),
            right.plan(),
            matchDomains(left.domain(), right.domain(), bindCondition(join, left)),
            join.markColumn());
    if (!kind.isRightPreserved()) {
      return new Bound(plan, left.domain());
    }
    List<Assignment> domain =
        IntStream.range(0, outerColumns.size())
            .mapToObj(
                index ->
                    context.createAssignment(
                        Expressions.createCall(
                            Expressions.COALESCE,
                            outerColumns.get(index).type(),
                            left.domain().get(index),
                            right.domain().get(index))))
            .toList();
    return new Bound(Plans.addColumns(plan, domain), Assignment.getColumns(domain));
  }

  private Expression bindCondition(Join join, Bound input) {
    return Columns.createSubstitution(outerColumns, input.domain()).apply(join.condition());
  }

  private Bound bindUnion(Union union) {
    List<Bound> inputs = Lists.mapList(union.inputs(), this::bindPlan);
    List<List<Column>> inputColumns =
        IntStream.range(0, inputs.size())
            .mapToObj(
                index ->
                    Lists.<Column>concatenate(
                        union.inputColumns().get(index), inputs.get(index).domain()))
            .toList();
    List<Column> domain =
        Lists.mapList(outerColumns, column -> context.createColumn(column.type()));
    return new Bound(
        new Union(
            Lists.mapList(inputs, Bound::plan),
            inputColumns,
            Lists.concatenate(union.columns(), domain)),
        domain);
  }

  private Bound createDomain() {
    outerInput = TieBreaking.makeDeterministic(outerInput, context::isUsed);
    List<Assignment> keys = Lists.mapList(outerColumns, context::createAssignment);
    return new Bound(
        new Aggregate(skipExtensions(outerInput), addRepresentationKeys(keys), List.of()),
        Assignment.getColumns(keys));
  }

  /** Returns group keys under which only identical values of {@code keys} share a group. */
  private List<Assignment> addRepresentationKeys(List<Assignment> keys) {
    return Lists.concatenate(
        keys,
        Lists.mapList(
            context.listRepresentations(Assignment.getExpressions(keys)),
            context::createAssignment));
  }

  /** Skips operators that only add columns, such as the joins of earlier subqueries. */
  private LogicalPlan skipExtensions(LogicalPlan plan) {
    return switch (plan) {
      case Project project
          when project.assignments().containsAll(Assignment.createIdentities(outerColumns)) ->
          skipExtensions(project.input());
      case Join join
          when (join.kind() == JoinKind.LEFT || join.kind() == JoinKind.MARK)
              && join.left().getColumns().containsAll(outerColumns) ->
          skipExtensions(join.left());
      default -> plan;
    };
  }

  private Expression matchDomains(List<Column> left, List<Column> right, Expression condition) {
    return Expressions.joinConjuncts(
        Lists.concatenate(
            EquiCondition.createNotDistinct(
                context.addRepresentations(left), context.addRepresentations(right)),
            List.of(condition)));
  }

  private boolean isCorrelated(LogicalPlan plan) {
    return Plans.collectReferences(plan).intersects(outerIds);
  }
}
