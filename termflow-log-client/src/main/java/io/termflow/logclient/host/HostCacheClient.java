package io.termflow.logclient.host;

import io.termflow.logclient.FetchInterceptor;
import io.termflow.logclient.block.BlockScanner;
import io.termflow.protocol.message.LogMessage.CachedPartitions;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.FetchCached;
import io.termflow.protocol.message.LogMessage.PartitionRate;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.ReportFetchRate;
import io.termflow.protocol.message.MembershipMessage.HostWorkers;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a worker's fetches to the {@link HostCache} of its host while the {@link HostCachePolicy}
 * says so. The host's workers divide the log groups between them. No view depends on the caching
 * worker: after a miss, a failure or a short timeout, the fetch goes to the log.
 */
public final class HostCacheClient implements FetchInterceptor {
  static final long TIMEOUT_MILLIS = 150;
  static final long REPORT_INTERVAL_MILLIS = 2_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(HostCacheClient.class);
  private static final long WORKER_LOOKUP_INTERVAL_MILLIS = 10_000;

  /** A worker that fetches less from a group sends no reports, and uses no cache. */
  private static final long MIN_BYTES_PER_SECOND = 32 << 10;

  private static final class PartitionUsage {
    long highestOffset;
    long addedBytes;

    PartitionUsage(long highestOffset) {
      this.highestOffset = highestOffset;
    }
  }

  private static final class GroupUsage {
    final Map<PartitionKey, PartitionUsage> partitions = new LinkedHashMap<>();
    long fetchedBytes;
    long startMillis;
    boolean shouldUseCache;
    boolean isCacheLate;

    /** Null while the group is fetched directly. */
    @Nullable Address cache;

    GroupUsage(long startMillis) {
      this.startMillis = startMillis;
    }
  }

  private final EventLoop loop;
  private final Address ownAddress;
  private final Supplier<CompletableFuture<HostWorkers>> workerLookup;
  private final ConnectionPool connections;
  private final Map<Integer, GroupUsage> usageByGroup = new HashMap<>();
  private CompletableFuture<HostWorkers> workers = new CompletableFuture<>();
  private long nextLookupMillis = Long.MIN_VALUE;

  public HostCacheClient(
      EventLoop loop, Address ownAddress, Supplier<CompletableFuture<HostWorkers>> workerLookup) {
    this.loop = loop;
    this.ownAddress = ownAddress;
    this.workerLookup = workerLookup;
    connections = new ConnectionPool(loop, Connection.Handler.NONE);
  }

  @Override
  public boolean isLocal(Address server) {
    return server.host().equals(ownAddress.host());
  }

  @Override
  public CompletableFuture<List<EncodedPartitionData>> fetchPartitions(
      int group,
      List<Address> servers,
      List<PartitionRead> reads,
      Supplier<CompletableFuture<List<EncodedPartitionData>>> directFetch) {
    if (!canUseCache(servers, reads)) {
      return directFetch.get();
    }
    GroupUsage usage =
        usageByGroup.computeIfAbsent(group, _ -> new GroupUsage(loop.getMonotonicMillis()));
    Address cache = usage.cache;
    CompletableFuture<List<EncodedPartitionData>> response =
        cache == null
            ? directFetch.get()
            : askCache(cache, reads, usage)
                .thenCompose(
                    cached ->
                        cached.partitions() == null
                            ? directFetch.get()
                            : CompletableFuture.completedFuture(cached.partitions()));
    return response.thenApply(
        data -> {
          for (int index = 0; index < reads.size(); index++) {
            recordRead(usage, reads.get(index), data.get(index));
          }
          if (loop.getMonotonicMillis() >= usage.startMillis + REPORT_INTERVAL_MILLIS) {
            reportRates(group, usage);
          }
          return data;
        });
  }

