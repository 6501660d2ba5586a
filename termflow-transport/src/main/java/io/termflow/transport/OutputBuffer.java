package io.termflow.transport;

import io.netty.buffer.ByteBuf;
import io.termflow.core.codec.ByteWriter;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Collects the consecutive frames that one loop sends on a connection, so that one system call
 * carries them. A socket nearly always takes them at once, so the same memory is used again.
 */
final class OutputBuffer {
  private final Executor loop;
  private ByteBuf frames = NettyEventLoop.ALLOCATOR.directBuffer();
  private @Nullable NettyConnection owner;
  private boolean isFlushScheduled;

  OutputBuffer(Executor loop) {
    this.loop = loop;
  }

  void appendFrame(NettyConnection connection, ByteWriter frame) {
    if (connection != owner) {
      flushFrames();
      owner = connection;
    }
    frames.writeInt(frame.getLength()).writeBytes(frame.getBuffer(), 0, frame.getLength());
    if (frames.readableBytes() >= 256 << 10) {
      flushFrames();
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(
          () -> {
            isFlushScheduled = false;
            flushFrames();
          });
    }
  }

  void flushFrames() {
    NettyConnection connection = owner;
    if (connection == null) {
      return;
    }
    owner = null;
    connection.writeFrames(frames.retain());
    if (frames.refCnt() == 1 && frames.capacity() <= NettyEventLoop.MAX_REUSED_BUFFER_BYTES) {
      frames.clear();
    } else {
      frames.release();
      frames = NettyEventLoop.ALLOCATOR.directBuffer();
    }
  }
}
