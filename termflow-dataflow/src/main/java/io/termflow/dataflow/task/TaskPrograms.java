package io.termflow.dataflow.task;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.result.ResultStore;

/** Creates the programs that execute plans, and the readers of their checkpointed results. */
public final class TaskPrograms implements TaskProgram.Factory {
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
    };
  }
}