  /** Reports a miss after the timeout. Later fetches skip the cache until it responds again. */
  private CompletableFuture<CachedPartitions> askCache(
      Address cache, List<PartitionRead> reads, GroupUsage usage) {
    if (usage.isCacheLate) {
      return CompletableFuture.completedFuture(HostCache.MISS);
    }
    CompletableFuture<CachedPartitions> result =
        connections
            .getConnection(cache)
            .call(new FetchCached(reads), REPORT_INTERVAL_MILLIS)
            .handle(
                (cached, failure) -> {
                  usage.isCacheLate = failure != null;
                  return failure == null ? cached : HostCache.MISS;
                })
            .copy();
    EventLoop.Timer timeout =
        loop.schedule(
            TIMEOUT_MILLIS,
            () -> {
              usage.isCacheLate = true;
              result.complete(HostCache.MISS);
            });
    return result.whenComplete((_, _) -> timeout.cancel());
  }

  private boolean canUseCache(List<Address> servers, List<PartitionRead> reads) {
    for (Address server : servers) {
      if (isLocal(server)) {
        return false;
      }
    }
    for (PartitionRead read : reads) {
      if (read.fromOffset() < 0) {
        return false;
      }
    }
    return true;
  }

  private static void recordRead(GroupUsage usage, PartitionRead read, EncodedPartitionData data) {
    usage.fetchedBytes += BlockScanner.countBytes(data);
    PartitionUsage partition =
        usage.partitions.computeIfAbsent(
            new PartitionKey(read), _ -> new PartitionUsage(data.endOffset()));
    long rowCount = data.nextOffset() - data.startOffset();
    if (rowCount > 0 && data.endOffset() > partition.highestOffset) {
      partition.addedBytes +=
          data.scannedBytes() * (data.endOffset() - partition.highestOffset) / rowCount;
      partition.highestOffset = data.endOffset();
    }
  }

  private void reportRates(int group, GroupUsage usage) {
    long elapsedMillis = loop.getMonotonicMillis() - usage.startMillis;
    List<PartitionRate> rates = new ArrayList<>();
    usage.partitions.values().removeIf(partition -> partition.addedBytes == 0);
    usage.partitions.forEach(
        (key, partition) -> {
          rates.add(
              new PartitionRate(
                  key.tableId(), key.partition(), 1000 * partition.addedBytes / elapsedMillis));
          partition.addedBytes = 0;
        });
    var report =
        new ReportFetchRate(ownAddress, group, 1000 * usage.fetchedBytes / elapsedMillis, rates);
    usage.fetchedBytes = 0;
    usage.startMillis += elapsedMillis;
    if (report.bytesPerSecond() < MIN_BYTES_PER_SECOND) {
      usage.cache = null;
      return;
    }
    var _ = findCache(group).thenAccept(cache -> sendReport(cache, report, usage));
  }

  private void sendReport(Address cache, ReportFetchRate report, GroupUsage usage) {
    Connection connection = connections.getConnection(cache);
    loop.observe(
        connection.call(report, REPORT_INTERVAL_MILLIS),
        decision -> {
          if (decision.shouldUseCache() != usage.shouldUseCache) {
            LOGGER.info(
                "Log group {} is fetched {}",
                report.group(),
                decision.shouldUseCache() ? "through the host's cache at " + cache : "directly");
          }
          usage.isCacheLate = false;
          usage.shouldUseCache = decision.shouldUseCache();
          usage.cache = decision.shouldUseCache() ? cache : null;
        },
        _ -> {
          usage.cache = null;
          nextLookupMillis = Long.MIN_VALUE;
          connection.close();
        });
  }

  private CompletableFuture<Address> findCache(int group) {
    if (loop.getMonotonicMillis() >= nextLookupMillis) {
      nextLookupMillis = loop.getMonotonicMillis() + WORKER_LOOKUP_INTERVAL_MILLIS;
      workers = workerLookup.get();
    }
    return workers.thenApply(
        host ->
            host.addresses().isEmpty()
                ? ownAddress
                : host.addresses().get(group % host.addresses().size()));
  }
}
