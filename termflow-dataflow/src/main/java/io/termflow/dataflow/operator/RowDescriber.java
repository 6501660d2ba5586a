package io.termflow.dataflow.operator;

import io.termflow.core.SqlState;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.failure.FailedRow;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.PlanNode;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names the columns and the relations of failing rows. */
public final class RowDescriber {
  private static final int MAX_NAME_LENGTH = 63;

  /** {@code rowCount} copies of a row, among the {@code totalRowCount} failing rows of a view. */
  public record Description(
      SqlState sqlState, String message, String text, long rowCount, long totalRowCount) {}

  private final DataflowPlan plan;
  private final LongFunction<String> relationName;
  private final LongFunction<List<String>> columnNames;

  /** {@code relationName} and {@code columnNames} take the id of a source's relation. */
  public RowDescriber(
      DataflowPlan plan,
      LongFunction<String> relationName,
      LongFunction<List<String>> columnNames) {
    this.plan = plan;
    this.relationName = relationName;
    this.columnNames = columnNames;
  }

  public List<Description> describeRows(FailureReport report) {
    return report.rows().stream()
        .map(
            row ->
                new Description(
                    row.sqlState(),
                    row.message(),
                    describeRow(row),
                    row.weight(),
                    report.rowCount()))
        .toList();
  }

  /** Returns a text such as {@code (id, divisor)=(1, 0) of rates}. */
  public String describeRow(FailedRow row) {
    PlanNode node = FailureSites.listNodes(plan.root()).get(row.nodeIndex());
    String relations =
        FailureSites.listNodes(node).stream()
            .filter(PlanNode.Scan.class::isInstance)
            .map(scan -> relationName.apply(getSource((PlanNode.Scan) scan).relationId()))
            .distinct()
            .collect(Collectors.joining(", "));
    return "(%s)=(%s)%s"
        .formatted(
            String.join(", ", nameColumns(node, row.values().size())),
            String.join(", ", row.values()),
            relations.isEmpty() ? "" : " of " + relations);
  }

  private DataflowPlan.Source getSource(PlanNode.Scan scan) {
    return plan.sources().get(scan.sourceIndex());
  }

  private List<String> nameColumns(PlanNode node, int count) {
    List<String> inputs =
        node.getInputs().stream()
            .flatMap(input -> nameColumns(input, input.getOutputTypes().size()).stream())
            .toList();
    Stream<String> names =
        switch (node) {
          case PlanNode.Scan scan ->
              getSource(scan).scan().columns().stream()
                  .map(columnNames.apply(getSource(scan).relationId())::get);
          case PlanNode.Project project ->
              project.expressions().stream()
                  .map(expression -> Expressions.formatExpression(expression, inputs::get));
          case PlanNode.Aggregate aggregate ->
              Stream.concat(
                  aggregate.groupKeys().stream().map(inputs::get),
                  aggregate.calls().stream().map(call -> nameFunction(call.kind())));
          case PlanNode.Window window ->
              Stream.concat(
                  window.isRowPerGroup()
                      ? window.groupKeys().stream().map(inputs::get)
                      : inputs.stream(),
                  window.calls().stream().map(call -> nameFunction(call.kind())));
          default -> inputs.stream();
        };
    return Stream.concat(names, Stream.generate(() -> "?column?"))
        .limit(count)
        .map(name -> FailureTable.truncateText(name, MAX_NAME_LENGTH))
        .toList();
  }

  private static String nameFunction(Enum<?> kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
