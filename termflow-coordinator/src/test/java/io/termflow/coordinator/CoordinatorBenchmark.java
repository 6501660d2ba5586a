package io.termflow.coordinator;

import io.termflow.client.node.LeaderClient;
import io.termflow.consensus.RatisConsensus;
import io.termflow.core.budget.Budget;
import io.termflow.protocol.message.CatalogMessage.ChangeCatalog;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.ClusterIdentity;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.transport.SystemEnvironment;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Measures the leader under scripted workers and readers, with real sockets, disks and Ratis, all
 * in one JVM. Arguments: an empty directory, the first of six free loopback ports, and the numbers
 * of workers, views and reads per second.
 */
final class CoordinatorBenchmark {
  private static final String HOST = "127.0.0.1";
  private static final int COORDINATOR_COUNT = 3;
  private static final int ROUND_SECONDS = 10;
  private static final long TIMEOUT_MILLIS = 60_000;

  private final Path directory;
  private final List<Address> coordinators;
  private final AtomicLong entryCount = new AtomicLong();
  private final AtomicLong entryBytes = new AtomicLong();
  private final AtomicLong taskMessageCount = new AtomicLong();
  private final AtomicLong readCount = new AtomicLong();
  private final Queue<Long> readMillis = new ConcurrentLinkedQueue<>();
  private final SystemEnvironment loadEnvironment;
  private final EventLoop clientLoop;
  private final LeaderClient client;
  private final Map<Long, Long> barrierNanos = new ConcurrentHashMap<>();
  private final LongAccumulator maxBarrierGapNanos = new LongAccumulator(Math::max, 0);
  private volatile Thread leaderThread;
  private volatile Runnable leaderShutdown;

  private CoordinatorBenchmark(Path directory, int firstPort) {
    this.directory = directory;
    coordinators =
        IntStream.range(0, COORDINATOR_COUNT)
            .mapToObj(index -> new Address(HOST, firstPort + 2 * index))
            .toList();
    loadEnvironment =
        SystemEnvironment.open(createConfig("load", Role.FRONTEND, "load", new Address(HOST, 0)));
    clientLoop = loadEnvironment.createEventLoop("client");
    client = new LeaderClient(clientLoop, coordinators);
  }

  public static void main(String[] arguments) throws InterruptedException {
    CoordinatorBenchmark benchmark =
        new CoordinatorBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
    benchmark.startCoordinators();
    benchmark.startWorkers(Integer.parseInt(arguments[2]));
    benchmark.startReads(
        benchmark.createViews(Integer.parseInt(arguments[3])), Integer.parseInt(arguments[4]));
    for (int round = 0; round < 5; round++) {
      benchmark.measureRound();
    }
    benchmark.measureFailover();
    benchmark.measureRound();
    Runtime.getRuntime().halt(0);
  }

  private NodeConfig createConfig(String nodeId, Role role, String hostId, Address address) {
    return new NodeConfig(
        "benchmark",
        nodeId,
        role,
        hostId,
        directory.resolve(nodeId),
        address,
        HOST,
        null,
        coordinators,
        List.of(),
        false);
  }

  private <R extends Message> CompletableFuture<R> startCall(Request<R> request) {
    return CompletableFuture.supplyAsync(() -> client.call(request, TIMEOUT_MILLIS), clientLoop)
        .thenCompose(response -> response);
  }

  private void startCoordinators() {
    for (Address address : coordinators) {
      String nodeId = "coordinator-" + address.port();
      SystemEnvironment node =
          SystemEnvironment.open(createConfig(nodeId, Role.COORDINATOR, nodeId, address));
      RatisConsensus consensus = new RatisConsensus();
      CoordinatorNode.start(
          node,
          (environment, loop, members, state) ->
              new CountingGroup(
                  consensus.joinGroup(environment, loop, members, state),
                  () -> {
                    consensus.close();
                    node.close();
                  }));
    }
  }

  private void startWorkers(int workerCount) throws InterruptedException {
    List<EventLoop> loops =
        IntStream.range(0, 4).mapToObj(_ -> loadEnvironment.createEventLoop("workers")).toList();
    EventLoop heartbeatLoop = loadEnvironment.createEventLoop("heartbeats");
    for (int index = 0; index < workerCount; index++) {
      NodeConfig config =
          createConfig("worker-" + index, Role.WORKER, "host-" + index % 25, new Address(HOST, 0));
      new ScriptedWorker(
          new SharedEnvironment(config, new SimulatedDisk(), loadEnvironment, heartbeatLoop),
          loops.get(index % loops.size()),
          new CountingScript());
    }
    while (startCall(new GetClusterStatus()).join().nodes().size()
        < workerCount + COORDINATOR_COUNT) {
      Thread.sleep(100);
    }
  }

  private List<Long> createViews(int viewCount) {
    long tableId =
        startCall(new ChangeCatalog(-1, TestRelations.createTable("events"))).join().relationId();
    List<Long> viewIds = new ArrayList<>();
    while (viewIds.size() < viewCount) {
      IntStream.range(viewIds.size(), Math.min(viewCount, viewIds.size() + 20))
          .mapToObj(
              index ->
                  startCall(
                      new ChangeCatalog(
                          index, TestRelations.createView("view_" + index, tableId, 0))))
          .toList()
          .forEach(response -> viewIds.add(response.join().relationId()));
    }
    return viewIds;
  }

