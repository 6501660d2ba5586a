package io.termflow.dataflow.task;

import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.PlanTables;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sources and the stateful subtrees that occur more than once in a plan. A task executes
 * each of them once, so they determine which tables its checkpoints have.
 */
final class RepeatedNodes {
  private final Set<Object> seenIdentities = new HashSet<>();
  private final Set<Object> repeatedIdentities = new HashSet<>();
  private final Map<PlanNode, List<Integer>> firstLookupKeys = new HashMap<>();

  RepeatedNodes(DataflowPlan plan) {
    if (countScans(plan.root()) > plan.sources().size()) {
      visitNode(plan.root());
    }
  }

  /** Returns a value that is equal for the occurrences of a repeated node; null for other nodes. */
  @Nullable Object findIdentity(PlanNode node) {
    Object identity = repeatedIdentities.isEmpty() ? null : computeIdentity(node);
    return repeatedIdentities.contains(identity) ? identity : null;
  }

  /**
   * Returns the keys by which lookup joins can search the one table of a repeated node, or null.
   */
  @Nullable List<Integer> findLookupKeys(PlanNode node) {
    return firstLookupKeys.get(node);
  }

  private void visitNode(PlanNode node) {
    Object identity = computeIdentity(node);
    if (identity != null && !seenIdentities.add(identity)) {
      repeatedIdentities.add(identity);
    }
    if (node instanceof PlanNode.LookupJoin join) {
      Stream.of(join.left(), join.right())
          .filter(input -> !input.isSealed())
          .forEach(input -> firstLookupKeys.putIfAbsent(input.node(), input.keys()));
    }
    node.getInputs().forEach(this::visitNode);
  }

  private static @Nullable Object computeIdentity(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> scan.sourceIndex();
      case PlanNode.TopN _, PlanNode.Window _, PlanNode.Join _, PlanNode.Expire _ -> node;
      case PlanNode.Project(PlanNode.LookupJoin _, _) -> node;
      default -> PlanTables.findKeyColumns(node) == null ? null : node;
    };
  }

  private static int countScans(PlanNode node) {
    return node instanceof PlanNode.Scan
        ? 1
        : node.getInputs().stream().mapToInt(RepeatedNodes::countScans).sum();
  }
}
