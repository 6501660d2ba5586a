package io.termflow.frontend.cluster;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.client.node.LeaderClient;
import io.termflow.client.read.ChangeReader;
import io.termflow.client.read.EpochClient;
import io.termflow.client.read.PartMemory;
import io.termflow.client.read.ViewReader;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.budget.Budget;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.RecordCodec;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CatalogChanged;
import io.termflow.protocol.message.CatalogMessage.ChangeCatalog;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.LogMessage.IndexRead;
import io.termflow.protocol.message.LogMessage.IndexResults;
import io.termflow.protocol.message.LogMessage.LogPositions;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReadMessage.GetRefusals;
import io.termflow.protocol.message.ReadMessage.RefusalCount;
import io.termflow.protocol.message.ReadMessage.Refusals;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.EpochStep;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RowTimes;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.CoordinatorList;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.nio.BufferOverflowException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as seen from the threads of SQL connections. Each method passes a call to an event
 * loop and blocks until it completes. One loop confirms the epochs of all reads, and several others
 * fetch their rows. Log traffic has its own loops, so that encoding a large write does not delay
 * the reads of views.
 */
public final class ClusterGateway {
  private static final long COORDINATOR_TIMEOUT_MILLIS = 30_000;
  private static final long STATUS_TIMEOUT_MILLIS = 1000;
  private static final long CHUNK_TIMEOUT_MILLIS = 20_000;
  private static final int MAX_LOG_LOOP_COUNT = 2;

  /** A lookup spends about this many times longer on its connection's thread than on a loop. */
  private static final int PROCESSORS_PER_LOOKUP_LOOP = 5;

  private static final int MAX_LOOKUP_LOOP_COUNT = 8;

  private record LookupLoop(EventLoop loop, ViewReader reader) {}

  private record LogLoop(EventLoop loop, LogClient client) {}

  private final NodeEnvironment environment;
  private final EventLoop readLoop;
  private final CoordinatorClient coordinator;
  private final EpochClient epochClient;
  private final ViewReader viewReader;
  private final EventLoop statusLoop;
  private final ConnectionPool statusConnections;
  private final ConnectionPool chunkConnections;
  private final List<LookupLoop> lookupLoops = new ArrayList<>();
  private final List<LogLoop> logLoops = new ArrayList<>();
  private final AtomicInteger logCallCount = new AtomicInteger();

  public ClusterGateway(
      NodeEnvironment environment, BiFunction<EventLoop, CoordinatorClient, LogClient> logClients) {
    this.environment = environment;
    CoordinatorList coordinators = environment.getCoordinators();
    readLoop = environment.createEventLoop("read");
    coordinator = new LeaderClient(readLoop, coordinators);
    epochClient = new EpochClient(readLoop, coordinator);
    viewReader = new ViewReader(readLoop, epochClient);
    int lookupLoopCount =
        Math.min(
            MAX_LOOKUP_LOOP_COUNT, environment.getProcessorCount() / PROCESSORS_PER_LOOKUP_LOOP);
    for (int index = 0; index < lookupLoopCount; index++) {
      EventLoop loop = environment.createEventLoop("lookup-" + index);
      EpochClient epochs = new EpochClient(loop, new LeaderClient(loop, coordinators), epochClient);
      lookupLoops.add(new LookupLoop(loop, new ViewReader(loop, epochs)));
    }
    if (lookupLoops.isEmpty()) {
      lookupLoops.add(new LookupLoop(readLoop, viewReader));
    }
    // The TLS handshakes of a first call to 400 nodes take over a second.
    statusLoop = environment.createEventLoop("status");
    statusConnections = new ConnectionPool(statusLoop, Connection.Handler.NONE);
    for (int index = 0;
        index < Math.min(MAX_LOG_LOOP_COUNT, environment.getProcessorCount());
        index++) {
      EventLoop loop = environment.createEventLoop("log-" + index);
      logLoops.add(new LogLoop(loop, logClients.apply(loop, new LeaderClient(loop, coordinators))));
    }
    chunkConnections = new ConnectionPool(logLoops.getLast().loop(), Connection.Handler.NONE);
  }

