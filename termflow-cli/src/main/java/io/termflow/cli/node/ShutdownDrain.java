package io.termflow.cli.node;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the exit after SIGTERM while the node hands over its work. An incomplete drain has the
 * effect of a crash, and loses nothing.
 */
final class ShutdownDrain {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShutdownDrain.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The drain of one role. */
  interface Step {
    /**
     * Returns a description of the remaining work, or null if there is none.
     *
     * @throws IOException if the drain cannot finish
     */
    @Nullable String advanceDrain() throws IOException, InterruptedException;
  }

  private ShutdownDrain() {}

  /** Does nothing if {@code timeout} is zero. */
  static void installHook(Step step, Duration timeout) {
    if (timeout.isPositive()) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> runDrain(step, timeout), "drain"));
    }
  }

  private static void runDrain(Step step, Duration timeout) {
    LOGGER.info("draining for at most {} s before the exit", timeout.toSeconds());
    long startNanos = System.nanoTime();
    try {
      for (String remainder; (remainder = step.advanceDrain()) != null; ) {
        if (System.nanoTime() - startNanos >= timeout.toNanos()) {
          LOGGER.warn("the drain is incomplete: --drain-timeout has expired, and {}", remainder);
          return;
        }
        Thread.sleep(POLL_INTERVAL);
      }
      LOGGER.info("the drain finished in {} ms", (System.nanoTime() - startNanos) / 1_000_000);
    } catch (IOException | InterruptedException failure) {
      LOGGER.warn("the drain is incomplete: {}", failure.getMessage());
    }
  }
}
