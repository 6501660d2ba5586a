package io.termflow.frontend.activity;

import io.termflow.core.SqlState;
import io.termflow.frontend.metrics.MetricSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** The latencies and errors of a frontend's queries since its start. Thread-safe. */
public final class QueryMetrics {
  /** A query of several statements has the last of these kinds that one of them has. */
  public enum Kind {
    OTHER,
    READ,
    WRITE,
    /** Has no latency, because it ends only with an error. */
    SUBSCRIPTION
  }

  private static final double[] UPPER_BOUND_SECONDS = {
    0.00025,
    0.0005,
    0.001,
    0.0025,
    0.005,
    0.01,
    0.02,
    0.05,
    0.1,
    0.25,
    0.5,
    1,
    2.5,
    10,
    60,
    Double.POSITIVE_INFINITY
  };

  private static final class LatencyHistogram {
    final List<LongAdder> counts =
        Stream.generate(LongAdder::new).limit(UPPER_BOUND_SECONDS.length).toList();
    final LongAdder totalNanos = new LongAdder();
  }

  private final Map<Kind, LatencyHistogram> latencies = new EnumMap<>(Kind.class);
  private final Map<String, LongAdder> errorCountsByCode = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> refusalCountsByCode = new ConcurrentHashMap<>();

  QueryMetrics() {
    List.of(Kind.OTHER, Kind.READ, Kind.WRITE)
        .forEach(kind -> latencies.put(kind, new LatencyHistogram()));
  }

  void recordLatency(Kind kind, long nanos) {
    LatencyHistogram histogram = latencies.get(kind);
    if (histogram != null) {
      int bucket = 0;
      while (nanos / 1e9 > UPPER_BOUND_SECONDS[bucket]) {
        bucket++;
      }
      histogram.counts.get(bucket).increment();
      histogram.totalNanos.add(nanos);
    }
  }

  public void recordError(SqlState error) {
    errorCountsByCode.computeIfAbsent(error.getCode(), _ -> new LongAdder()).increment();
  }

  public void recordRefusedConnection(SqlState error) {
    refusalCountsByCode.computeIfAbsent(error.getCode(), _ -> new LongAdder()).increment();
  }

  void collectMetrics(MetricSet metrics) {
    latencies.forEach(
        (kind, histogram) ->
            metrics.addHistogram(
                "frontend_query_duration_seconds",
                "Time from the first statement of a query or pipeline to its last response.",
                UPPER_BOUND_SECONDS,
                histogram.counts.stream().mapToLong(LongAdder::sum).toArray(),
                histogram.totalNanos.sum() / 1e9,
                "kind",
                kind.name().toLowerCase(Locale.ROOT)));
    errorCountsByCode.forEach(
        (code, count) ->
            metrics.addCounter(
                "frontend_query_errors", "Statements that failed.", count.sum(), "sqlstate", code));
    refusalCountsByCode.forEach(
        (code, count) ->
            metrics.addCounter(
                "frontend_refused_connections",
                "Clients that were not admitted.",
                count.sum(),
                "sqlstate",
                code));
  }
}
