package io.termflow.sql.analysis;

import static java.util.Objects.requireNonNull;

import io.termflow.core.budget.CancellationScope;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Clock;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Scan;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Values;
import io.termflow.sql.logical.LogicalPlan.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Derives facts about the rows of a normalized plan. Each fact that it returns is certain. */
public final class PlanProperties {
  private static final int MAX_KEY_COUNT = 8;

  /** Strict calls that return NULL only for a NULL argument. */
  private static final Set<String> TOTAL_CALLS =
      Set.of(
          "+",
          "-",
          "*",
          "/",
          "%",
          Expressions.NOT,
          Expressions.AND,
          Expressions.OR,
          "date_trunc",
          "date_bin");

  private PlanProperties() {}

  /** Returns sets of column ids that no two rows share, with NULL equal to NULL. */
  public static List<BitSet> getUniqueKeys(LogicalPlan plan) {
    CancellationScope.checkCurrent();
    List<BitSet> keys =
        switch (plan) {
          case Scan scan ->
              scan.uniqueKey() == null
                  ? List.of()
                  : List.of(
                      Columns.collectIds(Lists.mapList(scan.uniqueKey(), scan.columns()::get)));
          case Values values -> values.rows().size() <= 1 ? List.of(new BitSet()) : List.of();
          case Clock _ -> List.of(new BitSet());
          case Filter filter -> {
            List<BitSet> inputKeys = getUniqueKeys(filter.input());
            yield inputKeys.isEmpty()
                ? inputKeys
                : removeIds(inputKeys, findEquatedIds(filter.input(), filter.predicate()));
          }
          case Project project ->
              translateKeys(getUniqueKeys(project.input()), project.assignments());
          case Aggregate aggregate ->
              Lists.concatenate(
                  translateKeys(getUniqueKeys(aggregate.input()), aggregate.keys()),
                  List.of(Columns.collectIds(Assignment.getColumns(aggregate.keys()))));
          case Window window -> getUniqueKeys(window.input());
          case TableFunction function when function.ordinality() instanceof Column position ->
              Lists.mapList(
                  getUniqueKeys(function.input()), key -> Columns.addIds(key, List.of(position)));
          case TopN topN -> getTopNKeys(topN);
          case Join join -> getJoinKeys(join);
          default -> List.of();
        };
    return keys.stream()
        .distinct()
        .sorted(Comparator.comparingInt(BitSet::cardinality))
        .limit(MAX_KEY_COUNT)
        .toList();
  }

  /** Returns whether no two rows have the same values of those {@code keys} that are columns. */
  public static boolean isUnique(LogicalPlan plan, List<Expression> keys) {
    BitSet ids = Columns.collectIds(keys.stream().filter(key -> key instanceof Column).toList());
    return getUniqueKeys(plan).stream().anyMatch(key -> Columns.containsAll(ids, key));
  }

  /** Returns whether at most one row of {@code input} satisfies {@code condition} at a time. */
  public static boolean hasAtMostOneMatch(LogicalPlan input, Expression condition) {
    return isUnique(new Filter(input, condition), List.of());
  }

  public static boolean hasExactlyOneRow(LogicalPlan plan) {
    return switch (plan) {
      case Values values -> values.rows().size() == 1;
      case Aggregate aggregate -> aggregate.keys().isEmpty();
      case Project project -> hasExactlyOneRow(project.input());
      default -> false;
    };
  }

  /** Returns the ids of the columns that are never NULL. */
  public static BitSet getNotNullIds(LogicalPlan plan) {
    CancellationScope.checkCurrent();
    return switch (plan) {
      case Scan scan ->
          Columns.collectIds(Lists.mapList(scan.notNullColumns(), scan.columns()::get));
      case Filter filter -> {
        BitSet ids = getNotNullIds(filter.input());
        ids.or(
            Columns.collectIds(
                filter.getColumns().stream()
                    .filter(
                        column ->
                            Columns.rejectsNulls(
                                filter.predicate(), Expressions.collectColumns(column)))
                    .toList()));
        yield ids;
      }
      case TopN topN -> getNotNullIds(topN.input());
      case Window window -> getNotNullIds(window.input());
      case TableFunction function -> getNotNullIds(function.input());
      case Project project -> findNotNullIds(project.input(), project.assignments());
      case Aggregate aggregate ->
          findNotNullIds(
              aggregate.input(), Lists.concatenate(aggregate.keys(), listExtremes(aggregate)));
      case Join join -> {
        BitSet ids = join.kind().isRightPreserved() ? new BitSet() : getNotNullIds(join.left());
        if (join.kind() == JoinKind.INNER || join.kind() == JoinKind.RIGHT) {
          ids.or(getNotNullIds(join.right()));
        }
        yield ids;
      }
      default -> new BitSet();
    };
  }

