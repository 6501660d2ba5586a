package io.termflow.frontend.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.core.TermflowException;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;

final class LoginThrottleTest {
  private static final InetAddress CLIENT = InetAddress.ofLiteral("127.0.0.1");
  private long nowMillis = -7;
  private final LoginThrottle throttle = new LoginThrottle(() -> nowMillis);

  @Test
  void burstIsFollowedByOneFailurePerInterval() {
    for (int attempt = 0; attempt < LoginThrottle.BURST_COUNT; attempt++) {
      throttle.recordAttempt(CLIENT, "loader", true);
      throttle.recordAttempt(CLIENT, "loader", false);
    }
    for (int interval = 0; interval < 3; interval++) {
      assertEquals(
          "too many failed logins as \"loader\" from 127.0.0.1; retry in 5 s",
          assertThrows(
                  TermflowException.class, () -> throttle.recordAttempt(CLIENT, "loader", true))
              .getMessage());
      throttle.recordAttempt(CLIENT, "dispatcher", true);
      throttle.recordAttempt(InetAddress.ofLiteral("127.0.0.2"), "loader", true);
      nowMillis += LoginThrottle.INTERVAL_MILLIS - 1;
      assertThrows(TermflowException.class, () -> throttle.recordAttempt(CLIENT, "loader", false));
      nowMillis++;
      throttle.recordAttempt(CLIENT, "loader", false);
    }
  }

  @Test
  void idleTimeRestoresOnlyOneBurst() {
    for (int round = 0; round < 2; round++) {
      for (int attempt = 0; attempt < LoginThrottle.BURST_COUNT; attempt++) {
        throttle.recordAttempt(CLIENT, "loader", false);
      }
      assertThrows(TermflowException.class, () -> throttle.checkAllowed(CLIENT, "loader"));
      nowMillis += 3_600_000;
    }
  }
}
