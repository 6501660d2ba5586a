package io.termflow.protocol.model;

/** The form in which a change log stores the net changes of an epoch. */
public enum ChangeMode {
  /** The inserted rows, with weights. */
  INSERTIONS,

  /** The retracted and the inserted rows, with weights. */
  WEIGHTED_ROWS,

  /** The new row of each changed key, and the old row of each deleted key. */
  UPSERTS,

  /** The old and the new row of each changed key. */
  ROW_PAIRS;

  public boolean needsUniqueKey() {
    return this == UPSERTS || this == ROW_PAIRS;
  }
}
