package io.termflow.dataflow.operator;

import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Evaluates expressions outside the thread that runs the operators. */
public interface BackgroundEvaluator {
  /** Starts {@code evaluation}, and schedules a step of the program for when it has ended. */
  <T> Future<T> submitEvaluation(Supplier<T> evaluation);

  /** Returns how long the next evaluation may run on the thread of the operators. */
  long getTimeoutNanos();
}
