package io.termflow.dataflow.plan;

/** One column of a sort order. */
public record SortKey(int column, boolean isDescending, boolean areNullsFirst) {
  public SortKey withColumn(int newColumn) {
    return new SortKey(newColumn, isDescending, areNullsFirst);
  }
}
