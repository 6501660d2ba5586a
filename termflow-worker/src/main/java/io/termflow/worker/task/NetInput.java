package io.termflow.worker.task;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.result.NetChanges;
import io.termflow.dataflow.task.TaskProgram;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Adds up an input's changes before the program sees them, so that rows which were inserted and
 * deleted again never occupy its state. The sums spill like state.
 */
final class NetInput {
  private record Source(NetChanges changes, PageSpace space) {}

  private final Supplier<PageSpace> spaces;
  private final NavigableMap<Integer, Source> sources = new TreeMap<>();

  NetInput(Supplier<PageSpace> spaces) {
    this.spaces = spaces;
  }

  void addBatch(int sourceIndex, Batch batch) {
    NetChanges changes = sources.computeIfAbsent(sourceIndex, _ -> createSource(batch)).changes();
    changes.addBatch(batch);
    changes.collectGarbage();
  }

  /** Only identical values cancel, so their representation is all that matters of a type. */
  private Source createSource(Batch batch) {
    List<DataType> types =
        batch.columns().stream()
            .map(column -> column instanceof LongVector ? DataType.BIGINT : DataType.TEXT)
            .toList();
    PageSpace space = spaces.get();
    return new Source(new NetChanges(types, space), space);
  }

  boolean isEmpty() {
    return sources.isEmpty();
  }

  /** Passes one batch to the program, after the last {@link #addBatch}; false if it must wait. */
  boolean feedProgram(TaskProgram program) {
    Map.Entry<Integer, Source> first = sources.firstEntry();
    if (!program.canAcceptInput(first.getKey())) {
      return false;
    }
    Batch batch = first.getValue().changes().pollBatch();
    if (batch == null) {
      sources.pollFirstEntry().getValue().space().releaseSpace();
    } else {
      program.addInput(first.getKey(), batch);
    }
    return true;
  }

  void close() {
    sources.values().forEach(source -> source.space().releaseSpace());
    sources.clear();
  }
}
