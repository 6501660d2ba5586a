package io.termflow.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.protocol.message.StatusMessage.ProcessUsage;
import io.termflow.protocol.runtime.ClusterIdentity;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.FramedConnection;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Frames over TCP, each preceded by its length. */
final class NettyConnection extends FramedConnection {
  private final NettyEventLoop loop;
  private final List<ByteBuf> unsentFrames = new ArrayList<>();
  private @Nullable Channel channel;
  private boolean isActive;
  private boolean isMoving;

  /** Set before the channel is registered with another loop. */
  private @Nullable SocketRelay relay;

  private int headerByteCount;
  private int frameLength;
  private @Nullable ByteWriter partialFrame;

  NettyConnection(NettyEventLoop loop, Handler handler, ClusterIdentity cluster, String peerName) {
    super(loop, handler, cluster, peerName);
    this.loop = loop;
  }

  /** Binds this connection to {@code newChannel}, which need not be connected yet. */
  void attachChannel(Channel newChannel) {
    channel = newChannel;
    newChannel.pipeline().addLast(new InboundHandler());
    if (!isOpen()) {
      newChannel.close();
    }
  }

  @Override
  protected boolean isOwnHostName(String hostName) {
    return loop.isOwnHostName(hostName);
  }

  @Override
  protected ByteWriter allocateFrame() {
    return loop.getSendBuffer();
  }

  @Override
  protected void transmitFrame(ByteWriter frame) {
    loop.getOutputBuffer().appendFrame(this, frame);
    loop.releaseSendBuffer();
  }

  /** Sends whole frames, and releases {@code frames} when they are written. */
  void writeFrames(ByteBuf frames) {
    ProcessMeter.addSentBytes(frames.readableBytes());
    watchForStall();
    if (!isActive || isMoving) {
      unsentFrames.add(frames);
    } else if (relay == null) {
      writeToChannel(frames);
    } else {
      relay.runOnSocketLoop(() -> writeToChannel(frames));
    }
  }

  private void watchForStall() {
    if (isActive && channel instanceof EpollSocketChannel socket) {
      loop.getStallDetector().watchConnection(this, socket);
    }
  }

  private void writeToChannel(ByteBuf frames) {
    Channel target = requireNonNull(channel);
    target.writeAndFlush(frames, target.voidPromise());
    if (!target.isWritable()) {
      runOnOwnerLoop(() -> closeWithReason("the peer does not read"));
    }
  }

  @Override
  public boolean isEstablished() {
    return isActive;
  }

  @Override
  public long getUnsentBytes() {
    return channel == null || !isOpen() || !channel.isActive()
        ? 0
        : Math.max(
            0, channel.config().getWriteBufferHighWaterMark() - channel.bytesBeforeUnwritable());
  }

  @Override
  public void moveSocket(EventLoop socketLoop, long delayMillis) {
    if (relay != null || !isActive || !isOpen()) {
      return;
    }
    Channel target = requireNonNull(channel);
    NettyEventLoop destination = (NettyEventLoop) socketLoop;
    relay = loop.getRelay(destination, delayMillis);
    isMoving = true;
    target
        .deregister()
        .addListener(
            _ ->
                destination
                    .getNettyLoop()
                    .register(target)
                    .addListener(result -> runOnOwnerLoop(() -> finishMove(result.isSuccess()))));
  }

  private void finishMove(boolean isRegistered) {
    isMoving = false;
    Channel target = requireNonNull(channel);
    List<ByteBuf> frames = List.copyOf(unsentFrames);
    unsentFrames.clear();
    requireNonNull(relay)
        .runOnSocketLoop(
            () -> {
              frames.forEach(target::write);
              target.flush();
            });
    if (!isOpen()) {
      closeTransport();
    } else if (!isRegistered) {
      closeWithReason("closed by the peer");
    }
  }

  private void runOnOwnerLoop(Runnable action) {
    if (loop.getNettyLoop().inEventLoop()) {
      action.run();
    } else {
      requireNonNull(relay).runOnOwnerLoop(action);
    }
  }

  @Override
  protected CompletableFuture<ProcessUsage> measureUsage() {
    var local = (InetSocketAddress) requireNonNull(channel).localAddress();
    return loop.runBlocking(
        () -> ProcessMeter.measureUsage(local.getAddress(), loop.getMemoryBudget()));
  }

  @Override
  protected void closeTransport() {
    loop.getOutputBuffer().flushFrames();
    if (isMoving) {
      return;
    }
    unsentFrames.forEach(ByteBuf::release);
    unsentFrames.clear();
    if (relay != null) {
      relay.runOnSocketLoop(() -> requireNonNull(channel).flush().close());
    } else if (channel != null) {
      channel.flush().close();
    }
  }

  private void receiveBytes(ByteBuf input) {
    while (input.isReadable() && isOpen()) {
      if (headerByteCount < Integer.BYTES) {
        frameLength = frameLength << 8 | input.readUnsignedByte();
        if (++headerByteCount == Integer.BYTES
            && (frameLength <= 0 || frameLength > MAX_FRAME_BYTES)) {
          closeWithReason("invalid frame length " + frameLength);
        }
        continue;
      }
      ByteWriter frame = partialFrame != null ? partialFrame : loop.acquireReceiveBuffer();
      int byteCount = Math.min(input.readableBytes(), frameLength - frame.getLength());
      int position = frame.reserveBytes(byteCount);
      input.readBytes(frame.getBuffer(), position, byteCount);
      partialFrame = frame;
      if (frame.getLength() == frameLength) {
        partialFrame = null;
        headerByteCount = 0;
        frameLength = 0;
        receiveFrame(new ByteReader(frame.getBuffer(), 0, frame.getLength()));
        loop.releaseReceiveBuffer(frame);
      }
    }
  }

  private final class InboundHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      isActive = true;
      unsentFrames.forEach(context::write);
      unsentFrames.clear();
      context.flush();
      watchForStall();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (loop.getNettyLoop().inEventLoop()) {
        consumeBytes((ByteBuf) message);
      } else {
        runOnOwnerLoop(() -> consumeBytes((ByteBuf) message));
      }
    }

    private void consumeBytes(ByteBuf input) {
      try {
        receiveBytes(input);
      } catch (RuntimeException | Error unexpected) {
        loop.haltNode(unexpected);
      } finally {
        input.release();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      runOnOwnerLoop(() -> closeWithReason("closed by the peer"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      runOnOwnerLoop(() -> closeWithReason(cause.toString()));
    }
  }
}
