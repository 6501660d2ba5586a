package io.termflow.client.read;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.result.RowSlice;
import io.termflow.protocol.message.ReadMessage.CloseCursor;
import io.termflow.protocol.message.ReadMessage.ReadChanges;
import io.termflow.protocol.message.ReadMessage.ReadNextPage;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.ReadMessage.ReplayChanges;
import io.termflow.protocol.message.ReadMessage.ResultPage;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the difference between two committed epochs of a view, in parts of bounded size, on one
 * event loop. A part is a slice of one task's rows. Its changes come from the owner's undo log if
 * that has both epochs. Otherwise the slice of each epoch is read from any worker, and the older
 * one is retracted.
 *
 * <p>A part that is larger than its {@link PartMemory} allows yields no rows, and is divided. The
 * last division separates adjacent rows, and its parts are accepted at any size.
 *
 * <p>The parts add up to the exact difference, but a row may be both retracted and inserted. No row
 * is retracted more often than the older epoch contains it.
 */
public final class ChangeReader {
  private static final long SLICE_STATE_BYTES = 16 << 20;

  /**
   * Computed columns can make rows larger than their state. Once the state of an oversized part is
   * this many times smaller than the limit, its few rows are probably adjacent.
   */
  private static final int MAX_EXPANSION_FACTOR = 64;

  /** Leaves time to read from a holder within the delay that a frozen worker may cause. */
  private static final long OWNER_TIMEOUT_MILLIS = 800;

  /** For this long after an owner's timeout, no other part or reader waits for it again. */
  private static final long SILENCE_MILLIS = 1500;

  /** About how fast a holder loads a checkpoint. */
  private static final long LOADED_BYTES_PER_MILLI = 32 << 10;

  private static final long MAX_OWNER_TIMEOUT_MILLIS = 8000;

  private static final long RETRY_MILLIS = 3000;
  private static final long MIN_BULK_BYTES = 1 << 20;

  private final ViewReader views;
  private final EpochStep step;
  private final ScanSpec scan;
  private final PartMemory memory;
  private final Queue<Integer> taskIndexes = new ArrayDeque<>();

  /** The remaining slices of the first of {@code taskIndexes}. */
  private final Deque<RowSlice> slices = new ArrayDeque<>();

  private boolean hasOwnerFailed;
  private boolean probesOwner;

  /** Whether a slice of the current task had more than one page of changes. */
  private boolean hasLargeChanges;

  /**
   * Whether a slice of the current task exceeded the size limit. The size of the state then does
   * not predict that of a part, so each takes the largest admission.
   */
  private boolean hasOversizedSlices;

  private boolean hasUnchangedRows;
  private boolean prefersUndoLog;

  /** Reads the tasks whose index satisfies {@code isSelected}. */
  public ChangeReader(
      ViewReader views,
      EpochStep step,
      ScanSpec scan,
      IntPredicate isSelected,
      MemoryAccount memory) {
    this(views, step, scan, isSelected, PartMemory.fromAccount(memory));
  }

