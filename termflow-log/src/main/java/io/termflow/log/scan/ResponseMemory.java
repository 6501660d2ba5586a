package io.termflow.log.scan;

import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.protocol.runtime.Connection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the fetch responses that wait in the sockets of one loop. When many readers catch up
 * through a slow network, it shrinks their responses to one block per partition, and then postpones
 * the fetches of the connections that have unsent responses.
 */
public final class ResponseMemory {
  private static final long MAX_RESPONSE_BYTES = 4 << 20;
  private static final long MIN_RESPONSE_BYTES = 64 << 10;

  /** A server has up to six loops, which together use under a fifth of its budget. */
  private static final int BUDGET_DIVISOR = 32;

  /**
   * From this multiple of the limit, a connection without unsent responses waits too. The largest
   * sender does not count, so that one large row delays nobody and always arrives.
   */
  private static final int HARD_LIMIT_FACTOR = 2;

  /** At the hard limit, a connection that has sent nothing for this long is closed. */
  private static final long STALL_TIMEOUT_MILLIS = 1000;

  private static final class Sender {
    long unsentBytes;
    long progressMillis;
  }

  private final Reservation reservation;
  private final long limitBytes;
  private final Map<Connection, Sender> senders = new LinkedHashMap<>();
  private long unsentBytes;
  private @Nullable Sender largestSender;

  public ResponseMemory(Budget budget) {
    reservation = budget.createReservation("fetch_responses");
    limitBytes = budget.getCapacityBytes() / BUDGET_DIVISOR;
  }

  /** Measures the sockets for {@link #canRespond} and {@link #getResponseBytes}. */
  void measureSockets(long nowMillis) {
    boolean isFull = isAtHardLimit();
    unsentBytes = 0;
    senders.forEach(
        (connection, sender) -> {
          if (connection.getUnsentBytes() != sender.unsentBytes) {
            sender.progressMillis = nowMillis;
          } else if (isFull
              && sender != largestSender
              && sender.unsentBytes > 0
              && nowMillis - sender.progressMillis >= STALL_TIMEOUT_MILLIS) {
            connection.close();
          }
          sender.unsentBytes = connection.getUnsentBytes();
          unsentBytes += sender.unsentBytes;
        });
    senders.values().removeIf(sender -> sender.unsentBytes == 0);
    largestSender =
        senders.values().stream()
            .max(Comparator.comparingLong(sender -> sender.unsentBytes))
            .orElse(null);
    reservation.setReservedBytes(unsentBytes);
  }

  private boolean isAtHardLimit() {
    return largestSender != null
        && unsentBytes - largestSender.unsentBytes >= HARD_LIMIT_FACTOR * limitBytes;
  }

  boolean canRespond(Connection connection) {
    return senders.containsKey(connection) ? unsentBytes < limitBytes : !isAtHardLimit();
  }

  /** Returns the size at which the next response should end. */
  long getResponseBytes() {
    return Math.clamp(limitBytes - unsentBytes, MIN_RESPONSE_BYTES, MAX_RESPONSE_BYTES);
  }

  /** Call it just before a response is sent on {@code connection}. */
  void trackResponse(Connection connection) {
    senders.computeIfAbsent(connection, _ -> new Sender());
  }
}
