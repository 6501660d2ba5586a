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
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.model.EpochInput;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.runtime.CreditPool;
import io.termflow.worker.runtime.InputCost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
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

  /** Room for a block's other rows, so that a large value which they share is fetched once. */
  private static final long SHARED_VALUE_MARGIN_BYTES = 64 << 10;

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

    /** The credit for the row at {@code offset} after a fetch had too little for it, or 0. */
    long requiredBytes;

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

  private record Read(Partition partition, long targetRowCount) {
    PartitionRead createRequest(long creditBytes) {
      return new PartitionRead(
          partition.tableId,
          partition.index,
          partition.offset,
          partition.targetOffset > partition.offset ? partition.targetOffset : -1,
          partition.scans,
          partition.missingValues,
          targetRowCount,
          /* readsState= */ false,
          creditBytes);
    }
  }

  /** {@code fetchNumber} counts the requests. */
  private record Input(
      int fetchNumber, int sourceIndex, boolean isKeyed, long byteCount, Iterator<Batch> batches) {}

  private final EventLoop loop;
  private final LogClient log;
  private final CreditPool.Account account;
  private final FetchSize fetchSize = new FetchSize();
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

  /** When the task began to consume the input whose credit it releases next. */
  private long consumptionStartMillis;

  /** The size of the input that the program has received, and that still holds its credit. */
  private long fedBytes;

  private long maxRowCount;
  private long fetchedRowCount;
  private int epochCount;
  private boolean isPrefetched;
  private int fetchCount;
  private int finishedSourceCount;
  private boolean isFetching;
  private boolean isEpochFetched;
  private boolean isClosed;

  SourceReader(
      WorkerServices services,
      Deploy deployment,
      RestoreMode mode,
      InputCost cost,
      BooleanSupplier isEvaluating,
      Runnable onReady,
      Consumer<TermflowException> onFailure) {
    loop = services.loop();
    log = services.log();
    account =
        services
            .memory()
            .getCredits()
            .openAccount(new CreditPool.Stage(0, cost), CreditPool.EXCLUSIVE_BYTES);
    maxResponseRowCount =
        cost.isSuperlinear() ? MAX_SUPERLINEAR_RESPONSE_ROW_COUNT : Long.MAX_VALUE;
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

  /** See {@link Barrier#skippedOffsets}. Call it between epochs. */
  void skipRows(List<PartitionRange> offsets) {
    for (Partition partition : partitions) {
      if (partition.findRange(offsets) instanceof PartitionRange range
          && range.endOffset() > partition.offset) {
        partition.offset = range.endOffset();
        partition.minOffset = range.endOffset();
      }
    }
  }

  /** Starts the fetch of the first epoch, whose barrier has arrived, while the task restores. */
  void prefetchEpoch(EpochInput input, long rowLimit) {
    if (!isPrefetched) {
      beginEpoch(input, rowLimit);
      isPrefetched = true;
    }
  }

  /** Over a backlog, the epoch ends after about {@code rowLimit} rows. */
  void beginEpoch(EpochInput input, long rowLimit) {
    epochStartMillis = loop.getMonotonicMillis();
    consumptionStartMillis = epochStartMillis;
    if (isPrefetched) {
      isPrefetched = false;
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
      fedBytes += inputs.remove().byteCount();
      fetchAhead();
    }
    if (netInput != null && input.isKeyed()) {
      netInput.addBatch(input.sourceIndex(), batch);
    } else {
      program.addInput(input.sourceIndex(), batch);
    }
    return true;
  }

  /** Returns the credit of the input that the program has received. It must have consumed that. */
  void releaseConsumedInput() {
    if (fedBytes > 0) {
      long nowMillis = loop.getMonotonicMillis();
      fetchSize.recordConsumption(fedBytes, nowMillis - consumptionStartMillis);
      consumptionStartMillis = nowMillis;
      account.releaseBytes(fedBytes);
      fedBytes = 0;
      fetchAhead();
    }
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

  private boolean hasBacklog() {
    for (Partition partition : partitions) {
      if (!partition.hasReachedTarget()) {
        return true;
      }
    }
    return false;
  }

  /** An end offset is -1 if the epoch has not fetched from that partition. */
  List<PartitionRange> listUnreadRanges() {
    List<PartitionRange> ranges = new ArrayList<>();
    for (Partition partition : partitions) {
      if (!partition.hasReachedTarget()) {
        ranges.add(
            new PartitionRange(
                partition.tableId, partition.index, partition.offset, partition.targetOffset));
      }
    }
    return ranges;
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
    account.close();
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
            && fetchCount - inputs.element().fetchNumber() + 1 >= READ_AHEAD_RESPONSE_COUNT)) {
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
    List<Read> reads = new ArrayList<>();
    // The log fills a response in order, so rotating the partitions shares it between them.
    for (int position = 0; position < partitions.size(); position++) {
      Partition partition =
          partitions.get(Math.floorMod(position + fetchCount + 1, partitions.size()));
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
        reads.add(new Read(partition, isLimited ? readRowCount : Long.MAX_VALUE));
      }
    }
    isEpochFetched = reads.isEmpty();
    if (!isEpochFetched) {
      acquireCredit(reads);
    }
  }

  /** Sends the fetch unless it must wait for the release of this task's earlier input. */
  private void acquireCredit(List<Read> reads) {
    long minReadBytes = 1;
    Partition widest = reads.getFirst().partition();
    for (Read read : reads) {
      if (read.partition().requiredBytes > minReadBytes) {
        minReadBytes = read.partition().requiredBytes;
        widest = read.partition();
      }
    }
    long requiredBytes = minReadBytes;
    boolean isEmpty = account.getHeldBytes() == 0;
    // Half of the limit remains for the fetch that overlaps the processing of this one.
    long fetchBytes =
        Math.max(
            CreditPool.EXCLUSIVE_BYTES,
            Math.min(fetchSize.getDesiredBytes(), account.getLimitBytes() / 2));
    long creditBytes = account.acquireAvailableBytes(fetchBytes);
    if (creditBytes >= Math.max(requiredBytes, isEmpty ? 0 : fetchBytes / 2)) {
      sendFetch(reads, requiredBytes, creditBytes);
      return;
    }
    account.releaseBytes(creditBytes);
    if (isEmpty) {
      isFetching = true;
      account.setOrigin(new CreditPool.Origin(Set.of(widest.tableId), widest.index, widest.offset));
      account.acquireBytes(requiredBytes, () -> sendFetch(reads, requiredBytes, requiredBytes));
    }
  }

  /** Divides {@code creditBytes} among as many reads as can each have {@code minReadBytes}. */
  private void sendFetch(List<Read> reads, long minReadBytes, long creditBytes) {
    isFetching = true;
    fetchCount++;
    List<Read> sent = reads.subList(0, (int) Math.min(reads.size(), creditBytes / minReadBytes));
    List<PartitionRead> requests = new ArrayList<>(sent.size());
    for (Read read : sent) {
      requests.add(read.createRequest(creditBytes / sent.size()));
    }
    loop.observe(
        log.fetch(requests),
        response -> handleResponse(sent, creditBytes, response),
        failure -> {
          account.releaseBytes(creditBytes);
          handleFailure(failure);
        });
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

  private void handleResponse(
      List<Read> requested, long creditBytes, List<PartitionData> response) {
    isFetching = false;
    if (isClosed) {
      return;
    }
    long responseBytes = 0;
    long maxPartitionBytes = 0;
    if (inputs.isEmpty() && fedBytes == 0) {
      consumptionStartMillis = loop.getMonotonicMillis();
    }
    for (int index = 0; index < requested.size(); index++) {
      Partition partition = requested.get(index).partition();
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
      partition.requiredBytes =
          data.requiredBytes() == 0 ? 0 : data.requiredBytes() + SHARED_VALUE_MARGIN_BYTES;
      long partitionBytes = 0;
      for (int scan = 0; scan < data.batches().size(); scan++) {
        List<Batch> batches = data.batches().get(scan);
        if (!batches.isEmpty()) {
          long byteCount = DecodingList.estimateBytes(batches);
          partitionBytes += byteCount;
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
      responseBytes += partitionBytes;
      maxPartitionBytes = Math.max(maxPartitionBytes, partitionBytes);
    }
    fetchSize.recordResponse(maxPartitionBytes * partitions.size(), hasBacklog());
    account.releaseBytes(creditBytes - responseBytes);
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
