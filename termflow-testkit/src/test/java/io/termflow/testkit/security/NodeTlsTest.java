package io.termflow.testkit.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.cli.cluster.Ports;
import io.termflow.cli.credentials.CredentialsGenerator;
import io.termflow.protocol.message.Message.Ping;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.transport.Credentials;
import io.termflow.transport.NodeTls;
import io.termflow.transport.SystemEnvironment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each side checks the other, with the sockets that the Raft port uses. */
final class NodeTlsTest {
  @TempDir Path directory;

  @Test
  void bothSidesMustTrustEachOther() throws Exception {
    Path first = directory.resolve("first");
    Path second = directory.resolve("second");
    CredentialsGenerator.createCredentials(first, List.of());
    CredentialsGenerator.createCredentials(second, List.of());
    assertTrue(canTransfer(first, first));
    assertFalse(canTransfer(first, second));

    addTrust(first, second);
    assertFalse(canTransfer(first, second));
    assertFalse(canTransfer(second, first));

    // The state during a rotation of the node key.
    addTrust(second, first);
    assertTrue(canTransfer(first, second));
    assertTrue(canTransfer(second, first));
  }

  private static void addTrust(Path credentials, Path trustedCredentials) throws IOException {
    Files.write(
        credentials.resolve(Credentials.NODE_TRUST),
        Files.readAllBytes(trustedCredentials.resolve(Credentials.NODE_CERTIFICATE)),
        StandardOpenOption.APPEND);
  }

  /** Returns whether a byte from the client reaches the server. */
  /** Raft's sockets and the event loops' connections use different TLS implementations. */
  private static boolean canTransfer(Path clientCredentials, Path serverCredentials)
      throws Exception {
    boolean canUseSockets = canUseSockets(clientCredentials, serverCredentials);
    assertEquals(canUseSockets, canUseConnection(clientCredentials, serverCredentials));
    return canUseSockets;
  }

  private static boolean canUseConnection(Path clientCredentials, Path serverCredentials)
      throws Exception {
    try (var client = SystemEnvironment.open(createConfig(clientCredentials));
        var server = SystemEnvironment.open(createConfig(serverCredentials))) {
      Address address =
          server.listen(
              List.of(
                  new NodeEnvironment.Acceptor(
                      server.createEventLoop("server"), Connection.Handler.NONE)));
      EventLoop loop = client.createEventLoop("client");
      return CompletableFuture.supplyAsync(
              () -> loop.connect(address, Connection.Handler.NONE).call(new Ping(), 60_000), loop)
          .thenCompose(response -> response)
          .handle((_, failure) -> failure == null)
          .get();
    }
  }

  private static boolean canUseSockets(Path clientCredentials, Path serverCredentials)
      throws Exception {
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        var server = listener.accept()) {
      FutureTask<Boolean> reception =
          new FutureTask<>(
              () -> {
                try {
                  return loadTls(serverCredentials)
                          .secureSocket(server, false)
                          .getInputStream()
                          .read()
                      == 7;
                } catch (IOException refused) {
                  return false;
                }
              });
      Thread.startVirtualThread(reception);
      try {
        loadTls(clientCredentials).secureSocket(client, true).getOutputStream().write(7);
      } catch (IOException refused) {
        client.close();
      }
      return reception.get();
    }
  }

  private static NodeTls loadTls(Path credentials) throws IOException {
    return NodeTls.load(createConfig(credentials));
  }

  private static NodeConfig createConfig(Path credentials) throws IOException {
    return new NodeConfig(
        "cluster",
        "node",
        Role.LOG,
        "host",
        Files.createTempDirectory(credentials.getParent(), "node"),
        new Address(Ports.LOOPBACK, 0),
        Ports.LOOPBACK,
        null,
        List.of(),
        List.of(),
        false,
        null,
        new NodeConfig.Security(credentials, true),
        false);
  }
}
