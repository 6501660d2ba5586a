package io.termflow.log;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.consensus.RatisConsensus;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.log.limits.LogLimits;
import io.termflow.logclient.LogClient;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.CatalogMessage.Retention;
import io.termflow.protocol.message.CatalogMessage.TableRetention;
import io.termflow.protocol.message.LogMessage.GetLogProgress;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.SystemEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures log servers in their own processes under a load like the freight workload's: open-loop
 * writes of position events, and 580 readers that each scan one partition four times per second.
 *
 * <p>Run it on the test class path. System properties: {@code servers}, {@code port}, {@code rate}
 * (rows per second), {@code statementRows}, {@code views}, {@code seconds}, {@code serverOptions},
 * and {@code signal} (KILL or STOP), which is sent to the leader halfway through.
 */
final class LogLoadBenchmark {
  private static final int SERVER_COUNT = Integer.getInteger("servers", 1);
  private static final int FIRST_PORT = Integer.getInteger("port", 27_410);
  private static final int RATE = Integer.getInteger("rate", 2_000_000);
  private static final int STATEMENT_ROWS = Integer.getInteger("statementRows", 4_000);
  private static final int VIEW_COUNT = Integer.getInteger("views", 145);
  private static final int SECONDS = Integer.getInteger("seconds", 10);
  private static final int WARM_UP_SECONDS = 20;
  private static final int REGION_COUNT = 12;
  private static final List<Address> SERVERS =
      IntStream.range(0, SERVER_COUNT)
          .mapToObj(index -> new Address("127.0.0.1", FIRST_PORT + 2 * index))
          .toList();
  private static final Relation.Table TABLE =
      new Relation.Table(
          1,
          "events",
          IntStream.range(0, 10)
              .mapToObj(
                  column ->
                      new Relation.ColumnDefinition("c" + column, DataType.BIGINT, false, null))
              .toList(),
          List.of(),
          4,
          10_000);

  private final Queue<Long> writeMicros = new java.util.concurrent.ConcurrentLinkedQueue<>();
  private final Queue<Long> fetchMicros = new java.util.concurrent.ConcurrentLinkedQueue<>();
  private final AtomicLong scannedRowCount = new AtomicLong();
  private final AtomicLong returnedRowCount = new AtomicLong();
  private final AtomicLong returnedBatchCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();

  public static void main(String[] arguments) throws Exception {
    if (arguments.length > 0) {
      SystemEnvironment environment =
          openEnvironment(Path.of(arguments[0]), SERVERS.get(Integer.parseInt(arguments[1])));
      LogNode.startServer(
          environment,
          environment.createEventLoop("log"),
          new RatisConsensus(),
          createCoordinator(),
          LogLimits.createDefault(environment.getMemoryBytes()));
      return;
    }
    Path directory = Files.createTempDirectory("termflow-log-load");
    List<Process> servers = new ArrayList<>();
    try (SystemEnvironment environment =
        openEnvironment(directory.resolve("client"), new Address("127.0.0.1", 0))) {
      for (int index = 0; index < SERVER_COUNT; index++) {
        servers.add(startServer(directory, index));
      }
      new LogLoadBenchmark().measureLoad(environment, servers);
    } finally {
      servers.forEach(server -> server.destroyForcibly().onExit().join());
      try (Stream<Path> paths = Files.walk(directory)) {
        paths.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
      }
    }
  }

  private static SystemEnvironment openEnvironment(Path directory, Address address) {
    return SystemEnvironment.open(
        new NodeConfig(
            "load",
            "node-" + address.port(),
            Role.LOG,
            "host",
            directory,
            address,
            address.host(),
            null,
            List.of(),
            SERVERS,
            false));
  }

