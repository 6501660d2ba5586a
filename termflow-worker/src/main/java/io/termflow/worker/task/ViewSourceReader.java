package io.termflow.worker.task;

import io.termflow.client.read.ChangeReader;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.protocol.message.ChangeMessage.EpochSteps;
import io.termflow.protocol.message.ChangeMessage.GetInputSteps;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.model.EpochInput;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.runtime.CreditPool;
import io.termflow.worker.runtime.InputCost;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the changes of the views among a task's inputs. Each barrier has the same steps for all
 * tasks. Task {@code t} of an input is read by task {@code t % members.size()}, and task 0 reports
 * the offsets.
 *
 * <p>A part that has both epochs whole is added up first. If the program processed its unchanged
 * rows, each epoch could take so long that the next one again exceeds the input's undo log.
 *
 * <p>An unavailable input only delays the epoch, so no failure of an input view fails this task.
 */
final class ViewSourceReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewSourceReader.class);

  private record Source(int index, ChangeReader reader) {}

  private record Input(int sourceIndex, Batch batch, boolean needsNetting, boolean isLastOfPart) {}

  private final WorkerServices services;
  private final Deploy deployment;
  private final CreditPool.Account account;
  private final PartCredit partCredit;
  private final Runnable onReady;
  private final Consumer<TermflowException> onFailure;
  private final Queue<Source> sources = new ArrayDeque<>();
  private final Queue<Input> inputs = new ArrayDeque<>();
  private final NetInput netInput;

  /** The size of the batches in {@code netInput}, which stay reserved until it is empty. */
  private long nettedBytes;

  /** Whether {@code netInput} has a complete part. */
  private boolean isPartNetted;

  private List<EpochStep> steps = List.of();
  private @Nullable CompletableFuture<?> pendingRead;
  private long epoch;
  private Freshness freshness = Freshness.DEFAULT;

  /** The size of the input that the program has received, and that still holds its credit. */
  private long fedBytes;

  private boolean isFetching;
  private boolean isClosed;

  ViewSourceReader(
      WorkerServices services,
      Deploy deployment,
      InputCost cost,
      Set<Long> relationIds,
      Runnable onReady,
      Consumer<TermflowException> onFailure) {
    account =
        services
            .memory()
            .getCredits()
            .openAccount(new CreditPool.Stage(0, cost), CreditPool.EXCLUSIVE_BYTES);
    account.setOrigin(new CreditPool.Origin(relationIds));
    partCredit = new PartCredit(account, services.memory().getMaxPartBytes());
    netInput = new NetInput(services.memory().getBufferPool()::createSpace);
    this.services = services;
    this.deployment = deployment;
    this.onReady = onReady;
    this.onFailure = onFailure;
  }

  void beginEpoch(Barrier barrier) {
    epoch = barrier.epoch();
    freshness = barrier.freshness();
    steps = barrier.input().views().stream().map(EpochInput.ViewInput::step).toList();
    services.views().addWorkers(barrier.input().workers());
    steps.forEach(this::addSources);
    readAhead();
  }

  /** Passes one batch to the program; false if there is none. */
  boolean feedProgram(TaskProgram program) {
    if (isPartNetted) {
      return feedNettedPart(program);
    }
    Input input = inputs.peek();
    if (input == null || !program.canAcceptInput(input.sourceIndex())) {
      return false;
    }
    inputs.remove();
    long byteCount = input.batch().estimateBytes();
    if (input.needsNetting()) {
      netInput.addBatch(input.sourceIndex(), input.batch());
      nettedBytes += byteCount;
      isPartNetted = input.isLastOfPart();
    } else {
      fedBytes += byteCount;
      program.addInput(input.sourceIndex(), input.batch());
    }
    return true;
  }

  private boolean feedNettedPart(TaskProgram program) {
    if (!netInput.feedProgram(program)) {
      return false;
    }
    isPartNetted = !netInput.isEmpty();
    if (!isPartNetted) {
      fedBytes += nettedBytes;
      nettedBytes = 0;
    }
    return true;
  }

  /** Returns the credit of the input that the program has received. It must have consumed that. */
  void releaseConsumedInput() {
    if (fedBytes > 0) {
      account.releaseBytes(fedBytes);
      fedBytes = 0;
      readAhead();
    }
  }

  /** Returns whether the program has received all changes of the epoch. */
  boolean isFinished() {
    return !isFetching && sources.isEmpty() && inputs.isEmpty() && netInput.isEmpty();
  }

  boolean isFetching() {
    return isFetching;
  }

  void collectOffsets(List<PartitionRange> offsets) {
    if (deployment.task().taskIndex() == 0) {
      steps.forEach(
          step -> offsets.add(new PartitionRange(step.viewId(), 0, 0, step.to().epoch())));
    }
  }

  void close() {
    isClosed = true;
    inputs.clear();
    netInput.close();
    account.close();
    if (pendingRead != null) {
      pendingRead.completeExceptionally(
          new TermflowException(SqlState.QUERY_CANCELED, "the task has stopped"));
    }
  }

  /** After a failed read, this refreshes the workers' addresses and detects a lost checkpoint. */
  private void requestSteps() {
    if (isClosed) {
      return;
    }
    GetInputSteps request =
        new GetInputSteps(deployment.task().viewId(), deployment.task().term(), epoch);
    services
        .loop()
        .observe(
            services.coordinator().call(request, WorkerTiming.VIEW_INPUT_TIMEOUT.getMillis()),
            this::handleSteps,
            this::handleFailure);
  }

  private void handleSteps(EpochSteps response) {
    services.views().addWorkers(response.workers());
    continueReading();
  }

  private void addSources(EpochStep step) {
    IntPredicate isOwnTask =
        task -> task % deployment.members().size() == deployment.task().taskIndex();
    for (int index = 0; index < deployment.plan().sources().size(); index++) {
      DataflowPlan.Source source = deployment.plan().sources().get(index);
      if (source.relationId() == step.viewId()) {
        var reader = new ChangeReader(services.views(), step, source.scan(), isOwnTask, partCredit);
        reader.setFreshness(freshness);
        sources.add(new Source(index, reader));
      }
    }
  }

  private void continueReading() {
    isFetching = false;
    pendingRead = null;
    readAhead();
    onReady.run();
  }

  private void readAhead() {
    if (isFetching || isClosed) {
      return;
    }
    sources.removeIf(source -> source.reader().isFinished());
    Source source = sources.peek();
    if (source == null
        || account.getHeldBytes()
            >= Math.min(partCredit.getMaxPartBytes(), account.getLimitBytes() / 2)) {
      return;
    }
    isFetching = true;
    CompletableFuture<List<Batch>> part = source.reader().readNextPart();
    pendingRead = part;
    services
        .loop()
        .observe(
            part,
            batches -> {
              addInputs(source, batches);
              partCredit.finishPart(batches.stream().mapToLong(Batch::estimateBytes).sum());
              // Timers and abandoned requests keep the part reachable.
              batches.clear();
              continueReading();
            },
            this::handleFailure);
  }

  private void addInputs(Source source, List<Batch> batches) {
    for (int index = 0; index < batches.size(); index++) {
      Batch batch = batches.get(index);
      boolean needsNetting = source.reader().hasUnchangedRows() && !batch.columns().isEmpty();
      inputs.add(new Input(source.index(), batch, needsNetting, index == batches.size() - 1));
    }
  }

  private void handleFailure(TermflowException failure) {
    if (isClosed) {
      return;
    }
    partCredit.finishPart(0);
    if (failure.getSqlState().isRetryable()) {
      LOGGER.warn(
          "view {} term {}: epoch {} waits for an input view: {}",
          deployment.viewName(),
          deployment.task().term(),
          epoch,
          failure.getMessage());
      services.loop().schedule(WorkerTiming.SOURCE_RETRY.getMillis(), this::requestSteps);
    } else {
      onFailure.accept(failure);
    }
  }
}
