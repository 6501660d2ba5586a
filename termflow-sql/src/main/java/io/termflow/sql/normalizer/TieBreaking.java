package io.termflow.sql.normalizer;

import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.DistinctOn;
import io.termflow.sql.logical.LogicalPlan.Sort;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Window;
import io.termflow.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Completes the orders in a plan, so that they leave no choice among rows. */
public final class TieBreaking {
  private TieBreaking() {}

  /**
   * Breaks every tie of a limit or window explicitly, so that copies of {@code plan} choose the
   * same rows whichever of their columns are used. A column that no copy uses is left out, because
   * it can fail.
   */
  public static LogicalPlan makeDeterministic(LogicalPlan plan, Predicate<Column> isUsed) {
    return Plans.rewriteNodes(
        plan,
        node ->
            switch (node) {
              case TopN topN when topN.ranking() == Ranking.ROW_NUMBER ->
                  new TopN(
                      topN.input(),
                      topN.keys(),
                      appendColumns(topN.order(), topN.input(), isUsed),
                      topN.offset(),
                      topN.limit(),
                      topN.rowNumber(),
                      topN.ranking(),
                      topN.isBarrier());
              case Sort sort when !sort.isWithTies() ->
                  new Sort(
                      sort.input(),
                      appendColumns(sort.order(), sort.input(), isUsed),
                      sort.offset(),
                      sort.limit(),
                      false,
                      sort.isBarrier());
              case DistinctOn distinct ->
                  new DistinctOn(
                      distinct.input(),
                      distinct.keys(),
                      appendColumns(distinct.order(), distinct.input(), isUsed));
              case Window window ->
                  new Window(
                      window.input(),
                      window.partitionKeys(),
                      window.order(),
                      window.functions(),
                      appendColumns(window.tieBreakers(), window.input(), isUsed));
              default -> node;
            });
  }

  /** Returns whether a choice among ties can change the rows of a bound plan. */
  static boolean dependsOnTies(LogicalPlan plan) {
    boolean choosesRows =
        switch (plan) {
          case Sort sort ->
              OrderInheritance.selectsRows(sort)
                  && !sort.isWithTies()
                  && canTie(sort.input(), List.of(), sort.order());
          case DistinctOn distinct -> canTie(distinct.input(), distinct.keys(), distinct.order());
          case Window window ->
              OrderInheritance.dependsOnPositions(window)
                  && canTie(window.input(), window.partitionKeys(), window.order());
          default -> false;
        };
    return choosesRows || Plans.getInputs(plan).stream().anyMatch(TieBreaking::dependsOnTies);
  }

  private static boolean canTie(LogicalPlan input, List<Expression> keys, List<OrderKey> order) {
    return !PlanProperties.isUnique(
        input, Lists.concatenate(keys, Lists.mapList(order, OrderKey::expression)));
  }

  private static List<OrderKey> appendColumns(
      List<OrderKey> order, LogicalPlan input, Predicate<Column> isUsed) {
    List<OrderKey> keys = new ArrayList<>(order);
    for (Column column : input.getColumns()) {
      if (isUsed.test(column) && keys.stream().noneMatch(key -> key.expression().equals(column))) {
        keys.add(new OrderKey(column, false, false));
      }
    }
    return keys;
  }
}
