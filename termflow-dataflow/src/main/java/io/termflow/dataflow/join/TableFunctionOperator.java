package io.termflow.dataflow.join;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.operator.FailureSite;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Joins each row with the values that a set-returning function yields for it. It stores no rows.
 */
public final class TableFunctionOperator implements Operator {
  private final OperatorContext context;
  private final PlanNode.TableFunction function;
  private final ZoneId zone;
  private final FailureSite failures;
  private final RowCountLimit limit;
  private final int[] inputRows = new int[Batch.TARGET_ROW_COUNT];
  private @Nullable Batch input;
  private int row;

  /** The number of values that {@code row} has yielded. */
  private long position;

  private @Nullable IntFunction<Series> seriesFactory;
  private @Nullable Series series;

  public TableFunctionOperator(OperatorContext context, PlanNode.TableFunction function) {
    this.context = context;
    this.function = function;
    failures = context.failures().createSite(function.input());
    zone = ZoneId.of(context.timeZone());
    limit = new RowCountLimit(context);
  }

  /** Returns whether {@code node} yields the elements of an array or a document. */
  public static boolean expandsValues(PlanNode node) {
    return node instanceof PlanNode.TableFunction function
        && function.kind() != PlanNode.TableFunction.Kind.GENERATE_SERIES
        && function.kind() != PlanNode.TableFunction.Kind.UNNEST;
  }

  public boolean expandsValues() {
    return expandsValues(function);
  }

  @Override
  public void finishInputs() {
    limit.checkTotal();
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    input = batch;
    row = 0;
    if (function.kind() == PlanNode.TableFunction.Kind.GENERATE_SERIES) {
      List<Integer> arguments = function.argumentColumns();
      List<DataType> types = ColumnLists.selectItems(function.input().getOutputTypes(), arguments);
      seriesFactory =
          Series.createFactory(batch.selectColumns(arguments), types, function.type(), zone);
    } else if (function.kind() == PlanNode.TableFunction.Kind.ARRAY_ELEMENTS) {
      Vector arrays = batch.getColumn(function.argumentColumns().getFirst());
      seriesFactory = index -> Series.expandArray(arrays.getValue(index));
    } else if (function.kind() != PlanNode.TableFunction.Kind.UNNEST) {
      Vector documents = batch.getColumn(function.argumentColumns().getFirst());
      seriesFactory =
          index ->
              Series.expandDocument(
                  documents.getValue(index),
                  function.kind() == PlanNode.TableFunction.Kind.JSONB_EACH);
    }
  }

  @Override
  public boolean hasPendingWork() {
    return input != null;
  }

  @Override
  public void runStep() {
    Batch batch = requireNonNull(input);
    VectorBuilder values = VectorBuilder.create(function.type(), Batch.TARGET_ROW_COUNT);
    long[] positions = new long[Batch.TARGET_ROW_COUNT];
    int count = 0;
    while (count < Batch.TARGET_ROW_COUNT && row < batch.rowCount()) {
      if (appendNextValue(batch, values)) {
        inputRows[count] = row;
        positions[count++] = ++position;
      } else {
        row++;
        position = 0;
      }
    }
    Batch repeated = batch.gather(inputRows, count);
    List<Vector> columns = new ArrayList<>(repeated.columns());
    columns.add(values.build());
    columns.add(new LongVector(positions, null));
    Batch output = new Batch(count, columns, repeated.weights());
    limit.addRows(output);
    context.emitBatch(output);
    if (row == batch.rowCount()) {
      // All three reference the batch's values, whose credit the task is about to return.
      input = null;
      seriesFactory = null;
      series = null;
    }
  }

  private boolean appendNextValue(Batch batch, VectorBuilder values) {
    List<Integer> arguments = function.argumentColumns();
    if (function.kind() == PlanNode.TableFunction.Kind.UNNEST) {
      if (position < arguments.size()) {
        values.appendRange(batch.getColumn(arguments.get((int) position)), row, row + 1);
      }
      return position < arguments.size();
    }
    try {
      if (position == 0) {
        series = requireNonNull(seriesFactory).apply(row);
      }
      return requireNonNull(series).appendNextValue(values);
    } catch (TermflowException error) {
      failures.addRow(batch, row, batch.getWeight(row), error);
      return false;
    }
  }
}
