package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.result.NetChanges;
import io.termflow.frontend.copy.CopyEncoder;
import io.termflow.frontend.security.Privileges;
import io.termflow.protocol.message.ChangeMessage.AwaitNextEpoch;
import io.termflow.protocol.message.ChangeMessage.EpochSteps;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.read.ChangeReader;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.binder.CopyOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Streams a view's committed changes as COPY rows: the epoch, a weight, and the view's columns. A
 * row with weight 0 ends an epoch. It reads an epoch only after it has sent the previous one, so a
 * slow client holds nothing on a worker.
 */
final class SubscribeExecutor {
  private final Execution execution;
  private final ClientChannel client;
  private final BoundStatement.Subscribe subscribe;
  private final List<DataType> viewTypes;
  private final ScanSpec scan;
  private final CopyEncoder encoder;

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
    if (subscribe.fromEpoch() > 0 && sentEpoch == 0) {
      throw createReplacedError();
    }
    execution.checkPlanDefects(subscribe.view());
    EpochSteps next = awaitStep(sentEpoch);
    client.beginCopyOut(
        subscribe.options().format() == CopyOptions.Format.BINARY, 2 + viewTypes.size());
    client.sendCopyData(encoder::writeHeader);
    while (true) {
      for (EpochStep step : next.steps()) {
        sentEpoch = sendStep(step, next.workers()) ? step.to().epoch() : sentEpoch;
      }
      client.flush();
      next = awaitStep(sentEpoch);
    }
  }

  private TermflowException createReplacedError() {
    return new TermflowException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "materialized view \""
            + subscribe.view().name()
            + "\" was replaced, or has taken the name of another view; subscribe without FROM EPOCH to receive a new snapshot");
  }

  /** A subscription has no end, so its role is checked again before each step is sent. */
  private EpochSteps awaitStep(long fromEpoch) {
    EpochSteps steps;
    try {
      steps =
          execution.cluster.callCoordinator(
              new AwaitNextEpoch(subscribe.view().id(), fromEpoch), execution.cancellation);
    } catch (TermflowException failure) {
      throw failure.getSqlState() == SqlState.UNDEFINED_TABLE
              && execution
                      .session
                      .services
                      .catalogCache()
                      .getCurrent(execution.cancellation)
                      .findRelation(subscribe.view().name())
                  instanceof Relation.View view
              && view.getFirstViewId() == subscribe.view().getFirstViewId()
          ? createReplacedError()
          : failure;
    }
    Privileges.getCurrentRole(
        execution.session.getSettings().getLoginRole(),
        execution.session.services.catalogCache().getCurrent(execution.cancellation));
    return steps;
  }

  /** Returns false if nothing was sent, because no worker can serve the step now. */
  private boolean sendStep(EpochStep step, List<WorkerEndpoint> workers) {
    long epoch = subscribe.view().getEpochOffset() + step.to().epoch();
    ChangeReader reader =
        execution.cluster.createChangeReader(step, workers, scan, execution.memory);
    try {
      if (step.from() == null) {
        sendSnapshot(epoch, reader);
      } else if (!sendChanges(epoch, reader)) {
        return false;
      }
    } finally {
      execution.memory.releaseAll();
    }
    Batch nullRow =
        Batch.fromRows(viewTypes, List.of(Collections.nCopies(viewTypes.size(), Value.NULL)));
    sendRows(epoch, nullRow, new long[1]);
    return true;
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

  private boolean sendChanges(long epoch, ChangeReader reader) {
    if (reader.isFinished()) {
      return true;
    }
    NetChanges changes = new NetChanges(viewTypes);
    try {
      while (!reader.isFinished()) {
        execution.cluster.readChanges(reader, execution.cancellation).forEach(changes::addBatch);
        execution.memory.releaseAll();
        execution.memory.reserveBytes(changes.getMemoryBytes());
      }
    } catch (TermflowException failure) {
      if (failure.getSqlState() == SqlState.SERIALIZATION_FAILURE) {
        return false;
      }
      throw failure;
    }
    changes.emitBatches(batch -> sendBatch(epoch, batch));
    return true;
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
    IntStream.range(0, rows.rowCount())
        .forEach(row -> client.sendCopyData(output -> encoder.writeRow(rows, row, output)));
  }
}
