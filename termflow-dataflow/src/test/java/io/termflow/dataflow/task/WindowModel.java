package io.termflow.dataflow.task;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.WindowCall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Evaluates window functions and percentiles on one group by their definitions. */
final class WindowModel {
  private final List<DataType> types;
  private final Comparator<List<Value>> peerOrder;
  private final List<List<Value>> rows;

  private WindowModel(PlanNode.Window window, List<List<Value>> group) {
    types = window.input().getOutputTypes();
    peerOrder = PlanModel.createOrder(types, window.order());
    rows = group.stream().sorted(PlanModel.createTotalOrder(types, window.order())).toList();
  }

  static List<List<Value>> evaluateGroup(PlanNode.Window window, List<List<Value>> group) {
    WindowModel model = new WindowModel(window, group);
    List<List<Value>> output = new ArrayList<>();
    for (int position = 0; position < (window.isRowPerGroup() ? 1 : group.size()); position++) {
      List<Value> input = model.rows.get(position);
      List<Value> row =
          new ArrayList<>(
              window.isRowPerGroup() ? ColumnLists.selectItems(input, window.groupKeys()) : input);
      for (WindowCall call : window.calls()) {
        row.add(model.evaluateCall(call, position));
      }
      output.add(row);
    }
    return output;
  }

  private Value evaluateCall(WindowCall call, int position) {
    return switch (call.kind()) {
      case ROW_NUMBER -> Value.of(position + 1);
      case RANK -> Value.of(findLastPeer(position, -1) + 1);
      case DENSE_RANK ->
          Value.of(
              1
                  + IntStream.range(0, position)
                      .filter(index -> !arePeers(index, index + 1))
                      .count());
      case LAG -> getArgument(call, position - 1);
      case LEAD -> getArgument(call, position + 1);
      case PERCENTILE_DISC, PERCENTILE_CONT -> computePercentile(call);
      default -> {
        int start = Math.clamp(findBound(call.frame().start(), position, -1), 0, rows.size());
        int end = Math.clamp(findBound(call.frame().end(), position, 1) + 1, start, rows.size());
        yield PlanModel.evaluateCall(
            new AggregateCall(
                AggregateCall.Kind.valueOf(call.kind().name()),
                call.argumentColumns().getFirst(),
                call.type()),
            types,
            rows.subList(start, end));
      }
    };
  }

  private Value computePercentile(WindowCall call) {
    double[] values =
        IntStream.range(0, rows.size())
            .mapToObj(position -> getArgument(call, position))
            .filter(value -> !value.isNull())
            .mapToDouble(value -> Double.longBitsToDouble(value.getLong()))
            .toArray();
    if (values.length == 0) {
      return Value.NULL;
    }
    double fraction =
        Double.longBitsToDouble(rows.getFirst().get(call.argumentColumns().getLast()).getLong());
    double offset = fraction * (values.length - 1);
    double lower = values[(int) offset];
    return Value.of(
        Double.doubleToLongBits(
            call.kind() == WindowCall.Kind.PERCENTILE_DISC
                ? values[Math.max(0, (int) Math.ceil(fraction * values.length) - 1)]
                : lower + (offset % 1) * (values[(int) Math.ceil(offset)] - lower)));
  }

  private long findBound(WindowCall.Bound bound, int position, int direction) {
    return switch (bound) {
      case WindowCall.Unbounded _ -> (long) direction * rows.size();
      case WindowCall.RowOffset(long offset) -> position + offset;
      case WindowCall.PeerGroupOffset(long offset) when offset == 0 ->
          findLastPeer(position, direction);
      default -> throw new IllegalArgumentException("the model lacks " + bound);
    };
  }

  private int findLastPeer(int position, int direction) {
    int peer = position;
    while (arePeers(position, peer + direction)) {
      peer += direction;
    }
    return peer;
  }

  private boolean arePeers(int position, int other) {
    return other >= 0
        && other < rows.size()
        && peerOrder.compare(rows.get(position), rows.get(other)) == 0;
  }

  private Value getArgument(WindowCall call, int position) {
    return position < 0 || position >= rows.size()
        ? Value.NULL
        : rows.get(position).get(call.argumentColumns().getFirst());
  }
}