  private static Process startServer(Path directory, int index) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Dservers=" + SERVER_COUNT,
                "-Dport=" + FIRST_PORT));
    command.addAll(List.of(System.getProperty("serverOptions", "-Xmx4g").split(" ", -1)));
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            LogLoadBenchmark.class.getName(),
            directory.resolve("log-" + index).toString(),
            Integer.toString(index)));
    return new ProcessBuilder(command).inheritIO().start();
  }

  private void measureLoad(SystemEnvironment environment, List<Process> servers) throws Exception {
    Thread.sleep(3_000);
    for (int index = 0; index < 2; index++) {
      EventLoop loop = environment.createEventLoop("writer");
      loop.execute(
          () ->
              writeStatements(
                  loop,
                  new RemoteLogClient(loop, createCoordinator()),
                  createStatements(),
                  System.nanoTime(),
                  0));
    }
    List<EventLoop> loops =
        Stream.generate(() -> environment.createEventLoop("reader")).limit(8).toList();
    for (int view = 0; view < VIEW_COUNT; view++) {
      EventLoop loop = loops.get(view % loops.size());
      List<ScanSpec> scans = List.of(createScan(view));
      loop.schedule(
          view * 250L / VIEW_COUNT,
          () -> {
            LogClient client = new RemoteLogClient(loop, createCoordinator());
            for (int partition = 0; partition < TABLE.partitionCount(); partition++) {
              fetchRows(loop, client, new PartitionRead(TABLE.id(), partition, -1, -1, scans));
            }
          });
    }
    Thread.sleep(WARM_UP_SECONDS * 1000);
    List.of(writeMicros, fetchMicros).forEach(Queue::clear);
    List.of(scannedRowCount, returnedRowCount, returnedBatchCount)
        .forEach(counter -> counter.set(0));
    double startCpuSeconds = getCpuSeconds(servers);
    Thread.sleep(SECONDS * 500L);
    String signal = System.getProperty("signal");
    if (signal != null) {
      new ProcessBuilder(
              "kill", "-" + signal, Long.toString(servers.get(findLeader(loops.getFirst())).pid()))
          .start()
          .waitFor();
    }
    Thread.sleep(SECONDS * 500L);
    System.out.printf(
        "server cores %.2f; rows/s: written %d, scanned %d, returned %d (%d per batch); failures %d%nwrite %s; fetch %s%n",
        signal == null ? (getCpuSeconds(servers) - startCpuSeconds) / SECONDS : Double.NaN,
        (long) writeMicros.size() * STATEMENT_ROWS / SECONDS,
        scannedRowCount.get() / SECONDS,
        returnedRowCount.get() / SECONDS,
        returnedRowCount.get() / Math.max(1, returnedBatchCount.get()),
        failureCount.get(),
        formatLatency(writeMicros),
        formatLatency(fetchMicros));
  }

  private void writeStatements(
      EventLoop loop,
      LogClient client,
      List<Mutation> statements,
      long startNanos,
      long sentCount) {
    double intervalNanos = 2e9 * STATEMENT_ROWS / RATE;
    long count = sentCount;
    for (long nowNanos = System.nanoTime();
        startNanos + (long) (intervalNanos * (double) count) <= nowNanos && count < sentCount + 64;
        count++) {
      long dueNanos = startNanos + (long) (intervalNanos * (double) count);
      loop.observe(
          client.write(TABLE, statements.get((int) (count % statements.size())), null),
          _ -> writeMicros.add((System.nanoTime() - dueNanos) / 1000),
          this::countFailure);
    }
    long nextCount = count;
    loop.schedule(1, () -> writeStatements(loop, client, statements, startNanos, nextCount));
  }

  private void fetchRows(EventLoop loop, LogClient client, PartitionRead read) {
    long startNanos = System.nanoTime();
    loop.observe(
        client.fetch(List.of(read)),
        partitions -> {
          PartitionData data = partitions.getFirst();
          long micros = (System.nanoTime() - startNanos) / 1000;
          fetchMicros.add(micros);
          scannedRowCount.addAndGet(data.nextOffset() - data.startOffset());
          data.batches().getFirst().forEach(batch -> returnedRowCount.addAndGet(batch.rowCount()));
          returnedBatchCount.addAndGet(data.batches().getFirst().size());
          loop.schedule(
              data.nextOffset() < data.endOffset() ? 0 : Math.max(0, 250 - micros / 1000),
              () ->
                  fetchRows(
                      loop,
                      client,
                      new PartitionRead(
                          read.tableId(), read.partition(), data.nextOffset(), -1, read.scans())));
        },
        this::countFailure);
  }

  /** Columns: id, vehicle, carrier, region, latitude, longitude, speed, fuel, temperature, time. */
  private static List<Mutation> createStatements() {
    SplittableRandom random = new SplittableRandom();
    long[] ranges = {
      1 << 15, 200_000, 2_000, REGION_COUNT, 1L << 52, 1L << 62, 140, 100, 10, 1L << 27
    };
    List<Mutation> statements = new ArrayList<>();
    for (int statement = 0; statement < 64; statement++) {
      List<Vector> columns = new ArrayList<>();
      for (int column = 0; column < ranges.length; column++) {
        double range = (double) ranges[column];
        long[] values =
            random
                .doubles(STATEMENT_ROWS)
                .mapToLong(unit -> (long) (Math.pow(unit, 1.5) * range))
                .toArray();
        boolean[] nulls = new boolean[STATEMENT_ROWS];
        IntStream.range(0, STATEMENT_ROWS).forEach(row -> nulls[row] = random.nextInt(5) > 0);
        columns.add(new LongVector(values, column == 8 ? nulls : null));
      }
      statements.add(
          new InsertRows(List.of(new Batch(STATEMENT_ROWS, columns, null)), null, "UTC"));
    }
    return statements;
  }

  /** The first 108 views are nine shapes for each region, and the others have no region filter. */
  private static ScanSpec createScan(int view) {
    int shape = view % 9;
    List<Expression> conjuncts = new ArrayList<>();
    if (view < 9 * REGION_COUNT) {
      conjuncts.add(ScanTest.compare("=", new Expression.Column(3, DataType.BIGINT), view / 9));
    }
    if (shape == 2 || shape == 5) {
      conjuncts.add(
          ScanTest.compare(
              ">",
              new Expression.Column(6, DataType.BIGINT),
              (shape == 2 ? 120 : 5) + view / 108 * (view % 4)));
    }
    List<List<Integer>> columns =
        List.of(
            List.of(0, 1, 4, 5, 6, 9),
            List.of(2, 6, 9),
            List.of(1, 6, 9),
            List.of(1, 8, 9),
            List.of(4, 5, 6, 9),
            List.of(1, 2, 9),
            List.of(1, 6, 9),
            List.of(1, 7, 9),
            List.of(3, 6, 8));
    return SimulatedLog.createScan(
        columns.get(shape), conjuncts.isEmpty() ? null : Expressions.joinConjuncts(conjuncts));
  }

  private static int findLeader(EventLoop loop) {
    CompletableFuture<Integer> leader = new CompletableFuture<>();
    loop.execute(
        () ->
            SERVERS.forEach(
                address ->
                    loop.observe(
                        loop.connect(address, Connection.Handler.NONE)
                            .call(new GetLogProgress(), 5_000),
                        _ -> leader.complete(SERVERS.indexOf(address)),
                        _ -> {})));
    return leader.orTimeout(5, TimeUnit.SECONDS).join();
  }

  private void countFailure(TermflowException failure) {
    if (failureCount.incrementAndGet() == 1) {
      System.out.println("first failure: " + failure.getMessage());
    }
  }

  private static double getCpuSeconds(List<Process> servers) {
    return servers.stream()
        .mapToDouble(
            server ->
                (double) server.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3)
        .sum();
  }

  private static String formatLatency(Queue<Long> micros) {
    double[] sorted = micros.stream().mapToDouble(value -> (double) value / 1e3).sorted().toArray();
    return sorted.length == 0
        ? "none"
        : "p50 %.1f, p99 %.1f, max %.1f ms"
            .formatted(
                sorted[sorted.length / 2],
                sorted[(int) (sorted.length * 0.99)],
                sorted[sorted.length - 1]);
  }

  private static CoordinatorClient createCoordinator() {
    long[] consumedOffsets =
        LongStream.generate(() -> Long.MAX_VALUE).limit(TABLE.partitionCount()).toArray();
    return new FixedCoordinator(
        SERVERS,
        new Retention(
            TABLE.id(),
            List.of(new TableRetention(TABLE, consumedOffsets, consumedOffsets)),
            0,
            true));
  }
}
