package io.termflow.protocol.model;

/** The Raft term and index of a committed entry. */
public record EntryPosition(long term, long index) {
  public static final EntryPosition NONE = new EntryPosition(0, -1);

  /** The committed entries of one group are ordered by their index alone. */
  public boolean isAfter(EntryPosition other) {
    return index > other.index;
  }

  public EntryPosition selectLater(EntryPosition other) {
    return other.isAfter(this) ? other : this;
  }
}
