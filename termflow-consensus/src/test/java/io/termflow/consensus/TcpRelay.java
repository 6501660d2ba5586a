package io.termflow.consensus;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Forwards loopback connections to one member, and can withhold their data like a partition. */
final class TcpRelay implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private volatile int targetPort;
  private volatile boolean isBlocked;

  TcpRelay() throws IOException {
    Thread.ofVirtual().start(this::acceptConnections);
  }

  int getPort() {
    return server.getLocalPort();
  }

  /** With port 0, connections are closed at once. */
  void setTargetPort(int port) {
    targetPort = port;
  }

  void setBlocked(boolean newIsBlocked) {
    isBlocked = newIsBlocked;
  }

  private void acceptConnections() {
    try {
      while (!server.isClosed()) {
        connectTarget(server.accept());
      }
    } catch (IOException closed) {
      // The test has ended.
    }
  }

  private void connectTarget(Socket client) throws IOException {
    int port = targetPort;
    try {
      if (port == 0) {
        throw new IOException("the member is stopped");
      }
      Socket target = new Socket(InetAddress.getLoopbackAddress(), port);
      Thread.ofVirtual().start(() -> forwardBytes(client, target));
      Thread.ofVirtual().start(() -> forwardBytes(target, client));
    } catch (IOException refused) {
      client.close();
    }
  }

  private void forwardBytes(Socket source, Socket target) {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int byteCount; (byteCount = source.getInputStream().read(buffer)) >= 0; ) {
        while (isBlocked && !server.isClosed()) {
          Thread.sleep(10);
        }
        target.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException | InterruptedException closed) {
      // Closing both sockets passes the end on.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
