package io.termflow.sql.physical;

import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Columns;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** Finds the join inputs whose duplicate rows cannot change the result. */
public final class IgnoredDuplicates {
  private IgnoredDuplicates() {}

  /**
   * Marks the joins below {@code node}, if only the set of values of {@code usedColumns} counts.
   */
  static PlanNode markJoins(PlanNode node, BitSet usedColumns) {
    return switch (node) {
      case PlanNode.Project project ->
          new PlanNode.Project(
              markJoins(project.input(), Columns.collectIds(project.expressions())),
              project.expressions());
      case PlanNode.Filter filter ->
          new PlanNode.Filter(
              markJoins(filter.input(), Columns.addIds(usedColumns, List.of(filter.predicate()))),
              filter.predicate());
      case PlanNode.Exchange exchange ->
          new PlanNode.Exchange(
              markJoins(exchange.input(), addColumns(usedColumns, exchange.keys())),
              exchange.keys());
      case PlanNode.Join join when join.nearestColumn() < 0 -> {
        int leftWidth = join.left().node().getOutputTypes().size();
        BitSet pairColumns =
            Columns.addIds(
                join.kind().hasRightColumns() ? usedColumns : usedColumns.get(0, leftWidth),
                List.of(Objects.requireNonNullElse(join.residual(), Expressions.TRUE)));
        yield new PlanNode.Join(
            join.kind(),
            markInput(join.left(), pairColumns, 0),
            markInput(join.right(), pairColumns, leftWidth),
            join.areNullsEqual(),
            join.residual());
      }
      default -> node;
    };
  }

  private static PlanNode.JoinInput markInput(
      PlanNode.JoinInput input, BitSet pairColumns, int offset) {
    int width = input.node().getOutputTypes().size();
    BitSet usedColumns = addColumns(pairColumns.get(offset, offset + width), input.keys());
    boolean ignoresDuplicates =
        input.isAppendOnly()
            && input.expiry() instanceof Column expiry
            && expiry.index() == width - 1
            && !usedColumns.get(expiry.index())
            // Rows with a measurement or a time rarely repeat, and are smaller when sealed.
            && input.node().getOutputTypes().subList(0, width - 1).stream()
                .noneMatch(
                    type ->
                        ValueOrder.of(type) == ValueOrder.FLOAT
                            || type.kind() == TypeKind.TIMESTAMPTZ);
    return new PlanNode.JoinInput(
        markJoins(input.node(), usedColumns),
        input.keys(),
        input.expiry(),
        input.partitionKeys(),
        input.isAppendOnly(),
        ignoresDuplicates,
        input.isSealed() && !ignoresDuplicates);
  }

  private static BitSet addColumns(BitSet columns, List<Integer> addedColumns) {
    BitSet union = (BitSet) columns.clone();
    addedColumns.forEach(union::set);
    return union;
  }
}
