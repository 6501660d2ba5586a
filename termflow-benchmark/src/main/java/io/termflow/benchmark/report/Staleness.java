package io.termflow.benchmark.report;

import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.Read;
import io.termflow.benchmark.history.WriteIndex;
import java.util.ArrayList;
import java.util.List;

/**
 * The staleness of one read.
 *
 * @param nanos its response time minus the schedule time of the oldest write that it lacks, and at
 *     least its latency; a failed read lacks what the previous successful read lacked
 * @param beforeResponseNanos the staleness that the previous read had grown to when this one
 *     returned, and at least {@code nanos}
 * @param oldestMissingNanos the schedule time of that oldest write
 */
public record Staleness(Read read, long nanos, long beforeResponseNanos, long oldestMissingNanos) {
  /** Computes the staleness of each of one view's {@code reads}, which are in response order. */
  public static List<Staleness> computeSeries(List<Read> reads, WriteIndex writes) {
    List<Staleness> series = new ArrayList<>(reads.size());
    long displayedNanos = 0;
    Epoch lastEpoch = null;
    long lastMissingNanos = 0;
    for (Read read : reads) {
      Epoch epoch = read.epoch();
      if (epoch != null && (lastEpoch == null || epoch.number() != lastEpoch.number())) {
        lastEpoch = epoch;
        lastMissingNanos = Math.max(0, writes.findOldestMissingNanos(epoch));
      }
      long missingNanos = epoch == null ? displayedNanos : lastMissingNanos;
      long nanos = read.responseNanos() - Math.min(missingNanos, read.scheduledNanos());
      series.add(
          new Staleness(
              read, nanos, Math.max(nanos, read.responseNanos() - displayedNanos), missingNanos));
      displayedNanos = Math.max(displayedNanos, missingNanos);
    }
    return series;
  }
}
