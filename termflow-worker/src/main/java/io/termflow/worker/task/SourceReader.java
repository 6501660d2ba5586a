package io.termflow.worker.task;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.logclient.DecodingList;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.model.EpochInput;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.runtime.EvaluationInputMemory;
import io.termflow.worker.runtime.EvaluationInputMemory.InputSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a task's partitions. An epoch takes each up to the offset in its barrier, or else to the
 * committed end that its first fetch reports. Over a backlog it ends earlier, between statements,
 * so that commits keep coming, unless the barrier requires the offset.
 */
final class SourceReader {
  private static final int READ_AHEAD_RESPONSE_COUNT = 2;

  /**
   * An epoch processes every response that it has fetched. If the cost of a row depends on its
   * values, earlier rows do not predict it, and only small responses keep the epoch's time limit.
   */
  private static final long MAX_SUPERLINEAR_RESPONSE_ROW_COUNT = 2048;

  private static final class Partition {
    final long tableId;
    final List<Expression.Literal> missingValues;
    final int index;
    final boolean hasPrimaryKey;
    final boolean isResized;
    final List<Integer> sourceIndexes;
    final List<ScanSpec> scans;
    long startOffset = -1;
    long offset = -1;
    long targetOffset;

    /** No epoch may end before this: the end of the restored epoch, or a required offset. */
    long minOffset;

    boolean isStatementEnd = true;

    /** Whether the previous epoch ended before its target. */
    boolean hadBacklog;

    Partition(Relation.Table table, int index, List<Integer> sourceIndexes, List<ScanSpec> scans) {
      tableId = table.id();
      missingValues = table.listMissingValues();
      hasPrimaryKey = !table.primaryKey().isEmpty();
      isResized = table.isResized();
      this.index = index;
      this.sourceIndexes = sourceIndexes;
      this.scans = scans;
    }

    @Nullable PartitionRange findRange(List<PartitionRange> ranges) {
      return PartitionRange.findRange(ranges, tableId, index);
    }

    void rewindOffsets(List<PartitionRange> offsets, boolean isStateEmpty) {
      PartitionRange range = requireNonNull(findRange(offsets));
      startOffset = range.startOffset();
      minOffset = range.endOffset();
      // Compaction keeps the rows of a table with a primary key, whatever its oldest offset is.
      long rebuildOffset = hasPrimaryKey ? -1 : range.startOffset();
      offset = isStateEmpty ? rebuildOffset : range.endOffset();
    }

    void setTarget(EpochInput input) {
      hadBacklog = offset < targetOffset;
      PartitionRange required = findRange(input.requiredOffsets());
      if (required != null) {
        Checks.checkState(
            Math.max(offset, minOffset) <= required.endOffset(),
            "the task has read beyond the offset that its barrier requires");
        minOffset = required.endOffset();
      }
      PartitionRange limit = required != null ? required : findRange(input.maxOffsets());
      targetOffset = limit == null ? -1 : Math.max(minOffset, limit.endOffset());
    }

    boolean hasReachedTarget() {
      return targetOffset >= 0 && offset >= targetOffset && isStatementEnd;
    }
  }

  /** {@code fetchNumber} counts the requests. */
  private record Input(
      int fetchNumber, int sourceIndex, boolean isKeyed, long byteCount, Iterator<Batch> batches) {}

  private final EventLoop loop;
  private final LogClient log;
  private final FetchMemory memory;
  private final EvaluationInputMemory.Account evaluationMemory;
  private final long maxResponseRowCount;
  private final BooleanSupplier isEvaluating;
  private final int sourceCount;
  private final Deploy deployment;
  private final RestoreMode mode;
  private final int[] partitionCounts;
  private final Runnable onReady;
  private final Consumer<TermflowException> onFailure;
  private final List<Partition> partitions = new ArrayList<>();
  private final Queue<Input> inputs = new ArrayDeque<>();

  /** Set until the end of the first epoch after the view exceeded its state limit. */
  private @Nullable NetInput netInput;

  private long epochStartMillis;

  /** The time limit of an epoch. It starts low, so that readers soon see progress after a reset. */
  private long epochMillis = WorkerTiming.FIRST_EPOCH.getMillis() / 2;

