package io.termflow.benchmark.client;

import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.LoadClock;
import io.termflow.benchmark.history.Read;
import io.termflow.benchmark.workload.ZipfDistribution;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Open-loop reads. Every view is read once per second, and the other reads are Zipf-distributed
 * over views. Threads take the next scheduled read, so a blocked read delays no other until all
 * threads are blocked; a read's latency always counts from its scheduled time.
 */
public final class ReadLoad {
  /**
   * Later warm-up reads are skipped, so that a cold frontend's backlog does not reach the measured
   * time.
   */
  private static final long MAX_WARM_UP_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private final History history;
  private final LoadClock clock;
  private final List<ViewReader> readers;
  private final ZipfDistribution popularity;
  private final int readsPerSecond;
  private final long warmUpNanos;
  private final long endNanos;
  private final AtomicLong nextIndex = new AtomicLong();

  public ReadLoad(
      History history, LoadClock clock, int readsPerSecond, long warmUpNanos, long endNanos) {
    this.history = history;
    this.clock = clock;
    this.warmUpNanos = warmUpNanos;
    this.endNanos = endNanos;
    readers =
        history.getViews().stream()
            .map(ViewReader::new)
            .collect(Collectors.toCollection(ArrayList::new));
    // The popularity order is the same in every run, so that runs are comparable.
    Collections.shuffle(readers, new Random(0));
    popularity = new ZipfDistribution(readers.size(), 1.0);
    this.readsPerSecond = Math.max(readsPerSecond, readers.size());
  }

  /** Sends reads on {@code client} until the schedule ends. Several threads call this at once. */
  public void sendReads(SqlClient client, RandomGenerator random) {
    while (true) {
      long index = nextIndex.getAndIncrement();
      long scheduledNanos = (long) (1e9 * index / readsPerSecond);
      if (scheduledNanos >= endNanos) {
        return;
      }
      if (scheduledNanos < warmUpNanos
          && clock.getNanos() - scheduledNanos > MAX_WARM_UP_DELAY_NANOS) {
        continue;
      }
      long turn = index * readers.size() / readsPerSecond;
      boolean isTurn = (index + 1) * readers.size() / readsPerSecond > turn;
      ViewReader reader =
          readers.get(
              isTurn ? (int) (turn % readers.size()) : popularity.getKey(random.nextDouble()));
      clock.sleepUntil(scheduledNanos);
      Epoch epoch = null;
      try {
        // A read that is still unsent long after the end is recorded as failed.
        if (clock.getNanos() < endNanos + Duration.ofSeconds(10).toNanos()) {
          epoch = reader.readView(client, scheduledNanos, random);
        } else {
          history.addUnsentRead();
        }
      } catch (SQLException failure) {
        history.addClientError("read", failure);
        client.close();
      }
      reader.getHistory().addRead(new Read(scheduledNanos, clock.getNanos(), epoch, false));
    }
  }
}
