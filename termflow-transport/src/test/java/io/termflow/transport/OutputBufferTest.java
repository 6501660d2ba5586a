package io.termflow.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.protocol.message.CatalogMessage.GetMoveProgress;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class OutputBufferTest {
  @Test
  void interleavedFramesOfAllSizesKeepTheirOrderOnEachConnection(@TempDir Path directory)
      throws Exception {
    Map<Connection, List<Message>> sent = new HashMap<>();
    Map<Connection, List<Message>> received = new HashMap<>();
    try (SystemEnvironment node = SystemEnvironmentTest.openNode(directory, "cluster", "node")) {
      EventLoop loop = node.createEventLoop("main");
      Connection.Handler server =
          new Connection.Handler() {
            @Override
            public void handleMessage(Connection connection, Message message) {
              received.computeIfAbsent(connection, _ -> new ArrayList<>()).add(message);
            }
          };
      Address address = node.listen(List.of(new NodeEnvironment.Acceptor(loop, server)));
      CompletableFuture.supplyAsync(
              () -> {
                List<Connection> connections =
                    Stream.generate(() -> loop.connect(address, Connection.Handler.NONE))
                        .limit(4)
                        .toList();
                return pingAll(connections)
                    .thenCompose(
                        _ -> {
                          sendMessages(connections, sent);
                          return pingAll(connections);
                        });
              },
              loop)
          .thenCompose(pings -> pings)
          .get(60, TimeUnit.SECONDS);
    }
    assertEquals(new HashSet<>(sent.values()), new HashSet<>(received.values()));
  }

  private static void sendMessages(
      List<Connection> connections, Map<Connection, List<Message>> sent) {
    Random random = new Random(1);
    for (int index = 0; index < 3000; index++) {
      Connection connection = connections.get(random.nextInt(connections.size()));
      int length = random.nextInt(index % 100 == 0 ? 400_000 : 2200);
      Message message = new GetMoveProgress(index + "x".repeat(length));
      connection.send(message);
      sent.computeIfAbsent(connection, _ -> new ArrayList<>()).add(message);
    }
  }

  private static CompletableFuture<Void> pingAll(List<Connection> connections) {
    return CompletableFuture.allOf(
        connections.stream()
            .map(connection -> connection.call(new Message.Ping(), 60_000))
            .toArray(CompletableFuture[]::new));
  }
}
