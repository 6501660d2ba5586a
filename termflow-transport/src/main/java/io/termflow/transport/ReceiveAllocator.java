package io.termflow.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Reads all sockets of a thread into one buffer, which stays in the processor's cache and needs no
 * search of the pool. While another thread still uses that buffer, reads get pooled ones.
 */
final class ReceiveAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int SHARED_BUFFER_BYTES = 256 << 10;
  private static final int MIN_POOLED_BUFFER_BYTES = 4 << 10;

  /** A turn of a busy loop takes long, and small messages wait behind the large ones. */
  private static final int MAX_READS_PER_TURN = 32;

  private static final FastThreadLocal<ByteBuf> SHARED_BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return NettyEventLoop.ALLOCATOR.directBuffer(SHARED_BUFFER_BYTES, SHARED_BUFFER_BYTES);
        }

        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
        }
      };

  ReceiveAllocator() {
    super(MAX_READS_PER_TURN);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        ByteBuf shared = SHARED_BUFFERS.get();
        return shared.refCnt() == 1 ? shared.clear().retain() : super.allocate(allocator);
      }

      @Override
      public int guess() {
        return Math.clamp(4L * lastBytesRead(), MIN_POOLED_BUFFER_BYTES, SHARED_BUFFER_BYTES);
      }
    };
  }
}
