package io.termflow.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.socket.ServerSocketChannel;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ProcessState;
import io.termflow.protocol.runtime.ClusterIdentity;
import io.termflow.protocol.runtime.CoordinatorList;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real threads, sockets and directory of one node. It holds a lock on the directory. */
public final class SystemEnvironment implements NodeEnvironment, AutoCloseable {
  /** The system property with which the launcher passes the node's disk setting. */
  public static final String DISK_BYTES_PROPERTY = "termflow.disk.bytes";

  private static final Logger LOGGER = LoggerFactory.getLogger(SystemEnvironment.class);

  private static final int MAX_ACCEPT_COUNT = 1024;

  private final CoordinatorList coordinators;
  private final ClusterIdentity clusterIdentity;
  private final NodeConfig config;
  private final Disk disk;
  private final Budget memoryBudget;
  private final @Nullable NodeTls tls;
  private final FileChannel lockFile;
  private final List<NettyEventLoop> loops = new CopyOnWriteArrayList<>();
  private final ExecutorService blockingExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("disk-", 0).daemon().factory());
  private final ExecutorService evaluationExecutor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("evaluation-", 0).daemon().factory());
  private final RandomGenerator seedSource = new SecureRandom();
  private volatile boolean isClosed;

  private SystemEnvironment(NodeConfig config, FileChannel lockFile, @Nullable NodeTls tls) {
    this.config = config;
    coordinators = new CoordinatorList(config.coordinators());
    this.tls = tls;
    this.disk =
        new FileSystemDisk(
            config.dataDirectory().toAbsolutePath(),
            Long.getLong(DISK_BYTES_PROPERTY, Long.MAX_VALUE));
    this.lockFile = lockFile;
    clusterIdentity = ClusterIdentity.load(config, disk);
    memoryBudget = NodeEnvironment.createMemoryBudget(config, getMemoryBytes());
  }

  /** Creates the data directory if it is missing, restricts it to its owner, and locks it. */
  public static SystemEnvironment open(NodeConfig config) {
    Credentials.checkListenAddress(config, config.listenAddress());
    NodeTls tls = config.security() == null ? null : NodeTls.load(config);
    try {
      FileSystemDisk.createDirectory(config.dataDirectory());
      DirectoryPermissions.restrictToOwner(config.dataDirectory(), config.role());
      FileChannel lockFile =
          FileChannel.open(
              config.dataDirectory().resolve("lock"),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE);
      if (!tryLock(lockFile)) {
        lockFile.close();
        throw new TermflowException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "data directory "
                + config.dataDirectory()
                + " is locked by another node; stop that node or choose another directory");
      }
      return new SystemEnvironment(config, lockFile, tls);
    } catch (IOException failure) {
      throw new TermflowException(
          SqlState.IO_ERROR,
          "cannot use data directory "
              + config.dataDirectory()
              + " ("
              + failure
              + "); check its permissions",
          failure);
    }
  }

  private static boolean tryLock(FileChannel lockFile) throws IOException {
    try {
      return lockFile.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  @Override
  public ClusterIdentity getClusterIdentity() {
    return clusterIdentity;
  }

  @Override
  public CoordinatorList getCoordinators() {
    return coordinators;
  }

  @Override
  public NodeConfig getConfig() {
    return config;
  }

  @Override
  public Disk getDisk() {
    return disk;
  }

  @Override
  public long getProcessId() {
    return ProcessHandle.current().pid();
  }

  @Override
  public int getProcessorCount() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public ProcessState inspectProcess(String nodeId, long pid) {
    return ProcessInspector.inspectProcess(nodeId, pid);
  }

  @Override
  public long getHeapBytes() {
    return Runtime.getRuntime().totalMemory();
  }

  @Override
  public long getLiveHeapBytes() {
    return LiveHeap.measureBytes();
  }

  @Override
  public Budget getMemoryBudget() {
    return memoryBudget;
  }

  @Override
  public long getMemoryBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public RandomGenerator getSeedSource() {
    return seedSource;
  }

  @Override
  public EventLoop createEventLoop(String name) {
    NettyEventLoop loop = new NettyEventLoop(this, name);
    loops.add(loop);
    return loop;
  }

  @Override
  public Address listen(List<Acceptor> acceptors) {
    ServerSocketChannel server = NettyEventLoop.createServerChannel();
    server.config().setReuseAddress(true);
    // By default a busy loop accepts 16 connections per iteration, and a new leader gets thousands
    // at once.
    server
        .config()
        .setRecvByteBufAllocator(
            new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(MAX_ACCEPT_COUNT));
    server.pipeline().addLast(new AcceptHandler(acceptors));
    ((NettyEventLoop) acceptors.getFirst().loop())
        .getNettyLoop()
        .register(server)
        .syncUninterruptibly();
    Address address = config.listenAddress();
    ChannelFuture binding =
        server.bind(new InetSocketAddress(address.host(), address.port())).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot listen on "
              + address
              + " ("
              + binding.cause().getMessage()
              + "); stop the process that uses the port or choose another one");
    }
    return new Address(config.advertiseHost(), server.localAddress().getPort());
  }

  @Override
  public void halt(Throwable cause) {
    if (isClosed) {
      return;
    }
    TermflowException failure = TermflowException.from(cause);
    if (failure.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("unexpected failure", cause);
    }
    LOGGER.error("node {} stops: {}", config.nodeId(), failure.getMessage());
    Runtime.getRuntime().halt(1);
  }

  /** Adds mutual TLS to {@code channel} if the node has credentials. */
  void secureChannel(Channel channel, boolean isClient) {
    if (tls != null) {
      tls.secureChannel(channel, isClient);
    }
  }

  @Override
  public Executor getEvaluationExecutor() {
    return evaluationExecutor;
  }

  void executeBlocking(Runnable operation) {
    try {
      blockingExecutor.execute(operation);
    } catch (RejectedExecutionException stopped) {
      // The node is stopping, so nothing needs the operation's result.
    }
  }

  /** Stops the loops, which closes their connections, and releases the directory. */
  @Override
  public void close() {
    isClosed = true;
    try {
      for (Future<?> shutdown : loops.stream().<Future<?>>map(NettyEventLoop::shutDown).toList()) {
        shutdown.get();
      }
      evaluationExecutor.shutdown();
      blockingExecutor.close();
      lockFile.close();
    } catch (IOException | InterruptedException | ExecutionException failure) {
      throw TermflowException.from(failure);
    }
  }
}
