package io.termflow.frontend;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends reordered and corrupted messages to the test's own server. */
@Timeout(60)
class ProtocolFuzzTest {
  private static final byte[] STARTUP = createMessage("", "\0\3\0\0user\0termflow\0\0");
  private static final List<byte[]> MESSAGES =
      List.of(
          createMessage("Q", "SELECT a + 1 FROM t ORDER BY 1 LIMIT 3\0"),
          createMessage("Q", "BEGIN; INSERT INTO t VALUES (1, 'x')\0"),
          createMessage("Q", "COMMIT\0"),
          createMessage("Q", "COPY t FROM STDIN (FORMAT csv)\0"),
          createMessage("P", "\0SELECT * FROM t WHERE a = $1\0\0\1\0\0\0\27"),
          createMessage("P", "\0INSERT INTO t VALUES ($1)\0\0\0"),
          createMessage("B", "\0\0\0\1\0\1\0\1\0\0\0\4\0\0\0\1\0\1\0\1"),
          createMessage("D", "S\0"),
          createMessage("D", "P\0"),
          createMessage("E", "\0\0\0\0\1"),
          createMessage("C", "P\0"),
          createMessage("S", ""),
          createMessage("H", ""),
          createMessage("d", "1,\"x\"\n"),
          createMessage("c", ""),
          createMessage("f", "reason\0"));

  private static byte[] createMessage(String type, String body) {
    return ByteBuffer.allocate(type.length() + Integer.BYTES + body.length())
        .put(type.getBytes(StandardCharsets.ISO_8859_1))
        .putInt(Integer.BYTES + body.length())
        .put(body.getBytes(StandardCharsets.ISO_8859_1))
        .array();
  }

  @Test
  void malformedAndStalledClientsAffectNoOtherClient(@TempDir Path directory) throws Exception {
    try (FrontendFixture frontend = new FrontendFixture(directory);
        Connection connection = frontend.connect();
        Statement statement = connection.createStatement();
        Socket stalled = new Socket(InetAddress.getLoopbackAddress(), frontend.getPort())) {
      statement.execute("CREATE TABLE t (a integer, b text)");
      stalled.getOutputStream().write(STARTUP);
      stalled.getOutputStream().write(MESSAGES.get(3));
      stalled.getOutputStream().write(MESSAGES.get(13), 0, 7);
      int rowCount = 0;
      for (int seed = 0; seed < 2000; seed++) {
        rowCount += exchangeMessages(frontend.getPort(), seed);
      }
      assertTrue(rowCount > 0, "no generated conversation returned a row");
      assertEquals(0, frontend.getReservedBytes());
      try (ResultSet rows = statement.executeQuery("SELECT 1")) {
        assertTrue(rows.next());
      }
    }
  }

  /** Checks that every response is a whole frame and no internal error; returns the row count. */
  private static int exchangeMessages(int port, int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    ByteArrayOutputStream request = new ByteArrayOutputStream();
    for (int index = 0; index < 30; index++) {
      byte[] message =
          (index == 0 ? STARTUP : MESSAGES.get(random.nextInt(MESSAGES.size()))).clone();
      if (random.nextInt(8) == 0) {
        message[random.nextInt(message.length)] =
            (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 3));
      }
      request.write(message);
    }
    int rowCount = 0;
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(request.toByteArray());
      socket.shutdownOutput();
      DataInputStream input = new DataInputStream(socket.getInputStream());
      for (int type = input.read(); type >= 0; type = input.read()) {
        byte[] body = new byte[input.readInt() - Integer.BYTES];
        input.readFully(body);
        String text = new String(body, StandardCharsets.UTF_8);
        assertFalse(type == 'E' && text.contains("\0CXX000\0"), "seed " + seed + ": " + text);
        rowCount += type == 'D' ? 1 : 0;
      }
    } catch (SocketException reset) {
      // Closing a socket with unread input resets the connection, which can discard responses.
      return 0;
    }
    return rowCount;
  }
}
