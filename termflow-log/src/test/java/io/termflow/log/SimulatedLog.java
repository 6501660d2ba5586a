package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.log.limits.LogLimits;
import io.termflow.logclient.LogClient;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.CatalogMessage.GetRetention;
import io.termflow.protocol.message.CatalogMessage.Retention;
import io.termflow.protocol.message.CatalogMessage.TableRetention;
import io.termflow.protocol.message.LogMessage.FetchPartitions;
import io.termflow.protocol.message.LogMessage.GetLogProgress;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.MembershipMessage.LogServers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Log servers with small limits in the simulator, a fake coordinator, and a client. */
final class SimulatedLog implements CoordinatorClient {
  static final long TIMEOUT_MILLIS = 120_000;
  static final LogLimits SMALL_LIMITS =
      new LogLimits(8 << 10, 16 << 10, 300 << 10, 4 << 10, 40, 64 << 10, 1 << 20, 2 << 20, 500);

  final SimulatedCluster cluster;
  final List<SimulatedMachine> servers = new ArrayList<>();
  final LogClient client;
  Retention retention = new Retention(0, List.of(), 0, true);
  private final LogLimits limits;
  private @Nullable ConnectionPool probeConnections;

  SimulatedLog(long seed, int serverCount) {
    this(seed, serverCount, SMALL_LIMITS);
  }

  SimulatedLog(long seed, int serverCount, LogLimits limits) {
    this.limits = limits;
    cluster = new SimulatedCluster(seed, 1, serverCount);
    for (int index = 0; index < serverCount; index++) {
      servers.add(cluster.addMachine("log-" + index, Role.LOG, "host-" + index));
      startServer(servers.getLast());
    }
    client = createClient();
  }

  /** Returns a table of (id bigint, label text, amount bigint). */
  static Relation.Table createTable(
      long id, int partitionCount, boolean hasKey, long retentionMillis) {
    return new Relation.Table(
        id,
        "t" + id,
        List.of(
            new Relation.ColumnDefinition("id", DataType.BIGINT, true, null),
            new Relation.ColumnDefinition("label", DataType.TEXT, false, null),
            new Relation.ColumnDefinition("amount", DataType.BIGINT, false, null)),
        hasKey ? List.of(0) : List.of(),
        partitionCount,
        retentionMillis);
  }

  static List<List<Value>> createRows(long firstId, int rowCount) {
    return LongStream.range(firstId, firstId + rowCount)
        .mapToObj(
            id ->
                List.of(
                    Value.of(id),
                    Value.of(id % 11 == 0 ? null : "label" + id % 5),
                    id % 7 == 0 ? Value.NULL : Value.of(id % 100)))
        .toList();
  }

  static InsertRows createInsert(Relation.Table table, List<List<Value>> rows) {
    return new InsertRows(List.of(Batch.fromRows(table.getColumnTypes(), rows)), null, "UTC");
  }

  static ScanSpec createScan(List<Integer> columns, @Nullable Expression filter) {
    return new ScanSpec(columns, filter, List.of(), -1, "UTC");
  }

  static PartitionRead createRead(
      Relation.Table table, int partition, long fromOffset, long toOffset) {
    return new PartitionRead(
        table.id(),
        partition,
        fromOffset,
        toOffset,
        List.of(createScan(IntStream.range(0, table.columns().size()).boxed().toList(), null)));
  }

  static List<List<Value>> listRows(List<Batch> batches) {
    List<List<Value>> rows = new ArrayList<>();
    batches.forEach(
        batch -> IntStream.range(0, batch.rowCount()).forEach(row -> rows.add(batch.getRow(row))));
    return rows;
  }

  /** Adds the weighted rows of {@code batches} to {@code weights}. */
  static Map<List<Value>, Long> sumWeights(Map<List<Value>, Long> weights, List<Batch> batches) {
    for (Batch batch : batches) {
      for (int row = 0; row < batch.rowCount(); row++) {
        weights.merge(
            batch.getRow(row),
            batch.getWeight(row),
            (left, right) -> left + right == 0 ? null : left + right);
      }
    }
    return weights;
  }

