package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.RowStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.SumOverflows;

/** Sums the months, days and microseconds of intervals separately, in two digits each. */
final class IntervalSum extends SumAccumulator {
  IntervalSum(int column, int argument, boolean isInputAppendOnly) {
    super(column, argument, DataType.INTERVAL, 6, isInputAppendOnly);
  }

  @Override
  void addRows(StateTable table, int[] rows, Batch batch) {
    BytesVector vector = (BytesVector) batch.getColumn(argument);
    BytesDictionary dictionary = vector.dictionary();
    for (int position = 0; position < batch.rowCount(); position++) {
      if (!vector.isNull(position)) {
        int start = dictionary.getStart(vector.codes()[position]);
        long[] page = table.getPage(rows[position]);
        int offset = table.getOffset(rows[position]) + column;
        long weight = batch.getWeight(position);
        addCount(page, offset, weight);
        if (SumOverflows.isIntervalMarker(dictionary.data(), start)) {
          page[offset + 2] += weight;
          continue;
        }
        Interval interval = Intervals.decode(dictionary.data(), start);
        addProduct(page, offset + 1, offset + 2, interval.months(), weight);
        addProduct(page, offset + 3, offset + 4, interval.days(), weight);
        addProduct(page, offset + 5, offset + 6, interval.micros(), weight);
      }
    }
  }

  @Override
  void appendSum(RowStore store, int row, VectorBuilder output) {
    long[] page = store.getPage(row);
    int offset = store.getOffset(row) + column + 1;
    long months = page[offset];
    long days = page[offset + 2];
    if ((page[offset + 1] | page[offset + 3] | page[offset + 5]) != 0
        || months != (int) months
        || days != (int) days) {
      throw new TermflowException(
          SqlState.DATETIME_FIELD_OVERFLOW, "sum is out of range for type interval");
    }
    output.appendValue(Intervals.toValue(new Interval((int) months, (int) days, page[offset + 4])));
  }
}
