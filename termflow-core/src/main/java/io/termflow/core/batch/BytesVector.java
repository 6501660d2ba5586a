package io.termflow.core.batch;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A column of byte strings as codes into a dictionary. Every code is valid, also that of a NULL
 * row. The dictionary may have duplicate and unreferenced entries.
 */
public record BytesVector(int[] codes, BytesDictionary dictionary, boolean @Nullable [] nulls)
    implements Vector {
  @Override
  public Value getValue(int row) {
    return isNull(row) ? Value.NULL : Value.of(dictionary.copyEntry(codes[row]));
  }

  /** Returns where the value of {@code row} starts in the dictionary's data. */
  public int getStart(int row) {
    return dictionary.getStart(codes[row]);
  }

  public int getEnd(int row) {
    return dictionary.getEnd(codes[row]);
  }

  /** Returns {@link BytesDictionary#hashEntry} for each of the first {@code rowCount} rows. */
  public long[] hashValues(int rowCount) {
    int entryCount = dictionary.entryCount();
    if (entryCount > rowCount) {
      return dictionary.hashEntries(codes, rowCount);
    }
    int[] entries = new int[entryCount];
    Arrays.setAll(entries, code -> code);
    return Gather.gatherLongs(dictionary.hashEntries(entries, entryCount), codes, rowCount);
  }

  @Override
  public BytesVector gather(int[] rows, int rowCount) {
    int[] result = new int[rowCount];
    for (int index = 0; index < rowCount; index++) {
      result[index] = codes[rows[index]];
    }
    return new BytesVector(result, dictionary, Gather.gatherNulls(nulls, rows, rowCount));
  }
}
