package io.termflow.frontend.security;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;

/**
 * Limits wrong passwords per client address and role: a burst, and then one per interval. A client
 * with a stale password therefore blocks neither other roles nor other machines. Thread-safe.
 */
final class LoginThrottle {
  static final int BURST_COUNT = 10;
  static final long INTERVAL_MILLIS = 5000;
  private static final int MAX_CLIENT_COUNT = 10_000;

  /** Bounds the memory of an entry. No role has a longer name. */
  private static final int MAX_NAME_LENGTH = 64;

  private record Client(InetAddress address, String roleName) {
    Client {
      roleName = roleName.substring(0, Math.min(roleName.length(), MAX_NAME_LENGTH));
    }
  }

  private final LongSupplier monotonicMillis;

  /** When each client has its whole burst again, in the order of their latest failures. */
  private final LinkedHashMap<Client, Long> refillMillis = new LinkedHashMap<>();

  LoginThrottle(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  /** Fails with 28000 if the client has to wait. */
  synchronized void checkAllowed(InetAddress address, String roleName) {
    Long refill = refillMillis.get(new Client(address, roleName));
    long waitMillis =
        refill == null
            ? 0
            : refill - monotonicMillis.getAsLong() - (BURST_COUNT - 1) * INTERVAL_MILLIS;
    if (waitMillis > 0) {
      throw new TermflowException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "too many failed logins as \""
              + roleName
              + "\" from "
              + address.getHostAddress()
              + "; retry in "
              + Math.ceilDiv(waitMillis, 1000)
              + " s");
    }
  }

  /**
   * Must precede any disclosure of {@code isMatch} to the client. Beyond the limit it fails for a
   * correct password too, so concurrent attempts test no more passwords than sequential ones.
   */
  synchronized void recordAttempt(InetAddress address, String roleName, boolean isMatch) {
    checkAllowed(address, roleName);
    if (!isMatch) {
      Client client = new Client(address, roleName);
      long now = monotonicMillis.getAsLong();
      refillMillis.putLast(
          client, Math.max(now, refillMillis.getOrDefault(client, now)) + INTERVAL_MILLIS);
      if (refillMillis.size() > MAX_CLIENT_COUNT) {
        refillMillis.pollFirstEntry();
      }
    }
  }
}
