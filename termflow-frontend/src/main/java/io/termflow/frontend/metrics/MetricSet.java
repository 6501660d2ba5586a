package io.termflow.frontend.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/**
 * The samples of one scrape. Names get the prefix {@code termflow_}; labels alternate names and
 * values.
 */
public final class MetricSet {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();

  private final Map<String, HistogramSnapshot.Builder> histograms = new HashMap<>();

  public void addGauge(String name, String help, double value, String... labels) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name("termflow_" + name).help(help))
        .dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .value(value)
                .labels(Labels.of(labels))
                .build());
  }

  /** {@code name} lacks the suffix {@code _total}. */
  public void addCounter(String name, String help, long value, String... labels) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name("termflow_" + name).help(help))
        .dataPoint(
            CounterSnapshot.CounterDataPointSnapshot.builder()
                .value((double) value)
                .labels(Labels.of(labels))
                .build());
  }

  /** {@code counts} has the number of values in each bucket alone; the last bound is infinite. */
  public void addHistogram(
      String name, String help, double[] upperBounds, long[] counts, double sum, String... labels) {
    histograms
        .computeIfAbsent(name, _ -> HistogramSnapshot.builder().name("termflow_" + name).help(help))
        .dataPoint(
            HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, counts))
                .sum(sum)
                .labels(Labels.of(labels))
                .build());
  }

  public byte[] encodeText() {
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
    histograms.values().forEach(histogram -> snapshots.metricSnapshot(histogram.build()));
    var output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, snapshots.build());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return output.toByteArray();
  }
}
