package io.termflow.log.scan;

import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.protocol.runtime.Connection;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Accounts for the fetch responses that wait in the sockets of one loop. When many readers catch up
 * through a slow network, it shrinks their responses to one block per partition.
 */
public final class ResponseMemory {
  private static final long MAX_RESPONSE_BYTES = 4 << 20;
  private static final long MIN_RESPONSE_BYTES = 64 << 10;

  /** A server has up to six loops, which together use under a fifth of its budget. */
  private static final int BUDGET_DIVISOR = 32;

  private final Reservation reservation;
  private final long limitBytes;
  private final Set<Connection> sendingConnections = new LinkedHashSet<>();

  public ResponseMemory(Budget budget) {
    reservation = budget.createReservation("fetch_responses");
    limitBytes = budget.getCapacityBytes() / BUDGET_DIVISOR;
  }

  /** Returns the size at which the next response should end. */
  long getResponseBytes() {
    sendingConnections.removeIf(connection -> connection.getUnsentBytes() == 0);
    long unsentBytes = 0;
    for (Connection connection : sendingConnections) {
      unsentBytes += connection.getUnsentBytes();
    }
    reservation.setReservedBytes(unsentBytes);
    return Math.clamp(limitBytes - unsentBytes, MIN_RESPONSE_BYTES, MAX_RESPONSE_BYTES);
  }

  /** Call it just before a response is sent on {@code connection}. */
  public void trackResponse(Connection connection) {
    sendingConnections.add(connection);
  }
}
