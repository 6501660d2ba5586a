package io.termflow.frontend.cluster;

import io.termflow.logclient.LogClient;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.runtime.EventLoop;
import java.util.List;

/** Keeps a compaction from deleting the rows that a reader still needs, until it is closed. */
public final class RowRetainer implements AutoCloseable {
  /** The log keeps replaced rows for longer than this anyway, so a short read sends nothing. */
  private static final long RENEWAL_INTERVAL_MILLIS = 500;

  private final EventLoop loop;
  private final LogClient log;
  private final List<PartitionRange> ranges;
  private volatile boolean isClosed;

  RowRetainer(EventLoop loop, LogClient log, List<PartitionRange> ranges) {
    this.loop = loop;
    this.log = log;
    this.ranges = ranges;
    loop.execute(this::scheduleRenewal);
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void scheduleRenewal() {
    loop.schedule(
        RENEWAL_INTERVAL_MILLIS,
        () -> {
          if (!isClosed) {
            var _ = log.retainRows(ranges);
            scheduleRenewal();
          }
        });
  }
}
