package io.termflow.dataflow.expression;

/**
 * A generated loop that computes a whole expression, and keeps intermediate values in registers.
 */
interface FusedLoop {
  /**
   * Fills {@code result} from the arrays of the expression's columns, in ascending column order.
   * Returns a negative number if a row needs checks that the loop lacks; the result is then
   * invalid.
   */
  long computeRows(long[][] columns, long[] result);
}
