package io.termflow.logclient.host;

import io.termflow.protocol.message.LogMessage.CacheDecision;
import io.termflow.protocol.message.LogMessage.PartitionRate;
import io.termflow.protocol.message.LogMessage.ReportFetchRate;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.EventLoop;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides for each log group whether this host's workers use a {@link HostCache}: when their
 * filtered fetches add up to more bytes than one copy of the partitions that they read.
 */
public final class HostCachePolicy {
  /**
   * The ratio of those bytes above which the cache is used. It exceeds 1 because the cache adds a
   * local transfer. The property, 0 for always and Infinity for never, serves to compare the
   * designs; see journal/log-fan-out.md.
   */
  private static final double ENABLE_RATIO =
      Double.parseDouble(System.getProperty("termflow.host.cache.ratio", "2"));

  private static final double DISABLE_RATIO = 0.8 * ENABLE_RATIO;
  private static final long REPORT_LIFETIME_MILLIS = 3 * HostCacheClient.REPORT_INTERVAL_MILLIS;

  private record Report(ReportFetchRate rates, long receivedMillis) {}

  private final EventLoop loop;
  private final Map<Integer, Map<Address, Report>> reportsByGroup = new HashMap<>();
  private final BitSet cachedGroups = new BitSet();

  public HostCachePolicy(EventLoop loop) {
    this.loop = loop;
  }

  public CacheDecision recordRates(ReportFetchRate rates) {
    long nowMillis = loop.getMonotonicMillis();
    Map<Address, Report> reports =
        reportsByGroup.computeIfAbsent(rates.group(), _ -> new HashMap<>());
    reports.put(rates.worker(), new Report(rates, nowMillis));
    reports
        .values()
        .removeIf(report -> report.receivedMillis() < nowMillis - REPORT_LIFETIME_MILLIS);
    long fetchedRate = 0;
    Map<PartitionKey, Long> growthRates = new HashMap<>();
    for (Report report : reports.values()) {
      fetchedRate += report.rates().bytesPerSecond();
      for (PartitionRate rate : report.rates().partitions()) {
        growthRates.merge(
            new PartitionKey(rate.tableId(), rate.partition()), rate.bytesPerSecond(), Math::max);
      }
    }
    long copyRate = growthRates.values().stream().mapToLong(Long::longValue).sum();
    boolean shouldUseCache =
        fetchedRate > (cachedGroups.get(rates.group()) ? DISABLE_RATIO : ENABLE_RATIO) * copyRate;
    cachedGroups.set(rates.group(), shouldUseCache);
    return new CacheDecision(shouldUseCache);
  }
}
