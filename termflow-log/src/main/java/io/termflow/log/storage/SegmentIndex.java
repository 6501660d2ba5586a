package io.termflow.log.storage;

import io.termflow.protocol.runtime.Disk;
import java.util.ArrayList;
import java.util.List;

/** The headers and file positions of the blocks of one segment. */
final class SegmentIndex {
  record Location(Frame frame, long position) {
    long getEndPosition() {
      return position + frame.getByteCount();
    }
  }

  /** Bounds the references of one segment, whose headers are held in memory. */
  private static final int REFERENCE_WEIGHT_BYTES = 8 << 10;

  private final long startOffset;
  private final List<Location> locations = new ArrayList<>();
  private long weightBytes;

  SegmentIndex(long startOffset) {
    this.startOffset = startOffset;
  }

  /** Indexes the headers of {@code file} up to the first damaged one. */
  static SegmentIndex readHeaders(Disk.File file, long startOffset, String path) {
    SegmentIndex index = new SegmentIndex(startOffset);
    long size = file.getSize();
    while (index.getByteCount() + Frame.HEADER_BYTES <= size) {
      Frame frame = Frame.parseHeader(file.read(index.getByteCount(), Frame.HEADER_BYTES), 0, path);
      if (frame == null
          || frame.first() != index.getEndOffset()
          || index.getByteCount() + frame.getByteCount() > size) {
        break;
      }
      index.addFrame(frame);
    }
    return index;
  }

  /** Indexes the content of a segment up to the first damaged header or payload. */
  static SegmentIndex verifyBlocks(Disk.File file, long startOffset, String path) {
    SegmentIndex index = new SegmentIndex(startOffset);
    long size = file.getSize();
    while (true) {
      Frame frame = Frame.verifyFrame(file, index.getByteCount(), size, path);
      if (frame == null || frame.first() != index.getEndOffset()) {
        return index;
      }
      index.addFrame(frame);
    }
  }

  void addFrame(Frame frame) {
    weightBytes += frame.isReference() ? REFERENCE_WEIGHT_BYTES : frame.getByteCount();
    locations.add(new Location(frame, getByteCount()));
  }

  /** Returns the size that decides when the segment is closed. */
  long getWeightBytes() {
    return weightBytes;
  }

  long getStartOffset() {
    return startOffset;
  }

  long getEndOffset() {
    return locations.isEmpty() ? startOffset : locations.getLast().frame().getEnd();
  }

  long getByteCount() {
    return locations.isEmpty() ? 0 : locations.getLast().getEndPosition();
  }

  /** Returns a view of the blocks that end after {@code offset}. */
  List<Location> getLocationsFrom(long offset) {
    int low = 0;
    for (int high = locations.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (locations.get(middle).frame().getEnd() <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return locations.subList(low, locations.size());
  }
}
