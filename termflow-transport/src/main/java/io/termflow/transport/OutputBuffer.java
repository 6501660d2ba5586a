package io.termflow.transport;

import io.netty.buffer.ByteBuf;
import io.termflow.core.codec.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Collects the frames that one loop sends in a turn, so that one system call per connection carries
 * them. A socket nearly always takes them at once, so the same memory is used again.
 */
final class OutputBuffer {
  /** Copying a frame of this size once more costs far less than a system call. */
  private static final int MAX_DEFERRED_FRAME_BYTES = 2 << 10;

  private static final int FLUSH_THRESHOLD_BYTES = 256 << 10;

  private final Executor loop;
  private final Runnable scheduledFlush = this::runScheduledFlush;

  /** The small frames of other connections than {@link #owner}, each preceded by its length. */
  private final LinkedHashMap<NettyConnection, ByteWriter> deferredFrames = new LinkedHashMap<>();

  private ByteBuf frames = NettyEventLoop.ALLOCATOR.directBuffer();
  private @Nullable NettyConnection owner;
  private int deferredByteCount;
  private boolean isFlushScheduled;
  private boolean isWriting;

  OutputBuffer(Executor loop) {
    this.loop = loop;
  }

  void appendFrame(NettyConnection connection, ByteWriter frame) {
    if (owner != null && connection != owner && frame.getLength() <= MAX_DEFERRED_FRAME_BYTES) {
      ByteWriter deferred = deferredFrames.computeIfAbsent(connection, _ -> new ByteWriter(256));
      deferred.writeInt(Integer.reverseBytes(frame.getLength()));
      deferred.writeRaw(frame.getBuffer(), 0, frame.getLength());
      deferredByteCount += frame.getLength();
    } else {
      if (connection != owner) {
        flushFrames();
        owner = connection;
      }
      frames.writeInt(frame.getLength()).writeBytes(frame.getBuffer(), 0, frame.getLength());
    }
    if (frames.readableBytes() + deferredByteCount >= FLUSH_THRESHOLD_BYTES) {
      flushFrames();
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(scheduledFlush);
    }
  }

  private void runScheduledFlush() {
    isFlushScheduled = false;
    flushFrames();
  }

  void flushFrames() {
    if (isWriting) {
      // The write has closed its connection. The outer call writes the other connections' frames.
      return;
    }
    writeOwnerFrames();
    deferredByteCount = 0;
    while (deferredFrames.pollFirstEntry() instanceof Map.Entry<NettyConnection, ByteWriter> next) {
      owner = next.getKey();
      frames.writeBytes(next.getValue().getBuffer(), 0, next.getValue().getLength());
      writeOwnerFrames();
    }
  }

  private void writeOwnerFrames() {
    NettyConnection connection = owner;
    if (connection == null) {
      return;
    }
    owner = null;
    isWriting = true;
    connection.writeFrames(frames.retain());
    isWriting = false;
    if (frames.refCnt() == 1 && frames.capacity() <= NettyEventLoop.MAX_REUSED_BUFFER_BYTES) {
      frames.clear();
    } else {
      frames.release();
      frames = NettyEventLoop.ALLOCATOR.directBuffer();
    }
  }
}