  private long maxRowCount;
  private long fetchedRowCount;
  private int epochCount;
  private @Nullable EpochInput prefetchedInput;
  private int fetchCount;
  private int finishedSourceCount;
  private boolean isFetching;
  private boolean isEpochFetched;
  private boolean isClosed;

  SourceReader(
      WorkerServices services,
      Deploy deployment,
      RestoreMode mode,
      EvaluationInputMemory.Account evaluationMemory,
      boolean hasSuperlinearExpressions,
      BooleanSupplier isEvaluating,
      Runnable onReady,
      Consumer<TermflowException> onFailure) {
    loop = services.loop();
    log = services.log();
    memory = new FetchMemory(services.memory());
    this.evaluationMemory = evaluationMemory;
    maxResponseRowCount =
        hasSuperlinearExpressions ? MAX_SUPERLINEAR_RESPONSE_ROW_COUNT : Long.MAX_VALUE;
    this.isEvaluating = isEvaluating;
    this.onReady = onReady;
    this.onFailure = onFailure;
    List<DataflowPlan.Source> sources = deployment.plan().sources();
    sourceCount = sources.size();
    this.deployment = deployment;
    this.mode = mode;
    netInput =
        deployment.exceededLimitBytes() == 0
            ? null
            : new NetInput(services.memory().getBufferPool()::createSpace);
    partitionCounts = new int[deployment.tables().size()];
    addPartitions(Map.of());
  }

  /** Adds this task's share of the new partitions; {@code raisedCounts} is by table id. */
  private void addPartitions(Map<Long, Integer> raisedCounts) {
    List<DataflowPlan.Source> sources = deployment.plan().sources();
    for (int tableIndex = 0; tableIndex < partitionCounts.length; tableIndex++) {
      Relation.Table table = deployment.tables().get(tableIndex);
      while (partitionCounts[tableIndex]
          < raisedCounts.getOrDefault(table.id(), table.partitionCount())) {
        int index = partitionCounts[tableIndex]++;
        if ((tableIndex + index) % deployment.members().size() == deployment.task().taskIndex()) {
          List<Integer> sourceIndexes =
              IntStream.range(0, sourceCount)
                  .filter(source -> sources.get(source).relationId() == table.id())
                  .boxed()
                  .toList();
          List<ScanSpec> scans =
              sourceIndexes.stream().map(source -> sources.get(source).scan()).toList();
          partitions.add(new Partition(table, index, sourceIndexes, scans));
          restoreOffsets(partitions.getLast());
        }
      }
    }
  }

  private void restoreOffsets(Partition partition) {
    switch (mode) {
      case RestoreMode.NewView _ -> {}
      case RestoreMode.Rebuild rebuild -> partition.rewindOffsets(rebuild.offsets(), true);
      case RestoreMode.WarmUp warmUp -> partition.rewindOffsets(warmUp.offsets(), true);
      case RestoreMode.FromState restore ->
          partition.rewindOffsets(restore.epoch().offsets(), false);
    }
  }

  /** Starts the fetch of the first epoch, whose barrier has arrived, while the task restores. */
  void prefetchEpoch(EpochInput input, long rowLimit) {
    if (prefetchedInput == null && memory.canFetchAhead()) {
      beginEpoch(input, rowLimit);
      prefetchedInput = input;
    }
  }

  /** Over a backlog, the epoch ends after about {@code rowLimit} rows. */
  void beginEpoch(EpochInput input, long rowLimit) {
    epochStartMillis = loop.getMonotonicMillis();
    if (prefetchedInput != null) {
      Checks.checkState(prefetchedInput.equals(input), "the task has prefetched another epoch");
      prefetchedInput = null;
      return;
    }
    epochMillis = Math.min(WorkerTiming.MAX_EPOCH.getMillis(), 2 * epochMillis);
    maxRowCount = rowLimit;
    fetchedRowCount = 0;
    epochCount++;
    finishedSourceCount = 0;
    isEpochFetched = false;
    addPartitions(input.partitionCounts());
    partitions.forEach(partition -> partition.setTarget(input));
    fetchAhead();
  }