  public ChangeReader(
      ViewReader views, EpochStep step, ScanSpec scan, IntPredicate isSelected, PartMemory memory) {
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

  /** A view that cannot wait for the owner's timeout leaves an owner that answers no ping. */
  public void setFreshness(Freshness freshness) {
    probesOwner = freshness.getSilenceTimeoutMillis(OWNER_TIMEOUT_MILLIS) < OWNER_TIMEOUT_MILLIS;
  }

  /**
   * For a reader that may skip no epoch. It asks for all changes of a task at once, and waits for
   * the owner about as long as the checkpoints would take. The owner replays epochs that it lacks.
   * Its memory must limit the size of a part.
   */
  public void preferUndoLog() {
    prefersUndoLog = step.from() != null;
  }

  public boolean isFinished() {
    return taskIndexes.isEmpty();
  }

  /** Returns whether the last part retracts a whole slice of one epoch and inserts the other's. */
  public boolean hasUnchangedRows() {
    return hasUnchangedRows;
  }

  /**
   * Reads the next part, after the previous call has completed. If the future fails, the next call
   * reads the same part. Failing the future on the loop abandons the read. The caller may modify
   * the list.
   */
  public CompletableFuture<List<Batch>> readNextPart() {
    return readNextPart(_ -> true);
  }

  /**
   * Like {@link #readNextPart()}. If {@code canRetainPart} rejects its batches, the part yields no
   * rows, and the next call reads it again.
   */
  public CompletableFuture<List<Batch>> readNextPart(Predicate<List<Batch>> canRetainPart) {
    int taskIndex = taskIndexes.element();
    hasUnchangedRows = false;
    if (slices.isEmpty()) {
      long stateBytes =
          Math.max(getStateBytes(step.from(), taskIndex), getStateBytes(step.to(), taskIndex));
      addSlices(RowSlice.ALL, prefersUndoLog ? 0 : stateBytes / SLICE_STATE_BYTES);
    }
    PartRead read = new PartRead(taskIndex, slices.element(), canRetainPart);
    read.start();
    return read.result;
  }

  /** Puts more than {@code minCount} slices that together equal {@code slice} first. */
  private void addSlices(RowSlice slice, long minCount) {
    int count = Integer.highestOneBit((int) (2 * minCount + 1));
    for (int index = count - 1; index >= 0; index--) {
      slices.addFirst(new RowSlice(slice.index() + index * slice.count(), count * slice.count()));
    }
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
    private final Predicate<List<Batch>> canRetainPart;
    private final List<Batch> batches = new ArrayList<>();

    /** The size of the slice's state in both epochs. */
    private final long expectedBytes;

    private long receivedBytes;
    private boolean isTooLarge;

    PartRead(int taskIndex, RowSlice slice, Predicate<List<Batch>> canRetainPart) {
      this.canRetainPart = canRetainPart;
      this.taskIndex = taskIndex;
      this.slice = slice;
      expectedBytes =
          (getStateBytes(step.from(), taskIndex) + getStateBytes(step.to(), taskIndex))
              / slice.count();
    }

    void start() {
      CommittedEpoch from = step.from();
      WorkerEndpoint owner =
          hasOwnerFailed || getTaskCount(from) != getTaskCount(step.to()) ? null : findOwner();
      if (from != null && owner != null && !views.silentNodeIds.contains(owner.nodeId())) {
        Runnable readChanges =
            () ->
                requestPage(
                    owner.nodeId(), views.connector.apply(owner), createChangeRequest(from));
        if (hasLargeChanges || hasOversizedSlices) {
          runAfter(requestAdmission(), readChanges);
        } else {
          readChanges.run();
        }
      } else if (expectedBytes > memory.getMaxPartBytes()) {
        divideSlice();
      } else {
        runAfter(requestAdmission(), this::readBothEpochs);
      }
    }

    /** Any holder of the checkpoint can replay its changes in place of a dead owner. */
    private @Nullable WorkerEndpoint findOwner() {
      WorkerEndpoint owner = views.epochClient.findLiveWorker(step.to().owners().get(taskIndex));
      return owner != null || !canReplay()
          ? owner
          : listRanges(step.to(), taskIndex).reversed().stream()
              .flatMap(range -> range.holders().stream())
              .map(views.epochClient::findLiveWorker)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
    }

    private boolean canReplay() {
      return prefersUndoLog && FeatureVersion.isActive(2);
    }

    private Request<ResultPage> createChangeRequest(CommittedEpoch from) {
      ReadChanges changes = new ReadChanges(createRequest(from), createRequest(step.to()));
      return canReplay()
          ? new ReplayChanges(changes, from.timeMicros(), step.to().timeMicros())
          : changes;
    }

    private CompletableFuture<?> requestAdmission() {
      long maxBytes = memory.getMaxPartBytes();
      return memory.awaitBytes(
          hasOversizedSlices ? 2 * maxBytes : Math.min(expectedBytes, maxBytes));
    }

    private void runAfter(CompletableFuture<?> admission, Runnable action) {
      views.loop.observe(
          admission,
          _ -> {
            if (!result.isDone()) {
              action.run();
            }
          },
          result::completeExceptionally);
    }

    private void divideSlice() {
      if (!result.isDone()) {
        addSlices(slices.remove(), Math.max(1, expectedBytes / memory.getMaxPartBytes()));
        batches.clear();
        completePart();
      }
    }

    /** The reads of a part that has ended can still release their rows. */
    private void reserveBytes(long byteCount) {
      if (result.isDone()) {
        return;
      }
      if (byteCount > 0
          && receivedBytes + byteCount > 2 * memory.getMaxPartBytes()
          && slice.hasWholeRuns()) {
        isTooLarge = true;
        hasOversizedSlices = true;
        throw new TermflowException(SqlState.OUT_OF_MEMORY, "the part exceeds its size limit");
      }
      memory.reserveBytes(byteCount);
      receivedBytes += byteCount;
    }

    private void failPart(TermflowException failure) {
      if (!isTooLarge) {
        result.completeExceptionally(failure);
      } else if (expectedBytes > memory.getMaxPartBytes() / MAX_EXPANSION_FACTOR) {
        divideSlice();
      } else if (!result.isDone()) {
        slices.remove();
        for (int runOffset = RowSlice.RUN_ROW_COUNT - 1; runOffset >= 0; runOffset--) {
          slices.addFirst(new RowSlice(slice.index(), slice.count(), runOffset));
        }
        batches.clear();
        completePart();
      }
    }

    /** The caller's thread gets a copy, because a late page or failure still discards the rows. */
    private void completePart() {
      result.complete(new ArrayList<>(batches));
    }

    private void discardRows() {
      batches.clear();
      reserveBytes(-receivedBytes);
    }

    private ReadResult createRequest(CommittedEpoch epoch) {
      return ViewReader.createRequest(describeRead(epoch), taskIndex);
    }

    private ViewReader.ViewRead describeRead(CommittedEpoch epoch) {
      return new ViewReader.ViewRead(
          step.viewId(),
          step.viewName(),
          epoch,
          List.of(taskIndex),
          scan,
          RETRY_MILLIS,
          slice,
          expectedBytes >= MIN_BULK_BYTES);
    }

    private void requestPage(String nodeId, Connection connection, Request<ResultPage> request) {
      long loadMillis =
          prefersUndoLog ? 2 * getStateBytes(step.to(), taskIndex) / LOADED_BYTES_PER_MILLI : 0;
      CompletableFuture<ResultPage> response =
          connection.call(
              request, Math.clamp(loadMillis, OWNER_TIMEOUT_MILLIS, MAX_OWNER_TIMEOUT_MILLIS));
      if (probesOwner) {
        views.probes.failCallOnSilence(nodeId, connection, response);
      }
      views.loop.observe(
          response,
          page -> handlePage(nodeId, connection, page),
          failure -> {
            connection.cancelCall(response);
            if (failure.getSqlState() == SqlState.CONNECTION_FAILURE
                && views.silentNodeIds.add(nodeId)) {
              views.loop.schedule(SILENCE_MILLIS, () -> views.silentNodeIds.remove(nodeId));
            }
            hasOwnerFailed = true;
            discardRows();
            if (!result.isDone()) {
              start();
            }
          });
    }

    private void handlePage(String nodeId, Connection connection, ResultPage page) {
      try {
        reserveBytes(page.batches().stream().mapToLong(Batch::estimateBytes).sum());
        batches.addAll(page.batches());
      } catch (TermflowException outOfMemory) {
        failPart(outOfMemory);
      }
      if (page.cursorId() == 0) {
        finishPart();
        return;
      }
      hasLargeChanges = true;
      CompletableFuture<?> admission = result.isDone() ? result : requestAdmission();
      if (admission.isDone() && !result.isDone()) {
        requestPage(nodeId, connection, new ReadNextPage(page.cursorId()));
      } else {
        // A part that waits keeps neither rows nor a cursor.
        connection.send(new CloseCursor(page.cursorId()));
        discardRows();
        runAfter(admission, this::start);
      }
    }

    private void readBothEpochs() {
      CompletableFuture<List<Batch>> before = readEpoch(step.from());
      CompletableFuture<List<Batch>> after = readEpoch(step.to());
      views.loop.observe(
          CompletableFuture.allOf(before, after),
          _ -> {
            before.join().forEach(batch -> batches.add(batch.negateWeights()));
            batches.addAll(after.join());
            hasUnchangedRows = !before.join().isEmpty() && !after.join().isEmpty();
            finishPart();
          },
          _ -> {});
    }

    private CompletableFuture<List<Batch>> readEpoch(@Nullable CommittedEpoch epoch) {
      if (epoch == null || taskIndex >= getTaskCount(epoch)) {
        return CompletableFuture.completedFuture(List.of());
      }
      CompletableFuture<List<Batch>> rows = views.readView(describeRead(epoch), this::reserveBytes);
      views.loop.observe(rows, _ -> {}, this::failPart);
      views.loop.observe(result, _ -> rows.cancel(false), rows::completeExceptionally);
      return rows;
    }

    private void finishPart() {
      if (result.isDone()) {
        return;
      }
      if (!canRetainPart.test(batches)) {
        discardRows();
        completePart();
        return;
      }
      slices.remove();
      if (slices.isEmpty()) {
        taskIndexes.remove();
        hasLargeChanges = false;
        hasOversizedSlices = false;
        hasOwnerFailed = false;
      }
      completePart();
    }
  }
}
