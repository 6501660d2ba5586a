package io.termflow.frontend.changefeed;

import static java.util.Objects.requireNonNull;

import io.termflow.client.read.ChangeReader;
import io.termflow.client.read.PartMemory;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.budget.Reservation;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.result.NetChanges;
import io.termflow.dataflow.state.Partitioner;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the changes between two epochs of a view from the workers, and adds them up. */
final class StepReader {
  /** The rows of a pass, and the reads that add to them, must fit a statement's memory. */
  private static final int PASS_MEMORY_DIVISOR = 4;

  private final ClusterGateway cluster;
  private final Cancellation cancellation;
  private final MemoryPool.Reservation memory;
  private final EpochStep step;
  private final List<WorkerEndpoint> workers;
  private final List<DataType> viewTypes;
  private final ScanSpec scan;
  private final EpochRenewal renewal;

  StepReader(
      ClusterGateway cluster,
      Cancellation cancellation,
      MemoryPool.Reservation memory,
      Relation.View view,
      EpochStep step,
      List<WorkerEndpoint> workers) {
    this.cluster = cluster;
    this.cancellation = cancellation;
    this.memory = memory;
    this.step = step;
    this.workers = workers;
    viewTypes = view.getColumnTypes();
    scan =
        new ScanSpec(
            IntStream.range(0, viewTypes.size()).boxed().toList(),
            null,
            List.of(),
            -1,
            view.plan().timeZone());
    renewal = new EpochRenewal(cluster, step);
  }

  /**
   * Returns the net changes, the retractions first, and reserves them in {@code resultMemory}; null
   * if no worker can serve the step now.
   *
   * <p>A row that has moved to another task, or within one, cancels only when both of its versions
   * have been read. If such rows exceed the memory, each of several passes adds up a share of all
   * rows.
   */
  @Nullable List<Batch> readChanges(Reservation resultMemory) {
    if (createReader().isFinished()) {
      return List.of();
    }
    long stateBytes =
        Math.max(
            requireNonNull(step.from()).estimateTaskBytes(0, 1), step.to().estimateTaskBytes(0, 1));
    int estimatedCount =
        Math.toIntExact(2 + stateBytes / (memory.getLimitBytes() / PASS_MEMORY_DIVISOR));
    NetChanges changes = null;
    // The result's rows can be larger than the state from which they are computed.
    Iterator<Integer> passCounts = List.of(1, estimatedCount, 4 * estimatedCount).iterator();
    while (changes == null) {
      try {
        changes = readNetChanges(passCounts.next());
      } catch (TermflowException failure) {
        if (failure.getSqlState() == SqlState.SERIALIZATION_FAILURE) {
          return null;
        }
        if (failure.getSqlState() != SqlState.OUT_OF_MEMORY || !passCounts.hasNext()) {
          throw failure;
        }
        memory.releaseAll();
      }
    }
    List<Batch> batches = new ArrayList<>();
    changes.emitBatches(
        batch -> {
          resultMemory.reserveBytes(batch.estimateBytes());
          batches.add(batch);
        });
    return batches;
  }

  /** Returns the rows of a snapshot; null if they exceed {@code maxBytes} or cannot be read now. */
  @Nullable List<Batch> readSnapshot(long maxBytes) {
    ChangeReader reader = createReader();
    List<Batch> batches = new ArrayList<>();
    try {
      while (!reader.isFinished() && memory.getReservedBytes() <= maxBytes) {
        renewal.renewIfDue(cancellation);
        batches.addAll(cluster.readChanges(reader, cancellation));
      }
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.SERIALIZATION_FAILURE
          && failure.getSqlState() != SqlState.OUT_OF_MEMORY) {
        throw failure;
      }
    }
    return reader.isFinished() ? batches : null;
  }

  private ChangeReader createReader() {
    return cluster.createChangeReader(step, workers, scan, PartMemory.fromAccount(memory));
  }

  private NetChanges readNetChanges(int passCount) {
    if (passCount == 1) {
      return readPass(0, 1, 0);
    }
    NetChanges total = new NetChanges(viewTypes);
    for (int pass = 0; pass < passCount; pass++) {
      readPass(pass, passCount, total.getMemoryBytes()).emitBatches(total::addBatch);
    }
    return total;
  }

  /** {@code retainedBytes} is the size of the changes of the earlier passes. */
  private NetChanges readPass(int pass, int passCount, long retainedBytes) {
    ChangeReader reader = createReader();
    NetChanges changes = new NetChanges(viewTypes);
    memory.releaseAll();
    memory.reserveBytes(retainedBytes);
    while (!reader.isFinished()) {
      renewal.renewIfDue(cancellation);
      for (Batch batch : cluster.readChanges(reader, cancellation)) {
        changes.addBatch(passCount == 1 ? batch : selectRows(batch, pass, passCount));
      }
      changes.collectGarbage();
      memory.releaseAll();
      memory.reserveBytes(retainedBytes + changes.getMemoryBytes());
    }
    return changes;
  }

  /** Equal rows belong to the same pass. */
  private Batch selectRows(Batch batch, int pass, int passCount) {
    long[] hashes = Partitioner.hashRows(batch, scan.columns());
    int[] rows =
        IntStream.range(0, batch.rowCount())
            .filter(row -> Math.floorMod(hashes[row], passCount) == pass)
            .toArray();
    return batch.gather(rows, rows.length);
  }
}
