package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.ConflictAction;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Adapts a statement that was bound before columns were added to its table. */
final class AddedColumns {
  private AddedColumns() {}

  /** An UPDATE keeps the values of the added columns. */
  static List<Expression> extendValues(List<Expression> newValues, Relation.Table table) {
    List<Expression> values = new ArrayList<>(newValues);
    while (values.size() < table.columns().size()) {
      values.add(new Expression.Column(values.size(), table.columns().get(values.size()).type()));
    }
    return values;
  }

  /** The columns of the excluded row follow those of the existing row, so their indexes shift. */
  static @Nullable ConflictAction extendAction(
      @Nullable ConflictAction action, Relation.Table table) {
    if (action == null
        || action.newValues().isEmpty()
        || action.newValues().size() == table.columns().size()) {
      return action;
    }
    int boundCount = action.newValues().size();
    UnaryOperator<Expression> shiftColumns =
        expression ->
            Expressions.remapColumns(
                expression,
                column ->
                    column < boundCount ? column : column - boundCount + table.columns().size());
    return new ConflictAction(
        extendValues(action.newValues().stream().map(shiftColumns).toList(), table),
        action.filter() == null ? null : shiftColumns.apply(action.filter()));
  }

  static TermflowException createConflict(Relation.Table table) {
    return new TermflowException(
        SqlState.WRITE_CONFLICT,
        "a column was added to table \"" + table.name() + "\" during the statement");
  }

  /** Fails if the rows have a column that {@code table} does not know yet. */
  static Batch decodeRows(EncodedBatch rows, Relation.Table table) {
    if (rows.columns().size() > table.columns().size()) {
      throw createConflict(table);
    }
    return EncodedBatches.decodeBatch(
        EncodedBatches.addMissingColumns(rows, table.listMissingValues()));
  }
}
