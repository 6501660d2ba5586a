package io.termflow.sql.optimizer;

import static java.util.Objects.requireNonNull;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.JoinCondition;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Scan;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.normalizer.Streams;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the joins of a stream with its own maximum or minimum per key. Only the first rows of each
 * key can match, so a top-N keeps all others from the join.
 */
public final class ExtremeJoins {
  /**
   * A filtered and projected stream. Expressions name the table's columns by their positions.
   *
   * @param resolver translates an expression on the output columns
   */
  private record Selection(
      long relationId, List<Expression> conjuncts, UnaryOperator<Expression> resolver) {}

  private final PlannerContext context;

  public ExtremeJoins(PlannerContext context) {
    this.context = context;
  }

  public LogicalPlan optimizePlan(LogicalPlan plan) {
    return Plans.rewriteNodes(plan, node -> node instanceof Join join ? optimizeJoin(join) : node);
  }

  private LogicalPlan optimizeJoin(Join join) {
    if (join.kind() == JoinKind.ANTI) {
      LogicalPlan limited = limitAntiJoin(join);
      if (limited != null) {
        return limited;
      }
    }
    LogicalPlan left =
        join.kind().isLeftPreserved()
            ? join.left()
            : limitInput(join.left(), join.right(), join.condition());
    LogicalPlan right =
        join.kind().isRightPreserved()
            ? join.right()
            : limitInput(join.right(), join.left(), join.condition());
    LogicalPlan pairs =
        join.kind() != JoinKind.INNER
            ? null
            : !left.equals(join.left())
                ? replaceAggregate(right, (TopN) left)
                : !right.equals(join.right()) ? replaceAggregate(left, (TopN) right) : null;
    return pairs == null
        ? new Join(join.kind(), left, right, join.condition(), join.markColumn())
        : new Filter(pairs, join.condition());
  }

  /**
   * Rewrites "no row of the same key has a greater value", which only the first rows of each key
   * can satisfy. Returns null for any other anti join.
   */
  private static @Nullable LogicalPlan limitAntiJoin(Join join) {
    Selection rows = findSelection(join.left());
    Selection others = findSelection(join.right());
    JoinCondition condition = JoinCondition.split(join);
    if (rows == null
        || others == null
        || rows.relationId() != others.relationId()
        || !Streams.isStream(join.left())
        || condition.residuals().size() != 1
        || !(condition.residuals().getFirst() instanceof Call comparison)
        || !List.of(Expressions.LESS, Expressions.GREATER).contains(comparison.name())) {
      return null;
    }
    BitSet leftIds = Columns.getOutputIds(join.left());
    int leftIndex = Columns.readsAny(comparison.arguments().getFirst(), leftIds) ? 0 : 1;
    Expression value = comparison.arguments().get(leftIndex);
    Expression otherValue = comparison.arguments().get(1 - leftIndex);
    List<Expression> operands = Lists.concatenate(condition.listLeftKeys(), List.of(value));
    BitSet notNullIds = PlanProperties.getNotNullIds(join.left());
    // A row with a NULL operand has no match, whatever its rank.
    if (!operands.stream()
            .allMatch(
                operand ->
                    PlanProperties.isNotNull(operand, notNullIds)
                        && Failures.canEvaluateEarly(operand, leftIds))
        || !Columns.readsOnly(otherValue, Columns.getOutputIds(join.right()))
        || !rows.conjuncts().containsAll(others.conjuncts())
        || !Lists.mapList(operands, rows.resolver())
            .equals(
                Lists.mapList(
                    Lists.concatenate(condition.listRightKeys(), List.of(otherValue)),
                    others.resolver()))) {
      return null;
    }
    boolean isDescending = comparison.name().equals(Expressions.LESS) == (leftIndex == 0);
    TopN firstRows =
        selectFirstRows(
            join.left(), condition.listLeftKeys(), new OrderKey(value, isDescending, false));
    return others.conjuncts().containsAll(rows.conjuncts())
        ? firstRows
        : new Join(JoinKind.ANTI, firstRows, join.right(), join.condition());
  }

  private static TopN selectFirstRows(LogicalPlan input, List<Expression> keys, OrderKey order) {
    return new TopN(input, keys, List.of(order), 0, 1, null, Ranking.RANK);
  }

  /**
   * Pairs each of {@code firstRows} with the row of {@code other} for its key, without a join.
   * Returns null unless the aggregate in {@code other} computes only the extreme of the same rows.
   */
  private static @Nullable LogicalPlan replaceAggregate(LogicalPlan other, TopN firstRows) {
    if (Columns.getOutputIds(other).intersects(Columns.getOutputIds(firstRows))) {
      return null;
    }
    if (other instanceof Project project) {
      LogicalPlan input = replaceAggregate(project.input(), firstRows);
      return input == null
          ? null
          : new Project(
              input,
              Lists.concatenate(
                  Assignment.createIdentities(firstRows.getColumns()), project.assignments()));
    }
    List<Expression> values =
        Lists.concatenate(firstRows.keys(), List.of(firstRows.order().getFirst().expression()));
    List<Column> columns = other.getColumns();
    if (!(other instanceof Aggregate aggregate)
        || !Lists.mapList(values, Expression::type).equals(Lists.mapList(columns, Column::type))
        || !values.stream().allMatch(value -> ValueOrder.isCanonical(value.type()))
        || !selectsSameRows(firstRows.input(), aggregate.input(), values)) {
      return null;
    }
    return Plans.addColumns(
        firstRows,
        IntStream.range(0, columns.size())
            .mapToObj(index -> new Assignment(columns.get(index), values.get(index)))
            .toList());
  }

