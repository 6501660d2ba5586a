package io.termflow.sql.normalizer;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.LogicalPlan;
import java.util.BitSet;
import java.util.List;

/**
 * Orders the inputs of an inner join. A view outlives any statistics, so the written order is kept,
 * except that an input with a join key precedes one with another condition, and that precedes a
 * cross product.
 */
final class JoinOrdering {
  private JoinOrdering() {}

  /** Consumes both lists. Each of the {@code conjuncts} reads two or more of the inputs. */
  static LogicalPlan joinInputs(List<LogicalPlan> inputs, List<Expression> conjuncts) {
    LogicalPlan plan = inputs.removeFirst();
    while (!inputs.isEmpty()) {
      BitSet leftIds = Columns.getOutputIds(plan);
      int bestIndex = 0;
      int bestScore = -1;
      for (int index = 0; index < inputs.size(); index++) {
        int score = scoreInput(leftIds, inputs.get(index), conjuncts);
        if (score > bestScore) {
          bestIndex = index;
          bestScore = score;
        }
      }
      LogicalPlan right = inputs.remove(bestIndex);
      BitSet ids = Columns.addIds(leftIds, right.getColumns());
      List<Expression> condition =
          Lists.extractItems(conjuncts, conjunct -> Columns.readsOnly(conjunct, ids));
      List<Expression> temporal = Lists.extractItems(condition, Expressions::containsNow);
      plan =
          Plans.addFilter(
              new LogicalPlan.Join(
                  JoinKind.INNER, plan, right, Expressions.joinConjuncts(condition)),
              temporal);
    }
    return plan;
  }

  private static int scoreInput(BitSet leftIds, LogicalPlan input, List<Expression> conjuncts) {
    BitSet ids = Columns.addIds(leftIds, input.getColumns());
    int score = 0;
    for (Expression conjunct : conjuncts) {
      if (Columns.readsOnly(conjunct, ids)) {
        score = Math.max(score, EquiCondition.matchJoinKey(conjunct, leftIds) == null ? 1 : 2);
      }
    }
    return score;
  }
}
