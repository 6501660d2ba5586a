package io.termflow.dataflow.plan;

/** The window function that numbers the rows of a top-N. The last two keep all peers of a row. */
public enum Ranking {
  ROW_NUMBER,
  RANK,
  DENSE_RANK
}
