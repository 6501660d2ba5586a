package io.termflow.dataflow.function;

import io.termflow.core.batch.Vector;

/** Computes a call for many rows. */
public interface Kernel {
  /**
   * Returns one value per row. The kernel of a strict function ignores NULL flags: the caller
   * removes those rows or masks their results.
   */
  Vector apply(Arguments arguments);
}
