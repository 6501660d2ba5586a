package io.termflow.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.core.codec.ByteWriter;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.FramedConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** An {@link EventLoop} on one Netty thread. */
final class NettyEventLoop implements EventLoop {
  static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

  /** Older kernels wait 2 s after the second SYN, which a new attempt avoids. */
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  private static final int MAX_UNSENT_BYTES = 2 * FramedConnection.MAX_FRAME_BYTES;

  /** Each loop keeps several such buffers outside the memory budget. */
  static final long MAX_REUSED_BUFFER_BYTES =
      Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128);

  private static final int MAX_REUSED_BUFFER_COUNT = 4;

  private final SystemEnvironment environment;
  private final EventLoopGroup group;
  private final io.netty.channel.EventLoop nettyLoop;
  private final RandomGenerator random;
  private final Deque<ByteWriter> receiveBuffers = new ArrayDeque<>();
  private final OutputBuffer outputBuffer = new OutputBuffer(this);
  private final Map<NettyEventLoop, SocketRelay> relays = new HashMap<>();
  private final StallDetector stallDetector = new StallDetector(this);
  private ByteWriter sendBuffer = new ByteWriter(1024);

  NettyEventLoop(SystemEnvironment environment, String name) {
    this.environment = environment;
    group =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory(name),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    nettyLoop = group.next();
    random = new SplittableRandom(environment.getSeedSource().nextLong());
  }

  static ServerSocketChannel createServerChannel() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  private static SocketChannel createChannel() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  io.netty.channel.EventLoop getNettyLoop() {
    return nettyLoop;
  }

  @Override
  public void execute(Runnable action) {
    try {
      nettyLoop.execute(new GuardedAction(action));
    } catch (RejectedExecutionException stopped) {
      // The node is stopping, so nothing needs the action's result.
    }
  }

  @Override
  public long getMonotonicMillis() {
    return BootClock.readMillis();
  }

  @Override
  public long getWallMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable action) {
    Future<?> future =
        nettyLoop.schedule(new GuardedAction(action), delayMillis, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public <T> CompletableFuture<T> runBlocking(Callable<T> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    environment.executeBlocking(
        () -> {
          try {
            T result = operation.call();
            execute(() -> future.complete(result));
          } catch (Exception | Error failure) {
            execute(() -> future.completeExceptionally(TermflowException.from(failure)));
          }
        });
    return future;
  }

  @Override
  public Connection connect(Address address, Connection.Handler handler) {
    NettyConnection connection =
        new NettyConnection(this, handler, environment.getClusterIdentity(), address.toString());
    connection.sendHello(isIpAddress(address.host()) ? null : address.host());
    if (NetUtil.isValidIpV4Address(address.host())) {
      openChannel(new InetSocketAddress(address.host(), address.port()), connection);
    } else {
      // Netty's default resolver would block this loop for as long as the name server takes.
      observe(
          runBlocking(
              () -> new InetSocketAddress(InetAddress.getByName(address.host()), address.port())),
          resolved -> openChannel(resolved, connection),
          failure -> connection.closeWithReason(String.valueOf(failure.getMessage())));
    }
    return connection;
  }

  /** A node that advertises an IP address has no name to compare, and accepts any. */
  boolean isOwnHostName(String hostName) {
    String advertisedHost = environment.getConfig().advertiseHost();
    return isIpAddress(advertisedHost) || advertisedHost.equalsIgnoreCase(hostName);
  }

  private static boolean isIpAddress(String host) {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  private void openChannel(InetSocketAddress address, NettyConnection connection) {
    new Bootstrap()
        .group(nettyLoop)
        .channelFactory(
            (io.netty.channel.ChannelFactory<SocketChannel>) NettyEventLoop::createChannel)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                configureChannel(channel, true, connection);
              }
            })
        .connect(address)
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                connection.closeWithReason(String.valueOf(result.cause().getMessage()));
              }
            });
  }

  /** Takes over a channel that a server socket accepted. */
  void acceptChannel(Channel channel, Connection.Handler handler) {
    configureChannel(
        channel,
        false,
        new NettyConnection(
            this,
            handler,
            environment.getClusterIdentity(),
            String.valueOf(channel.remoteAddress())));
    nettyLoop.register(channel);
  }

  private void configureChannel(Channel channel, boolean isClient, NettyConnection connection) {
    environment.secureChannel(channel, isClient);
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    StallDetector.enableKeepalive(channel, isClient);
    channel
        .config()
        .setAllocator(ALLOCATOR)
        .setRecvByteBufAllocator(new ReceiveAllocator())
        .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES));
    connection.attachChannel(channel);
  }

  /** Returns the emptied buffer in which this loop encodes one frame at a time. */
  ByteWriter getSendBuffer() {
    sendBuffer.truncate(0);
    return sendBuffer;
  }

  void releaseSendBuffer() {
    if (sendBuffer.getBuffer().length > MAX_REUSED_BUFFER_BYTES) {
      sendBuffer = new ByteWriter(1024);
    }
  }

  SocketRelay getRelay(NettyEventLoop socketLoop, long delayMillis) {
    return relays.computeIfAbsent(socketLoop, _ -> new SocketRelay(this, socketLoop, delayMillis));
  }

  StallDetector getStallDetector() {
    return stallDetector;
  }

  OutputBuffer getOutputBuffer() {
    return outputBuffer;
  }

  ByteWriter acquireReceiveBuffer() {
    return receiveBuffers.isEmpty() ? new ByteWriter(1024) : receiveBuffers.pop();
  }

  void releaseReceiveBuffer(ByteWriter buffer) {
    if (buffer.getBuffer().length <= MAX_REUSED_BUFFER_BYTES
        && receiveBuffers.size() < MAX_REUSED_BUFFER_COUNT) {
      buffer.truncate(0);
      receiveBuffers.push(buffer);
    }
  }

  Budget getMemoryBudget() {
    return environment.getMemoryBudget();
  }

  void haltNode(Throwable cause) {
    environment.halt(cause);
  }

  Future<?> shutDown() {
    return group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  /** Not a lambda, which C1 code allocates through a native call. */
  private final class GuardedAction implements Runnable {
    private final Runnable action;

    GuardedAction(Runnable action) {
      this.action = action;
    }

    @Override
    public void run() {
      try {
        action.run();
      } catch (RuntimeException | Error unexpected) {
        haltNode(unexpected);
      }
    }
  }
}
