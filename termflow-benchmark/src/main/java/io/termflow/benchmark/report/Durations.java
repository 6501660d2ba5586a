package io.termflow.benchmark.report;

import org.HdrHistogram.Histogram;

/** A distribution of durations, with three significant digits. An empty one reports 0. */
final class Durations {
  private final Histogram micros = new Histogram(3);

  void addNanos(long nanos) {
    micros.recordValue(Math.max(0, nanos / 1000));
  }

  long getCount() {
    return micros.getTotalCount();
  }

  double getSeconds(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1e6;
  }

  double getMaxSeconds() {
    return micros.getMaxValue() / 1e6;
  }
}
