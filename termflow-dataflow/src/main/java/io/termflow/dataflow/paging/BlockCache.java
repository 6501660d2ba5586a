package io.termflow.dataflow.paging;

import io.termflow.core.TermflowException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames of a pool's spilled pages, replaced by the CLOCK algorithm. */
final class BlockCache {
  /** The number of most recently pinned frames that are not evicted. */
  static final int PINNED_FRAME_COUNT = 4;

  private final BlockFile file;
  private final List<Frame> frames = new ArrayList<>();
  private final @Nullable Frame[] pinnedFrames = new Frame[PINNED_FRAME_COUNT];
  private int pinIndex;
  private int clockIndex;
  private long byteCount;

  BlockCache(BlockFile file) {
    this.file = file;
  }

  long getByteCount() {
    return byteCount;
  }

  void pinFrame(Frame frame) {
    pinnedFrames[pinIndex++ & (PINNED_FRAME_COUNT - 1)] = frame;
  }

  /** Loads a block, into {@code evicted} if that has the right size. */
  Frame loadBlock(SpilledPage page, int blockIndex, @Nullable Frame evicted) {
    int wordCount = page.getSlotsPerBlock() * BlockFile.SLOT_WORD_COUNT;
    Frame frame =
        evicted != null && evicted.words.length == wordCount ? evicted : new Frame(wordCount, page);
    if (page.checksums[blockIndex] == SpilledPage.UNWRITTEN) {
      Arrays.fill(frame.words, 0);
    } else {
      file.readBlock(page, blockIndex, frame.words);
    }
    // This can exhaust the heap, so it precedes every change to the shared cache.
    frames.add(frame);
    frame.page = page;
    frame.blockIndex = blockIndex;
    frame.isDirty = false;
    frame.isReferenced = true;
    page.frames[blockIndex] = frame;
    byteCount += (long) wordCount * Long.BYTES;
    // The frame takes the index that the clock visits last.
    clockIndex = Math.min(clockIndex, frames.size() - 1);
    setFrame(frames.size() - 1, frames.get(clockIndex));
    setFrame(clockIndex, frame);
    return frame;
  }

  /**
   * Removes and returns a frame that was not used recently; null if too few frames are cached.
   *
   * @throws TermflowException if the frame cannot be written; it then stays cached
   */
  @Nullable Frame evictFrame() {
    while (frames.size() > PINNED_FRAME_COUNT) {
      clockIndex = clockIndex + 1 < frames.size() ? clockIndex + 1 : 0;
      Frame frame = frames.get(clockIndex);
      if (!frame.isReferenced && !isPinned(frame)) {
        if (frame.isDirty) {
          file.writeBlock(frame);
        }
        removeFrame(frame);
        return frame;
      }
      frame.isReferenced = false;
    }
    return null;
  }

  /** Discards the frames and slots of {@code page}. */
  void freePage(SpilledPage page) {
    for (Frame frame : page.frames) {
      if (frame != null) {
        removeFrame(frame);
        for (int index = 0; index < PINNED_FRAME_COUNT; index++) {
          pinnedFrames[index] = pinnedFrames[index] == frame ? null : pinnedFrames[index];
        }
      }
    }
    file.freePage(page);
  }

  private boolean isPinned(Frame frame) {
    for (Frame pinned : pinnedFrames) {
      if (pinned == frame) {
        return true;
      }
    }
    return false;
  }

  private void removeFrame(Frame frame) {
    setFrame(frame.cacheIndex, frames.getLast());
    frames.removeLast();
    frame.page.frames[frame.blockIndex] = null;
    byteCount -= (long) frame.words.length * Long.BYTES;
  }

  private void setFrame(int cacheIndex, Frame frame) {
    frames.set(cacheIndex, frame);
    frame.cacheIndex = cacheIndex;
  }
}
