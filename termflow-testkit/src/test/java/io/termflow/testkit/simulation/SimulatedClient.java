package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.client.node.LeaderClient;
import io.termflow.client.read.EpochClient;
import io.termflow.client.read.ViewReader;
import io.termflow.core.SqlState;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.logclient.LogClient;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CatalogChanged;
import io.termflow.protocol.message.CatalogMessage.ChangeCatalog;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.LogMessage.ConflictAction;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.simulation.SimulatedProcess;
import io.termflow.testkit.simulation.Workload.Event;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes and reads through the classes that a frontend uses, and records the outcomes. */
final class SimulatedClient {
  private static final long TIMEOUT_MILLIS = 600_000;

  /** Together they exceed a fetch, a channel's credit, a chunk request and a checkpoint file. */
  private static final int LARGE_ROW_COUNT = 240;

  private static final int MAX_PADDING_LENGTH = 100_000;

  private final EventLoop loop;
  private final History history;
  private final CoordinatorClient coordinator;
  private final LogClient log;
  private final ConnectionPool connections;
  private final EpochClient epochs;
  private final ViewReader reader;
  private final MemoryPool memory = new MemoryPool(1L << 30);
  private Relation.Table eventTable = Workload.EVENTS;
  private int pendingCount;
  private int largeStatementCount;
  private boolean isStopping;
  private long writePauseEndMillis = Long.MIN_VALUE / 2;

  SimulatedClient(SimulatedProcess process, History history) {
    this.history = history;
    loop = process;
    coordinator = new LeaderClient(loop, process.getCoordinators());
    log = new RemoteLogClient(loop, coordinator);
    connections = new ConnectionPool(loop, Connection.Handler.NONE);
    epochs = new EpochClient(loop, coordinator);
    reader = new ViewReader(loop, epochs);
  }

  <R extends Message> CompletableFuture<R> callCoordinator(Request<R> request) {
    return coordinator.call(request, TIMEOUT_MILLIS);
  }

  CompletableFuture<CatalogChanged> changeCatalog(CatalogChange change) {
    return callCoordinator(new ChangeCatalog(loop.getRandom().nextLong(), change));
  }

  /** Makes {@code count} of the following statements about 12 MB large. */
  void setLargeStatementCount(int count) {
    largeStatementCount = count;
  }

  <R extends Message> CompletableFuture<R> callWorker(Address address, Request<R> request) {
    return connections.getConnection(address).call(request, TIMEOUT_MILLIS);
  }

  void stop() {
    isStopping = true;
  }

  boolean isIdle() {
    return pendingCount == 0;
  }

  /** Runs an operation in the background, and repeats it after a retryable error. */
  <T> void runOperation(Supplier<CompletableFuture<T>> operation, Consumer<T> onSuccess) {
    pendingCount++;
    loop.observe(
        operation.get(),
        result -> {
          onSuccess.accept(result);
          pendingCount--;
        },
        failure -> {
          if (failure.getSqlState() == SqlState.UNDEFINED_TABLE && history.hasDroppedViews()) {
            pendingCount--;
            return;
          }
          if (!failure.getSqlState().isRetryable()) {
            throw new AssertionError("a client operation failed", failure);
          }
          loop.schedule(
              50,
              () -> {
                runOperation(operation, onSuccess);
                pendingCount--;
              });
        });
  }

  /** Creates a view in the background. */
  void createView(Workload.Shape shape, int parallelism, Consumer<History.View> onCreated) {
    Relation.View view =
        new Relation.View(
            0,
            "view_" + loop.getRandom().nextLong(Long.MAX_VALUE),
            shape.view().columns(),
            shape.view().query(),
            shape.view().plan());
    runOperation(
        () -> changeCatalog(new CreateRelation(view, parallelism)),
        created -> onCreated.accept(new History.View(created.relationId(), view, shape)));
  }

  /** Drops a view and its dependents in the background. */
  void dropView(History.View view) {
    history.addDrop(view.id());
    runOperation(() -> changeCatalog(new DropRelations(List.of(view.id()), true)), _ -> {});
  }

  CompletableFuture<List<PartitionRange>> getEventOffsets() {
    return log.getOffsets(List.of(eventTable));
  }

  void setPartitionCount(int partitionCount) {
    eventTable = eventTable.withWritablePartitionCount(partitionCount);
  }

  /** A null {@code producer} writes without ids. */
  void writeEvents(String producer, long sequence, int keyCount, boolean mayPoison) {
    RandomGenerator random = loop.getRandom();
    boolean isLarge = largeStatementCount > 0 && random.nextInt(20) == 0;
    largeStatementCount -= isLarge ? 1 : 0;
    List<Event> events =
        Stream.generate(
                () ->
                    new Event(
                        random.nextInt(1 + random.nextInt(keyCount)),
                        mayPoison && random.nextInt(200) == 0
                            ? Workload.POISON_VALUE
                            : random.nextInt(100),
                        loop.getWallMicros() - random.nextLong(4_000_000),
                        random.nextInt(isLarge ? MAX_PADDING_LENGTH : 8)))
            .limit(isLarge ? LARGE_ROW_COUNT : 1 + random.nextInt(8))
            .toList();
    Batch rows =
        Batch.fromRows(
            Workload.EVENTS.getColumnTypes(),
            events.stream()
                .map(
                    event ->
                        List.of(
                            Value.of(event.key()),
                            Value.of(event.value()),
                            Value.of(event.timeMicros()),
                            Value.of(createPadding(event.paddingLength()))))
                .toList());
    runOperation(
        () ->
            log.write(
                eventTable,
                new InsertRows(List.of(rows), null, "UTC"),
                producer == null ? null : new WriteId(producer, sequence)),
        result -> {
          history.addWrite(new History.Write(Workload.EVENTS.id(), result, events, 0, null));
          scheduleWrite(400, () -> writeEvents(producer, sequence + 1, keyCount, mayPoison));
        });
  }

