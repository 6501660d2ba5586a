package io.termflow.dataflow.task;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.dataflow.join.TableFunctionOperator;
import io.termflow.dataflow.operator.BackgroundEvaluator;
import io.termflow.dataflow.operator.FailureTable;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.result.VersionedResultStore;
import io.termflow.dataflow.state.ChunkTranslator;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.dataflow.state.StateStore;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task's operators and then its checkpoint. A step gives each operator one turn, inputs
 * first, so a batch passes through the whole pipeline while it is in cache. An operator waits while
 * its output is unconsumed, which bounds the queues and propagates backpressure to the inputs.
 */
final class OperatorProgram implements TaskProgram {
  private static final int MAX_QUEUED_BATCH_COUNT = 4;

  private enum Phase {
    RESTORING,
    IDLE,
    RUNNING,
    CHECKPOINTING,
    INDEXING,
    COMPLETE,
    REPLACED
  }

  private final StateStore state;
  private final PlanProfile profile;
  private final FailureTable failures;
  private final List<BatchQueue> inputs;
  private final int sourceCount;
  private final BitSet forwardedExchanges;
  private final List<OperatorDriver> drivers;
  private final VersionedResultStore result;
  private final Function<ExchangeOutput, TaskProgram> successorFactory;
  private Phase phase = Phase.RESTORING;
  private boolean areTablesRestored;
  private int restoredOperatorCount;
  private long currentEpoch;

  OperatorProgram(
      StateStore state,
      PlanProfile profile,
      FailureTable failures,
      List<BatchQueue> inputs,
      int sourceCount,
      BitSet forwardedExchanges,
      List<OperatorDriver> drivers,
      VersionedResultStore result,
      Function<ExchangeOutput, TaskProgram> successorFactory) {
    this.successorFactory = successorFactory;
    this.state = state;
    this.profile = profile;
    this.failures = failures;
    this.inputs = inputs;
    this.sourceCount = sourceCount;
    this.forwardedExchanges = forwardedExchanges;
    this.drivers = drivers;
    this.result = result;
  }

  @Override
  public int getExchangeCount() {
    return inputs.size() - sourceCount;
  }

  @Override
  public boolean isFinalExchange(int exchangeIndex) {
    return !forwardedExchanges.get(exchangeIndex);
  }

  @Override
  public void restoreChunk(byte[] chunk) {
    checkPhase(Phase.RESTORING, "restoreChunk");
    state.restoreChunk(chunk);
    state.enforceMemoryLimit();
  }

  @Override
  public ChunkTranslator createTranslator(int writerCount) {
    return state.createTranslator(writerCount);
  }

  @Override
  public boolean publishRestoredEpoch(long epoch, long timeMicros) {
    checkPhase(Phase.RESTORING, "publishRestoredEpoch");
    state.enforceMemoryLimit();
    boolean isFinished = state.finishVersion(OperatorContext.getEpochSecond(timeMicros));
    if (isFinished) {
      result.publishEpoch(epoch);
    }
    return isFinished;
  }

  @Override
  public void createSavepoint(long committedEpoch) {
    checkPhase(Phase.IDLE, "createSavepoint");
    state.createSavepoint(currentEpoch, committedEpoch);
  }

  @Override
  public @Nullable TaskProgram createSuccessor(long epoch, ExchangeOutput output) {
    Checks.checkState(phase != Phase.REPLACED, "the program already has a successor");
    if (state.hasUnwrittenConversion()
        || (phase != Phase.RESTORING && !state.beginRollback(epoch))) {
      return null;
    }
    phase = Phase.REPLACED;
    state.detachOperators(areTablesRestored);
    result.discardEpochsAfter(epoch);
    return successorFactory.apply(output);
  }

  @Override
  public boolean finishRestore(long epoch, long timeMicros) {
    checkPhase(Phase.RESTORING, "finishRestore");
    restoreTables();
    while (areTablesRestored
        && restoredOperatorCount < drivers.size()
        && drivers.get(restoredOperatorCount).operator.finishRestore(epoch, timeMicros)) {
      restoredOperatorCount++;
    }
    if (restoredOperatorCount < drivers.size()) {
      return false;
    }
    result.publishEpoch(epoch);
    currentEpoch = epoch;
    phase = Phase.IDLE;
    return true;
  }

