package io.termflow.core.codec;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.ShortBytes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes selected rows of several {@link EncodedVector}s as one vector, mostly without decoding
 * them. It holds the working memory of one thread.
 */
public final class VectorGatherer {
  /** The ascending rows {@code rows[0..rowCount)} of {@code vector}; there is at least one. */
  public record Part(EncodedVector vector, int[] rows, int rowCount) {}

  /** Merging dictionaries takes a hash per entry, and saves little if they are this large. */
  private static final int MIN_UNMERGED_ENTRY_COUNT = 256;

  /** The builder's cache of entries has this many slots for each entry of the largest part. */
  private static final int MERGE_SLOTS_PER_ENTRY = 32;

  private static final int MAX_KEPT_BYTES = 1 << 20;

  private final long[] values;
  private final int[] codes;

  /** By the code in one part. All zero between parts. */
  private final int[] newCodesPlusOne;

  private final int[] usedCodes;
  private final int[] offsets;
  private byte[] data = {};

  /** Neither a part's vector nor the result may have more than {@code maxRowCount} rows. */
  public VectorGatherer(int maxRowCount) {
    values = new long[maxRowCount];
    codes = new int[maxRowCount];
    newCodesPlusOne = new int[maxRowCount];
    usedCodes = new int[maxRowCount];
    offsets = new int[maxRowCount + 1];
  }

  /** Writes the rows of {@code parts} in the encoding of {@link BatchCodec#writeVector}. */
  public void writeVector(ByteWriter output, List<Part> parts) {
    EncodedVector first = parts.getFirst().vector();
    NumberedText format = first.getFormat();
    int rowCount = 0;
    for (Part part : parts) {
      rowCount += part.rowCount();
      format = Objects.equals(format, part.vector().getFormat()) ? format : null;
    }
    boolean[] nulls = gatherNulls(parts, rowCount);
    if (first.isLong()) {
      BatchCodec.writeFlagsAndNulls(output, nulls, rowCount, 0);
      writePackedValues(output, parts, rowCount);
    } else if (format != null) {
      BatchCodec.writeFlagsAndNulls(
          output, nulls, rowCount, BatchCodec.IS_BYTES | BatchCodec.IS_NUMBERED);
      DictionaryCodec.writeFormat(output, format);
      writePackedValues(output, parts, rowCount);
    } else {
      BatchCodec.writeFlagsAndNulls(output, nulls, rowCount, BatchCodec.IS_BYTES);
      DictionaryCodec.writeWholeDictionaryAndCodes(
          output, new BytesVector(codes, gatherEntries(parts, nulls), nulls), rowCount, 0);
    }
  }

  private static boolean @Nullable [] gatherNulls(List<Part> parts, int rowCount) {
    boolean[] nulls = null;
    int position = 0;
    for (Part part : parts) {
      if (part.vector().hasNulls()) {
        nulls = nulls == null ? new boolean[rowCount] : nulls;
        part.vector().gatherNulls(part.rows(), part.rowCount(), nulls, position);
      }
      position += part.rowCount();
    }
    for (int row = 0; nulls != null && row < rowCount; row++) {
      if (nulls[row]) {
        return nulls;
      }
    }
    return null;
  }

  private void writePackedValues(ByteWriter output, List<Part> parts, int rowCount) {
    boolean areWhole = true;
    for (Part part : parts) {
      areWhole &= part.rowCount() == part.vector().getRowCount();
    }
    if (areWhole) {
      repackValues(output, parts, rowCount);
      return;
    }
    int position = 0;
    for (Part part : parts) {
      part.vector().gatherValues(part.rows(), part.rowCount(), values, position);
      position += part.rowCount();
    }
    BatchCodec.writeLongs(output, values, rowCount);
  }

  /** Whole vectors remember their bounds, so each reader after the first needs only one pass. */
  private void repackValues(ByteWriter output, List<Part> parts, int rowCount) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (Part part : parts) {
      EncodedVector.Bounds bounds = part.vector().getBounds(values);
      minimum = Math.min(minimum, bounds.minimum());
      maximum = Math.max(maximum, bounds.maximum());
    }
    int width = BatchCodec.writeBounds(output, minimum, maximum);
    if (width == 0) {
      return;
    }
    int position = output.reserveBytes(rowCount * width + Long.BYTES);
    for (Part part : parts) {
      part.vector().repackValues(minimum, width, output.getBuffer(), position);
      position += part.rowCount() * width;
    }
    output.truncate(position);
  }

  /** Sets {@link #codes}, and returns the entries that they use, in the order of first use. */
  private BytesDictionary gatherEntries(List<Part> parts, boolean @Nullable [] nulls) {
    long entryCount = 0;
    int maxEntryCount = 0;
    int position = 0;
    for (Part part : parts) {
      part.vector().gatherCodes(part.rows(), part.rowCount(), codes, position);
      position += part.rowCount();
      int partEntryCount = part.vector().getDictionary().entryCount();
      entryCount += partEntryCount;
      maxEntryCount = Math.max(maxEntryCount, partEntryCount);
    }
    return entryCount >= (long) MIN_UNMERGED_ENTRY_COUNT * parts.size()
        ? concatenateEntries(parts)
        : mergeEntries(parts, nulls, Math.min(position, MERGE_SLOTS_PER_ENTRY * maxEntryCount));
  }

  private BytesDictionary mergeEntries(List<Part> parts, boolean @Nullable [] nulls, int capacity) {
    BytesVectorBuilder entries = new BytesVectorBuilder(capacity);
    int start = 0;
    for (Part part : parts) {
      BytesDictionary dictionary = part.vector().getDictionary();
      int[] mergedCodesPlusOne = new int[dictionary.entryCount()];
      int end = start + part.rowCount();
      for (int row = start; row < end; row++) {
        int code = codes[row];
        if (nulls != null && nulls[row]) {
          codes[row] = 0;
          continue;
        }
        if (mergedCodesPlusOne[code] == 0) {
          entries.appendBytes(
              dictionary.data(), dictionary.getStart(code), dictionary.getEnd(code));
          mergedCodesPlusOne[code] = entries.getLastCode() + 1;
        }
        codes[row] = mergedCodesPlusOne[code] - 1;
      }
      start = end;
    }
    // This adds an entry for code 0 if all rows are NULL.
    entries.appendNull();
    return entries.build().dictionary();
  }

  /** A value that occurs in two parts gets two entries. The result is valid until the next call. */
  private BytesDictionary concatenateEntries(List<Part> parts) {
    if (data.length > MAX_KEPT_BYTES) {
      data = new byte[0];
    }
    int row = 0;
    int entryCount = 0;
    for (Part part : parts) {
      int firstEntry = entryCount;
      // Whether a code is new cannot be predicted, so this loop has no branch.
      for (int end = row + part.rowCount(); row < end; row++) {
        int code = codes[row];
        int newMask = (newCodesPlusOne[code] - 1) >> 31;
        usedCodes[entryCount] = code;
        entryCount -= newMask;
        newCodesPlusOne[code] |= entryCount & newMask;
        codes[row] = newCodesPlusOne[code] - 1;
      }
      for (int entry = firstEntry; entry < entryCount; entry++) {
        newCodesPlusOne[usedCodes[entry]] = 0;
      }
      copyEntries(part.vector().getDictionary(), firstEntry, entryCount);
    }
    return new BytesDictionary(data, offsets, entryCount);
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
