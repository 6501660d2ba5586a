package io.termflow.sql.normalizer;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.analysis.RowLimit;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.AggregateSignatures;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.DistinctOn;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.SetOperation;
import io.termflow.sql.logical.LogicalPlan.Sort;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Union;
import io.termflow.sql.logical.LogicalPlan.Values;
import io.termflow.sql.logical.LogicalPlan.Window;
import io.termflow.sql.logical.WindowFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Reduces a bound plan to the nodes and functions that have operators. The result has no Apply,
 * Sort, DistinctOn or SetOperation, and its Values hold only literals. A rewritten node keeps its
 * column ids, but may have further columns and another column order.
 */
public final class Normalizer {
  private static final int MAX_NODE_COUNT = 20_000;

  private final PlannerContext context;

  public Normalizer(PlannerContext context) {
    this.context = context;
  }

  public LogicalPlan normalizePlan(LogicalPlan plan) {
    if (plan instanceof SetOperation operation) {
      return normalizeSetOperation(operation);
    }
    LogicalPlan prepared =
        plan instanceof Filter filter ? Decorrelator.prepareFilter(filter) : plan;
    LogicalPlan node =
        Plans.mapExpressions(
            Plans.mapInputs(prepared, this::normalizePlan), context::foldConstants);
    LogicalPlan normalized =
        switch (node) {
          case Values values -> normalizeValues(values);
          case Apply apply ->
              new Decorrelator(context)
                  .removeApply(
                      apply,
                      plan instanceof Apply original ? original.right().getColumns() : List.of());
          case Aggregate aggregate -> new WindowedCalls(context, aggregate).normalizeAggregate();
          case Window window -> normalizeWindow(window);
          case DistinctOn distinct ->
              new TopN(distinct.input(), distinct.keys(), distinct.order(), 0, 1, null);
          case Sort sort -> normalizeSort(sort);
          default -> node;
        };
    // These rewrites can copy their input, so nesting them multiplies the size of the plan.
    if ((node instanceof Apply || node instanceof Aggregate)
        && Plans.countNodes(normalized) > MAX_NODE_COUNT) {
      throw new TermflowException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the plan of the query has more than " + MAX_NODE_COUNT + " operators");
    }
    return normalized;
  }

  private LogicalPlan normalizeValues(Values values) {
    List<List<Expression>> literalRows = new ArrayList<>(values.rows());
    List<List<Expression>> computedRows =
        Lists.extractItems(
            literalRows,
            row -> !row.stream().allMatch(value -> value instanceof Expression.Literal));
    List<LogicalPlan> inputs = new ArrayList<>();
    if (!literalRows.isEmpty() || computedRows.isEmpty()) {
      inputs.add(new Values(literalRows, values.columns()));
    }
    for (List<Expression> row : computedRows) {
      inputs.add(
          new Project(
              LogicalPlan.SINGLE_ROW,
              IntStream.range(0, row.size())
                  .mapToObj(index -> new Assignment(values.columns().get(index), row.get(index)))
                  .toList()));
    }
    return inputs.size() == 1
        ? inputs.getFirst()
        : new Union(inputs, Collections.nCopies(inputs.size(), values.columns()), values.columns());
  }

  private LogicalPlan normalizeSort(Sort sort) {
    RowLimit rows = RowLimit.evaluate(sort, context);
    if (rows.limit() == 0 && Failures.canFail(sort)) {
      return new Values(List.of(), sort.getColumns());
    }
    if (rows.limit() < 0 && rows.offset() == 0) {
      return sort.limit() == null && sort.offset() == null
          ? sort.input()
          : TopN.createFence(sort.input(), sort.isBarrier());
    }
    if (!sort.isWithTies() || rows.limit() <= 0) {
      return new TopN(sort.input(), List.of(), sort.order(), rows.offset(), rows.limit(), null);
    }
    Column rank = context.createColumn(DataType.BIGINT);
    Column rowNumber = context.createColumn(DataType.BIGINT);
    List<WindowFunction> functions =
        List.of(
            new WindowFunction(rank, "rank", List.of(), null, WindowFunction.Frame.DEFAULT),
            new WindowFunction(
                rowNumber, "row_number", List.of(), null, WindowFunction.Frame.DEFAULT));
    return Plans.addFilter(
        new Window(sort.input(), List.of(), sort.order(), functions),
        List.of(
            context.createCall("<=", rank, Expressions.createBigint(rows.offset() + rows.limit())),
            context.createCall(">", rowNumber, Expressions.createBigint(rows.offset()))));
  }

  private LogicalPlan normalizeWindow(Window window) {
    List<WindowFunction> functions = new ArrayList<>();
    List<Assignment> results = new ArrayList<>();
    BitSet notNullIds = PlanProperties.getNotNullIds(window.input());
    for (WindowFunction function : window.functions()) {
      if (!context.isUsed(function.column())
          && function.arguments().stream()
              .anyMatch(argument -> !Failures.isSafeInside(argument, window.input()))) {
        // PartitionAggregates would check these arguments on every row.
        results.add(
            new Assignment(function.column(), Expressions.createNull(function.column().type())));
        continue;
      }
      if (!AggregateSignatures.isAggregate(function.name())) {
        functions.add(function);
        continue;
      }
      AggregateReducer reducer =
          new AggregateReducer(
              context,
              notNullIds,
              (name, arguments, type) -> {
                Column column = context.createColumn(type);
                functions.add(new WindowFunction(column, name, arguments, null, function.frame()));
                return column;
              });
      results.add(
          new Assignment(
              function.column(),
              reducer.reduceFunction(
                  function.name(),
                  AggregateReducer.applyFilter(
                      AggregateReducer.addRowMarker(function.name(), function.arguments()),
                      function.filter()),
                  function.column().type())));
    }
    LogicalPlan reduced =
        new Window(
            window.input(),
            window.partitionKeys(),
            window.order(),
            functions,
            window.tieBreakers());
    return results.isEmpty() ? reduced : Plans.addColumns(reduced, results);
  }