  private void startReads(List<Long> viewIds, int readsPerSecond) {
    clientLoop.execute(
        () -> {
          long startMillis = clientLoop.getMonotonicMillis();
          clientLoop.scheduleRepeating(
              1,
              () -> {
                while (readCount.get()
                    < (clientLoop.getMonotonicMillis() - startMillis) * readsPerSecond / 1000) {
                  long readIndex = readCount.getAndIncrement();
                  long scheduledMillis = startMillis + readIndex * 1000 / readsPerSecond;
                  client
                      .call(
                          new GetEpochs(List.of(viewIds.get((int) (readIndex % viewIds.size())))),
                          TIMEOUT_MILLIS)
                      .thenRun(
                          () -> readMillis.add(clientLoop.getMonotonicMillis() - scheduledMillis));
                }
              });
        });
  }

  private void measureFailover() throws InterruptedException {
    maxBarrierGapNanos.reset();
    readMillis.clear();
    leaderShutdown.run();
    Thread.sleep(ROUND_SECONDS * 1000L);
    System.out.printf(
        "failover: longest interval between barriers of a view %d ms, slowest read %d ms%n",
        maxBarrierGapNanos.get() / 1_000_000, Collections.max(readMillis));
  }

  private void measureRound() throws InterruptedException {
    long[] before = readCounters();
    readMillis.clear();
    Thread.sleep(ROUND_SECONDS * 1000L);
    long[] latencies = readMillis.stream().mapToLong(Long::longValue).sorted().toArray();
    long[] after = readCounters();
    double[] rates =
        IntStream.range(0, after.length)
            .mapToDouble(index -> (after[index] - before[index]) / (double) ROUND_SECONDS)
            .toArray();
    ClusterStatus status = startCall(new GetClusterStatus()).join();
    System.out.printf(
        "%.0f commits/s, leader loop %.2f cores (%.0f us/commit), socket loops %.2f cores, Ratis of all members %.2f cores, %.0f entries/s, %.0f Raft bytes/commit, %.2f task messages/commit, %d resets, max staleness %d ms, read p50 %d ms, p99 %d ms%n",
        rates[0],
        rates[1] / 1e9,
        rates[1] / 1e3 / rates[0],
        rates[6] / 1e9,
        rates[2] / 1e9,
        rates[3],
        rates[4] / rates[0],
        rates[5] / rates[0],
        status.resets().size(),
        status.views().stream().mapToLong(ViewStatus::stalenessMillis).max().orElseThrow(),
        latencies[latencies.length / 2],
        latencies[latencies.length * 99 / 100]);
  }

  private long[] readCounters() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long commitCount =
        startCall(new GetClusterStatus()).join().views().stream()
            .mapToLong(ViewStatus::committedEpoch)
            .sum();
    return new long[] {
      commitCount,
      threads.getThreadCpuTime(leaderThread.threadId()),
      sumCpuNanos("raft-") + sumCpuNanos("member"),
      entryCount.get(),
      entryBytes.get(),
      taskMessageCount.get(),
      sumCpuNanos("sockets")
    };
  }

  private static long sumCpuNanos(String threadNamePrefix) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(threadNamePrefix))
        .mapToLong(thread -> threads.getThreadCpuTime(thread.threadId()))
        .sum();
  }

  /** Counts messages instead of recording a history. */
  private final class CountingScript extends WorkerScript {
    @Override
    void checkBarrier(Barrier barrier) {
      long nowNanos = System.nanoTime();
      Long previousNanos = barrierNanos.put(barrier.task().viewId(), nowNanos);
      if (previousNanos != null) {
        maxBarrierGapNanos.accumulate(nowNanos - previousNanos);
      }
      taskMessageCount.incrementAndGet();
    }

    @Override
    void recordAcknowledgement(TaskId task, long epoch) {
      taskMessageCount.incrementAndGet();
    }
  }

  private final class CountingGroup implements ConsensusGroup {
    private final ConsensusGroup group;
    private final Runnable shutdown;

    CountingGroup(ConsensusGroup group, Runnable shutdown) {
      this.shutdown = shutdown;
      this.group = group;
    }

    @Override
    public CompletableFuture<?> appendEntry(long term, byte[] entry) {
      leaderThread = Thread.currentThread();
      leaderShutdown = shutdown;
      entryCount.incrementAndGet();
      entryBytes.addAndGet(entry.length);
      return group.appendEntry(term, entry);
    }

    @Override
    public boolean isRecovering() {
      return group.isRecovering();
    }

    @Override
    public CompletableFuture<?> confirmLeadership(long term) {
      return group.confirmLeadership(term);
    }
  }

  /** The environment of a worker that shares its threads with the others. */
  private record SharedEnvironment(
      NodeConfig getConfig, Disk getDisk, NodeEnvironment parent, EventLoop heartbeatLoop)
      implements NodeEnvironment {
    @Override
    public ClusterIdentity getClusterIdentity() {
      return parent.getClusterIdentity();
    }

    @Override
    public long getProcessId() {
      return parent.getProcessId();
    }

    @Override
    public int getProcessorCount() {
      return 1;
    }

    @Override
    public long getHeapBytes() {
      return 0;
    }

    @Override
    public Budget getMemoryBudget() {
      return parent.getMemoryBudget();
    }

    @Override
    public long getMemoryBytes() {
      return parent.getMemoryBytes();
    }

    @Override
    public RandomGenerator getSeedSource() {
      return parent.getSeedSource();
    }

    @Override
    public EventLoop createEventLoop(String name) {
      return heartbeatLoop;
    }

    @Override
    public Address listen(List<Acceptor> acceptors) {
      throw new UnsupportedOperationException("scripted workers do not listen");
    }

    @Override
    public void halt(Throwable cause) {
      parent.halt(cause);
    }
  }
}
