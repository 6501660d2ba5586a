package io.termflow.log.index;

import static io.termflow.log.index.PackedValues.INTS;
import static io.termflow.log.index.PackedValues.LONGS;

/**
 * One version of a page in a {@link PageFile}.
 *
 * @param writeId is also stored in the page, and differs for every page of every file
 */
record PageAddress(int firstBlock, int length, long writeId) {
  static final int BYTES = 16;

  static PageAddress readAddress(byte[] source, int position) {
    return new PageAddress(
        (int) INTS.get(source, position),
        (int) INTS.get(source, position + 4),
        (long) LONGS.get(source, position + 8));
  }

  void writeAddress(byte[] target, int position) {
    INTS.set(target, position, firstBlock);
    INTS.set(target, position + 4, length);
    LONGS.set(target, position + 8, writeId);
  }
}
