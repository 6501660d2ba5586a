package io.termflow.testkit.simulation;

import io.termflow.client.read.ChangeReader;
import io.termflow.client.read.MemoryAccount;
import io.termflow.client.read.ViewReader;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.result.NetChanges;
import io.termflow.protocol.message.ChangeMessage.AwaitNextEpoch;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies a view's changes to a copy of its rows, and records that copy as a read of each epoch.
 */
final class SimulatedSubscriber {
  private final EventLoop loop;
  private final SimulatedClient client;
  private final ViewReader views;
  private final History history;
  private final History.View view;
  private final NetChanges rows;
  private long receivedEpoch;

  SimulatedSubscriber(
      EventLoop loop,
      SimulatedClient client,
      ViewReader views,
      History history,
      History.View view) {
    this.loop = loop;
    this.client = client;
    this.views = views;
    this.history = history;
    this.view = view;
    history.addSubscriber(view.id());
    rows = new NetChanges(view.definition().getColumnTypes());
  }

  void requestStep() {
    client.runOperation(
        () ->
            client
                .callCoordinator(new AwaitNextEpoch(view.id(), receivedEpoch))
                .exceptionally(SimulatedSubscriber::retryAfterFullDisk),
        response -> {
          views.addWorkers(response.workers());
          if (response.steps().isEmpty()) {
            scheduleStep();
          } else {
            EpochStep step = response.steps().getFirst();
            readParts(
                history.addOffsets(view.id(), step.to()),
                new ChangeReader(
                    views, step, view.createScan(), _ -> true, MemoryAccount.UNLIMITED));
          }
        });
  }

  /**
   * A full disk can suspend the view. Its subscriber then resumes from its epoch, as documented.
   */
  private static <T> T retryAfterFullDisk(Throwable thrown) {
    TermflowException failure = TermflowException.from(thrown);
    throw failure
            .getMessage()
            .matches(".* is suspended at epoch \\d+: .*does not fit the workers.*")
        ? new TermflowException(SqlState.CANNOT_CONNECT_NOW, failure.getMessage())
        : failure;
  }

  private void readParts(CommittedEpoch epoch, ChangeReader reader) {
    if (reader.isFinished()) {
      List<Batch> batches = new ArrayList<>();
      rows.emitBatches(batches::add);
      history.addRead(view, epoch, batches);
      receivedEpoch = epoch.epoch();
      scheduleStep();
    } else {
      client.runOperation(
          reader::readNextPart,
          batches -> {
            batches.forEach(rows::addBatch);
            readParts(epoch, reader);
          });
    }
  }

  /** Sometimes pauses for longer than the workers keep unused chunks. */
  private void scheduleStep() {
    client.scheduleNext(loop.getRandom().nextInt(40) == 0 ? 50_000 : 100, this::requestStep);
  }
}
