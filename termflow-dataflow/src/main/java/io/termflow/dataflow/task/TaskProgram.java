package io.termflow.dataflow.task;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.failure.FailureReport;
import io.termflow.dataflow.operator.BackgroundEvaluator;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.state.ChunkTranslator;
import io.termflow.dataflow.state.StateDelta;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operators and state of one task, driven in short steps by one thread. Its only I/O is that of
 * spilled pages.
 *
 * <p>Life cycle: {@link #restoreChunk} any number of times, {@link #finishRestore}, and then for
 * each epoch {@link #beginEpoch}, input and {@link #runStep} until {@link #isEpochComplete}, and
 * {@link #takeDelta}. After an exception only {@link #getResult} may be used.
 *
 * <p>{@link #addInput} and {@link #finishInput} only enqueue, and are valid only between {@link
 * #beginEpoch} and that input's end; every input must be finished in every epoch. The result of an
 * epoch is readable from {@link #isEpochComplete} on, and is retained until it is released.
 *
 * <p>Inputs are numbered: first the plan's sources, then its exchanges. Every call takes about a
 * millisecond at most, whatever the size of the state and of the output.
 */
public interface TaskProgram {
  /** Receives the rows that leave the task, including those addressed to the task itself. */
  interface ExchangeOutput {
    /** Returns false to suspend the operators that feed the exchange. */
    boolean hasCapacity(int exchangeIndex);

    void sendBatch(int exchangeIndex, int targetTask, Batch batch);

    /** Called once per epoch, after the exchange's last batch. */
    void sendBarrier(int exchangeIndex);
  }

  /** Creates the programs and result readers of plans. */
  interface Factory {
    /** With {@code taskCount} 1 the program has no exchanges. Its state is in {@code space}. */
    TaskProgram createProgram(
        DataflowPlan plan, int taskIndex, int taskCount, ExchangeOutput output, PageSpace space);

    /** Creates a program whose state is never spilled. */
    default TaskProgram createProgram(
        DataflowPlan plan, int taskIndex, int taskCount, ExchangeOutput output) {
      return createProgram(plan, taskIndex, taskCount, output, PageSpace.createResidentSpace());
    }

    ResultStore.Loader createResultLoader(DataflowPlan plan, PageSpace space);
  }

  int getExchangeCount();

  /** Returns whether no other exchange sends rows that are derived from this one's. */
  boolean isFinalExchange(int exchangeIndex);

  /** Applies the next chunk of the task's chain. */
  void restoreChunk(byte[] chunk);

  /** Returns the source of the task's chain, if {@code writerCount} other tasks wrote its state. */
  ChunkTranslator createTranslator(int writerCount);

  /**
   * Makes the chunks so far readable as {@code epoch}; called until it returns true. The chunks of
   * later epochs may follow, at a cost that depends only on their size; after each, {@link
   * #runStep} is called until it returns false. This keeps a standby current.
   */
  boolean publishRestoredEpoch(long epoch, long timeMicros);

  /**
   * Between epochs, lets {@link #createSuccessor} return to the last one, and discards the
   * savepoints before {@code committedEpoch}. Epochs that change much of the state discard the
   * savepoints before them too. From the first call on, every changed row is copied once per epoch.
   */
  void createSavepoint(long committedEpoch);

  /**
   * Moves the state and the result to a new program, which continues with the restore of {@code
   * epoch}; this one must not be used again. A program that has finished its restore rolls back to
   * {@code epoch} in the successor's {@link #finishRestore}, which needs no chunks. Returns null,
   * and changes nothing, if it has no such savepoint, or has converted the state of an earlier
   * release since its last epoch. The parallelism must be unchanged.
   */
  @Nullable TaskProgram createSuccessor(long epoch, ExchangeOutput output);

  /**
   * Rebuilds derived structures; called until it returns true. The result is then readable at
   * {@code epoch}, which is 0 for a state that has processed no input.
   */
  boolean finishRestore(long epoch, long timeMicros);

  void beginEpoch(long epoch, long timeMicros);

  boolean canAcceptInput(int inputIndex);

  /** Requires {@link #canAcceptInput}. */
  void addInput(int inputIndex, Batch batch);

  /** Ends the input for this epoch; for an exchange, after the barriers of all tasks. */
  void finishInput(int inputIndex);

  /** Does some work; returns false if none is possible without more input or output capacity. */
  boolean runStep();

  boolean isEpochComplete();

  /**
   * Returns an upper bound for the size of one value in the delta that the next steps encode, or 0
   * if they encode none.
   */
  long getMaxDeltaValueBytes();

  /**
   * Returns the next 2 MiB or so of the running epoch's delta, or null if less is ready. Calling it
   * after each step keeps a large delta from accumulating in memory.
   */
  @Nullable StateDelta pollPartialDelta();

  /** Returns what changed in the completed epoch, except for its partial deltas. */
  StateDelta takeDelta();

  /**
   * From now on, a row that makes the plan fail is treated as absent and is recorded, until it is
   * retracted or expires. Without this call, its error is thrown.
   */
  void recordFailingRows();

  /** Returns whether an evaluation can take far longer than a few passes over its input. */
  boolean hasSuperlinearExpressions();

  /** Returns whether an operator keeps an array or a document over many steps, to expand it. */
  boolean expandsValues();

  /** From now on, {@code evaluator} takes over the evaluations that would prolong a step. */
  void setBackgroundEvaluator(BackgroundEvaluator evaluator);

  /** Returns this task's share of the failing rows of the last completed epoch. */
  FailureReport getFailureReport();

  /** Returns the statistics of the nodes of the plan, in pre-order. */
  List<NodeStatistics> collectStatistics();

  /** Returns the size of state and result, in memory or spilled. */
  long getStateBytes();

  /** Returns about the size of the chunks that a restore of the last delta needs. */
  long getChainBytes();

  /**
   * Between epochs, returns the part of {@link #getStateBytes} that replaced and deleted rows
   * occupy. It visits each retained version of a row.
   */
  long measureObsoleteBytes();

  ResultStore getResult();
}
