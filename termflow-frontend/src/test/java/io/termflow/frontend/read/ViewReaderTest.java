package io.termflow.frontend.read;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.client.read.EpochClient;
import io.termflow.client.read.ViewReader;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReadMessage.ReadNextPage;
import io.termflow.protocol.message.ReadMessage.ResultPage;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Runs the read client in the simulator, against scripted workers and a scripted coordinator. */
class ViewReaderTest {
  private static final long VIEW_ID = 7;
  private static final int PAGE_COUNT = 4;
  private static final List<String> WORKERS = List.of("owner", "holder", "other");
  private static final Checkpoint CHECKPOINT =
      new Checkpoint(List.of(new Checkpoint.ChunkRange(1, 0, 1, WORKERS.subList(0, 2))), 1);
  private static final CommittedEpoch EPOCH =
      new CommittedEpoch(
          1,
          5,
          0,
          List.of(),
          List.of(CHECKPOINT, new Checkpoint(List.of(), 0)),
          List.of("owner", "other"));

  private final MemoryPool pool = new MemoryPool(1 << 20);
  private final Map<String, WorkerEndpoint> liveWorkers = new LinkedHashMap<>();
  private final Map<String, SqlState> errors = new HashMap<>();
  private final List<String> requestedWorkers = new ArrayList<>();
  private final List<CompletableFuture<ResultPage>> responses = new ArrayList<>();
  private long pageDelayMillis = 3;
  private long catalogVersion;
  private int epochRequestCount;
  private SimulatedCluster cluster;
  private EventLoop loop;
  private EpochClient epochClient;
  private ViewReader reader;

  private void startCluster(long seed) {
    cluster = new SimulatedCluster(seed, 1, 1);
    WORKERS.forEach(this::startWorker);
    loop =
        cluster
            .addMachine("frontend", Role.FRONTEND, "frontend")
            .startProcess()
            .createEventLoop("read");
    epochClient =
        new EpochClient(
            loop,
            new CoordinatorClient() {
              @Override
              @SuppressWarnings("unchecked")
              public <R extends Message> CompletableFuture<R> call(
                  Request<R> request, long timeoutMillis) {
                epochRequestCount++;
                Epochs epochs =
                    new Epochs(
                        catalogVersion,
                        List.of(
                            new ViewEpoch(
                                VIEW_ID, ViewState.RUNNING, 1, null, null, EPOCH, false, false)),
                        List.copyOf(liveWorkers.values()));
                CompletableFuture<R> response = new CompletableFuture<>();
                loop.schedule(2, () -> response.complete((R) epochs));
                return response;
              }
            });
    reader = new ViewReader(loop, epochClient);
    cluster.await(callOnLoop(() -> epochClient.getEpochs(List.of(VIEW_ID))), 1000);
  }

  /** Each worker returns the same rows, one per page, starting at a different row. */
  private void startWorker(String name) {
    NodeEnvironment process = cluster.addMachine(name, Role.WORKER, name).startProcess();
    EventLoop workerLoop = process.createEventLoop("main");
    Address address =
        process.listen(
            List.of(
                new NodeEnvironment.Acceptor(
                    workerLoop,
                    new Connection.Handler() {
                      @Override
                      public CompletableFuture<? extends Message> handleRequest(
                          Connection connection, Request<?> request) {
                        requestedWorkers.add(name);
                        if (errors.containsKey(name)) {
                          throw new TermflowException(errors.get(name), "scripted error");
                        }
                        long page = request instanceof ReadNextPage next ? next.cursorId() : 0;
                        Batch rows =
                            Batch.fromRows(
                                List.of(DataType.BIGINT),
                                List.of(
                                    List.of(
                                        Value.of((page + WORKERS.indexOf(name)) % PAGE_COUNT))));
                        CompletableFuture<ResultPage> response = new CompletableFuture<>();
                        responses.add(response);
                        workerLoop.schedule(
                            pageDelayMillis,
                            () ->
                                response.complete(
                                    new ResultPage(List.of(rows), (page + 1) % PAGE_COUNT)));
                        return response;
                      }
                    })));
    liveWorkers.put(name, new WorkerEndpoint(name, 1, name, address));
  }

