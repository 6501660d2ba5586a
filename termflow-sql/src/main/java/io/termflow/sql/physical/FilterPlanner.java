package io.termflow.sql.physical;

import static java.util.Objects.requireNonNull;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.TemporalBounds;
import java.util.ArrayList;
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
    return addResolvedFilter(input, input.resolveColumns(Expressions.joinConjuncts(conjuncts)));
  }

  private static Dataflow addResolvedFilter(Dataflow input, Expression predicate) {
    Dataflow current = input.skipExpiredRows(List.of(predicate));
    return current.withNode(new PlanNode.Filter(current.node(), predicate));
  }

  private static Dataflow addBounds(
      Dataflow input, List<Expression> conjuncts, BitSet usedIds, PlannerContext context) {
    List<Expression> remaining = new ArrayList<>(conjuncts);
    List<Expression> infallible =
        Lists.extractItems(
            remaining,
            conjunct ->
                solveConjunct(input, conjunct, context).listBounds().stream()
                    .noneMatch(TemporalBounds::canFailInRange));
    Dataflow flow = applyBounds(input, infallible, Columns.addIds(usedIds, remaining), context);
    while (!remaining.isEmpty()) {
      Expression conjunct = remaining.removeFirst();
      if (flow.expiry() != null) {
        // A separate filter lets the failure of this bound expire with the earlier ones.
        List<Expression> bounds = solveConjunct(flow, conjunct, context).listBounds();
        if (bounds.stream().anyMatch(Failures::hasPartialFunction)) {
          context.avoidedDefects().add(PlanDefect.NEEDLESS_EVALUATION);
        }
        flow =
            addResolvedFilter(
                flow, Expressions.joinConjuncts(Lists.mapList(bounds, Failures::createCheck)));
      }
      flow = applyBounds(flow, List.of(conjunct), Columns.addIds(usedIds, remaining), context);
    }
    return flow;
  }

  private static TemporalBounds solveConjunct(
      Dataflow input, Expression conjunct, PlannerContext context) {
    return requireNonNull(TemporalBounds.solvePredicate(input.resolveColumns(conjunct), context));
  }

  private static Dataflow applyBounds(
      Dataflow input, List<Expression> conjuncts, BitSet usedIds, PlannerContext context) {
    TemporalBounds bounds = new TemporalBounds(null, input.expiry());
    for (Expression conjunct : conjuncts) {
      bounds = bounds.intersectBounds(solveConjunct(input, conjunct, context));
    }
    Dataflow flow = input.withExpiry(bounds.expiry());
    return bounds.validFrom() == null
        ? flow
        : flow.isAppendOnly()
            ? flow.delayRows(bounds.validFrom(), usedIds)
            : flow.enforceBounds(bounds.validFrom(), usedIds);
  }
}
