package io.termflow.coordinator.view;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Chooses the task count of a new view without the {@code parallelism} option. Each task has a
 * fixed cost per epoch, and once every worker has several tasks, dividing a light view adds that
 * cost without using another processor. The measurements are in journal/cores-at-full-load.md.
 */
final class InitialParallelism {
  private static final int CROWDED_TASKS_PER_WORKER = 4;

  private InitialParallelism() {}

  /**
   * Returns {@code defaultCount}, or half of it for a light plan on workers with {@code
   * meanTaskCount} tasks or more.
   */
  static int chooseTaskCount(
      DataflowPlan plan,
      LongFunction<Relation> relationById,
      int defaultCount,
      double meanTaskCount) {
    return meanTaskCount >= CROWDED_TASKS_PER_WORKER && isLight(plan, relationById)
        ? Math.ceilDiv(defaultCount, 2)
        : defaultCount;
  }

  /**
   * There are no statistics, so an equality with a constant is taken to be selective. A plan with
   * several stream scans is not light, because a join stores their rows.
   */
  private static boolean isLight(DataflowPlan plan, LongFunction<Relation> relationById) {
    List<DataflowPlan.Source> streams =
        plan.sources().stream()
            .filter(
                source ->
                    !(relationById.apply(source.relationId()) instanceof Relation.Table table)
                        || table.primaryKey().isEmpty())
            .toList();
    Expression filter = streams.size() == 1 ? streams.getFirst().scan().filter() : null;
    return filter != null
        && Expressions.splitConjuncts(filter).stream()
            .anyMatch(conjunct -> Expressions.findEqualityColumn(conjunct) >= 0);
  }
}
