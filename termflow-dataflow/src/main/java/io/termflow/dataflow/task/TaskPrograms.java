package io.termflow.dataflow.task;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.operator.FailureSites;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.result.ResultStore;
import org.jspecify.annotations.Nullable;

/** Creates the programs that execute plans, and the readers of their checkpointed results. */
public final class TaskPrograms implements TaskProgram.Factory {
  /** Large plans allocate 45 to 70 KiB of scratch arrays per node. */
  private static final long BUFFER_BYTES_PER_NODE = 64 << 10;

  /** The heap outside a node's budget covers the buffers of a plan of ordinary size. */
  private static final int UNRESERVED_NODE_COUNT = 64;

  /** The output of a program with one task, which has no exchanges. */
  public static final TaskProgram.ExchangeOutput NO_EXCHANGES =
      new TaskProgram.ExchangeOutput() {
        @Override
        public boolean hasCapacity(int exchangeIndex) {
          return false;
        }

        @Override
        public void sendBatch(int exchangeIndex, int targetTask, Batch batch) {
          sendBarrier(exchangeIndex);
        }

        @Override
        public void sendBarrier(int exchangeIndex) {
          throw new IllegalStateException("a single task has no exchange " + exchangeIndex);
        }
      };

  /** Returns the memory that a program of {@code plan} must reserve besides its state. */
  public static long estimateBufferBytes(DataflowPlan plan) {
    return Math.max(0, FailureSites.listNodes(plan.root()).size() - UNRESERVED_NODE_COUNT)
        * BUFFER_BYTES_PER_NODE;
  }

  @Override
  public TaskProgram createProgram(
      DataflowPlan plan,
      int taskIndex,
      int taskCount,
      TaskProgram.ExchangeOutput output,
      PageSpace space) {
    return new ProgramBuilder(plan, taskIndex, taskCount, output, space).buildProgram();
  }

  @Override
  public ResultStore.Loader createResultLoader(DataflowPlan plan, PageSpace space) {
    OperatorProgram program = new ProgramBuilder(plan, 0, 1, NO_EXCHANGES, space).buildProgram();
    return new ResultStore.Loader() {
      @Override
      public void loadChunk(byte[] chunk) {
        program.restoreChunk(chunk);
      }

      @Override
      public long getStateBytes() {
        return program.getStateBytes();
      }

      @Override
      public boolean prepareResult() {
        return program.restoreTables();
      }

      @Override
      public ResultStore finishLoad(long epoch) {
        return program.finishResultRestore(epoch);
      }

      @Override
      public @Nullable ResultStore tryPublishEpoch(long epoch, long timeMicros) {
        return program.publishRestoredEpoch(epoch, timeMicros) ? program.getResult() : null;
      }

      @Override
      public boolean runChunkStep() {
        return program.runStep();
      }
    };
  }
}
