package io.termflow.sql.optimizer;

import static java.util.Objects.requireNonNull;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import java.util.BitSet;
import java.util.List;

/**
 * Turns the conjuncts of a filter into filter operators and, if they use now(), into expiry bounds.
 */
final class FilterPlanner {
  private FilterPlanner() {}

  /** Empties {@code conjuncts}. */
  static Dataflow applyConjuncts(
      Dataflow input, List<Expression> conjuncts, BitSet usedIds, PlannerContext context) {
    // Conjuncts that cannot fail come first; the others see only rows that earlier ones accept.
    Dataflow flow =
        addFilter(
            input,
            Lists.extractItems(
                conjuncts,
                conjunct -> !Expressions.containsNow(conjunct) && !Expressions.canFail(conjunct)));
    while (!conjuncts.isEmpty()) {
      boolean isTemporal = Expressions.containsNow(conjuncts.getFirst());
      List<Expression> run =
          conjuncts.stream()
              .takeWhile(conjunct -> Expressions.containsNow(conjunct) == isTemporal)
              .toList();
      conjuncts.subList(0, run.size()).clear();
      flow =
          isTemporal
              ? addBounds(flow, run, Columns.addIds(usedIds, conjuncts), context)
              : addFilter(flow, run);
    }
    return flow;
  }

  private static Dataflow addFilter(Dataflow input, List<Expression> conjuncts) {
    if (conjuncts.isEmpty()) {
      return input;
    }
    Expression predicate = input.resolveColumns(Expressions.joinConjuncts(conjuncts));
    Dataflow current = input.skipExpiredRows(List.of(predicate));
    return current.withNode(new PlanNode.Filter(current.node(), predicate));
  }

  private static Dataflow addBounds(
      Dataflow input, List<Expression> conjuncts, BitSet usedIds, PlannerContext context) {
    TemporalBounds bounds = new TemporalBounds(null, input.expiry());
    for (Expression conjunct : conjuncts) {
      bounds =
          bounds.intersectBounds(
              requireNonNull(
                  TemporalBounds.solvePredicate(input.resolveColumns(conjunct), context)));
    }
    Dataflow flow = input.withExpiry(bounds.expiry());
    return bounds.validFrom() == null
        ? flow
        : flow.isAppendOnly()
            ? flow.delayRows(bounds.validFrom(), usedIds)
            : flow.enforceBounds(bounds.validFrom(), usedIds);
  }
}
