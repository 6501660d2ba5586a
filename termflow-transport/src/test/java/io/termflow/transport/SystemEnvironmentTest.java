package io.termflow.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReadMessage.CloseCursor;
import io.termflow.protocol.message.ReadMessage.ReadNextPage;
import io.termflow.protocol.message.ReadMessage.ResultPage;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemEnvironmentTest {
  private static final Connection.Handler ECHO =
      new Connection.Handler() {
        @Override
        public CompletableFuture<? extends Message> handleRequest(
            Connection connection, Request<?> request) {
          long rowCount = ((ReadNextPage) request).cursorId();
          if (rowCount < 0) {
            throw new TermflowException(SqlState.INVALID_CURSOR_NAME, "cursor " + rowCount);
          }
          long[] values = new Random(rowCount).longs(rowCount).toArray();
          return CompletableFuture.completedFuture(
              new ResultPage(
                  List.of(new Batch(values.length, List.of(new LongVector(values, null)), null)),
                  0));
        }
      };

  @TempDir Path directory;

  @Test
  void newAndExistingDataDirectoriesAreOwnerOnly() throws IOException {
    Files.setPosixFilePermissions(
        Files.createDirectory(directory.resolve("existing")),
        PosixFilePermissions.fromString("rwxrwxr-x"));
    for (String nodeId : List.of("new", "existing")) {
      openNode("cluster", nodeId).close();
      assertEquals(
          "rwx------",
          PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(nodeId))));
    }
  }

  private SystemEnvironment openNode(String clusterId, String nodeId) {
    return openNode(directory, clusterId, nodeId);
  }

  static SystemEnvironment openNode(Path directory, String clusterId, String nodeId) {
    return SystemEnvironment.open(
        new NodeConfig(
            clusterId,
            nodeId,
            Role.WORKER,
            "host",
            directory.resolve(nodeId),
            new Address("127.0.0.1", 0),
            "127.0.0.1",
            null,
            List.of(),
            List.of(),
            false));
  }

  private static Address listen(SystemEnvironment node) {
    return node.listen(List.of(new NodeEnvironment.Acceptor(node.createEventLoop("server"), ECHO)));
  }

  private static ResultPage requestRows(SystemEnvironment node, Address address, long rowCount) {
    EventLoop loop = node.createEventLoop("client");
    return CompletableFuture.supplyAsync(
            () ->
                loop.connect(address, Connection.Handler.NONE)
                    .call(new ReadNextPage(rowCount, Long.MAX_VALUE), 60_000),
            loop)
        .thenCompose(call -> call)
        .join();
  }

  private static TermflowException getFailure(Runnable action) {
    return TermflowException.from(assertThrows(RuntimeException.class, action::run));
  }

  @Test
  void carriesLargeResponsesAndErrors() {
    try (SystemEnvironment node = openNode("a", "node")) {
      Address address = listen(node);
      for (int rowCount : new int[] {0, 1, 3_000_000}) {
        LongVector column =
            (LongVector) requestRows(node, address, rowCount).batches().getFirst().getColumn(0);
        assertArrayEquals(new Random(rowCount).longs(rowCount).toArray(), column.values());
      }
      assertEquals(
          SqlState.INVALID_CURSOR_NAME,
          getFailure(() -> requestRows(node, address, -1)).getSqlState());
    }
  }

  @Test
  void movedSocketKeepsTheOrderTheLoopAndTheClose() throws Exception {
    try (SystemEnvironment node = openNode("a", "node")) {
      EventLoop socketLoop = node.createEventLoop("sockets");
      Set<Thread> handlerThreads = ConcurrentHashMap.newKeySet();
      // Echoes each message, moves at message 1000, and closes at a negative one.
      Address address =
          node.listen(
              List.of(
                  new NodeEnvironment.Acceptor(
                      node.createEventLoop("server"),
                      new Connection.Handler() {
                        @Override
                        public void handleMessage(Connection connection, Message message) {
                          handlerThreads.add(Thread.currentThread());
                          connection.send(message);
                          long value = ((CloseCursor) message).cursorId();
                          if (value == 1000) {
                            connection.moveSocket(socketLoop, 2);
                          } else if (value < 0) {
                            connection.close();
                          }
                        }
                      })));
      EventLoop loop = node.createEventLoop("client");
      for (int messageCount : new int[] {1001, 1002, 200_000}) {
        List<Long> expected =
            LongStream.rangeClosed(0, messageCount)
                .map(value -> value < messageCount ? value : -1)
                .boxed()
                .toList();
        List<Long> received = new ArrayList<>();
        CompletableFuture<List<Long>> closed = new CompletableFuture<>();
        loop.execute(
            () -> {
              Connection connection =
                  loop.connect(
                      address,
                      new Connection.Handler() {
                        @Override
                        public void handleMessage(Connection source, Message message) {
                          received.add(((CloseCursor) message).cursorId());
                          if (received.size() == messageCount && messageCount > 1001) {
                            source.send(new CloseCursor(-1));
                          }
                        }

                        @Override
                        public void handleClose(Connection source) {
                          closed.complete(received);
                        }
                      });
              expected
                  .subList(0, messageCount > 1001 ? messageCount : messageCount + 1)
                  .forEach(value -> connection.send(new CloseCursor(value)));
            });
        assertEquals(expected, closed.get(60, TimeUnit.SECONDS));
      }
      assertEquals(1, handlerThreads.size());
    }
  }

  @Test
  void connectsToAHostName() {
    try (SystemEnvironment node = openNode("a", "node")) {
      Address address = new Address("localhost", listen(node).port());
      assertEquals(1, requestRows(node, address, 1).batches().getFirst().rowCount());
    }
  }

  @Test
  void refusesAnotherCluster() {
    try (SystemEnvironment server = openNode("a", "server");
        SystemEnvironment client = openNode("b", "client")) {
      Address address = listen(server);
      assertTrue(
          getFailure(() -> requestRows(client, address, 1))
              .getMessage()
              .contains("another cluster"));
    }
  }

  @Test
  void refusesALockedDirectory() {
    try (SystemEnvironment _ = openNode("a", "node")) {
      assertTrue(getFailure(() -> openNode("a", "node")).getMessage().contains("is locked"));
    }
  }
}
