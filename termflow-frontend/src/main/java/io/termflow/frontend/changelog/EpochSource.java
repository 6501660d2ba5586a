package io.termflow.frontend.changelog;

import io.termflow.client.read.ChangeReader;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.result.NetChanges;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.SinkMessage.AwaitSourceEpochs;
import io.termflow.protocol.message.SinkMessage.SourceEpoch;
import io.termflow.protocol.message.SinkMessage.SourceEpochs;
import io.termflow.protocol.model.ChangeMode;
import io.termflow.protocol.model.EpochCursor;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the epochs of a change log's view, and their differences, on one thread. */
final class EpochSource {
  private final ClusterGateway cluster;
  private final ChangeTaskState task;
  private final Cancellation cancellation;
  private final RecorderMemory memory;
  private List<WorkerEndpoint> workers = List.of();

  EpochSource(
      ClusterGateway cluster,
      ChangeTaskState task,
      Cancellation cancellation,
      RecorderMemory memory) {
    this.cluster = cluster;
    this.task = task;
    this.cancellation = cancellation;
    this.memory = memory;
  }

  /** See {@link AwaitSourceEpochs}. Retries until the coordinator answers. */
  List<SourceEpoch> awaitEpochs(EpochCursor cursor, boolean includesCursor) {
    while (true) {
      try {
        SourceEpochs response =
            cluster.callCoordinator(
                new AwaitSourceEpochs(task.getLog().id(), task.getTerm(), cursor, includesCursor),
                cancellation);
        if (response.isLost()) {
          throw new RecordingStoppedException(
              "the view no longer has an epoch whose changes were not stored yet: all of its copies are lost, or no frontend could store changes for 10,000 epochs");
        }
        workers = response.workers();
        cluster.addWorkers(workers);
        return response.epochs();
      } catch (TermflowException failure) {
        awaitRetry(failure);
      }
    }
  }

  /**
   * Passes the columns {@code indexes} of the changed rows to {@code consumer}. A row can be both
   * retracted and inserted. A null {@code from} is the empty result.
   */
  void readChanges(
      @Nullable SourceEpoch from, SourceEpoch to, List<Integer> indexes, Consumer<Batch> consumer) {
    if (from == null || from.viewId() == to.viewId()) {
      readParts(from, to, indexes, consumer);
    } else {
      readParts(null, from, indexes, batch -> consumer.accept(batch.negateWeights()));
      readParts(null, to, indexes, consumer);
    }
  }

  /**
   * Passes the net changes to {@code consumer}, in as many shares as the memory requires. Rows that
   * are equal in {@code keyIndexes} are in one share.
   */
  void readNetChanges(
      SourceEpoch from, SourceEpoch to, List<Integer> keyIndexes, Consumer<NetChanges> consumer) {
    if (from.viewId() == to.viewId() && createReader(from, to, List.of()).isFinished()) {
      return;
    }
    try (var changes =
        new ChangeAccumulator(
            new ChangeAccumulator.Settings(
                to.types(),
                keyIndexes,
                cluster.getConfig().dataDirectory(),
                memory.getMaxShareBytes(),
                this::reserveChanges))) {
      readChanges(from, to, listAllIndexes(to), changes::addBatch);
      changes.emitShares(consumer);
    } finally {
      memory.finishChanges();
    }
  }

  private void reserveChanges(long byteCount) {
    while (!memory.tryReserveChanges(byteCount, cancellation)) {
      awaitRetry(
          new TermflowException(
              SqlState.OUT_OF_MEMORY,
              "the frontend has no memory free for the changes of an epoch"));
    }
  }

  static List<Integer> listAllIndexes(SourceEpoch epoch) {
    return IntStream.range(0, epoch.types().size()).boxed().toList();
  }

  /** A part that fails is read again, so that a reset does not restart a large snapshot. */
  private void readParts(
      @Nullable SourceEpoch from, SourceEpoch to, List<Integer> indexes, Consumer<Batch> consumer) {
    ChangeReader reader = createReader(from, to, indexes);
    reader.preferUndoLog();
    List<DataType> types = indexes.stream().map(to.types()::get).toList();
    int versionCount = from != null && task.getLog().getMode() == ChangeMode.ROW_PAIRS ? 2 : 1;
    try {
      while (!reader.isFinished()) {
        memory.finishPart();
        List<Batch> batches;
        try {
          batches = cluster.readChanges(reader, cancellation);
        } catch (TermflowException failure) {
          memory.finishPart();
          awaitRetry(failure);
          Stream.of(from, to)
              .filter(Objects::nonNull)
              .forEach(epoch -> awaitEpochs(epoch.getCursor(), true));
          continue;
        }
        batches.forEach(batch -> memory.checkRowSizes(batch, versionCount));
        task.clearRecordingFailure();
        batches.stream()
            .filter(batch -> batch.rowCount() > 0)
            .map(batch -> NanValues.canonicalizeRows(batch, types))
            .forEach(consumer);
      }
    } finally {
      memory.finishPart();
    }
  }

  private ChangeReader createReader(
      @Nullable SourceEpoch from, SourceEpoch to, List<Integer> indexes) {
    return cluster.createChangeReader(
        new EpochStep(
            to.viewId(), to.viewName(), from == null ? null : from.committed(), to.committed()),
        workers,
        new ScanSpec(
            indexes.stream().map(to.positions()::get).toList(), null, List.of(), -1, to.timeZone()),
        memory);
  }

  private void awaitRetry(TermflowException failure) {
    cancellation.throwIfRequested();
    task.reportRecordingFailure(failure.getMessage());
    task.awaitRetry();
  }
}
