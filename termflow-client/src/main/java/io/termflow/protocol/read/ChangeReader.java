package io.termflow.protocol.read;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.result.RowSlice;
import io.termflow.protocol.message.ReadMessage.CloseCursor;
import io.termflow.protocol.message.ReadMessage.ReadChanges;
import io.termflow.protocol.message.ReadMessage.ReadNextPage;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.ReadMessage.ResultPage;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the difference between two committed epochs of a view, in parts of bounded size, on one
 * event loop. A part is a slice of one task's rows. Its changes come from the owner's undo log if
 * that has both epochs. Otherwise the slice of each epoch is read from any worker, and the older
 * one is retracted.
 *
 * <p>The parts add up to the exact difference, but a row may be both retracted and inserted. No row
 * is retracted more often than the older epoch contains it.
 */
public final class ChangeReader {
  private static final long SLICE_STATE_BYTES = 16 << 20;

  /** Leaves time to read from a holder within the delay that a frozen worker may cause. */
  private static final long OWNER_TIMEOUT_MILLIS = 800;

  /** For this long after an owner's timeout, no other part or reader waits for it again. */
  private static final long SILENCE_MILLIS = 1500;

  private static final long RETRY_MILLIS = 3000;

  private final ViewReader views;
  private final EpochStep step;
  private final ScanSpec scan;
  private final MemoryAccount memory;
  private final Queue<Integer> taskIndexes = new ArrayDeque<>();
  private int sliceIndex;
  private boolean hasOwnerFailed;

  /** Reads the tasks whose index satisfies {@code isSelected}. */
  public ChangeReader(
      ViewReader views,
      EpochStep step,
      ScanSpec scan,
      IntPredicate isSelected,
      MemoryAccount memory) {
    this.views = views;
    this.step = step;
    this.scan = scan;
    this.memory = memory;
    int taskCount = Math.max(getTaskCount(step.from()), getTaskCount(step.to()));
    IntStream.range(0, taskCount)
        .filter(isSelected)
        .filter(this::hasChanged)
        .forEach(taskIndexes::add);
  }

  public boolean isFinished() {
    return taskIndexes.isEmpty();
  }

  /**
   * Reads the next part, after the previous call has completed. If the future fails, the next call
   * reads the same part. Failing the future on the loop abandons the read.
   */
  public CompletableFuture<List<Batch>> readNextPart() {
    int taskIndex = taskIndexes.element();
    long stateBytes =
        Math.max(getStateBytes(step.from(), taskIndex), getStateBytes(step.to(), taskIndex));
    PartRead read =
        new PartRead(
            taskIndex,
            new RowSlice(
                sliceIndex,
                Integer.highestOneBit((int) (2 * (stateBytes / SLICE_STATE_BYTES) + 1))));
    read.start();
    return read.result;
  }

  /** An epoch that changes a task's state appends to its chain, so equal ends mean equal rows. */
  private boolean hasChanged(int taskIndex) {
    List<Checkpoint.ChunkRange> before = listRanges(step.from(), taskIndex);
    List<Checkpoint.ChunkRange> after = listRanges(step.to(), taskIndex);
    if (before.isEmpty() || after.isEmpty()) {
      return before.size() != after.size();
    }
    return before.getLast().term() != after.getLast().term()
        || before.getLast().endSequence() != after.getLast().endSequence();
  }

  private static int getTaskCount(@Nullable CommittedEpoch epoch) {
    return epoch == null ? 0 : epoch.checkpoints().size();
  }

  private static List<Checkpoint.ChunkRange> listRanges(
      @Nullable CommittedEpoch epoch, int taskIndex) {
    return epoch == null || taskIndex >= getTaskCount(epoch)
        ? List.of()
        : epoch.checkpoints().get(taskIndex).ranges();
  }

  private static long getStateBytes(@Nullable CommittedEpoch epoch, int taskIndex) {
    return epoch == null || taskIndex >= getTaskCount(epoch)
        ? 0
        : epoch.checkpoints().get(taskIndex).stateBytes();
  }

  private final class PartRead {
    final CompletableFuture<List<Batch>> result = new CompletableFuture<>();
    private final int taskIndex;
    private final RowSlice slice;
    private final List<Batch> batches = new ArrayList<>();

    PartRead(int taskIndex, RowSlice slice) {
      this.taskIndex = taskIndex;
      this.slice = slice;
    }

    void start() {
      CommittedEpoch from = step.from();
      WorkerEndpoint owner =
          hasOwnerFailed || getTaskCount(from) != getTaskCount(step.to())
              ? null
              : views.epochClient.findLiveWorker(step.to().owners().get(taskIndex));
      if (from == null || owner == null || views.silentNodeIds.contains(owner.nodeId())) {
        readBothEpochs();
      } else {
        requestPage(
            owner.nodeId(),
            views.connector.apply(owner),
            new ReadChanges(createRequest(from), createRequest(step.to())));
      }
    }

    private ReadResult createRequest(CommittedEpoch epoch) {
      return ViewReader.createRequest(describeRead(epoch), taskIndex);
    }

    private ViewReader.ViewRead describeRead(CommittedEpoch epoch) {
      return new ViewReader.ViewRead(
          step.viewId(), step.viewName(), epoch, List.of(taskIndex), scan, RETRY_MILLIS, slice);
    }

    private void requestPage(String nodeId, Connection connection, Request<ResultPage> request) {
      views.loop.observe(
          connection.call(request, OWNER_TIMEOUT_MILLIS),
          page -> {
            batches.addAll(page.batches());
            if (page.cursorId() == 0) {
              reserveAndFinish();
            } else if (result.isDone()) {
              connection.send(new CloseCursor(page.cursorId()));
            } else {
              requestPage(nodeId, connection, new ReadNextPage(page.cursorId()));
            }
          },
          failure -> {
            if (failure.getSqlState() == SqlState.CONNECTION_FAILURE
                && views.silentNodeIds.add(nodeId)) {
              views.loop.schedule(SILENCE_MILLIS, () -> views.silentNodeIds.remove(nodeId));
            }
            hasOwnerFailed = true;
            batches.clear();
            readBothEpochs();
          });
    }

    private void reserveAndFinish() {
      try {
        memory.reserveBytes(batches.stream().mapToLong(Batch::estimateBytes).sum());
      } catch (TermflowException outOfMemory) {
        result.completeExceptionally(outOfMemory);
      }
      finishPart();
    }

    private void readBothEpochs() {
      if (result.isDone()) {
        return;
      }
      CompletableFuture<List<Batch>> before = readEpoch(step.from());
      CompletableFuture<List<Batch>> after = readEpoch(step.to());
      views.loop.observe(
          CompletableFuture.allOf(before, after),
          _ -> {
            before.join().forEach(batch -> batches.add(batch.negateWeights()));
            batches.addAll(after.join());
            finishPart();
          },
          _ -> {});
    }

    private CompletableFuture<List<Batch>> readEpoch(@Nullable CommittedEpoch epoch) {
      if (epoch == null || taskIndex >= getTaskCount(epoch)) {
        return CompletableFuture.completedFuture(List.of());
      }
      CompletableFuture<List<Batch>> rows = views.readView(describeRead(epoch), memory);
      views.loop.observe(rows, _ -> {}, result::completeExceptionally);
      views.loop.observe(result, _ -> {}, rows::completeExceptionally);
      return rows;
    }

    private void finishPart() {
      if (result.isDone()) {
        return;
      }
      if (++sliceIndex == slice.count()) {
        taskIndexes.remove();
        sliceIndex = 0;
        hasOwnerFailed = false;
      }
      result.complete(batches);
    }
  }
}
