package io.termflow.frontend.changelog;

import io.termflow.client.read.ChangeReader;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.result.NetChanges;
import io.termflow.dataflow.state.Partitioner;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.SinkMessage.AwaitSourceEpochs;
import io.termflow.protocol.message.SinkMessage.SourceEpoch;
import io.termflow.protocol.message.SinkMessage.SourceEpochs;
import io.termflow.protocol.model.EpochCursor;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the epochs of a change log's view, and their differences, on one thread. */
final class EpochSource {
  private static final int PASS_SPLIT_COUNT = 4;

  /** Changes that still exceed their share are a few huge rows. */
  private static final int MAX_PASS_COUNT = 1 << 12;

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
   * Passes the columns {@code indexes} of the changed rows to {@code consumer}, until it returns
   * false. A row can be both retracted and inserted. A null {@code from} is the empty result.
   */
  boolean readChanges(
      @Nullable SourceEpoch from,
      SourceEpoch to,
      List<Integer> indexes,
      Predicate<Batch> consumer) {
    if (from == null || from.viewId() == to.viewId()) {
      return readParts(from, to, indexes, consumer);
    }
    return readParts(null, from, indexes, batch -> consumer.test(batch.negateWeights()))
        && readParts(null, to, indexes, consumer);
  }

  /**
   * Passes the net changes to {@code consumer}, in as many shares as the memory requires. Rows that
   * are equal in {@code keyIndexes} are in one share.
   */
  void readNetChanges(
      SourceEpoch from, SourceEpoch to, List<Integer> keyIndexes, Consumer<NetChanges> consumer) {
    if (from.viewId() != to.viewId() || !createReader(from, to, List.of()).isFinished()) {
      readShare(from, to, keyIndexes, 0, 1, consumer);
    }
  }

  private void readShare(
      SourceEpoch from,
      SourceEpoch to,
      List<Integer> keyIndexes,
      int share,
      int shareCount,
      Consumer<NetChanges> consumer) {
    if (!tryReadShare(from, to, keyIndexes, share, shareCount, consumer)) {
      for (int part = 0; part < PASS_SPLIT_COUNT; part++) {
        readShare(
            from,
            to,
            keyIndexes,
            share + part * shareCount,
            PASS_SPLIT_COUNT * shareCount,
            consumer);
      }
    }
  }

  private boolean tryReadShare(
      SourceEpoch from,
      SourceEpoch to,
      List<Integer> keyIndexes,
      int share,
      int shareCount,
      Consumer<NetChanges> consumer) {
    NetChanges changes = new NetChanges(to.types());
    try {
      boolean fitsMemory =
          readChanges(
              from,
              to,
              listAllIndexes(to),
              batch -> {
                changes.addBatch(
                    shareCount == 1 ? batch : selectShare(batch, keyIndexes, share, shareCount));
                changes.collectGarbage();
                reserveChanges(changes.getMemoryBytes());
                return shareCount >= MAX_PASS_COUNT
                    || changes.getMemoryBytes() <= memory.getMaxShareBytes();
              });
      if (fitsMemory) {
        reserveChanges(3 * changes.getMemoryBytes());
        consumer.accept(changes);
      }
      return fitsMemory;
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

  private static Batch selectShare(
      Batch batch, List<Integer> keyIndexes, int share, int shareCount) {
    long[] hashes = Partitioner.hashRows(batch, keyIndexes);
    int[] rows =
        IntStream.range(0, batch.rowCount())
            .filter(row -> Math.floorMod(hashes[row], shareCount) == share)
            .toArray();
    return batch.gather(rows, rows.length);
  }

  /** A part that fails is read again, so that a reset does not restart a large snapshot. */
  private boolean readParts(
      @Nullable SourceEpoch from,
      SourceEpoch to,
      List<Integer> indexes,
      Predicate<Batch> consumer) {
    ChangeReader reader = createReader(from, to, indexes);
    reader.preferUndoLog();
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
        task.clearRecordingFailure();
        for (Batch batch : batches) {
          if (batch.rowCount() > 0 && !consumer.test(batch)) {
            return false;
          }
        }
      }
      return true;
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
