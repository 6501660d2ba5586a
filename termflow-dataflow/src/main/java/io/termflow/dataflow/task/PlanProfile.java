package io.termflow.dataflow.task;

import io.termflow.dataflow.operator.FailureSites;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import java.util.ArrayList;
import java.util.List;

/** Attributes the operators and tables of a task to the nodes of its plan. */
final class PlanProfile {
  private record Part(
      PlanNode node, BatchQueue output, List<OperatorDriver> drivers, List<StateTable> tables) {}

  private final PlanNode root;
  private final StateStore state;
  private final List<Part> parts = new ArrayList<>();
  private int assignedDriverCount;

  PlanProfile(PlanNode root, StateStore state) {
    this.root = root;
    this.state = state;
  }

  /** Assigns to {@code node} the {@code drivers} and tables that were added since the last call. */
  void assignOperators(PlanNode node, BatchQueue output, List<OperatorDriver> drivers) {
    parts.add(
        new Part(
            node,
            output,
            List.copyOf(drivers.subList(assignedDriverCount, drivers.size())),
            state.takeCreatedTables()));
    assignedDriverCount = drivers.size();
  }

  /** Returns the statistics of the nodes in pre-order. */
  List<NodeStatistics> collectStatistics() {
    return FailureSites.listNodes(root).stream().map(this::measureNode).toList();
  }

  /** Equal subtrees are different nodes. */
  @SuppressWarnings("ReferenceEquality")
  private NodeStatistics measureNode(PlanNode node) {
    List<Part> own = parts.stream().filter(part -> part.node == node).toList();
    List<StateTable> tables = own.stream().flatMap(part -> part.tables.stream()).toList();
    return new NodeStatistics(
        own.stream().mapToLong(part -> part.output.takenRowCount).sum(),
        own.stream()
            .flatMap(part -> part.drivers.stream())
            .mapToLong(driver -> driver.busyNanos)
            .sum(),
        tables.stream().mapToLong(StateTable::getRowCount).sum(),
        tables.stream().mapToLong(StateTable::getTableBytes).sum());
  }
}