  void writeLabels(long sequence, int keyCount) {
    long key = loop.getRandom().nextInt(Math.min(keyCount, 12));
    Long label = loop.getRandom().nextInt(4) == 0 ? null : (Long) loop.getRandom().nextLong(4);
    writeLabel(
        new WriteId("labels", sequence),
        key,
        label,
        () -> scheduleWrite(600, () -> writeLabels(sequence + 1, keyCount)));
  }

  /** A null {@code label} deletes the key. */
  void writeLabel(WriteId writeId, long key, Long label, Runnable onAcknowledged) {
    Expression.Column keyColumn = new Expression.Column(0, DataType.BIGINT);
    Mutation mutation =
        label == null
            ? new DeleteRows(
                new Expression.Call(
                    Expressions.EQUAL,
                    List.of(keyColumn, new Expression.Literal(Value.of(key), DataType.BIGINT)),
                    DataType.BOOLEAN),
                "UTC")
            : new InsertRows(
                List.of(
                    Batch.fromRows(
                        Workload.LABELS.getColumnTypes(),
                        List.of(List.of(Value.of(key), Value.of((long) label))))),
                new ConflictAction(
                    List.of(keyColumn, new Expression.Column(3, DataType.BIGINT)), null),
                "UTC");
    runOperation(
        () -> log.write(Workload.LABELS, mutation, writeId),
        result -> {
          history.addWrite(new History.Write(Workload.LABELS.id(), result, List.of(), key, label));
          onAcknowledged.run();
        });
  }

  /** Reads random views; some reads keep their epoch pinned for seconds first. */
  void readViews(List<History.View> views) {
    readView(
        views.get(loop.getRandom().nextInt(views.size())),
        loop.getRandom().nextInt(12) == 0 ? loop.getRandom().nextLong(8000) : 0);
    scheduleNext(400, () -> readViews(views));
  }

  void readView(History.View view, long pinMillis) {
    long earlierEpoch = history.getLatestEpoch(view.id());
    runOperation(
        () -> getEpochs(view),
        response -> {
          if (history.isDropped(view.id())) {
            return;
          }
          CommittedEpoch epoch = EpochClient.findView(response, view.id()).committed();
          if (epoch == null) {
            assertEquals(0, earlierEpoch, "P3: a view lost its committed epoch");
            return;
          }
          history.addEpoch(view.id(), earlierEpoch, epoch);
          pendingCount++;

          ViewReader.ViewRead read =
              new ViewReader.ViewRead(
                  view.id(),
                  view.definition().name(),
                  epoch,
                  IntStream.range(0, epoch.owners().size()).boxed().toList(),
                  view.createScan(),
                  60_000);
          loop.schedule(
              pinMillis,
              () ->
                  loop.observe(
                      reader.readView(read, memory.createReservation()),
                      batches -> {
                        history.addRead(view, epoch, batches);
                        pendingCount--;
                      },
                      failure -> {
                        if (!history.isDropped(view.id())
                            && !(history.isLost(view.id(), epoch.epoch())
                                && failure.getSqlState().isRetryable())) {
                          throw new AssertionError("P3: a read failed", failure);
                        }
                        pendingCount--;
                      }));
        });
  }

  private CompletableFuture<Epochs> getEpochs(History.View view) {
    return epochs.getEpochs(List.of(view.id()));
  }

  void subscribe(History.View view) {
    new SimulatedSubscriber(loop, this, reader, history, view).requestStep();
  }

  /** The repeating writers start no statement for {@code durationMillis}. */
  void pauseWrites(long durationMillis) {
    writePauseEndMillis = loop.getMonotonicMillis() + durationMillis;
  }

  private void scheduleWrite(long maxDelayMillis, Runnable write) {
    scheduleNext(
        maxDelayMillis,
        () -> {
          if (loop.getMonotonicMillis() < writePauseEndMillis) {
            scheduleWrite(maxDelayMillis, write);
          } else {
            write.run();
          }
        });
  }

  void scheduleNext(long maxDelayMillis, Runnable action) {
    loop.schedule(
        loop.getRandom().nextLong(maxDelayMillis),
        () -> {
          if (!isStopping) {
            action.run();
          }
        });
  }

  /** Returns random ASCII text, so that a checkpoint is about as large as its state. */
  private static String createPadding(int length) {
    SplittableRandom characters = new SplittableRandom(length);
    byte[] text = new byte[length];
    for (int index = 0; index < length; index++) {
      text[index] = (byte) characters.nextInt(1, 128);
    }
    return new String(text, StandardCharsets.US_ASCII);
  }
}
