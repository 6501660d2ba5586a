package io.termflow.logclient.host;

import io.termflow.core.budget.Reservation;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.logclient.block.BlockScanner;
import io.termflow.logclient.block.FilterRegistry;
import io.termflow.protocol.message.LogMessage.CachedPartitions;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the latest rows of some partitions once, and evaluates the scans of all workers of its
 * host on them. It fetches only when asked, and a reader that it cannot serve uses the log instead.
 */
public final class HostCache {
  /** Readers within this time share one fetch from the log. */
  private static final long MAX_END_AGE_MILLIS = 20;

  /** A reader can know an offset before the replica that the cache uses has applied it. */
  private static final long RETRY_DELAY_MILLIS = 5;

  private static final long RETRY_TIMEOUT_MILLIS = 25;
  private static final long IDLE_TIMEOUT_MILLIS = 5_000;
  private static final long MAX_RESPONSE_BYTES = 4 << 20;
  private static final long FILTER_CACHE_BYTES = 8 << 20;
  static final CachedPartitions MISS = new CachedPartitions(null);

  private final EventLoop loop;
  private final Supplier<RemoteLogClient> logFactory;
  private final Reservation memory;
  private final long capacityBytes;
  private final Map<PartitionKey, CachedPartition> partitions = new LinkedHashMap<>();
  private @Nullable RemoteLogClient log;
  private @Nullable BlockScanner scanner;

  /** {@code logFactory} is called at the first fetch, and returns a client without a cache. */
  public HostCache(
      EventLoop loop,
      Supplier<RemoteLogClient> logFactory,
      Reservation memory,
      long capacityBytes) {
    this.loop = loop;
    this.logFactory = logFactory;
    this.memory = memory;
    this.capacityBytes = capacityBytes;
  }

  /** No {@code fromOffset} is negative. */
  public CompletableFuture<CachedPartitions> fetchPartitions(List<PartitionRead> reads) {
    long nowMillis = loop.getMonotonicMillis();
    List<CachedPartition> cached = new ArrayList<>(reads.size());
    for (PartitionRead read : reads) {
      cached.add(
          partitions.compute(
              new PartitionKey(read), (_, known) -> CachedPartition.includeColumns(known, read)));
      cached.getLast().lastUseMillis = nowMillis;
      cached.getLast().skipMissedRows(read, nowMillis);
    }
    return serveReads(reads, cached, nowMillis, false);
  }

  private CompletableFuture<CachedPartitions> serveReads(
      List<PartitionRead> reads,
      List<CachedPartition> cached,
      long arrivalMillis,
      boolean isRepeat) {
    Set<CachedPartition> stale = new LinkedHashSet<>();
    for (int index = 0; index < reads.size(); index++) {
      PartitionRead read = reads.get(index);
      CachedPartition partition = cached.get(index);
      if (partition.startsAfter(read)) {
        return CompletableFuture.completedFuture(MISS);
      }
      // A reader that has waited for a slow fetch accepts its end, because a miss adds traffic.
      if (partition.needsRefresh(
          read, arrivalMillis - (isRepeat ? HostCacheClient.TIMEOUT_MILLIS : MAX_END_AGE_MILLIS))) {
        stale.add(partition);
      }
    }
    if (!stale.isEmpty() && loop.getMonotonicMillis() > arrivalMillis + RETRY_TIMEOUT_MILLIS) {
      return CompletableFuture.completedFuture(MISS);
    }
    return stale.isEmpty()
        ? CompletableFuture.completedFuture(scanPartitions(reads, cached))
        : (isRepeat
                ? loop.createDelay(RETRY_DELAY_MILLIS)
                : CompletableFuture.completedFuture(Message.DONE))
            .thenCompose(_ -> refreshPartitions(stale))
            .thenCompose(_ -> serveReads(reads, cached, arrivalMillis, true));
  }

  private CachedPartitions scanPartitions(List<PartitionRead> reads, List<CachedPartition> cached) {
    if (scanner == null) {
      scanner = new BlockScanner(new FilterRegistry(FILTER_CACHE_BYTES));
    }
    List<EncodedPartitionData> data = new ArrayList<>(reads.size());
    long byteCount = 0;
    for (int index = 0; index < reads.size(); index++) {
      if (byteCount >= BlockScanner.FULL_RESPONSE_BYTES) {
        return MISS;
      }
      data.add(
          cached.get(index).scanRows(reads.get(index), scanner, MAX_RESPONSE_BYTES / reads.size()));
      byteCount += BlockScanner.countBytes(data.getLast());
    }
    return new CachedPartitions(data);
  }

  /** A partition has one fetch in progress at most. */
  private CompletableFuture<?> refreshPartitions(Set<CachedPartition> stale) {
    if (log == null) {
      log = logFactory.get();
      loop.scheduleRepeating(IDLE_TIMEOUT_MILLIS, this::removeIdlePartitions);
    }
    List<CachedPartition> idle =
        stale.stream().filter(partition -> partition.refresh.isDone()).toList();
    if (!idle.isEmpty()) {
      long requestMillis = loop.getMonotonicMillis();
      CompletableFuture<?> refresh =
          log.fetchEncoded(idle.stream().map(CachedPartition::createRefreshRead).toList())
              .whenComplete(
                  (data, failure) -> {
                    if (failure != null) {
                      partitions.values().removeAll(idle);
                    }
                    for (int index = 0; failure == null && index < idle.size(); index++) {
                      idle.get(index).appendRows(data.get(index), requestMillis);
                    }
                    evictBlocks();
                  });
      idle.forEach(partition -> partition.refresh = refresh);
    }
    return CompletableFuture.allOf(
        stale.stream().map(partition -> partition.refresh).toArray(CompletableFuture<?>[]::new));
  }

  private void removeIdlePartitions() {
    long minMillis = loop.getMonotonicMillis() - IDLE_TIMEOUT_MILLIS;
    partitions.values().removeIf(partition -> partition.lastUseMillis < minMillis);
    evictBlocks();
  }

  private void evictBlocks() {
    while (countBytes() > capacityBytes) {
      Collections.max(partitions.values(), Comparator.comparingLong(CachedPartition::getByteCount))
          .evictOldestBlock();
    }
    memory.setReservedBytes(countBytes());
  }

  private long countBytes() {
    return partitions.values().stream().mapToLong(CachedPartition::getByteCount).sum();
  }
}
