package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Hashing;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.log.limits.LogLimits;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.logclient.host.HostCache;
import io.termflow.logclient.host.HostCacheClient;
import io.termflow.logclient.host.HostCachePolicy;
import io.termflow.protocol.message.LogMessage.FetchCached;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.ReportFetchRate;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.MembershipMessage.HostWorkers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers that share a host's cache get the same rows as from the log, also when it fails. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
final class HostCacheTest {
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 1, false, -1);

  private final SimulatedLog log;

  private final RandomGenerator random = new SplittableRandom(1);
  private final SimulatedMachine cacheMachine;
  private final List<Reader> readers = new ArrayList<>();
  private final Set<Long> statementEnds = new HashSet<>(List.of(0L));
  private final List<Throwable> failures = new ArrayList<>();
  private Relation.Table table = TABLE;
  private long nextId;
  private int hitCount;
  private int fetchCount;
  private long maxFetchMicros;

  /** With the small limits, followers miss blocks, and a cache that reads from one lags. */
  HostCacheTest(boolean hasSmallLimits) {
    log =
        new SimulatedLog(
            1, 3, hasSmallLimits ? SimulatedLog.SMALL_LIMITS : LogLimits.createDefault(1 << 30));
    cacheMachine = log.cluster.addMachine("cache", Role.WORKER, "host");
    // Otherwise the first fetches would measure the log's first election.
    log.getRange(TABLE, 0);
  }

  @Test
  void sparseHostFetchesDirectly() {
    startCache(1 << 20);
    readers.add(new Reader(SimulatedLog.createScan(List.of(0), null)));
    runLoad(300, this::appendRows);
    assertEquals(0, hitCount);
    checkReaders();
  }

  @Test
  void denseHostUsesTheCacheAndDoesNotDependOnIt() {
    startCache(1 << 20);
    addReaders();
    runLoad(300, this::appendRows);
    assertMostFetchesHit();
    readers.add(new Reader(SimulatedLog.createScan(List.of(1, 0), null)));
    cacheMachine.setPaused(true);
    runLoad(150, this::appendRows);
    cacheMachine.setPaused(false);
    runLoad(150, this::appendRows);
    cacheMachine.losePower();
    runLoad(50, this::appendRows);
    startCache(1 << 20);
    runLoad(400, this::appendRows);
    assertMostFetchesHit();
    assertTrue(maxFetchMicros < 250_000, "a fetch took " + maxFetchMicros + " microseconds");
    checkReaders();
  }

  @Test
  void readersOfAKeyedTableStayExactThroughCompactionAndEviction() {
    table = SimulatedLog.createTable(1, 1, true, -1);
    startCache(200 << 10);
    addReaders();
    statementEnds.add(log.insertRows(table, 0, 30_000).endOffset());
    Expression id = new Expression.Column(0, DataType.BIGINT);
    runLoad(
        400,
        () ->
            log.await(
                log.client.write(
                    table,
                    new UpdateRows(
                        createLessThan(0, 1 + random.nextInt(1_500)),
                        List.of(
                            id,
                            new Expression.Column(1, DataType.TEXT),
                            new Expression.Literal(
                                Value.of(random.nextLong(100)), DataType.BIGINT)),
                        "UTC"),
                    null)));
    checkReaders();
    assertTrue(hitCount > 100, "only " + hitCount + " hits");
    assertTrue(log.getRange(table, 0).startOffset() > 0);
  }

  private void assertMostFetchesHit() {
    hitCount = 0;
    fetchCount = 0;
    runLoad(50, this::appendRows);
    assertTrue(hitCount > 0.9 * fetchCount, hitCount + " of " + fetchCount + " fetches hit");
  }

  private static Expression createLessThan(int column, long limit) {
    return new Expression.Call(
        "<",
        List.of(
            new Expression.Column(column, DataType.BIGINT),
            new Expression.Literal(Value.of(limit), DataType.BIGINT)),
        DataType.BOOLEAN);
  }

  private void addReaders() {
    for (int index = 0; index < 3; index++) {
      readers.add(new Reader(SimulatedLog.createScan(List.of(2, 0), null)));
      readers.add(new Reader(SimulatedLog.createScan(List.of(0), createLessThan(2, 90))));
    }
  }

  private WriteResult appendRows() {
    int rowCount = 1 + random.nextInt(random.nextInt(20) == 0 ? 20_000 : 1_500);
    nextId += rowCount;
    return log.insertRows(table, nextId - rowCount, rowCount);
  }

  private void runLoad(int writeCount, Supplier<WriteResult> write) {
    for (int index = 0; index < writeCount; index++) {
      statementEnds.add(write.get().endOffset());
      log.cluster.runFor(20);
    }
  }

  private void checkReaders() {
    log.cluster.runFor(2_000);
    assertEquals(List.of(), failures);
    long endOffset = log.getRange(table, 0).endOffset();
    for (Reader reader : readers) {
      assertEquals(endOffset, reader.offset);
      assertEquals(
          computeChecksum(
              log.fetchAll(new PartitionRead(table.id(), 0, -1, endOffset, List.of(reader.scan)))),
          reader.checksum);
      assertTrue(statementEnds.containsAll(reader.reportedEnds));
    }
  }

  private static long computeChecksum(List<Batch> batches) {
    long checksum = 0;
    for (Batch batch : batches) {
      for (int row = 0; row < batch.rowCount(); row++) {
        checksum += batch.getWeight(row) * Hashing.combineHash(1, batch.getRow(row).hashCode());
      }
    }
    return checksum;
  }

  private void startCache(long capacityBytes) {
    SimulatedProcess process = cacheMachine.startProcess();
    var cache =
        new HostCache(
            process,
            () -> new RemoteLogClient(process, log),
            process.getMemoryBudget().createReservation("host_cache"),
            capacityBytes);
    var policy = new HostCachePolicy(process);
    process.listen(
        List.of(
            new NodeEnvironment.Acceptor(
                process,
                new Connection.Handler() {
                  @Override
                  public CompletableFuture<? extends Message> handleRequest(
                      Connection connection, Request<?> request) {
                    return request instanceof FetchCached fetch
                        ? cache
                            .fetchPartitions(fetch.reads())
                            .thenApply(
                                cached -> {
                                  hitCount += cached.partitions() == null ? 0 : 1;
                                  return cached;
                                })
                            .whenComplete(
                                (_, failure) -> {
                                  if (failure != null) {
                                    failures.add(failure);
                                  }
                                })
                        : CompletableFuture.completedFuture(
                            policy.recordRates((ReportFetchRate) request));
                  }
                })));
  }

  private final class Reader {
    private final ScanSpec scan;
    private final RemoteLogClient client;
    private final Set<Long> reportedEnds = new HashSet<>();
    private long offset;
    private long checksum;

    Reader(ScanSpec scan) {
      this.scan = scan;
      SimulatedProcess process =
          log.cluster.addMachine("reader-" + readers.size(), Role.WORKER, "host").startProcess();
      client = new RemoteLogClient(process, log);
      client.setFetchInterceptor(
          new HostCacheClient(
              process,
              process.getConfig().listenAddress(),
              () ->
                  CompletableFuture.completedFuture(
                      new HostWorkers(List.of(cacheMachine.getConfig().listenAddress())))));
      fetchNext();
    }

    private void fetchNext() {
      long startMicros = log.cluster.getTimeMicros();
      long toOffset =
          random.nextInt(4) == 0
              ? statementEnds.stream().filter(end -> end > offset).min(Long::compare).orElse(-1L)
              : -1;
      var _ =
          client
              .fetch(List.of(new PartitionRead(table.id(), 0, offset, toOffset, List.of(scan))))
              .thenAccept(
                  partitions -> {
                    PartitionData data = partitions.getFirst();
                    assertEquals(offset, data.startOffset());
                    assertTrue(toOffset < 0 || data.nextOffset() <= toOffset);
                    offset = data.nextOffset();
                    checksum += computeChecksum(data.batches().getFirst());
                    reportedEnds.add(data.endOffset());
                    reportedEnds.add(data.isStatementEnd() ? offset : 0);
                    fetchCount++;
                    maxFetchMicros =
                        Math.max(maxFetchMicros, log.cluster.getTimeMicros() - startMicros);
                    log.cluster.scheduleMicros(
                        offset < data.endOffset() ? 0 : random.nextInt(100_000), this::fetchNext);
                  })
              .exceptionally(
                  failure -> {
                    failures.add(failure);
                    return null;
                  });
    }
  }
}