  public static boolean isNotNull(Expression expression, BitSet notNullIds) {
    return switch (expression) {
      case Column column -> notNullIds.get(column.index());
      case Expression.Literal literal -> !literal.value().isNull();
      case Expression.Now _ -> true;
      case Expression.Parameter _ -> false;
      case Call call ->
          isTotal(call)
              && call.arguments().stream().allMatch(argument -> isNotNull(argument, notNullIds));
    };
  }

  private static boolean isTotal(Call call) {
    return call.name().equals(Expressions.CAST) || call.name().equals(Expressions.STRICT_CAST)
        ? call.arguments().getFirst().type().kind() != TypeKind.JSONB
            && call.arguments().getFirst().type().kind() != TypeKind.TIMESTAMP
            && call.arguments().getFirst().type().kind() != TypeKind.TIMESTAMPTZ
        : TOTAL_CALLS.contains(call.name()) || Expressions.isComparison(call.name());
  }

  /** Returns the argument of each min and max whose result is NULL only if an argument is. */
  private static List<Assignment> listExtremes(Aggregate aggregate) {
    return aggregate.functions().stream()
        .filter(
            function ->
                !aggregate.keys().isEmpty()
                    && function.filter() == null
                    && (function.name().equals("min") || function.name().equals("max")))
        .map(function -> new Assignment(function.column(), function.arguments().getFirst()))
        .toList();
  }

  private static BitSet findNotNullIds(LogicalPlan input, List<Assignment> assignments) {
    BitSet inputIds = getNotNullIds(input);
    return Columns.collectIds(
        assignments.stream()
            .filter(assignment -> isNotNull(assignment.expression(), inputIds))
            .map(Assignment::column)
            .toList());
  }

  /** Returns the columns of {@code input} that {@code condition} equates with an outside value. */
  private static BitSet findEquatedIds(LogicalPlan input, Expression condition) {
    BitSet inputIds = Columns.getOutputIds(input);
    BitSet equatedIds = new BitSet();
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      EquiCondition equality = EquiCondition.match(conjunct, inputIds);
      if (equality != null && equality.inside() instanceof Column column) {
        equatedIds.set(column.index());
      }
    }
    return equatedIds;
  }

  private static List<BitSet> removeIds(List<BitSet> keys, BitSet ids) {
    return Lists.mapList(
        keys,
        key -> {
          BitSet reduced = (BitSet) key.clone();
          reduced.andNot(ids);
          return reduced;
        });
  }

  private static List<BitSet> translateKeys(List<BitSet> keys, List<Assignment> assignments) {
    Map<Integer, Integer> outputIds = new HashMap<>();
    for (Assignment assignment : assignments) {
      if (assignment.expression() instanceof Column column) {
        outputIds.putIfAbsent(column.index(), assignment.column().index());
      }
    }
    return keys.stream()
        .filter(key -> key.stream().allMatch(outputIds::containsKey))
        .map(
            key ->
                key.stream()
                    .map(id -> requireNonNull(outputIds.get(id)))
                    .collect(BitSet::new, BitSet::set, BitSet::or))
        .toList();
  }

  private static List<BitSet> getTopNKeys(TopN topN) {
    List<BitSet> keys = new ArrayList<>(getUniqueKeys(topN.input()));
    if (topN.ranking() == Ranking.ROW_NUMBER
        && topN.keys().stream().allMatch(key -> key instanceof Column)) {
      BitSet groupIds = Columns.collectIds(topN.keys());
      if (topN.limit() == 0 || topN.limit() == 1) {
        keys.add(groupIds);
      } else if (topN.rowNumber() != null) {
        keys.add(Columns.addIds(groupIds, List.of(topN.rowNumber())));
      }
    }
    return keys;
  }

  private static List<BitSet> getJoinKeys(Join join) {
    List<BitSet> leftKeys = getUniqueKeys(join.left());
    if (!join.kind().hasRightColumns()) {
      return leftKeys;
    }
    List<BitSet> keys = new ArrayList<>();
    List<BitSet> rightKeys = getUniqueKeys(join.right());
    // A row is identified by one side's key and what the condition leaves open of the other's.
    if (!join.kind().isRightPreserved()) {
      addCombinations(
          leftKeys, removeIds(rightKeys, findEquatedIds(join.right(), join.condition())), keys);
    }
    if (!join.kind().isLeftPreserved()) {
      addCombinations(
          rightKeys, removeIds(leftKeys, findEquatedIds(join.left(), join.condition())), keys);
    }
    return keys;
  }

  private static void addCombinations(
      List<BitSet> firstKeys, List<BitSet> secondKeys, List<BitSet> output) {
    for (BitSet first : firstKeys) {
      for (BitSet second : secondKeys) {
        BitSet union = (BitSet) first.clone();
        union.or(second);
        output.add(union);
      }
    }
  }
}