  /** {@code stream} may lack the rows of {@code other} in which one of {@code values} is NULL. */
  private static boolean selectsSameRows(
      LogicalPlan stream, LogicalPlan other, List<Expression> values) {
    Selection rows = requireNonNull(findSelection(stream));
    List<Expression> conjuncts = requireNonNull(findSelection(other)).conjuncts();
    return rows.conjuncts().containsAll(conjuncts)
        && Lists.concatenate(
                conjuncts,
                Lists.mapList(
                    values, value -> Expressions.createIsNotNull(rows.resolver().apply(value))))
            .containsAll(rows.conjuncts());
  }

  private LogicalPlan limitInput(LogicalPlan input, LogicalPlan other, Expression condition) {
    if (!Streams.isStream(input)
        || Columns.countNodes(condition) > Columns.MAX_INLINED_NODE_COUNT) {
      return input;
    }
    return switch (other) {
      case Project project ->
          limitInput(
              input,
              project.input(),
              Columns.createInliner(project.assignments()).apply(condition));
      case Filter filter -> limitInput(input, filter.input(), condition);
      case Aggregate aggregate -> limitToExtreme(input, aggregate, condition);
      default -> input;
    };
  }

  private LogicalPlan limitToExtreme(LogicalPlan input, Aggregate aggregate, Expression condition) {
    Selection rows = findSelection(input);
    Selection aggregated = findSelection(aggregate.input());
    if (rows == null || aggregated == null || rows.relationId() != aggregated.relationId()) {
      return input;
    }
    List<EquiCondition> equalities =
        Expressions.splitConjuncts(condition).stream()
            .map(conjunct -> EquiCondition.match(conjunct, Columns.getOutputIds(input)))
            .filter(Objects::nonNull)
            .toList();
    Function<Assignment, Stream<Expression>> findOperand =
        output ->
            equalities.stream()
                .filter(
                    equality ->
                        equality.outside().equals(output.column())
                            && rows.resolver()
                                .apply(equality.inside())
                                .equals(aggregated.resolver().apply(output.expression())))
                .map(EquiCondition::inside)
                .limit(1);
    List<Expression> keys = aggregate.keys().stream().flatMap(findOperand).toList();
    // A conjunct on the keys removes whole groups, so it changes no extreme.
    BitSet keyIds =
        Columns.collectIds(
            keys.stream()
                .map(rows.resolver())
                .filter(key -> key instanceof Column && ValueOrder.isCanonical(key.type()))
                .toList());
    if (keys.size() < aggregate.keys().size()
        || !aggregated.conjuncts().stream()
            .allMatch(
                conjunct ->
                    rows.conjuncts().contains(conjunct) || Columns.readsOnly(conjunct, keyIds))) {
      return input;
    }
    LogicalPlan firstRows =
        aggregate.functions().stream()
            .filter(function -> function.name().equals("max") || function.name().equals("min"))
            .flatMap(
                function ->
                    findOperand
                        .apply(new Assignment(function.column(), function.arguments().getFirst()))
                        .map(value -> new OrderKey(value, function.name().equals("max"), false)))
            .<LogicalPlan>map(order -> selectFirstRows(input, keys, order))
            .findFirst()
            .orElse(input);
    if (firstRows.equals(input)) {
      return input;
    }
    // An aggregate without keys keeps its row if a conjunct removes all of its input.
    if (keys.isEmpty()
        && !rows.conjuncts().containsAll(aggregated.conjuncts())
        && equalities.stream().anyMatch(EquiCondition::areNullsEqual)) {
      context.avoidedDefects().add(PlanDefect.NULL_EXTREME);
      return input;
    }
    // The aggregate can skip a first row, on which another of its arguments fails.
    List<Expression> values = Lists.mapList(Plans.getExpressions(firstRows), rows.resolver());
    List<Expression> operands =
        Lists.mapList(Plans.getExpressions(aggregate), aggregated.resolver());
    operands.removeAll(values);
    return Failures.allowsPruning(operands, context) ? firstRows : input;
  }

  private static @Nullable Selection findSelection(LogicalPlan plan) {
    if (plan instanceof Scan scan) {
      return new Selection(
          scan.relationId(),
          List.of(),
          Columns.createSubstitution(
              scan.columns(),
              Lists.mapList(
                  scan.columns(),
                  column -> new Column(scan.columns().indexOf(column), column.type()))));
    }
    Selection input =
        plan instanceof Filter || plan instanceof Project
            ? findSelection(Plans.getInputs(plan).getFirst())
            : null;
    if (input == null) {
      return null;
    }
    List<Expression> expressions = Lists.mapList(Plans.getExpressions(plan), input.resolver());
    if (expressions.stream()
        .anyMatch(expression -> Columns.countNodes(expression) > Columns.MAX_INLINED_NODE_COUNT)) {
      return null;
    }
    return plan instanceof Filter
        ? new Selection(
            input.relationId(),
            Lists.concatenate(
                input.conjuncts(), Expressions.splitConjuncts(expressions.getFirst())),
            input.resolver())
        : new Selection(
            input.relationId(),
            input.conjuncts(),
            Columns.createSubstitution(plan.getColumns(), expressions));
  }
}
