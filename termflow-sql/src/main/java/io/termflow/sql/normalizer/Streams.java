package io.termflow.sql.normalizer;

import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Scan;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Union;

/**
 * Recognizes the plans whose rows are events: they are only appended, and leave only by expiry. The
 * rewrites that ask use the answer to estimate a cost, and are exact either way.
 */
public final class Streams {
  private Streams() {}

  public static boolean isStream(LogicalPlan plan) {
    return switch (plan) {
      case Scan scan -> scan.isAppendOnly();
      case Filter _, Project _, Union _, TableFunction _ ->
          Plans.getInputs(plan).stream().allMatch(Streams::isStream);
      case TopN topN -> topN.isFence() && isStream(topN.input());
      default -> false;
    };
  }

  /** Returns whether the row count of {@code plan} grows with that of a stream. */
  public static boolean hasRowPerEvent(LogicalPlan plan) {
    return switch (plan) {
      case Join join ->
          hasRowPerEvent(join.left())
              || (join.kind().hasRightColumns() && hasRowPerEvent(join.right()));
      case Filter _, Project _, Union _, TableFunction _ ->
          Plans.getInputs(plan).stream().anyMatch(Streams::hasRowPerEvent);
      default -> isStream(plan);
    };
  }

  /**
   * Returns whether the rows of a stream expire one by one from the groups of {@code aggregate}.
   */
  static boolean hasSlidingWindow(Aggregate aggregate) {
    return isStream(aggregate.input())
        && usesNow(aggregate.input())
        && aggregate.keys().stream()
            .noneMatch(key -> key.column().type().kind() == TypeKind.TIMESTAMPTZ);
  }

  public static boolean readsOnlyKeyedTables(LogicalPlan plan) {
    return plan instanceof Scan scan
        ? scan.isKeyedTable()
        : !(plan instanceof LogicalPlan.Clock)
            && Plans.getInputs(plan).stream().allMatch(Streams::readsOnlyKeyedTables);
  }

  public static boolean usesNow(LogicalPlan plan) {
    return Plans.getExpressions(plan).stream()
            .flatMap(expression -> Expressions.splitConjuncts(expression).stream())
            .anyMatch(
                conjunct -> Expressions.containsNow(conjunct) && !WindowFailures.isDelay(conjunct))
        || Plans.getInputs(plan).stream().anyMatch(Streams::usesNow);
  }
}
