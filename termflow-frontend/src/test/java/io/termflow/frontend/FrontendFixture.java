package io.termflow.frontend;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.wire.SqlServer;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CatalogChanged;
import io.termflow.protocol.message.CatalogMessage.ChangeCatalog;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.PublishDefinitions;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.LogMessage.InsertEncodedRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.LogPositions;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.MembershipMessage.GetLeader;
import io.termflow.protocol.message.MembershipMessage.LeaderStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.ReadMessage.ReadResultOrWhole;
import io.termflow.protocol.message.ReadMessage.ResultPage;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.RowTimes;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.transport.SystemEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/**
 * A real SQL server on loopback, with an in-memory catalog and log for append-only tables. The only
 * row of each materialized view is the number of the epoch that is read.
 */
final class FrontendFixture implements AutoCloseable {
  private final SystemEnvironment coordinatorEnvironment;
  private final SystemEnvironment frontendEnvironment;
  private final RelationCatalog catalog = new RelationCatalog();
  private final MemoryLog log = new MemoryLog();
  private final Services services;
  private final SqlServer server;
  private final WorkerEndpoint worker;
  private long committedEpoch = 1;

  FrontendFixture(Path directory) throws IOException {
    coordinatorEnvironment = openEnvironment(directory, Role.COORDINATOR, List.of());
    Address coordinator =
        coordinatorEnvironment.listen(
            List.of(
                new NodeEnvironment.Acceptor(
                    coordinatorEnvironment.createEventLoop("main"),
                    new Connection.Handler() {
                      @Override
                      public CompletableFuture<? extends Message> handleRequest(
                          Connection connection, Request<?> request) {
                        return CompletableFuture.completedFuture(answerRequest(request));
                      }
                    })));
    worker = new WorkerEndpoint("worker", 1, "host", coordinator);
    frontendEnvironment = openEnvironment(directory, Role.FRONTEND, List.of(coordinator));
    services = Services.create(new ClusterGateway(frontendEnvironment, (_, _) -> log), 64 << 20);
    server = SqlServer.start(SqlServer.resolveAddress(new Address("127.0.0.1", 0)), services);
  }

  int getPort() {
    return server.getPort();
  }

  long getReservedBytes() {
    return services.memoryPool().getUsedBytes();
  }

  MemoryLog getLog() {
    return log;
  }

