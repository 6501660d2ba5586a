package io.termflow.sql.normalizer;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PartialAggregation;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import io.termflow.sql.logical.LogicalPlan.Union;
import io.termflow.sql.logical.LogicalPlan.Values;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes grouping sets from one aggregate by all of their keys, so that they read and store their
 * input once. Each of its groups is repeated for each set, with NULL for the keys that the set
 * lacks.
 */
public final class GroupingSets {
  private static final Set<String> DECOMPOSABLE_NAMES =
      Set.of("count", "sum", "min", "max", "avg", "bool_and", "bool_or", "every");

  private final PlannerContext context;
  private final List<Project> branches;
  private final List<Aggregate> sets;
  private final Column setIndex;

  private GroupingSets(PlannerContext context, List<LogicalPlan> inputs) {
    this.context = context;
    branches = Lists.mapList(inputs, Project.class::cast);
    sets = Lists.mapList(branches, branch -> (Aggregate) branch.input());
    setIndex = context.createColumn(DataType.BIGINT);
  }

  /**
   * Returns the normalized union of the bound {@code inputs}, or null unless they project the same
   * decomposable aggregates of one plan.
   */
  static @Nullable LogicalPlan mergeInputs(
      List<LogicalPlan> inputs, List<Column> columns, PlannerContext context) {
    boolean canMerge =
        context.isEnabled(GroupingSets.class)
            && inputs.getFirst() instanceof Project(Aggregate first, _)
            && Plans.getExpressions(first).stream().noneMatch(Expressions::containsNow)
            && first.functions().stream()
                .allMatch(
                    function ->
                        !function.isDistinct() && DECOMPOSABLE_NAMES.contains(function.name()))
            && inputs.stream()
                .allMatch(
                    input ->
                        input instanceof Project(Aggregate set, _)
                            && set.input().equals(first.input()));
    if (!canMerge) {
      return null;
    }
    GroupingSets sets = new GroupingSets(context, inputs);
    if (!Streams.hasRowPerEvent(sets.sets.getFirst().input())) {
      if (!sets.hasSetWithAllKeys()) {
        // The groups by all keys could outnumber those of the sets by far.
        return null;
      }
      // Stored plans have a copy of this input per set. This records the defects of those.
      alignCopies(inputs, context);
    }
    return sets.createPlan(columns);
  }

  /**
   * If the bound {@code inputs} of a union are grouping sets, makes their copies of the input have
   * the same rows. Returns other inputs unchanged.
   */
  static List<LogicalPlan> alignCopies(List<LogicalPlan> inputs, PlannerContext context) {
    List<LogicalPlan> sets = Lists.mapList(inputs, GroupingSets::skipProjections);
    // The binder repeats column ids only in grouping sets.
    if (!sets.stream().allMatch(Aggregate.class::isInstance)
        || !Columns.getOutputIds(((Aggregate) sets.getFirst()).input())
            .intersects(Columns.getOutputIds(((Aggregate) sets.getLast()).input()))) {
      return inputs;
    }
    List<List<Expression>> keys =
        Lists.mapList(sets, set -> Assignment.getExpressions(((Aggregate) set).keys()));
    List<Expression> optionalKeys =
        keys.stream()
            .flatMap(List::stream)
            .distinct()
            .filter(key -> !keys.stream().allMatch(set -> set.contains(key)))
            .toList();
    return Lists.mapList(inputs, input -> alignCopy(input, optionalKeys, context));
  }

  private static LogicalPlan skipProjections(LogicalPlan plan) {
    return plan instanceof Project project ? skipProjections(project.input()) : plan;
  }

  private static LogicalPlan alignCopy(
      LogicalPlan plan, List<Expression> keys, PlannerContext context) {
    if (!(plan instanceof Aggregate set)) {
      return Plans.mapInputs(plan, input -> alignCopy(input, keys, context));
    }
    LogicalPlan copy = TieBreaking.makeDeterministic(set.input(), context::isUsed);
    if (!copy.equals(set.input()) && TieBreaking.dependsOnTies(set.input())) {
      context.avoidedDefects().add(PlanDefect.GROUPING_SET_TIES);
    }
    return new Aggregate(
        Failures.dropFailingRows(copy, keys, context), set.keys(), set.functions());
  }

