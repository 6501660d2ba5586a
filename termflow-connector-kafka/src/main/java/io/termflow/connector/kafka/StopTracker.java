package io.termflow.connector.kafka;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.dataflow.function.Identifiers;
import io.termflow.protocol.message.CatalogMessage.ReportInputStops;
import io.termflow.protocol.model.InputStop;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retries a session's stopped partitions, and keeps their stops in the catalog current. A stop
 * there is a report: a new session finds the cause again, or removes the stop once it has read on.
 */
final class StopTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(StopTracker.class);
  private static final long RETRY_INTERVAL_NANOS = 500_000_000;

  /** A cause that ends by itself within this time, such as a replica's lag, is not reported. */
  private static final long TRANSIENT_REPORT_DELAY_NANOS = 3_000_000_000L;

  /** These keep the stops of thousands of partitions small enough for the catalog. */
  private static final int MAX_CAUSE_LENGTH = 1000;

  private static final int MAX_VALUE_LENGTH = 256;
  private static final int MAX_REPORTED_COUNT = 64;

  /** It lasts through retries, until the position moves. */
  private static final class ActiveStop {
    final long startNanos = System.nanoTime();
    long attemptNanos = startNanos;
    StopException cause;
    InputStop report;

    ActiveStop(StopException cause, InputStop report) {
      this.cause = cause;
      this.report = report;
    }
  }

  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final Map<Integer, ActiveStop> stops = new HashMap<>();
  private @Nullable InputStop tableStop;
  private boolean isTableStopKnown;

  StopTracker(ConnectorContext cluster, Relation.Table table) {
    this.cluster = cluster;
    this.table = table;
  }

  /** Shows the table as stopped while reading continues. A null {@code cause} ends that. */
  void reportTableStop(KafkaError.Kind kind, @Nullable String cause) {
    isTableStopKnown = true;
    tableStop =
        cause == null
            ? null
            : new InputStop(
                InputStop.WHOLE_TABLE, kind.name(), "", 0, 0, truncateCause(cause), "", null, 0);
  }

  /**
   * Returns whether {@code writer} has stopped since the previous call. Clears a stop whose retry
   * is due.
   */
  boolean updateStop(PartitionWriter writer) {
    StopException cause = writer.getStop();
    ActiveStop active = stops.get(writer.partition);
    if (active != null && active.report.offset() != writer.getReadOffset()) {
      stops.remove(writer.partition);
      active = null;
    }
    if (cause == null) {
      return false;
    } else if (active == null) {
      stops.put(writer.partition, new ActiveStop(cause, createReport(writer, cause)));
      return true;
    } else if (active.cause != cause) {
      active.cause = cause;
      active.report = createReport(writer, cause);
      active.attemptNanos = System.nanoTime();
      return true;
    }
    if (cause.isTransient && System.nanoTime() - active.attemptNanos >= RETRY_INTERVAL_NANOS) {
      writer.clearStop();
    }
    return false;
  }

  /**
   * Sends the differences from {@code latest}, which is the table's source in the catalog.
   *
   * @param isOwned whether a partition is this reader's, even if the topic no longer has it
   * @param lags the number of unread offsets of each writer, or -1 if that is unknown
   * @param caughtUpTimes for a partition, the time before which it has every record, or 0
   */
  void reportStops(
      KafkaSource latest,
      Collection<PartitionWriter> writers,
      IntPredicate isOwned,
      ToLongFunction<PartitionWriter> lags,
      IntToLongFunction caughtUpTimes) {
    if (tableStop != null
        && tableStop.kind().equals(KafkaError.Kind.MISSING_VALUES.name())
        && stops.values().stream().anyMatch(this::isReportDue)) {
      // The record that stops a partition can have the field that all others lack. One change of
      // the catalog replaces the stop, so that the table does not run in between.
      tableStop = null;
    }
    List<InputStop> changed =
        Stream.concat(
                Stream.ofNullable(tableStop),
                stops.values().stream().filter(this::isReportDue).map(active -> active.report))
            .map(report -> addFreshTime(report, latest.findStop(report.partition()), caughtUpTimes))
            .filter(report -> !report.equals(latest.findStop(report.partition())))
            .limit(MAX_REPORTED_COUNT)
            .toList();
    List<Integer> cleared =
        latest.stops().stream()
            .filter(
                stop ->
                    stop.partition() == InputStop.WHOLE_TABLE
                        ? isTableStopKnown && tableStop == null
                        : isOwned.test(stop.partition()) && hasEnded(stop, writers, lags))
            .map(InputStop::partition)
            .toList();
    if (!changed.isEmpty() || !cleared.isEmpty()) {
      // A cause can quote a record, so only the catalog has it.
      changed.forEach(
          stop ->
              LOGGER.warn(
                  "table {} is stopped in partition {} at offset {}: {}",
                  table.name(),
                  stop.partition(),
                  stop.offset(),
                  stop.kind()));
      cluster.changeCatalog(
          new ReportInputStops(table.id(), getSource().resumeCount(), changed, cleared));
    }
  }

  /**
   * A stop keeps the time of its first report, which is {@code reported}, through later sessions.
   */
  private InputStop addFreshTime(
      InputStop stop, @Nullable InputStop reported, IntToLongFunction caughtUpTimes) {
    if (!FeatureVersion.isActive(2)) {
      return stop;
    } else if (reported != null
        && reported.freshMillis() != 0
        && reported.offset() == stop.offset()) {
      return stop.withFreshMillis(reported.freshMillis());
    }
    long caughtUpMillis = caughtUpTimes.applyAsLong(stop.partition());
    return stop.withFreshMillis(
        caughtUpMillis != 0
            ? caughtUpMillis
            : reported != null && reported.freshMillis() != 0
                ? reported.freshMillis()
                : cluster.getWallMicros() / 1000);
  }

  /** A table that skips errors stops only until it may skip the record. */
  private boolean isReportDue(ActiveStop active) {
    return !active.cause.isTransient
        || (!getSource().skipsErrors()
            && System.nanoTime() - active.startNanos >= TRANSIENT_REPORT_DELAY_NANOS);
  }

  private boolean hasEnded(
      InputStop stop, Collection<PartitionWriter> writers, ToLongFunction<PartitionWriter> lags) {
    if (stops.get(stop.partition()) instanceof ActiveStop active
        && (isReportDue(active) || active.report.offset() == stop.offset())) {
      return false;
    }
    return writers.stream()
        .filter(
            writer -> writer.partition == stop.partition() && writer.topicId.equals(stop.stream()))
        .allMatch(
            writer -> writer.getStoredOffset() != stop.offset() || lags.applyAsLong(writer) == 0);
  }

  private InputStop createReport(PartitionWriter writer, StopException cause) {
    return new InputStop(
        writer.partition,
        cause.kind.name(),
        writer.topicId,
        writer.getReadOffset(),
        cause.resumeOffset,
        truncateCause(cause.describeCause()),
        describeRemedy(writer.partition, cause),
        cause.value == null ? null : truncateText(cause.value, MAX_VALUE_LENGTH),
        0);
  }

  private String describeRemedy(int partition, StopException cause) {
    String alter = "ALTER TABLE " + Identifiers.quoteIfNeeded(table.name());
    String resumeAt = alter + " RESUME PARTITION " + partition + " AT OFFSET ";
    if (cause.kind.invalidatesPosition()) {
      return alter
          + " RESUME continues at offset "
          + cause.resumeOffset
          + ", and "
          + resumeAt
          + "n at another one";
    } else if (cause.kind == KafkaError.Kind.MISSING_VALUES) {
      return "";
    }
    return (cause.isTransient ? "reading continues by itself once that changes; " : "")
        + resumeAt
        + cause.resumeOffset
        + (cause.kind == KafkaError.Kind.GAP ? " accepts the gap" : " skips the record")
        + ", and "
        + alter
        + " SET (on_error = 'skip') skips all such errors";
  }

  private KafkaSource getSource() {
    return Objects.requireNonNull(table.kafka());
  }

  /** Returns {@code cause} within the size that the catalog stores. */
  static String truncateCause(String cause) {
    return truncateText(cause, MAX_CAUSE_LENGTH);
  }

  private static String truncateText(String text, int maxLength) {
    String prefix =
        text.codePointCount(0, text.length()) <= maxLength
            ? text
            : text.substring(0, text.offsetByCodePoints(0, maxLength)) + "...";
    return prefix.replace('\0', '\uFFFD');
  }
}