  private LogicalPlan normalizeSetOperation(SetOperation operation) {
    List<Column> columns = operation.columns();
    if (operation.kind() == SetOperation.Kind.UNION) {
      List<LogicalPlan> inputs = new ArrayList<>();
      collectUnionInputs(operation, operation.isAll(), inputs);
      LogicalPlan merged = GroupingSets.mergeInputs(inputs, columns, context);
      LogicalPlan union =
          merged != null
              ? merged
              : new Union(
                  Lists.mapList(GroupingSets.alignCopies(inputs, context), this::normalizePlan),
                  Lists.mapList(inputs, LogicalPlan::getColumns),
                  columns);
      if (operation.isAll()) {
        return union;
      }
      if (columns.isEmpty()) {
        // Without a key, an aggregate has a row even if its input has none.
        context.avoidedDefects().add(PlanDefect.UNION_WITHOUT_COLUMNS);
        return new Aggregate(union, List.of(context.createAssignment(Expressions.TRUE)), List.of());
      }
      return new Aggregate(union, Assignment.createIdentities(columns), List.of());
    }
    LogicalPlan plan = countCopies(operation);
    return operation.kind() == SetOperation.Kind.EXCEPT ? TopN.createFence(plan) : plan;
  }

  /** Computes INTERSECT or EXCEPT from the number of copies of each row in both inputs. */
  private LogicalPlan countCopies(SetOperation operation) {
    List<Column> columns =
        Lists.mapList(operation.columns(), column -> context.createColumn(column.type()));
    // The tag is NULL for the right input.
    Column tag = context.createColumn(DataType.BOOLEAN);
    LogicalPlan union =
        new Union(
            List.of(
                Plans.addColumns(
                    normalizePlan(operation.left()),
                    List.of(new Assignment(tag, Expressions.TRUE))),
                Plans.addColumns(
                    normalizePlan(operation.right()),
                    List.of(new Assignment(tag, Expressions.createNull(DataType.BOOLEAN))))),
            List.of(
                Lists.concatenate(operation.left().getColumns(), List.of(tag)),
                Lists.concatenate(operation.right().getColumns(), List.of(tag))),
            Lists.concatenate(columns, List.of(tag)));
    // The presence of a row in a stream needs only its latest expiry, where a count needs them all.
    boolean usesPresence = !operation.isAll() && Streams.isStream(union);
    Column left = context.createColumn(usesPresence ? DataType.BOOLEAN : DataType.BIGINT);
    Column right = context.createColumn(left.type());
    String name = usesPresence ? "max" : "count";
    List<Assignment> keys = new ArrayList<>();
    List<AggregateFunction> functions =
        new ArrayList<>(
            List.of(
                new AggregateFunction(left, name, List.of(tag)),
                new AggregateFunction(
                    right,
                    name,
                    AggregateReducer.applyFilter(List.of(), Expressions.createIsNull(tag)))));
    for (int index = 0; index < columns.size(); index++) {
      Column value = columns.get(index);
      Column result = operation.columns().get(index);
      if (ValueOrder.isCanonical(value.type())) {
        keys.add(new Assignment(result, value));
      } else {
        if (operation.isAll() || operation.kind() == SetOperation.Kind.INTERSECT) {
          context.avoidedDefects().add(PlanDefect.SET_OPERATION_REPRESENTATION);
        }
        // The result has a representation from the left input.
        keys.add(context.createAssignment(value));
        functions.add(
            new AggregateFunction(
                result, "min", AggregateReducer.applyFilter(List.of(value), tag)));
      }
    }
    LogicalPlan counts = new Aggregate(union, keys, functions);

    Expression one = Expressions.createBigint(1);
    boolean isIntersect = operation.kind() == SetOperation.Kind.INTERSECT;
    if (!operation.isAll()) {
      List<Expression> absences =
          Lists.mapList(
              List.of(left, right),
              column ->
                  usesPresence
                      ? Expressions.createIsNull(column)
                      : context.createCall("=", column, Expressions.createBigint(0)));
      return Plans.addFilter(
          counts,
          List.of(
              Expressions.createNot(absences.getFirst()),
              isIntersect ? Expressions.createNot(absences.getLast()) : absences.getLast()));
    }
    Expression copyCount = context.createCall(isIntersect ? Expressions.LEAST : "-", left, right);
    return new TableFunction(
        counts,
        "generate_series",
        List.of(one, copyCount, one),
        context.createColumn(DataType.BIGINT),
        null);
  }

  static void collectUnionInputs(LogicalPlan plan, boolean isAll, List<LogicalPlan> inputs) {
    if (plan instanceof SetOperation operation
        && operation.kind() == SetOperation.Kind.UNION
        && (operation.isAll() || !isAll)) {
      collectUnionInputs(operation.left(), isAll, inputs);
      collectUnionInputs(operation.right(), isAll, inputs);
    } else {
      inputs.add(plan);
    }
  }
}
