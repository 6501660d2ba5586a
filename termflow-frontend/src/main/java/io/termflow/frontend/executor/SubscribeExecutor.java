package io.termflow.frontend.executor;

import static java.util.Objects.requireNonNull;

import io.termflow.client.read.ChangeReader;
import io.termflow.client.read.PartMemory;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.result.NetChanges;
import io.termflow.dataflow.state.Partitioner;
import io.termflow.formats.CopyEncoder;
import io.termflow.frontend.changelog.RetainedChanges;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.replacement.ViewRepair;
import io.termflow.frontend.security.Privileges;
import io.termflow.frontend.service.DefectiveViews;
import io.termflow.frontend.session.ClientChannel;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.statement.Result;
import io.termflow.protocol.message.ChangeMessage.AwaitNextEpoch;
import io.termflow.protocol.message.ChangeMessage.EpochSteps;
import io.termflow.protocol.message.ChangeMessage.RenewEpochs;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochCursor;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.binder.CopyOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Streams a view's committed changes as COPY rows: the epoch, a weight, and the view's columns. A
 * row with weight 0 ends an epoch. It reads an epoch only after it has sent the previous one, so a
 * slow client holds nothing on a worker.
 */
final class SubscribeExecutor {
  /** With the time for which a client may block, this stays below the retention of an epoch. */
  private static final long RENEWAL_INTERVAL_MILLIS = 20_000;

  /** The rows of a pass, and the reads that add to them, must fit a statement's memory. */
  private static final int PASS_MEMORY_DIVISOR = 4;

  private final Execution execution;
  private final ClientChannel client;
  private final BoundStatement.Subscribe subscribe;
  private final List<DataType> viewTypes;
  private final ScanSpec scan;
  private final CopyEncoder encoder;

  /** The epochs of the step that is being sent. */
  private List<Long> neededEpochs = List.of();

  private long renewalMillis;
  private boolean hasSentHeader;

  SubscribeExecutor(Execution execution, BoundStatement.Subscribe subscribe) {
    this.execution = execution;
    this.subscribe = subscribe;
    client = execution.session.client;
    viewTypes = subscribe.view().getColumnTypes();
    scan =
        new ScanSpec(
            IntStream.range(0, viewTypes.size()).boxed().toList(),
            null,
            List.of(),
            -1,
            subscribe.view().plan().timeZone());
    encoder =
        new CopyEncoder(
            Stream.concat(
                    Stream.of("epoch", "weight"),
                    subscribe.view().columns().stream().map(Relation.ColumnDefinition::name))
                .toList(),
            Stream.concat(Stream.of(DataType.BIGINT, DataType.BIGINT), viewTypes.stream()).toList(),
            subscribe.options(),
            execution.session.getZone());
  }