  java.sql.Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + getPort() + "/termflow?user=termflow");
  }

  /** Changes the catalog without the frontend's knowledge, as another frontend would. */
  synchronized CatalogChanged changeCatalog(CatalogChange change) {
    if (change instanceof PublishDefinitions publication) {
      catalog.checkPublication(publication);
      catalog.publishDefinitions(publication, Relation.View::predecessor, 0);
    } else if (change instanceof CreateRelation(Relation.Table table, _)) {
      catalog.createRelation(
          new Relation.Table(0, table.name(), table.columns(), table.primaryKey(), 1, -1));
    } else {
      catalog.applyChange(change);
    }
    return new CatalogChanged(catalog.getVersion(), catalog.getLastRelationId());
  }

  /** Commits the next epoch of all views without the frontend's knowledge, and returns it. */
  synchronized long commitEpoch() {
    return ++committedEpoch;
  }

  @Override
  public void close() throws IOException {
    server.close();
    frontendEnvironment.close();
    coordinatorEnvironment.close();
  }

  private synchronized Message answerRequest(Request<?> request) {
    return switch (request) {
      case GetLeader _ -> new LeaderStatus(true, 1, List.of());
      case GetEpochs(List<Long> viewIds) ->
          new Epochs(
              catalog.getVersion(),
              viewIds.stream().map(this::createViewEpoch).toList(),
              List.of(worker));
      case ReadResult read -> createPage(read);
      case ReadResultOrWhole(ReadResult read, _) -> createPage(read);
      case CatalogMessage.GetCatalogUpdate _ ->
          CatalogMessage.CatalogUpdate.createComplete(
              new CatalogMessage.CatalogCursor(1, catalog.getVersion()),
              catalog.getVersion(),
              catalog.listRelations(),
              catalog.getAccess().listEntries(),
              catalog.listChangeLogs());
      case ChangeCatalog change -> changeCatalog(change.change());
      default -> throw TermflowException.createUnsupported(request.toString());
    };
  }

  private ViewEpoch createViewEpoch(long viewId) {
    List<String> owners = List.of(worker.nodeId());
    Checkpoint checkpoint = new Checkpoint(List.of(new Checkpoint.ChunkRange(1, 0, 1, owners)), 1);
    CommittedEpoch epoch =
        new CommittedEpoch(1, committedEpoch, 0, List.of(), List.of(checkpoint), owners);
    return new ViewEpoch(viewId, ViewState.RUNNING, 1, null, null, epoch, false, false);
  }

  private static ResultPage createPage(ReadResult read) {
    return new ResultPage(
        List.of(Batch.fromRows(List.of(DataType.BIGINT), List.of(List.of(Value.of(read.epoch()))))),
        0);
  }

  private static SystemEnvironment openEnvironment(
      Path directory, Role role, List<Address> coordinators) {
    return SystemEnvironment.open(
        new NodeConfig(
            "test",
            role.name(),
            role,
            "host",
            directory.resolve(role.name()),
            new Address("127.0.0.1", 0),
            "127.0.0.1",
            null,
            coordinators,
            List.of(),
            false));
  }

  /** One partition per table; a fetch returns one batch. */
  static final class MemoryLog implements LogClient {
    @Override
    public CompletableFuture<List<RowTimes>> getRowTimes(Relation.Table table, int partition) {
      return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<WriteResult> writePartition(
        Relation.Table table, int partition, Mutation mutation) {
      throw new UnsupportedOperationException("MemoryLog does not choose partitions");
    }

    @Override
    public CompletableFuture<LogPositions> getPositions(List<Relation.Table> tables) {
      return getOffsets(tables).thenApply(ranges -> new LogPositions(ranges, List.of(), 0));
    }

    @Override
    public CompletableFuture<Map<String, Long>> getSequences(Relation.Table table) {
      throw new UnsupportedOperationException();
    }

    final List<String> writeIds = Collections.synchronizedList(new ArrayList<>());

    /** If set, every write fails with it. */
    volatile TermflowException writeFailure;

    /** If set, the next fetch never completes, and counts this down. */
    volatile CountDownLatch fetchBlocked;

    private final Map<Long, TreeMap<Long, Batch>> batchesByEndOffset = new HashMap<>();

    @Override
    public synchronized CompletableFuture<WriteResult> write(
        Relation.Table table, Mutation mutation, WriteId writeId) {
      if (writeFailure != null) {
        return CompletableFuture.failedFuture(writeFailure);
      }
      writeIds.add(writeId == null ? "none" : writeId.producer() + ":" + writeId.sequence());
      long startOffset = getEndOffset(table.id());
      for (Batch batch :
          mutation instanceof InsertEncodedRows encoded
              ? encoded.rows().stream().map(EncodedBatches::decodeBatch).toList()
              : ((InsertRows) mutation).rows()) {
        batchesByEndOffset.get(table.id()).put(getEndOffset(table.id()) + batch.rowCount(), batch);
      }
      return CompletableFuture.completedFuture(
          new WriteResult(0, getEndOffset(table.id()), getEndOffset(table.id()) - startOffset));
    }

    @Override
    public synchronized CompletableFuture<List<PartitionData>> fetch(List<PartitionRead> reads) {
      if (fetchBlocked != null) {
        fetchBlocked.countDown();
        fetchBlocked = null;
        return new CompletableFuture<>();
      }
      PartitionRead read = reads.getFirst();
      Map.Entry<Long, Batch> entry =
          batchesByEndOffset.get(read.tableId()).higherEntry(read.fromOffset());
      Batch rows =
          BatchSource.fromBatches(List.of(entry.getValue()))
              .applyScan(read.scans().getFirst())
              .readBatch();
      return CompletableFuture.completedFuture(
          List.of(
              new PartitionData(
                  read.fromOffset(),
                  entry.getKey(),
                  true,
                  getEndOffset(read.tableId()),
                  List.of(List.of(rows)))));
    }

    @Override
    public synchronized CompletableFuture<List<PartitionRange>> getOffsets(
        List<Relation.Table> tables) {
      return CompletableFuture.completedFuture(
          tables.stream()
              .map(table -> new PartitionRange(table.id(), 0, 0, getEndOffset(table.id())))
              .toList());
    }

    private long getEndOffset(long tableId) {
      TreeMap<Long, Batch> batches =
          batchesByEndOffset.computeIfAbsent(tableId, _ -> new TreeMap<>());
      return batches.isEmpty() ? 0 : batches.lastKey();
    }
  }
}
