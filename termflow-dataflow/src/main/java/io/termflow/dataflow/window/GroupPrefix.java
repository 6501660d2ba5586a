package io.termflow.dataflow.window;

import io.termflow.core.batch.Value;
import java.util.List;

/**
 * What running calls need to know of the first peer groups of a group.
 *
 * @param results the value of each call for the last of those rows; empty if there is none
 */
record GroupPrefix(long rowCount, long peerGroupCount, List<Value> results) {
  static final GroupPrefix EMPTY = new GroupPrefix(0, 0, List.of());

  Value getResult(int callIndex) {
    return results.isEmpty() ? Value.NULL : results.get(callIndex);
  }
}
