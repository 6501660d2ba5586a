package io.termflow.testkit.simulation;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/** Adds steps in proportion to a program's input, because simulated computation takes no time. */
final class SlowPrograms implements TaskProgram.Factory {
  private final TaskPrograms programs = new TaskPrograms();
  private double stepsPerInputByte = -1;

  /** Applies to the programs that are created after the first call. */
  void setStepsPerInputByte(double stepCount) {
    stepsPerInputByte = stepCount;
  }

  @Override
  public TaskProgram createProgram(
      DataflowPlan plan,
      int taskIndex,
      int taskCount,
      TaskProgram.ExchangeOutput output,
      PageSpace space) {
    TaskProgram program = programs.createProgram(plan, taskIndex, taskCount, output, space);
    return stepsPerInputByte < 0 ? program : addSteps(program);
  }

  @Override
  public ResultStore.Loader createResultLoader(DataflowPlan plan, PageSpace space) {
    return programs.createResultLoader(plan, space);
  }

  private TaskProgram addSteps(TaskProgram program) {
    long[] pendingStepCount = {0};
    return (TaskProgram)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {TaskProgram.class},
            (_, method, arguments) -> {
              if (method.getName().equals("addInput")) {
                pendingStepCount[0] +=
                    (long) (stepsPerInputByte * ((Batch) arguments[1]).estimateBytes());
              } else if (method.getName().equals("runStep")
                  && stepsPerInputByte > 0
                  && pendingStepCount[0] > 0) {
                pendingStepCount[0]--;
                return true;
              }
              try {
                Object result = method.invoke(program, arguments);
                return result instanceof TaskProgram successor ? addSteps(successor) : result;
              } catch (InvocationTargetException failure) {
                throw failure.getCause();
              }
            });
  }
}
