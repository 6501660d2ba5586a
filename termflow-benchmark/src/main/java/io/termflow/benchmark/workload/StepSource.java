package io.termflow.benchmark.workload;

import java.io.IOException;
import java.time.Instant;
import java.util.List;

/**
 * The writes of a workload. Payloads are produced on demand, so the checker need not store them.
 */
public interface StepSource {
  /** Returns the steps in schedule order. */
  List<Step> getSteps();

  /** Returns whether the statements during the load may be applied in any order. */
  default boolean hasIndependentStatements() {
    return false;
  }

  /** Replaces the contents of {@code output}. Thread-safe; equal arguments give equal bytes. */
  void writePayload(Step step, Instant loadStart, CsvBuffer output) throws IOException;
}
