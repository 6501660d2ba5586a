package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.consensus.RatisConsensus;
import io.termflow.core.batch.Value;
import io.termflow.logclient.LogClient;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.CatalogMessage.Retention;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.SystemEnvironment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A server on real threads, sockets and files, which the simulator's single thread cannot stand in
 * for.
 */
class LogSocketTest {
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 1, false, -1);
  private static final int CLIENT_COUNT = 4;
  private static final int WRITES_PER_CLIENT = 2_000;

  @TempDir Path directory;

  @Test
  @Timeout(120)
  void ordersConcurrentWritesAndKeepsThemAcrossARestart() throws Exception {
    int rowCount = CLIENT_COUNT * WRITES_PER_CLIENT;
    Map<Long, List<Value>> rowsByEndOffset = new ConcurrentHashMap<>();
    try (SystemEnvironment environment = openEnvironment()) {
      CoordinatorClient coordinator = startServer(environment);
      List<CompletableFuture<?>> writes = new ArrayList<>();
      for (int index = 0; index < CLIENT_COUNT; index++) {
        EventLoop loop = environment.createEventLoop("client");
        LogClient client = new RemoteLogClient(loop, coordinator);
        for (List<Value> row :
            SimulatedLog.createRows((long) index * WRITES_PER_CLIENT, WRITES_PER_CLIENT)) {
          writes.add(
              callOnLoop(
                      loop,
                      () ->
                          client.write(TABLE, SimulatedLog.createInsert(TABLE, List.of(row)), null))
                  .thenAccept(result -> rowsByEndOffset.put(result.endOffset(), row)));
        }
      }
      CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)).get();
    }
    assertEquals(rowCount, rowsByEndOffset.size());
    try (SystemEnvironment environment = openEnvironment()) {
      EventLoop loop = environment.createEventLoop("client");
      LogClient client = new RemoteLogClient(loop, startServer(environment));
      List<List<Value>> rows = new ArrayList<>();
      while (rows.size() < rowCount) {
        PartitionData data =
            callOnLoop(
                    loop,
                    () -> client.fetch(List.of(SimulatedLog.createRead(TABLE, 0, rows.size(), -1))))
                .get()
                .getFirst();
        assertEquals(rowCount, data.endOffset());
        rows.addAll(SimulatedLog.listRows(data.batches().getFirst()));
      }
      assertTrue(List.copyOf(new TreeMap<>(rowsByEndOffset).values()).equals(rows));
    }
  }

  private SystemEnvironment openEnvironment() {
    return SystemEnvironment.open(
        new NodeConfig(
            "test",
            "log-0",
            Role.LOG,
            "host",
            directory,
            new Address("127.0.0.1", 0),
            "127.0.0.1",
            null,
            List.of(),
            List.of(),
            false));
  }

  private static CoordinatorClient startServer(SystemEnvironment environment) {
    Retention retention = new Retention(0, List.of(), 0, true);
    Address address =
        LogNode.startServer(
            environment,
            environment.createEventLoop("log"),
            new RatisConsensus(),
            new FixedCoordinator(List.of(), retention),
            SimulatedLog.SMALL_LIMITS);
    return new FixedCoordinator(List.of(address), retention);
  }

  private static <T> CompletableFuture<T> callOnLoop(
      EventLoop loop, Supplier<CompletableFuture<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> loop.observe(call.get(), result::complete, result::completeExceptionally));
    return result;
  }
}