  public long getWallMicros() {
    return readLoop.getWallMicros();
  }

  public long getMonotonicMillis() {
    return readLoop.getMonotonicMillis();
  }

  public Budget getMemoryBudget() {
    return environment.getMemoryBudget();
  }

  public NodeConfig getConfig() {
    return environment.getConfig();
  }

  public boolean isFaultInjectionEnabled() {
    return environment.getConfig().isFaultInjectionEnabled();
  }

  public <R extends Message> R callCoordinator(Request<R> request, Cancellation cancellation) {
    return call(
        readLoop, () -> coordinator.call(request, COORDINATOR_TIMEOUT_MILLIS), cancellation);
  }

  /** Does not block. The result completes on an event loop. */
  public <R extends Message> CompletableFuture<R> startCoordinatorCall(Request<R> request) {
    return startCall(readLoop, () -> coordinator.call(request, COORDINATOR_TIMEOUT_MILLIS));
  }

  /** Like {@link #callCoordinator}, but neither waits for the outcome nor reports it. */
  public <R extends Message> void notifyCoordinator(Request<R> request) {
    var _ = startCoordinatorCall(request);
  }

  /** Applies a change that was not bound to any relation's name or columns. */
  public CatalogChanged changeCatalog(CatalogChange change) {
    return changeCatalog(change, List.of());
  }

  /**
   * Fails with {@link SqlState#STALE_CATALOG} if one of {@code boundRelations} no longer has that
   * name or those columns. Cannot be canceled, because the change could still take effect.
   */
  public CatalogChanged changeCatalog(
      CatalogChange change, List<? extends Relation> boundRelations) {
    checkEncodedSize(change);
    return callCoordinator(
        new ChangeCatalog(
            environment.getSeedSource().nextLong(),
            change,
            boundRelations.stream().map(InputBinding::fromRelation).distinct().toList()),
        new Cancellation());
  }

