package io.termflow.sql.normalizer;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Window;
import io.termflow.sql.logical.WindowFunction;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns an upper bound on row_number(), rank() or dense_rank() into a top-N. */
public final class RankLimits {
  private static final Map<String, Ranking> RANKINGS =
      Map.of(
          "row_number", Ranking.ROW_NUMBER, "rank", Ranking.RANK, "dense_rank", Ranking.DENSE_RANK);

  private RankLimits() {}

  /**
   * Returns a plan for {@code window} that applies the bounds it removes from {@code conjuncts}.
   */
  static LogicalPlan limitWindow(Window window, List<Expression> conjuncts) {
    // Any other function depends on the rows beyond the bound.
    if (!window.functions().stream().allMatch(function -> RANKINGS.containsKey(function.name()))) {
      return window;
    }
    for (WindowFunction function : window.functions()) {
      long limit = extractLimit(function.column(), conjuncts);
      if (limit == Long.MAX_VALUE) {
        continue;
      }
      Ranking ranking = requireNonNull(RANKINGS.get(function.name()));
      boolean replacesWindow = ranking == Ranking.ROW_NUMBER && window.functions().size() == 1;
      TopN topN =
          new TopN(
              window.input(),
              window.partitionKeys(),
              ranking == Ranking.ROW_NUMBER
                  ? Lists.concatenate(window.order(), window.tieBreakers())
                  : window.order(),
              0,
              limit,
              replacesWindow ? function.column() : null,
              ranking);
      return replacesWindow ? topN : Plans.mapInputs(window, _ -> topN);
    }
    return window;
  }

  private static long extractLimit(Column rank, List<Expression> conjuncts) {
    long limit = Long.MAX_VALUE;
    for (Expression conjunct : List.copyOf(conjuncts)) {
      if (conjunct instanceof Call call
          && Expressions.isComparison(call.name())
          && call.arguments().contains(rank)) {
        int side = call.arguments().indexOf(rank);
        String name = side == 0 ? call.name() : Expressions.commuteComparison(call.name());
        if (call.arguments().get(1 - side) instanceof Literal(Value.LongValue(long bound), _)
            && bound > 0
            && bound < Integer.MAX_VALUE
            && Set.of("<", "<=", "=").contains(name)) {
          limit = Math.min(limit, name.equals("<") ? bound - 1 : bound);
          if (!name.equals("=") || bound == 1) {
            conjuncts.remove(conjunct);
          }
        }
      }
    }
    return limit;
  }
}
