package io.termflow.benchmark.screens;

import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber. It decodes the protocol itself, since a driver needs a thread per subscription,
 * and records the checksum of its rows after each epoch. One thread uses it at a time.
 */
final class Screen {
  private static final int PROTOCOL_VERSION = 3 << 16;
  private static final int MESSAGE_HEADER_BYTES = 5;

  record ReceivedEpoch(long epoch, long checksum, long receiveNanos) {}

  final int index;
  final SocketChannel channel;
  final List<ReceivedEpoch> epochs = new ArrayList<>();
  long rowCount;

  /** Why the subscription has ended, if it has. */
  volatile @Nullable String failure;

  volatile long lastEpoch;

  private final boolean usesEvents;
  private long checksum;

  /** The bytes of an incomplete message or chunk. */
  private byte[] remainder = new byte[0];

  private boolean hasHttpHeader;

  /** The numbers of the current row, and the digits of the current one. */
  private final long[] numbers = new long[5];

  private int numberCount;
  private long number;
  private boolean isInNumber;
  private boolean isNegative;
  private int previousSymbol = '\n';

  /** The first byte of the current line of an event. */
  private int lineType;

  Screen(int index, Address frontend, String query, boolean usesEvents) throws IOException {
    this.index = index;
    this.usesEvents = usesEvents;
    channel = SocketChannel.open(new InetSocketAddress(frontend.host(), frontend.port()));
    channel.write(usesEvents ? encodeHttpRequest(frontend, query) : encodeSqlRequest(query));
    channel.configureBlocking(false);
  }

  private static ByteBuffer encodeHttpRequest(Address frontend, String query) {
    return StandardCharsets.UTF_8.encode(
        "GET /api/subscribe?query="
            + URLEncoder.encode(query, StandardCharsets.UTF_8)
            + " HTTP/1.1\r\nHost: "
            + frontend
            + "\r\n\r\n");
  }

  private static ByteBuffer encodeSqlRequest(String query) {
    byte[] startup = "user\0termflow\0database\0termflow\0\0".getBytes(StandardCharsets.UTF_8);
    byte[] statement =
        ("COPY (SUBSCRIBE (" + query + ")) TO STDOUT\0").getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(8 + startup.length + MESSAGE_HEADER_BYTES + statement.length)
        .putInt(8 + startup.length)
        .putInt(PROTOCOL_VERSION)
        .put(startup)
        .put((byte) 'Q')
        .putInt(Integer.BYTES + statement.length)
        .put(statement)
        .flip();
  }

  /** Reads what has arrived, with {@code buffer} as scratch space. */
  void readInput(ByteBuffer buffer) throws IOException {
    if (channel.read(buffer.clear().put(remainder)) < 0) {
      throw new IOException("the frontend closed the connection");
    }
    buffer.flip();
    for (boolean hasProgress = true; hasProgress; ) {
      hasProgress = usesEvents ? tryReadChunk(buffer) : tryReadMessage(buffer);
    }
    remainder = new byte[buffer.remaining()];
    buffer.get(remainder);
  }

  private boolean tryReadMessage(ByteBuffer input) throws IOException {
    int start = input.position();
    if (input.remaining() < MESSAGE_HEADER_BYTES || input.remaining() <= input.getInt(start + 1)) {
      return false;
    }
    int end = start + 1 + input.getInt(start + 1);
    if (input.get(start) == 'E') {
      throw new IOException(
          new String(
                  input.array(),
                  start + MESSAGE_HEADER_BYTES,
                  end - start - MESSAGE_HEADER_BYTES,
                  StandardCharsets.UTF_8)
              .replace('\0', ' '));
    }
    if (input.get(start) == 'd') {
      for (int position = start + MESSAGE_HEADER_BYTES; position < end; position++) {
        scanNumber(input.get(position));
      }
      if (numbers[1] == 0) {
        finishEpoch(numbers[0]);
      } else {
        addRow(1);
      }
    }
    input.position(end);
    return true;
  }

  /** Reads a line of the HTTP header, or a chunk of the body. */
  private boolean tryReadChunk(ByteBuffer input) throws IOException {
    int start = input.position();
    int lineEnd = start;
    while (lineEnd < input.limit() && input.get(lineEnd) != '\n') {
      lineEnd++;
    }
    if (lineEnd == input.limit()) {
      return false;
    }
    String line = new String(input.array(), start, lineEnd - start, StandardCharsets.UTF_8).strip();
    if (!hasHttpHeader) {
      if (line.startsWith("HTTP/") && !line.contains(" 200 ")) {
        throw new IOException(line);
      }
      hasHttpHeader = line.isEmpty();
      input.position(lineEnd + 1);
      return true;
    }
    int end = lineEnd + 1 + Integer.parseInt(line, 16);
    if (end + 2 > input.limit()) {
      return false;
    }
    for (int position = lineEnd + 1; position < end; position++) {
      byte symbol = input.get(position);
      lineType = previousSymbol == '\n' ? symbol : lineType;
      if (lineType == 'e' || line.equals("0")) {
        throw new IOException(
            new String(input.array(), position, end - position, StandardCharsets.UTF_8));
      }
      scanEvent(symbol);
    }
    input.position(end + 2);
    return true;
  }

  private void scanEvent(byte symbol) {
    scanNumber(symbol);
    if (lineType == 'd' && numberCount == 4) {
      addRow(0);
    } else if (symbol == '\n' && lineType == 'i') {
      finishEpoch(numbers[0]);
    } else if (symbol == '\n') {
      numberCount = 0;
    }
  }

  private void scanNumber(byte symbol) {
    if (symbol >= '0' && symbol <= '9') {
      isNegative = isInNumber ? isNegative : previousSymbol == '-';
      number = 10 * number + (symbol - '0');
      isInNumber = true;
    } else if (isInNumber) {
      numbers[numberCount++] = isNegative ? -number : number;
      number = 0;
      isInNumber = false;
    }
    previousSymbol = symbol;
  }

  private void addRow(int weightIndex) {
    checksum +=
        numbers[weightIndex]
            * Fleet.hashRow(
                numbers[weightIndex + 1], numbers[weightIndex + 2], numbers[weightIndex + 3]);
    rowCount++;
    numberCount = 0;
  }

  private void finishEpoch(long epoch) {
    epochs.add(new ReceivedEpoch(epoch, checksum, System.nanoTime()));
    lastEpoch = epoch;
    numberCount = 0;
  }
}