  /** Ends only with an error, such as a cancellation. */
  Result streamChanges() {

    long sentEpoch = Math.max(0, subscribe.fromEpoch() - subscribe.view().getEpochOffset());
    if (subscribe.fromEpoch() > 0
        && (sentEpoch == 0
            || subscribe.fromEpoch() / Predecessor.EPOCHS_PER_RANGE
                != subscribe.view().getEpochOffset() / Predecessor.EPOCHS_PER_RANGE)) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "epoch "
              + subscribe.fromEpoch()
              + " does not belong to materialized view \""
              + subscribe.view().name()
              + "\", which was replaced, restored or created since; subscribe without FROM EPOCH to receive a new snapshot");
    }
    execution.checkPlanDefects(subscribe.view());
    while (true) {
      EpochSteps next;
      try {
        next = awaitStep(sentEpoch);
      } catch (TermflowException failure) {
        sentEpoch = sendRetainedEpochs(sentEpoch, failure);
        continue;
      }
      if (hasSentHeader) {
        checkSkippedRows();
      }
      sendHeader();
      for (EpochStep step : next.steps()) {
        sentEpoch = sendStep(step, next.workers()) ? step.to().epoch() : sentEpoch;
      }
      client.flush();
    }
  }

  private void sendHeader() {
    if (!hasSentHeader) {
      hasSentHeader = true;
      execution.session.getTransaction().commitDeferredDrops();
      client.beginCopyOut(
          subscribe.options().format() == CopyOptions.Format.BINARY, 2 + viewTypes.size());
      client.sendCopyData(encoder::writeHeader);
    }
  }

  /**
   * Sends the epochs that have left the view's history from its stored changes, and returns the
   * last one. Throws {@code failure} if it has another cause, or if those lack the next epoch too.
   */
  private long sendRetainedEpochs(long sentEpoch, TermflowException failure) {
    if (failure.getSqlState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE || sentEpoch == 0) {
      throw failure;
    }
    CatalogVersion catalog =
        execution.session.services.catalogCache().getCurrent(execution.cancellation);
    ChangeLog log = catalog.findRetainedChanges(subscribe.view());
    if (log == null) {
      throw failure;
    }
    long epochOffset = subscribe.view().getEpochOffset();
    neededEpochs = List.of();
    long lastEpoch =
        new RetainedChanges(execution.cluster, log, execution.cancellation)
            .sendEpochs(
                new EpochCursor(subscribe.view().id(), sentEpoch),
                new RetainedChanges.Receiver() {
                  private long checkedEpoch;

                  @Override
                  public void sendRows(long epoch, Batch rows) {
                    if (epoch != checkedEpoch) {
                      checkedEpoch = epoch;
                      checkPrivileges();
                    }
                    sendHeader();
                    sendBatch(epochOffset + epoch, rows);
                  }

                  @Override
                  public void finishEpoch(long epoch) {
                    sendHeader();
                    sendEpochEnd(epochOffset + epoch);
                  }
                });
    if (lastEpoch == sentEpoch) {
      throw failure;
    }
    client.flush();
    return lastEpoch;
  }

  /** A row that is skipped during the subscription can reveal a defect of a stored plan. */
  private void checkSkippedRows() {
    DefectiveViews.Defect defect =
        ViewRepair.findCurrentDefect(
            execution.session.services,
            execution.plan.catalog(),
            subscribe.view(),
            execution.cancellation);
    if (defect != null) {
      throw new TermflowException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, defect.message());
    }
  }

  private TermflowException createReplacedError() {
    return new TermflowException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "materialized view \""
            + subscribe.view().name()
            + "\" was replaced, or has taken the name of another view; subscribe without FROM EPOCH to receive a new snapshot");
  }

  /** A subscription has no end, so its privileges are checked again before each step is sent. */
  private EpochSteps awaitStep(long fromEpoch) {
    EpochSteps steps;
    try {
      steps =
          execution.cluster.callCoordinator(
              new AwaitNextEpoch(subscribe.view().id(), fromEpoch, subscribe.mergesEpochs()),
              execution.cancellation);
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.UNDEFINED_TABLE) {
        throw failure;
      }
      if (!hasSentHeader) {
        throw new TermflowException(SqlState.STALE_CATALOG, failure.getMessage(), failure);
      }
      throw execution
              .session
              .services
              .catalogCache()
              .getCurrent(execution.cancellation)
              .hasViewOrSuccessor(subscribe.view())
          ? createReplacedError()
          : failure;
    }
    checkPrivileges();
    return steps;
  }

  private void checkPrivileges() {
    CatalogVersion catalog =
        execution.session.services.catalogCache().getCurrent(execution.cancellation);
    Authority authority = Privileges.getAuthority(execution.session.getSettings(), catalog);
    Privileges.checkViewRead(
        authority,
        catalog,
        Objects.requireNonNullElse(
            catalog.findViewOrSuccessor(subscribe.view()), subscribe.view()));
  }

  /** Returns false if nothing was sent, because no worker can serve the step now. */
  private boolean sendStep(EpochStep step, List<WorkerEndpoint> workers) {
    long epoch = subscribe.view().getEpochOffset() + step.to().epoch();
    neededEpochs =
        Stream.of(step.from(), step.to())
            .filter(Objects::nonNull)
            .map(CommittedEpoch::epoch)
            .toList();
    renewalMillis = execution.cluster.getMonotonicMillis();
    Supplier<ChangeReader> readers =
        () ->
            execution.cluster.createChangeReader(
                step, workers, scan, PartMemory.fromAccount(execution.memory));
    try {
      if (step.from() == null) {
        sendSnapshot(epoch, readers.get());
      } else if (!sendChanges(epoch, step, readers)) {
        return false;
      }
    } finally {
      execution.memory.releaseAll();
    }
    sendEpochEnd(epoch);
    return true;
  }

  private void sendEpochEnd(long epoch) {
    Batch nullRow =
        Batch.fromRows(viewTypes, List.of(Collections.nCopies(viewTypes.size(), Value.NULL)));
    sendRows(epoch, nullRow, new long[1]);
  }

  private void sendSnapshot(long epoch, ChangeReader reader) {
    while (!reader.isFinished()) {
      execution
          .cluster
          .readChanges(reader, execution.cancellation)
          .forEach(batch -> sendBatch(epoch, batch));
      execution.memory.releaseAll();
    }
  }

  /**
   * A row that has moved to another task, or within one, cancels only when both of its versions
   * have been read. If such rows exceed the memory, each of several passes adds up a share of all
   * rows.
   */
  private boolean sendChanges(long epoch, EpochStep step, Supplier<ChangeReader> readers) {
    if (readers.get().isFinished()) {
      return true;
    }
    long stateBytes =
        Math.max(
            requireNonNull(step.from()).estimateTaskBytes(0, 1), step.to().estimateTaskBytes(0, 1));
    int estimatedCount =
        Math.toIntExact(2 + stateBytes / (execution.memory.getLimitBytes() / PASS_MEMORY_DIVISOR));
    NetChanges changes = null;
    // The result's rows can be larger than the state from which they are computed.
    Iterator<Integer> passCounts = List.of(1, estimatedCount, 4 * estimatedCount).iterator();
    while (changes == null) {
      try {
        changes = readNetChanges(readers, passCounts.next());
      } catch (TermflowException failure) {
        if (failure.getSqlState() == SqlState.SERIALIZATION_FAILURE) {
          return false;
        }
        if (failure.getSqlState() != SqlState.OUT_OF_MEMORY || !passCounts.hasNext()) {
          throw failure;
        }
        execution.memory.releaseAll();
      }
    }
    changes.emitBatches(batch -> sendBatch(epoch, batch));
    return true;
  }

  private NetChanges readNetChanges(Supplier<ChangeReader> readers, int passCount) {
    if (passCount == 1) {
      return readPass(readers.get(), 0, 1, 0);
    }
    NetChanges total = new NetChanges(viewTypes);
    for (int pass = 0; pass < passCount; pass++) {
      readPass(readers.get(), pass, passCount, total.getMemoryBytes()).emitBatches(total::addBatch);
    }
    return total;
  }

  /** {@code retainedBytes} is the size of the changes of the earlier passes. */
  private NetChanges readPass(ChangeReader reader, int pass, int passCount, long retainedBytes) {
    NetChanges changes = new NetChanges(viewTypes);
    execution.memory.releaseAll();
    execution.memory.reserveBytes(retainedBytes);
    while (!reader.isFinished()) {
      renewEpochs();
      for (Batch batch : execution.cluster.readChanges(reader, execution.cancellation)) {
        changes.addBatch(passCount == 1 ? batch : selectRows(batch, pass, passCount));
      }
      changes.collectGarbage();
      execution.memory.releaseAll();
      execution.memory.reserveBytes(retainedBytes + changes.getMemoryBytes());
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

  /** Keeps the step's epochs retained for as long as it takes to send it. */
  private void renewEpochs() {
    if (!neededEpochs.isEmpty()
        && execution.cluster.getMonotonicMillis() - renewalMillis >= RENEWAL_INTERVAL_MILLIS) {
      renewalMillis = execution.cluster.getMonotonicMillis();
      execution.cluster.callCoordinator(
          new RenewEpochs(subscribe.view().id(), neededEpochs), execution.cancellation);
    }
  }

  private void sendBatch(long epoch, Batch batch) {
    long[] weights = new long[batch.rowCount()];
    Arrays.setAll(weights, batch::getWeight);
    sendRows(epoch, batch, weights);
  }

  private void sendRows(long epoch, Batch batch, long[] weights) {
    execution.cancellation.throwIfCanceled();
    long[] epochs = new long[batch.rowCount()];
    Arrays.fill(epochs, epoch);
    List<Vector> columns =
        new ArrayList<>(List.of(new LongVector(epochs, null), new LongVector(weights, null)));
    columns.addAll(batch.columns());
    Batch rows = new Batch(batch.rowCount(), columns, null);
    for (int index = 0; index < rows.rowCount(); index++) {
      int row = index;
      renewEpochs();
      client.sendCopyData(output -> encoder.writeRow(rows, row, output));
    }
  }
}