  /**
   * Passes one batch, or the end of one source, to the program; false if there is none. The
   * sources, views included, end only with {@code areViewsFinished}.
   */
  boolean feedProgram(TaskProgram program, boolean areViewsFinished) {
    Input input = inputs.peek();
    if (input == null) {
      fetchAhead();
      if (isEpochFetched && netInput != null) {
        if (!netInput.isEmpty()) {
          return netInput.feedProgram(program);
        }
        netInput = null;
      }
      if (!isEpochFetched
          || !areViewsFinished
          || finishedSourceCount == sourceCount
          || !program.canAcceptInput(finishedSourceCount)) {
        return false;
      }
      program.finishInput(finishedSourceCount++);
      return true;
    }
    if (!program.canAcceptInput(input.sourceIndex())) {
      return false;
    }
    Batch batch = input.batches().next();

    if (!input.batches().hasNext()) {
      memory.releaseInput(inputs.remove().byteCount());
      evaluationMemory.recordFedInput(input.byteCount());
      fetchAhead();
    }
    if (netInput != null && input.isKeyed()) {
      netInput.addBatch(input.sourceIndex(), batch);
    } else {
      program.addInput(input.sourceIndex(), batch);
    }
    return true;
  }

  List<PartitionRange> getOffsets() {
    List<PartitionRange> offsets = new ArrayList<>(partitions.size());
    for (Partition partition : partitions) {
      offsets.add(
          new PartitionRange(
              partition.tableId, partition.index, partition.startOffset, partition.offset));
    }
    return offsets;
  }

  boolean hasBacklog() {
    for (Partition partition : partitions) {
      if (!partition.hasReachedTarget()) {
        return true;
      }
    }
    return false;
  }

  long countBacklogRows() {
    long rowCount = 0;
    for (Partition partition : partitions) {
      rowCount += Math.max(0, partition.targetOffset - partition.offset);
    }
    return rowCount;
  }

  long getFetchedRowCount() {
    return fetchedRowCount;
  }

  long getRowCountWithinLimit() {
    return Math.min(fetchedRowCount, maxRowCount);
  }

  boolean hasFedEpoch() {
    return finishedSourceCount == sourceCount;
  }

  boolean isFetching() {
    return isFetching;
  }

  void close() {
    isClosed = true;
    memory.close();
    inputs.clear();
    if (netInput != null) {
      netInput.close();
    }
  }

  /** A slow call fetches nothing ahead, because the epoch would have to process all of it. */
  private void fetchAhead() {
    if (isFetching
        || isEvaluating.getAsBoolean()
        || isEpochFetched
        || isClosed
        || (!inputs.isEmpty()
            && (fetchCount - inputs.element().fetchNumber() + 1 >= READ_AHEAD_RESPONSE_COUNT
                || !memory.canFetchAhead()))) {
      return;
    }
    boolean isOverdue =
        netInput == null && loop.getMonotonicMillis() - epochStartMillis >= epochMillis;
    long remainingRowCount =
        isOverdue ? 0 : Math.clamp(maxRowCount - fetchedRowCount, 0, maxResponseRowCount);
    int unfinishedCount = 0;
    int backloggedCount = 0;
    for (Partition partition : partitions) {
      if (!partition.hasReachedTarget()) {
        unfinishedCount++;
        backloggedCount += partition.hadBacklog ? 1 : 0;
      }
    }
    List<Partition> unfinished = new ArrayList<>();
    List<PartitionRead> reads = new ArrayList<>();
    // The log fills a response in order, so rotating the partitions shares it between them.
    fetchCount++;
    for (int position = 0; position < partitions.size(); position++) {
      Partition partition = partitions.get(Math.floorMod(position + fetchCount, partitions.size()));
      // A busy worker has time for one fetch, so idle partitions must not dilute a backlog's share.
      long readRowCount =
          Math.ceilDiv(
              remainingRowCount,
              Math.max(1, partition.hadBacklog ? backloggedCount : unfinishedCount));
      boolean isLimited = canEndEarly(partition) && (isOverdue || hasRowLimit(partition));
      if (!partition.hasReachedTarget()
          && !(isLimited
              && readRowCount == 0
              && partition.isStatementEnd
              && partition.offset >= 0)) {
        unfinished.add(partition);
        reads.add(
            new PartitionRead(
                partition.tableId,
                partition.index,
                partition.offset,
                partition.targetOffset > partition.offset ? partition.targetOffset : -1,
                partition.scans,
                partition.missingValues,
                isLimited ? readRowCount : Long.MAX_VALUE));
      }
    }
    isEpochFetched = reads.isEmpty();
    isFetching = !isEpochFetched;
    if (isFetching) {
      sendFetch(unfinished, reads);
    }
  }

