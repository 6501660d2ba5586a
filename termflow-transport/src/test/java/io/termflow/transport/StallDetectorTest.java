package io.termflow.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReadMessage.ReadNextPage;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.FramedConnection;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link #main} in a network namespace of its own, where it can drop every packet. */
final class StallDetectorTest {
  private static final String DROP_PACKETS =
      "nft 'add table ip t; add chain ip t c { type filter hook input priority 0; policy drop; }'";
  private static final String DROP_SYN_ACK_PACKETS =
      "nft 'add table ip t; add chain ip t c { type filter hook input priority 0; };"
          + " add rule ip t c tcp flags == syn | ack drop'";

  @Test
  void partitionClosesBothEndsOfStalledConnectionsExceptSessions(@TempDir Path directory)
      throws Exception {
    assumeTrue(
        runShell("unshare -rn " + DROP_PACKETS) == 0, "the test needs nft and user namespaces");
    Process process =
        new ProcessBuilder(
                "unshare",
                "-rn",
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
  }

  public static void main(String[] arguments) throws Exception {
    assertEquals(0, runShell("ip link set lo up"));
    try (SystemEnvironment node =
        SystemEnvironmentTest.openNode(Path.of(arguments[0]), "cluster", "node")) {
      var server = new DelayingServer();
      EventLoop loop = node.createEventLoop("main");
      Address address = node.listen(List.of(new NodeEnvironment.Acceptor(loop, server)));
      Connection sender = openConnection(loop, address);
      Connection session = openConnection(loop, address);
      Connection receiver = openConnection(loop, address);
      loop.execute(session::disableStallDetection);
      loop.execute(() -> session.send(Message.DONE));
      CompletableFuture<?> delayedCall =
          sendCall(loop, receiver, new ReadNextPage(1, Long.MAX_VALUE));
      // Its response acknowledges the earlier request, so the receiver has nothing to retransmit.
      sendCall(loop, receiver, new Message.Ping()).join();

      assertEquals(0, runShell(DROP_PACKETS));
      loop.execute(() -> server.response.complete(Message.DONE));
      CompletableFuture<?> sessionCall = sendCall(loop, session, new Message.Ping());
      assertFailure(FramedConnection.STALL_REASON, sendCall(loop, sender, new Message.Ping()));
      server.closure.get(60, TimeUnit.SECONDS);

      assertEquals(0, runShell("nft delete table ip t"));
      assertFailure("reset by peer", delayedCall);
      assertEquals(Message.DONE, sessionCall.join());

      checkConnectionWithLostSynAck(loop, address);
    }
  }

  /** Its retransmission timeout is about 3 s, so the third retransmission follows after 21 s. */
  private static void checkConnectionWithLostSynAck(EventLoop loop, Address address)
      throws Exception {
    assertEquals(0, runShell(DROP_SYN_ACK_PACKETS));
    Connection connection =
        CompletableFuture.supplyAsync(() -> loop.connect(address, Connection.Handler.NONE), loop)
            .join();
    CompletableFuture<?> firstCall = sendCall(loop, connection, new Message.Ping());
    Thread.sleep(100);
    assertEquals(0, runShell("nft delete table ip t"));
    firstCall.join();

    assertEquals(0, runShell(DROP_PACKETS));
    assertFailure(
        FramedConnection.STALL_REASON,
        sendCall(loop, connection, new Message.Ping()).orTimeout(12, TimeUnit.SECONDS));
  }

  private static final class DelayingServer implements Connection.Handler {
    final CompletableFuture<Message> response = new CompletableFuture<>();
    final CompletableFuture<Void> closure = new CompletableFuture<>();
    private Connection caller;

    @Override
    public CompletableFuture<? extends Message> handleRequest(
        Connection connection, Request<?> request) {
      caller = connection;
      return response;
    }

    @Override
    public void handleMessage(Connection connection, Message message) {
      connection.disableStallDetection();
    }

    @Override
    public void handleClose(Connection connection) {
      if (connection == caller) {
        closure.complete(null);
      }
    }
  }

  private static Connection openConnection(EventLoop loop, Address address) {
    Connection connection =
        CompletableFuture.supplyAsync(() -> loop.connect(address, Connection.Handler.NONE), loop)
            .join();
    sendCall(loop, connection, new Message.Ping()).join();
    return connection;
  }

  private static CompletableFuture<?> sendCall(
      EventLoop loop, Connection connection, Request<?> request) {
    return CompletableFuture.supplyAsync(() -> connection.call(request, 60_000), loop)
        .thenCompose(call -> call);
  }

  private static void assertFailure(String expected, CompletableFuture<?> call) {
    String message = assertThrows(ExecutionException.class, call::get).getMessage();
    assertTrue(message.contains(expected), message);
  }

  private static int runShell(String command) throws Exception {
    return new ProcessBuilder("sh", "-c", command).start().waitFor();
  }
}
