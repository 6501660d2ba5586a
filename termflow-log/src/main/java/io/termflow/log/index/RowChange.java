package io.termflow.log.index;

import org.jspecify.annotations.Nullable;

/** The packed rows that one key has before and after a statement. Null means that it has none. */
public final class RowChange {
  final long prefix;

  /** Any row with the key; if possible one of the two, which saves memory. */
  byte[] key;

  byte @Nullable [] oldRow;
  byte @Nullable [] newRow;

  /** Where a search has last ended. The tree may have changed since. */
  @Nullable Node leaf;

  int entryIndex;

  /** Lets the statement recognize a key that one of its steps has already written. */
  private int stepNumber;

  RowChange(long prefix, byte[] key) {
    this.prefix = prefix;
    this.key = key;
  }

  /** Returns any row with the key. */
  public byte[] getKey() {
    return key;
  }

  public byte @Nullable [] getNewRow() {
    return newRow;
  }

  public int getStepNumber() {
    return stepNumber;
  }

  public void setStepNumber(int number) {
    stepNumber = number;
  }
}