  private void sendFetch(List<Partition> requested, List<PartitionRead> reads) {
    memory.reserveResponse(
        () ->
            loop.observe(
                log.fetch(reads),
                response -> admitResponse(requested, reads, response),
                this::handleFailure));
  }

  /** The size of a response is unknown in advance, so one that does not fit is fetched again. */
  private void admitResponse(
      List<Partition> requested, List<PartitionRead> reads, List<PartitionData> response) {
    if (isClosed) {
      isFetching = false;
      return;
    }
    InputSummary input = summarizeResponse(requested, response);
    Runnable repeatFetch = () -> sendFetch(requested, reads);
    if (!memory.tryRetainResponse(input.byteCount(), input.rowCount(), repeatFetch)) {
      return;
    }
    if (evaluationMemory.tryRetainInput(input)) {
      handleResponse(requested, response);
    } else {
      memory.releaseInput(input.byteCount());
      evaluationMemory.awaitAdmission(input, repeatFetch);
    }
  }

  private static InputSummary summarizeResponse(
      List<Partition> requested, List<PartitionData> response) {
    long rowCount = 0;
    long totalBytes = 0;
    long maxScanBytes = 0;
    long tableId = 0;
    for (int index = 0; index < requested.size(); index++) {
      for (List<Batch> batches : response.get(index).batches()) {
        if (!batches.isEmpty()) {
          long scanBytes = DecodingList.estimateBytes(batches);
          rowCount += DecodingList.countRows(batches);
          totalBytes += scanBytes;
          if (scanBytes > maxScanBytes) {
            maxScanBytes = scanBytes;
            tableId = requested.get(index).tableId;
          }
        }
      }
    }
    return new InputSummary(tableId, rowCount, totalBytes);
  }

  /**
   * A new view should start neither among the versions that a keyed table has replaced, nor with
   * one input far ahead of another, because such an epoch can fail or exceed the state limit.
   */
  private boolean hasRowLimit(Partition partition) {
    return netInput == null
        && !(epochCount == 1
            && mode instanceof RestoreMode.NewView
            && (partition.hasPrimaryKey || partition.sourceIndexes.size() < sourceCount));
  }

  /**
   * A producer moves to another partition once the existing views have committed its writes. The
   * first epoch of a later view must contain those too, or it could have the later writes alone.
   */
  private boolean canEndEarly(Partition partition) {
    return Math.max(0, partition.offset) >= partition.minOffset
        && !(partition.isResized && epochCount == 1 && mode instanceof RestoreMode.NewView);
  }

  private void handleResponse(List<Partition> requested, List<PartitionData> response) {
    isFetching = false;
    for (int index = 0; index < requested.size(); index++) {
      Partition partition = requested.get(index);
      PartitionData data = response.get(index);
      if (partition.offset < 0) {
        partition.startOffset = data.startOffset();
      } else {
        Checks.checkState(
            data.startOffset() == partition.offset, "the log answered from another offset");
      }
      partition.offset = data.nextOffset();
      partition.isStatementEnd = data.isStatementEnd();
      if (partition.targetOffset < 0) {
        partition.targetOffset = data.endOffset();
      }
      for (int scan = 0; scan < data.batches().size(); scan++) {
        List<Batch> batches = data.batches().get(scan);
        if (!batches.isEmpty()) {
          long byteCount = DecodingList.estimateBytes(batches);
          fetchedRowCount += DecodingList.countRows(batches);
          inputs.add(
              new Input(
                  fetchCount,
                  partition.sourceIndexes.get(scan),
                  partition.hasPrimaryKey,
                  byteCount,
                  batches.iterator()));
        }
      }
    }
    fetchAhead();
    onReady.run();
  }

  private void handleFailure(TermflowException failure) {
    if (!failure.getSqlState().isRetryable()) {
      onFailure.accept(failure);
      return;
    }
    loop.schedule(
        WorkerTiming.SOURCE_RETRY.getMillis(),
        () -> {
          isFetching = false;
          fetchAhead();
          onReady.run();
        });
  }
}