  private boolean hasSetWithAllKeys() {
    List<List<Expression>> keys = Lists.mapList(sets, set -> Assignment.getExpressions(set.keys()));
    return keys.stream().anyMatch(set -> keys.stream().allMatch(set::containsAll));
  }

  private LogicalPlan createPlan(List<Column> columns) {
    context.appliedRules().add(GroupingSets.class);
    List<Expression> keys =
        sets.stream()
            .flatMap(set -> Assignment.getExpressions(set.keys()).stream())
            .distinct()
            .toList();
    Project results =
        (Project)
            new Normalizer(context)
                .normalizePlan(
                    new Aggregate(
                        sets.getFirst().input(),
                        Lists.mapList(keys, context::createAssignment),
                        sets.getFirst().functions()));
    Aggregate finest = (Aggregate) results.input();
    PartialAggregation levels = PartialAggregation.split(finest.functions(), context);
    List<Assignment> maskedKeys = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      Expression key = keys.get(index);
      Column value = finest.keys().get(index).column();
      maskedKeys.add(
          context.createAssignment(
              selectBySet(
                  set ->
                      Assignment.getExpressions(sets.get(set).keys()).contains(key)
                          ? value
                          : Expressions.createNull(value.type()))));
    }
    LogicalPlan groups =
        PartialAggregation.replaceNullCounts(
            new Aggregate(
                repeatGroups(new Aggregate(finest.input(), finest.keys(), levels.partials())),
                Lists.concatenate(maskedKeys, List.of(new Assignment(setIndex, setIndex))),
                levels.merges()),
            PartialAggregation.listCounts(finest.functions()));
    LogicalPlan aggregates =
        Plans.addColumns(
            groups, results.assignments().subList(keys.size(), results.assignments().size()));
    List<UnaryOperator<Expression>> renamings =
        Lists.mapList(
            sets,
            set ->
                Columns.createSubstitution(
                    set.getColumns(),
                    Lists.concatenate(
                        Lists.mapList(
                            set.keys(),
                            key -> maskedKeys.get(keys.indexOf(key.expression())).column()),
                        Lists.mapList(sets.getFirst().functions(), AggregateFunction::column))));
    return new Project(
        aggregates,
        IntStream.range(0, columns.size())
            .mapToObj(
                index ->
                    new Assignment(
                        columns.get(index),
                        selectBySet(
                            set ->
                                renamings
                                    .get(set)
                                    .apply(
                                        branches.get(set).assignments().get(index).expression()))))
            .toList());
  }

  /** Adds a row of NULLs for each empty set, which has a group even without input. */
  private LogicalPlan repeatGroups(Aggregate groups) {
    LogicalPlan repeated =
        new TableFunction(
            groups,
            "unnest",
            IntStream.range(0, sets.size())
                .<Expression>mapToObj(Expressions::createBigint)
                .toList(),
            setIndex,
            null);
    List<Expression> nulls =
        Lists.mapList(groups.getColumns(), column -> Expressions.createNull(column.type()));
    List<List<Expression>> emptyRows =
        IntStream.range(0, sets.size())
            .filter(set -> sets.get(set).keys().isEmpty())
            .mapToObj(
                set -> Lists.<Expression>concatenate(nulls, List.of(Expressions.createBigint(set))))
            .toList();
    List<Column> columns = repeated.getColumns();
    return new Union(
        List.of(repeated, new Values(emptyRows, columns)), List.of(columns, columns), columns);
  }

  private Expression selectBySet(IntFunction<Expression> values) {
    Map<Expression, List<Expression>> operandsByValue = new LinkedHashMap<>();
    for (int set = 0; set < sets.size(); set++) {
      operandsByValue
          .computeIfAbsent(values.apply(set), _ -> new ArrayList<>(List.of(setIndex)))
          .add(Expressions.createBigint(set));
    }
    Expression result = values.apply(0);
    operandsByValue.remove(result);
    for (Map.Entry<Expression, List<Expression>> entry : operandsByValue.entrySet()) {
      result =
          Expressions.createIf(
              new Call(Expressions.IN, entry.getValue(), DataType.BOOLEAN), entry.getKey(), result);
    }
    return result;
  }
}
