package io.termflow.dataflow.plan;

/** One column of a sort order. */
public record SortKey(int column, boolean isDescending, boolean areNullsFirst) {}
