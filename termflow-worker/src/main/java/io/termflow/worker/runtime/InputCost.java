package io.termflow.worker.runtime;

import io.termflow.dataflow.task.TaskProgram;

/**
 * What a plan's operators can spend on their input, as far as it affects their credit.
 *
 * @param isSuperlinear whether they can evaluate one row for an unbounded time
 * @param memoryFactor the bytes that are charged for each borrowed byte of input
 */
public record InputCost(boolean isSuperlinear, int memoryFactor) {
  public static final InputCost LINEAR = new InputCost(false, 1);

  /** An estimate for a decoded value together with the array or document that is built from it. */
  private static final int EXPANSION_MEMORY_FACTOR = 8;

  public static InputCost fromProgram(TaskProgram program) {
    return new InputCost(
        program.hasSuperlinearExpressions(), program.expandsValues() ? EXPANSION_MEMORY_FACTOR : 1);
  }
}