  /** Builds a part of the indexes of the restored tables; returns true when all are complete. */
  boolean restoreTables() {
    state.enforceMemoryLimit();
    areTablesRestored = areTablesRestored || state.finishRestore();
    return areTablesRestored;
  }

  /** Completes a restore from the result chunks alone, after which no epoch can run. */
  ResultStore finishResultRestore(long epoch) {
    while (!areTablesRestored) {
      restoreTables();
    }
    result.publishEpoch(epoch);
    return result;
  }

  @Override
  public void beginEpoch(long epoch, long timeMicros) {
    checkPhase(Phase.IDLE, "beginEpoch");
    phase = Phase.RUNNING;
    currentEpoch = epoch;
    for (BatchQueue input : inputs) {
      input.isFinished = false;
    }
    for (OperatorDriver driver : drivers) {
      driver.beginEpoch(epoch, timeMicros);
    }
  }

  @Override
  public boolean canAcceptInput(int inputIndex) {
    BatchQueue input = inputs.get(inputIndex);
    return phase == Phase.RUNNING
        && !input.isFinished
        && input.batches.size() < MAX_QUEUED_BATCH_COUNT;
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    checkPhase(Phase.RUNNING, "addInput");
    Checks.checkState(!inputs.get(inputIndex).isFinished, "addInput was called after finishInput");
    if (batch.rowCount() > 0) {
      inputs.get(inputIndex).batches.add(batch);
    }
  }

  @Override
  public void finishInput(int inputIndex) {
    checkPhase(Phase.RUNNING, "finishInput");
    inputs.get(inputIndex).isFinished = true;
  }

  @Override
  public boolean runStep() {
    state.enforceMemoryLimit();
    if (phase == Phase.CHECKPOINTING) {
      if (state.runCheckpointStep()) {
        result.publishEpoch(currentEpoch);
        phase = Phase.INDEXING;
      }
      return true;
    }
    if (phase == Phase.INDEXING) {
      phase = result.runIndexUpdateStep() ? phase : Phase.COMPLETE;
      return true;
    }
    if (phase != Phase.RUNNING) {
      return phase == Phase.RESTORING && (state.runChunkStep() || result.runIndexUpdateStep());
    }
    boolean hasProgress = false;
    boolean isFinished = true;
    for (OperatorDriver driver : drivers) {
      hasProgress |= driver.runStep();
      isFinished &= driver.output.isFinished;
    }
    if (isFinished) {
      state.beginCheckpoint();
      phase = Phase.CHECKPOINTING;
    }
    return hasProgress;
  }

  @Override
  public boolean isEpochComplete() {
    return phase == Phase.COMPLETE;
  }

  @Override
  public long getMaxDeltaValueBytes() {
    return phase == Phase.CHECKPOINTING ? state.getMaxDeltaValueBytes() : 0;
  }

  @Override
  public @Nullable StateDelta pollPartialDelta() {
    return state.pollPartialDelta();
  }

  @Override
  public StateDelta takeDelta() {
    checkPhase(Phase.COMPLETE, "takeDelta");
    phase = Phase.IDLE;
    return state.takeDelta();
  }

  @Override
  public void recordFailingRows() {
    failures.startRecording();
  }

  @Override
  public boolean hasSuperlinearExpressions() {
    return drivers.stream()
        .anyMatch(driver -> driver.output.evaluations.hasSuperlinearExpressions());
  }

  @Override
  public boolean expandsValues() {
    return drivers.stream()
        .anyMatch(
            driver ->
                driver.operator instanceof TableFunctionOperator function
                    && function.expandsValues());
  }

  @Override
  public void setBackgroundEvaluator(BackgroundEvaluator evaluator) {
    drivers.forEach(driver -> driver.output.evaluations.setBackgroundEvaluator(evaluator));
  }

  @Override
  public FailureReport getFailureReport() {
    return failures.getReport();
  }

  @Override
  public List<NodeStatistics> collectStatistics() {
    return profile.collectStatistics();
  }

  @Override
  public long getStateBytes() {
    return state.getStateBytes();
  }

  @Override
  public long getChainBytes() {
    return state.getChainBytes();
  }

  @Override
  public long measureObsoleteBytes() {
    return state.measureObsoleteBytes();
  }

  @Override
  public ResultStore getResult() {
    return result;
  }

  private void checkPhase(Phase expected, String methodName) {
    if (phase != expected) {
      throw new IllegalStateException(
          methodName + " requires phase " + expected + ", but the task is in phase " + phase);
    }
  }
}
