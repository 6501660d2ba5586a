package io.termflow.protocol.timing;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;

/** Checks the names and ranges of the {@link Timing} properties, and the relations between them. */
public final class TimingValidator {
  private static final long MAX_MILLIS = 3_600_000;

  /** {@code longer} must be at least {@code factor} times {@code shorter}. */
  private record Order(Timing shorter, int factor, Timing longer) {}

  private static final List<Order> ORDERS =
      List.of(
          new Order(CoordinatorTiming.FIRST_QUARANTINE, 1, CoordinatorTiming.MAX_QUARANTINE),
          new Order(CoordinatorTiming.PING_DELAY, 1, CoordinatorTiming.LATE_NODE),
          new Order(CoordinatorTiming.LATE_NODE, 1, CoordinatorTiming.CONFIRMED_SILENCE),
          new Order(CoordinatorTiming.CONFIRMED_SILENCE, 1, CoordinatorTiming.SILENCE_TIMEOUT),
          new Order(CoordinatorTiming.SILENCE_TIMEOUT, 1, CoordinatorTiming.MAX_SILENCE),
          new Order(CoordinatorTiming.HOST_SUSPICION_DELAY, 1, CoordinatorTiming.SUSPICION_DELAY),
          new Order(CoordinatorTiming.TICK, 2, CoordinatorTiming.MAX_ACTIVE_CLOCK_STEP),
          new Order(CoordinatorTiming.TICK, 1, CoordinatorTiming.MIN_EPOCH_INTERVAL),
          new Order(CoordinatorTiming.LEADER_GRACE, 1, CoordinatorTiming.RESTART_GRACE),
          new Order(CoordinatorTiming.RESTART_GRACE, 1, CoordinatorTiming.MAX_GRACE),
          new Order(CoordinatorTiming.MIN_EPOCH_INTERVAL, 1, CoordinatorTiming.MAX_EPOCH_INTERVAL),
          new Order(CoordinatorTiming.MIN_CUT_TIMEOUT, 1, CoordinatorTiming.MAX_CUT_TIMEOUT),
          new Order(CoordinatorTiming.PROGRESS_TIMEOUT, 1, CoordinatorTiming.MAX_PROGRESS_TIMEOUT),
          new Order(CoordinatorTiming.FIRST_RESET_BACKOFF, 1, CoordinatorTiming.MAX_RESET_BACKOFF),
          new Order(CoordinatorTiming.FIRST_MEMORY_RETRY, 1, CoordinatorTiming.MAX_MEMORY_RETRY),
          new Order(CoordinatorTiming.PROBE_ROUND_TRIP, 5, CoordinatorTiming.LINK_TIMEOUT),
          new Order(WorkerTiming.STALL_CHECK_INTERVAL, 4, CoordinatorTiming.PROGRESS_TIMEOUT),
          new Order(WorkerTiming.MIN_CHANNEL_BACKOFF, 1, WorkerTiming.MAX_CHANNEL_BACKOFF),
          new Order(WorkerTiming.FIRST_EPOCH, 1, WorkerTiming.MAX_EPOCH),
          new Order(WorkerTiming.MIN_PREDICTED_EPOCH, 1, WorkerTiming.MAX_PREDICTED_EPOCH),
          new Order(WorkerTiming.CHUNK_LINGER, 2, WorkerTiming.HOLDER_BYPASS),
          new Order(WorkerTiming.HOLDER_BYPASS, 1, WorkerTiming.HOLDER_STORE_TIMEOUT));

  private TimingValidator() {}

  /** Throws an error that names the first invalid property. */
  public static void validateProperties(Properties properties) {
    List<String> knownNames =
        Stream.<Timing[]>of(CoordinatorTiming.values(), WorkerTiming.values())
            .flatMap(Stream::of)
            .map(Timing::getPropertyName)
            .toList();
    for (String name : properties.stringPropertyNames()) {
      if (name.startsWith(Timing.PROPERTY_PREFIX)) {
        String text = properties.getProperty(name, "");
        if (!knownNames.contains(name)) {
          throw new TermflowException(SqlState.CONFIG_FILE_ERROR, name + " is not a known setting");
        }
        if (!text.matches("[1-9]\\d{0,8}") || Long.parseLong(text) > MAX_MILLIS) {
          throw new TermflowException(
              SqlState.CONFIG_FILE_ERROR,
              "%s is \"%s\", but must be between 1 and %d".formatted(name, text, MAX_MILLIS));
        }
      }
    }
    for (Order order : ORDERS) {
      long shorterMillis = getMillis(properties, order.shorter());
      long longerMillis = getMillis(properties, order.longer());
      if (longerMillis < order.factor() * shorterMillis) {
        throw new TermflowException(
            SqlState.CONFIG_FILE_ERROR,
            "%s is %d, but must be at least %d because %s is %d"
                .formatted(
                    order.longer().getPropertyName(),
                    longerMillis,
                    order.factor() * shorterMillis,
                    order.shorter().getPropertyName(),
                    shorterMillis));
      }
    }
  }

  private static long getMillis(Properties properties, Timing timing) {
    String text = properties.getProperty(timing.getPropertyName());
    return text == null ? timing.getMillis() : Long.parseLong(text);
  }
}
