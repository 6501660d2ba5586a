package io.termflow.logclient.block;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.ShortBytes;
import io.termflow.core.codec.EncodedVector;
import io.termflow.logclient.EncodedBatches;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a column of byte strings from several blocks without hashing them. A value that occurs in
 * two blocks gets two entries, so it suits columns whose values seldom repeat.
 */
final class TextGatherer {
  private static final int MAX_KEPT_BYTES = 1 << 20;

  /** All zero between calls. */
  private final int[] newCodesPlusOne = new int[EncodedBatches.MAX_ROW_COUNT];

  private final int[] usedCodes = new int[EncodedBatches.MAX_ROW_COUNT];
  private final int[] codes = new int[EncodedBatches.MAX_ROW_COUNT];
  private final int[] offsets = new int[EncodedBatches.MAX_ROW_COUNT + 1];
  private byte[] data = {};

  /** Overwrites {@code scratch}. The result is valid until the next call. */
  BytesVector gatherColumn(
      List<Selection> selections, int column, long[] scratch, boolean @Nullable [] nulls) {
    if (data.length > MAX_KEPT_BYTES) {
      data = new byte[0];
    }
    int position = 0;
    int entryCount = 0;
    for (Selection selection : selections) {
      EncodedVector source = selection.source().getColumn(column);
      int rowCount = selection.getRowCount();
      source.gatherValues(ScanBuffers.getRows(selection), rowCount, scratch, 0);
      int firstEntry = entryCount;
      // Whether a code is new cannot be predicted, so this loop has no branch.
      for (int row = 0; row < rowCount; row++) {
        int code = (int) scratch[row];
        int newMask = (newCodesPlusOne[code] - 1) >> 31;
        usedCodes[entryCount] = code;
        entryCount -= newMask;
        newCodesPlusOne[code] |= entryCount & newMask;
        codes[position + row] = newCodesPlusOne[code] - 1;
      }
      position += rowCount;
      for (int entry = firstEntry; entry < entryCount; entry++) {
        newCodesPlusOne[usedCodes[entry]] = 0;
      }
      copyEntries(requireNonNull(source.getDictionary()), firstEntry, entryCount);
    }
    return new BytesVector(codes, new BytesDictionary(data, offsets, entryCount), nulls);
  }

  private void copyEntries(BytesDictionary dictionary, int firstEntry, int endEntry) {
    for (int entry = firstEntry; entry < endEntry; entry++) {
      int start = dictionary.getStart(usedCodes[entry]);
      int length = dictionary.getEnd(usedCodes[entry]) - start;
      offsets[entry + 1] = offsets[entry] + length;
      if (offsets[entry + 1] > data.length) {
        data = Arrays.copyOf(data, Math.max(offsets[entry + 1], 2 * data.length));
      }
      ShortBytes.copyBytes(dictionary.data(), start, data, offsets[entry], length);
    }
  }
}