  private <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.supplyAsync(operation, loop).thenCompose(Function.identity());
  }

  private CompletableFuture<List<Batch>> startRead(long retryMillis) {
    ScanSpec scan = new ScanSpec(List.of(0), null, List.of(), -1, "UTC");
    return callOnLoop(
        () ->
            reader.readView(
                new ViewReader.ViewRead(VIEW_ID, "v", EPOCH, List.of(0, 1), scan, retryMillis),
                pool.createReservation()));
  }

  private void assertAllRows(CompletableFuture<List<Batch>> read, long timeoutMillis) {
    List<Batch> batches = cluster.await(read, timeoutMillis);
    assertEquals(
        List.of(0L, 1L, 2L, 3L),
        batches.stream().map(batch -> batch.getRow(0).getFirst().getLong()).sorted().toList());
    assertEquals(batches.stream().mapToLong(Batch::estimateBytes).sum(), pool.getUsedBytes());
  }

  @Test
  void readsOnlyFromTheOwnerOfTasksWithState() {
    startCluster(1);
    assertAllRows(startRead(1000), 1000);
    assertEquals(Collections.nCopies(PAGE_COUNT, "owner"), requestedWorkers);
  }

  @Test
  void returnsEachRowOnceWhileTwoWorkersFail() {
    for (int seed = 0; seed < 200; seed++) {
      ViewReaderTest test = new ViewReaderTest();
      test.startCluster(seed);
      Random random = new Random(seed);
      for (String name : WORKERS.subList(0, 2)) {
        SimulatedMachine machine = test.cluster.getMachine(name);
        List<Runnable> faults =
            List.of(
                machine::killProcess,
                machine::losePower,
                () -> machine.setPaused(true),
                () -> test.errors.put(name, SqlState.SERIALIZATION_FAILURE));
        test.cluster.scheduleMicros(
            random.nextInt(25_000), faults.get(random.nextInt(faults.size())));
      }
      test.assertAllRows(test.startRead(0), 1000);
    }
  }

  @Test
  void onlyTheFirstReadWaitsForASilentOwner() {
    startCluster(6);
    assertAllRows(startRead(1000), 1000);
    cluster.getMachine("owner").setPaused(true);
    cluster.await(startRead(1000), 1000);
    cluster.await(startRead(1000), 45);
  }

  @Test
  void recurringShortPausesDoNotMakeHoldersLoadCheckpoints() {
    startCluster(7);
    for (int pause = 0; pause < 6; pause++) {
      requestedWorkers.clear();
      cluster.getMachine("owner").setPaused(true);
      CompletableFuture<List<Batch>> read = startRead(1000);
      cluster.runFor(250);
      cluster.getMachine("owner").setPaused(false);
      cluster.await(read, 1000);
      cluster.runFor(300);
      assertEquals(pause == 0, requestedWorkers.contains("holder"), "pause " + pause);
    }
  }

  @Test
  void busyOwnerKeepsTheRead() {
    startCluster(8);
    pageDelayMillis = 10_000;
    assertAllRows(startRead(1000), 50_000);
    assertEquals(Collections.nCopies(PAGE_COUNT, "owner"), requestedWorkers);
  }

  @Test
  void busyOwnerThatBecomesSilentLosesTheRead() {
    startCluster(9);
    pageDelayMillis = 10_000;
    CompletableFuture<List<Batch>> read = startRead(1000);
    cluster.runFor(2000);
    pageDelayMillis = 3;
    cluster.getMachine("owner").setPaused(true);
    assertAllRows(read, 300);

    cluster.getMachine("owner").setPaused(false);
    cluster.runFor(100);
    assertTrue(responses.getFirst().isCompletedExceptionally(), "the owner's page is canceled");
  }

  @Test
  void retriesUntilAWorkerCanServe() {
    startCluster(2);
    WORKERS.forEach(name -> errors.put(name, SqlState.SERIALIZATION_FAILURE));
    cluster.scheduleMicros(5_000_000, () -> errors.remove("holder"));
    assertAllRows(startRead(30_000), 6000);
  }

  @Test
  void failsAfterTheRetryPeriodAlsoIfADeadWorkerIsSilent() {
    startCluster(3);
    WORKERS.forEach(name -> errors.put(name, SqlState.SERIALIZATION_FAILURE));
    cluster.getMachine("owner").setPaused(true);
    liveWorkers.remove("owner");
    assertEquals(
        SqlState.SERIALIZATION_FAILURE,
        assertThrows(TermflowException.class, () -> cluster.await(startRead(1000), 2000))
            .getSqlState());
  }

  @Test
  void reportsAnErrorOfTheQueryWithoutRetry() {
    startCluster(4);
    errors.put("owner", SqlState.DIVISION_BY_ZERO);
    assertEquals(
        SqlState.DIVISION_BY_ZERO,
        assertThrows(TermflowException.class, () -> cluster.await(startRead(1000), 1000))
            .getSqlState());
    assertEquals(List.of("owner"), requestedWorkers);
  }

  @Test
  void callsOfOtherThreadsShareTheNextRequest() {
    startCluster(10);
    epochRequestCount = 0;
    List<CompletableFuture<Epochs>> calls = new ArrayList<>();
    calls.add(epochClient.submitFromAnyThread(List.of()));
    cluster.runFor(1);
    assertEquals(1, epochRequestCount);
    catalogVersion = 1;
    calls.add(epochClient.submitFromAnyThread(List.of()));
    calls.add(epochClient.submitFromAnyThread(List.of(VIEW_ID)));
    cluster.runFor(100);
    catalogVersion = 2;
    calls.add(epochClient.submitFromAnyThread(List.of()));
    cluster.runFor(100);
    assertEquals(
        List.of(0L, 1L, 1L, 2L),
        calls.stream().map(call -> call.getNow(null).catalogVersion()).toList());
    assertEquals(3, epochRequestCount);
  }

  @Test
  void onlyARecentEpochIsAssumed() {
    startCluster(11);
    assertEquals(EPOCH, epochClient.findRecentEpoch(VIEW_ID).committed());
    cluster.runFor(100);
    assertNull(epochClient.findRecentEpoch(VIEW_ID));
  }

  @Test
  void batchesEpochCallsButNeverJoinsAnEarlierRequest() {
    startCluster(5);
    epochRequestCount = 0;
    List<CompletableFuture<Epochs>> calls = new ArrayList<>();
    loop.execute(
        () -> {
          calls.add(epochClient.getEpochs(List.of()));
          catalogVersion = 1;
          calls.add(epochClient.getEpochs(List.of()));
          calls.add(epochClient.getEpochs(List.of(VIEW_ID)));
        });
    cluster.runFor(100);
    assertEquals(
        List.of(0L, 1L, 1L), calls.stream().map(call -> call.join().catalogVersion()).toList());
    assertEquals(2, epochRequestCount);
  }
}
