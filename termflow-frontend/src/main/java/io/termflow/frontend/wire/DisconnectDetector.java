package io.termflow.frontend.wire;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;

/**
 * Detects a closed client socket while a statement waits. Reading is not sufficient: the end of the
 * stream can be behind more input than the buffer holds, and a client that has closed only its
 * sending direction still expects results. In both cases a probe is sent. A closed socket answers
 * it with a TCP reset, which fails the next probe.
 */
final class DisconnectDetector {
  private final Socket socket;
  private final MessageReader reader;
  private final MessageWriter writer;

  /** The checks that reading could not decide, since input was last received. */
  private long undecidedCheckCount;

  private long lastReceiveCount;

  DisconnectDetector(Socket socket, MessageReader reader, MessageWriter writer) {
    this.socket = socket;
    this.reader = reader;
    this.writer = writer;
  }

  /** Only the connection's thread may call it. Blocks for about a millisecond. */
  boolean isDisconnected() {
    try {
      if (!isInputOpenAndDrained()) {
        sendProbeIfDue();
      }
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  private boolean isInputOpenAndDrained() throws IOException {
    socket.setSoTimeout(1);
    try {
      reader.bufferRemainingInput();
      return false;
    } catch (SocketTimeoutException _) {
      return true;
    } finally {
      socket.setSoTimeout(0);
    }
  }

  /** Sends pairs of probes at doubling intervals, since each restarts a client's socket timeout. */
  private void sendProbeIfDue() throws IOException {
    if (lastReceiveCount != reader.getReceiveCount()) {
      lastReceiveCount = reader.getReceiveCount();
      undecidedCheckCount = 0;
    }
    undecidedCheckCount++;
    if (Long.bitCount(undecidedCheckCount) == 1 || Long.bitCount(undecidedCheckCount - 1) == 1) {
      writer.sendProbe();
    }
  }
}