  /** The coordinator refuses such a change too, but only after it has decoded all of it. */
  private static void checkEncodedSize(CatalogChange change) {
    try {
      RecordCodec.write(
          new ByteWriter(256, ConsensusGroup.MAX_ENTRY_BYTES), CatalogChange.class, change);
    } catch (BufferOverflowException overflow) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the definition and its plan exceed the limit of "
              + ConsensusGroup.MAX_ENTRY_BYTES
              + " bytes; use fewer columns, joins or aggregates",
          overflow);
    }
  }

  public Epochs getEpochs(List<Long> viewIds, Cancellation cancellation) {
    return call(readLoop, () -> epochClient.getEpochs(viewIds), cancellation);
  }

  public List<Batch> readView(
      ViewReader.ViewRead read, MemoryPool.Reservation memory, Cancellation cancellation) {
    return readRows(readLoop, () -> viewReader.readView(read, memory), cancellation);
  }

  /** See {@link ViewReader#readTasks}. */
  public List<ViewReader.TaskRows> readTasks(
      ViewReader.ViewRead read,
      int maxWholeValueCount,
      MemoryPool.Reservation memory,
      Cancellation cancellation) {
    // The lookups of one task use one loop, so they share the system calls of one connection.
    int hash = Long.hashCode(read.viewId()) + read.taskIndexes().getFirst();
    LookupLoop lookups =
        lookupLoops.get(
            read.taskIndexes().size() == 1
                ? Math.floorMod(hash, lookupLoops.size())
                : ThreadLocalRandom.current().nextInt(lookupLoops.size()));
    return readRows(
        lookups.loop(),
        () -> lookups.reader().readTasks(read, maxWholeValueCount, memory),
        cancellation);
  }

  /** Does not block. See {@link ViewReader#requestIndex}. */
  public CompletableFuture<Boolean> requestIndex(long viewId, List<SortKey> keys) {
    return startCall(readLoop, () -> viewReader.requestIndex(viewId, keys));
  }

  /** Returns the loop on which a {@link ChangeReader} runs. */
  public Executor getReadLoop() {
    return readLoop;
  }

  /** Lets the readers of changes use {@code workers}, which are alive. */
  public void addWorkers(List<WorkerEndpoint> workers) {
    readLoop.execute(() -> viewReader.addWorkers(workers));
  }

  /** {@code workers} are the live owners and holders of the step's epochs. */
  public ChangeReader createChangeReader(
      EpochStep step, List<WorkerEndpoint> workers, ScanSpec scan, PartMemory memory) {
    return createChangeReader(step, workers, scan, _ -> true, memory);
  }

  /** The reader omits the tasks whose index does not satisfy {@code isSelected}. */
  public ChangeReader createChangeReader(
      EpochStep step,
      List<WorkerEndpoint> workers,
      ScanSpec scan,
      IntPredicate isSelected,
      PartMemory memory) {
    addWorkers(workers);
    return new ChangeReader(viewReader, step, scan, isSelected, memory);
  }

  public List<Batch> readChanges(ChangeReader reader, Cancellation cancellation) {
    return readRows(readLoop, reader::readNextPart, cancellation);
  }

  private static <T> T readRows(
      EventLoop loop, Supplier<CompletableFuture<T>> read, Cancellation cancellation) {
    AtomicReference<@Nullable CompletableFuture<?>> startedRead = new AtomicReference<>();
    try {
      return call(
          loop,
          () -> {
            CompletableFuture<T> rows = read.get();
            startedRead.set(rows);
            return rows;
          },
          cancellation);
    } catch (TermflowException failure) {
      loop.execute(
          () -> {
            CompletableFuture<?> rows = startedRead.get();
            if (rows != null) {
              rows.completeExceptionally(failure);
            }
          });
      throw failure;
    }
  }

  /** Returns the counts of each worker, in order; none for a worker that does not answer. */
  public List<List<RefusalCount>> getRefusals(List<Address> workers, Cancellation cancellation) {
    return callNodes(workers, _ -> new GetRefusals(), cancellation).stream()
        .map(response -> response.map(Refusals::counts).orElse(List.of()))
        .toList();
  }

  /**
   * Sends each node the request for its index. A node that does not answer in time has no response.
   */
  public <R extends Message> List<Optional<R>> callNodes(
      List<Address> nodes, IntFunction<Request<R>> requests, Cancellation cancellation) {
    return call(
        statusLoop,
        () -> {
          List<CompletableFuture<Optional<R>>> calls =
              IntStream.range(0, nodes.size())
                  .mapToObj(
                      index ->
                          statusConnections
                              .getConnection(nodes.get(index))
                              .call(requests.apply(index), STATUS_TIMEOUT_MILLIS)
                              .thenApply(Optional::of)
                              .exceptionally(_ -> Optional.empty()))
                  .toList();
          return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
              .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
        },
        cancellation);
  }

  /** Cannot be canceled, because the write could still take effect. */
  public WriteResult write(Relation.Table table, Mutation mutation, @Nullable WriteId writeId) {
    return callLog(log -> log.write(table, mutation, writeId), new Cancellation());
  }

  /** See {@link LogClient#writePartition}. Cannot be canceled. */
  public WriteResult writePartition(Relation.Table table, int partition, Mutation mutation) {
    return callLog(log -> log.writePartition(table, partition, mutation), new Cancellation());
  }

  /** Sends a request with checkpoint chunks in it or in its response, and does not block. */
  public <R extends Message> CompletableFuture<R> startChunkCall(
      WorkerEndpoint worker, Request<R> request) {
    return startCall(
        logLoops.getLast().loop(),
        () -> chunkConnections.getConnection(worker).call(request, CHUNK_TIMEOUT_MILLIS));
  }

  /** Does not block. The result completes on an event loop. */
  public CompletableFuture<WriteResult> startWrite(
      Relation.Table table, Mutation mutation, @Nullable WriteId writeId) {
    return startLogCall(log -> log.write(table, mutation, writeId));
  }

  /** See {@link LogClient#isWriteFenced}. */
  public boolean isWriteFenced(Relation.Table table, int partition) {
    return callLog(log -> log.isWriteFenced(table, partition), new Cancellation());
  }

  public int getLogGroupCount(Relation.Table table) {
    return callLog(log -> log.getGroupCount(table), new Cancellation());
  }

  public List<RowTimes> getRowTimes(
      Relation.Table table, int partition, Cancellation cancellation) {
    return callLog(log -> log.getRowTimes(table, partition), cancellation);
  }

  public Map<String, Long> getSequences(Relation.Table table) {
    return callLog(log -> log.getSequences(table), new Cancellation());
  }

  public LogPositions getPositions(List<Relation.Table> tables, Cancellation cancellation) {
    return callLog(log -> log.getPositions(tables), cancellation);
  }

  public LogPositions takeSnapshot(List<Relation.Table> tables, Cancellation cancellation) {
    return callLog(log -> log.takeSnapshot(tables), cancellation);
  }

  /** {@code ranges} are of tables with a primary key. */
  public RowRetainer retainRows(List<PartitionRange> ranges) {
    LogLoop log = logLoops.getFirst();
    return new RowRetainer(log.loop(), log.client(), ranges);
  }

  public PartitionData fetch(PartitionRead read, Cancellation cancellation) {
    return fetch(read, _ -> {}, cancellation);
  }

  /** {@code admission} runs on the loop as soon as the response arrives, and throws to drop it. */
  public PartitionData fetch(
      PartitionRead read, Consumer<PartitionData> admission, Cancellation cancellation) {
    return callLog(
        log ->
            log.fetch(List.of(read))
                .thenApply(
                    partitions -> {
                      admission.accept(partitions.getFirst());
                      return partitions.getFirst();
                    }),
        cancellation);
  }

  /** The table of a source ends at its latest {@link SourceCommit}, whatever the log has. */
  public List<PartitionRange> getOffsets(List<Relation.Table> tables, Cancellation cancellation) {
    List<Relation.Table> written = tables.stream().filter(table -> table.source() == null).toList();
    List<PartitionRange> ranges =
        written.isEmpty() ? List.of() : callLog(log -> log.getOffsets(written), cancellation);
    return written.size() == tables.size()
        ? ranges
        : Stream.concat(ranges.stream(), getSources(cancellation).listRanges(tables).stream())
            .toList();
  }

  public SourceMessage.SourceStatuses getSources(Cancellation cancellation) {
    return callCoordinator(new SourceMessage.GetSources(), cancellation);
  }

  public IndexResults readIndex(Relation.Table table, IndexRead read, Cancellation cancellation) {
    return callLog(log -> log.readIndex(table, read), cancellation);
  }

  private <T> T callLog(
      Function<LogClient, CompletableFuture<T>> operation, Cancellation cancellation) {
    return cancellation.await(startLogCall(operation));
  }

  private <T> CompletableFuture<T> startLogCall(
      Function<LogClient, CompletableFuture<T>> operation) {
    LogLoop log = logLoops.get(Math.floorMod(logCallCount.getAndIncrement(), logLoops.size()));
    return startCall(log.loop(), () -> operation.apply(log.client()));
  }

  /** An exception of {@code operation} fails the statement, and not the node. */
  private static <T> T call(
      EventLoop loop, Supplier<CompletableFuture<T>> operation, Cancellation cancellation) {
    return cancellation.await(startCall(loop, operation));
  }

  private static <T> CompletableFuture<T> startCall(
      EventLoop loop, Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          try {
            loop.observe(operation.get(), result::complete, result::completeExceptionally);
          } catch (RuntimeException failure) {
            result.completeExceptionally(failure);
          }
        });
    return result;
  }
}
