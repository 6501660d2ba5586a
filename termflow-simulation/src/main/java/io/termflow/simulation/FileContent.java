package io.termflow.simulation;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The bytes of a simulated file, as extents that refer to the written arrays. The cached and the
 * synced content of a file therefore share their memory.
 */
final class FileContent {
  /** Disjoint, by position. A gap reads as zeros. */
  private final NavigableMap<Integer, byte[]> extents = new TreeMap<>();

  private int length;

  int getLength() {
    return length;
  }

  byte[] readBytes(int position, int byteCount) {
    byte[] bytes = new byte[byteCount];
    int end = position + byteCount;
    extents
        .subMap(Objects.requireNonNullElse(extents.floorKey(position), position), end)
        .forEach(
            (start, extent) -> {
              int first = Math.max(position, start);
              int count = Math.min(end, start + extent.length) - first;
              if (count > 0) {
                System.arraycopy(extent, first - start, bytes, first - position, count);
              }
            });
    return bytes;
  }

  /** The caller must not change {@code bytes} afterwards. */
  void writeBytes(int position, byte[] bytes) {
    int end = position + bytes.length;
    length = Math.max(length, end);
    if (bytes.length > 0) {
      removeRange(position, end);
      extents.put(position, bytes);
    }
  }

  void truncate(int maxLength) {
    if (maxLength < length) {
      removeRange(maxLength, length);
      length = maxLength;
    }
  }

  void copyFrom(FileContent source) {
    extents.clear();
    extents.putAll(source.extents);
    length = source.length;
  }

  private void removeRange(int start, int end) {
    splitExtent(start);
    splitExtent(end);
    extents.subMap(start, end).clear();
  }

  private void splitExtent(int position) {
    Map.Entry<Integer, byte[]> extent = extents.lowerEntry(position);
    if (extent != null && extent.getKey() + extent.getValue().length > position) {
      byte[] bytes = extent.getValue();
      int prefixLength = position - extent.getKey();
      extents.put(extent.getKey(), Arrays.copyOf(bytes, prefixLength));
      extents.put(position, Arrays.copyOfRange(bytes, prefixLength, bytes.length));
    }
  }
}