  LogClient createClient() {
    String name = "client-" + cluster.getMachines().size();
    return new RemoteLogClient(cluster.addMachine(name, Role.FRONTEND, name).startProcess(), this);
  }

  void startServer(SimulatedMachine machine) {
    SimulatedProcess process = machine.startProcess();
    LogNode.startServer(process, process, cluster.getConsensus(), this, limits);
  }

  /** Returns the server that answers as a leader. */
  SimulatedMachine findLeader() {
    return servers.stream()
        .filter(server -> isAnswered(server, new GetLogProgress()))
        .findFirst()
        .orElseThrow();
  }

  boolean isServingReads(SimulatedMachine server) {
    return isAnswered(server, new FetchPartitions(List.of()));
  }

  <R extends Message> CompletableFuture<R> callServer(SimulatedMachine server, Request<R> request) {
    if (probeConnections == null) {
      probeConnections =
          new ConnectionPool(
              cluster.addMachine("probe", Role.FRONTEND, "probe").startProcess(),
              Connection.Handler.NONE);
    }
    return probeConnections
        .getConnection(server.getConfig().listenAddress())
        .call(request, TIMEOUT_MILLIS);
  }

  private boolean isAnswered(SimulatedMachine server, Request<?> request) {
    return await(callServer(server, request).handle((_, failure) -> failure == null));
  }

  /** Also makes the client replace its dead connection, so that its next write has one attempt. */
  void restartAfterPowerLoss() {
    servers.forEach(SimulatedMachine::losePower);
    servers.forEach(this::startServer);
    client.getOffsets(List.of(createTable(1, 1, false, 0))).whenComplete((_, _) -> {});
    cluster.runFor(1_000);
  }

  <T> T await(CompletableFuture<T> future) {
    return cluster.await(future, TIMEOUT_MILLIS);
  }

  SqlState awaitError(CompletableFuture<?> future) {
    return assertThrows(TermflowException.class, () -> await(future)).getSqlState();
  }

  WriteResult insertRows(Relation.Table table, long firstId, int rowCount) {
    return await(client.write(table, createInsert(table, createRows(firstId, rowCount)), null));
  }

  PartitionRange getRange(Relation.Table table, int partition) {
    return await(client.getOffsets(List.of(table))).get(partition);
  }

  PartitionData fetchOnce(PartitionRead read) {
    return await(client.fetch(List.of(read))).getFirst();
  }

  /** Returns the batches of the only scan of {@code read}, whose {@code toOffset} is given. */
  List<Batch> fetchAll(PartitionRead read) {
    List<Batch> batches = new ArrayList<>();
    long offset = read.fromOffset();
    do {
      PartitionData data =
          fetchOnce(
              new PartitionRead(
                  read.tableId(), read.partition(), offset, read.toOffset(), read.scans()));
      batches.addAll(data.batches().getFirst());
      offset = data.nextOffset();
    } while (offset < read.toOffset());
    return batches;
  }

  List<Batch> fetchPartition(Relation.Table table, int partition) {
    return fetchAll(createRead(table, partition, -1, getRange(table, partition).endOffset()));
  }

  /** Makes {@code table} the only one, with the same consumed offsets in every partition. */
  void setRetention(Relation.Table table, long committedOffset, long activeOffset) {
    retention =
        new Retention(
            table.id(),
            List.of(
                new TableRetention(
                    table,
                    LongStream.generate(() -> committedOffset)
                        .limit(table.partitionCount())
                        .toArray(),
                    LongStream.generate(() -> activeOffset)
                        .limit(table.partitionCount())
                        .toArray())),
            0,
            true);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <R extends Message> CompletableFuture<R> call(Request<R> request, long timeoutMillis) {
    return CompletableFuture.completedFuture(
        (R)
            (request instanceof GetRetention
                ? new Retention(
                    retention.lastRelationId(), retention.tables(), cluster.getWallMicros(), true)
                : new LogServers(servers.getFirst().getConfig().logServers())));
  }
}
