package io.termflow.consensus;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.metrics.MetricRegistries;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The settings that differ from Ratis's defaults; journal/raft-on-ratis.md gives the reasons. */
final class RatisSettings {
  /** Ratis starts an election after one to two of these, unless {@link CandidateSelector} has. */
  private static final long MIN_ELECTION_TIMEOUT_MILLIS = 450;

  private static final long MAX_ELECTION_TIMEOUT_MILLIS = 600;
  private static final TimeDuration NEVER = TimeDuration.valueOf(3650, TimeUnit.DAYS);

  static {
    // Without any reporter Ratis registers its metrics with JMX, which delays a first leadership by
    // 40 ms.
    MetricRegistries.global().addReporterRegistration(_ -> {}, _ -> {});
  }

  private RatisSettings() {}

  static RaftProperties createProperties(
      Path directory,
      boolean isSingle,
      long snapshotIntervalBytes,
      long memoryBytes,
      boolean hasLargeEntries) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new PeerTransport.Type());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
    RaftServerConfigKeys.setCloseThreshold(properties, NEVER);

    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(MIN_ELECTION_TIMEOUT_MILLIS));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(MAX_ELECTION_TIMEOUT_MILLIS));
    if (isSingle) {
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, toDuration(5));
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, toDuration(10));
    }
    // Both the JVM pause after which a leader steps down, and its delay before the next candidacy.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, isSingle ? NEVER : toDuration(1000));

    // A refused append stops the node, so callers bound the appends in flight.
    RaftServerConfigKeys.Write.setElementLimit(properties, 1 << 20);
    RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("8GB"));
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toDuration(1000));

    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    // Ratis caches whole segments: the open one and at least two others.
    long segmentBytes =
        Math.clamp(Math.min(snapshotIntervalBytes / 4, memoryBytes / 32), 64L << 10, 16L << 20);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
    // Zeros beyond the end of the latest entry are synced with it, and written again as entries.
    RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("64KB"));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    RaftServerConfigKeys.Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("48MB"));
    if (hasLargeEntries) {
      // Space that is filled in advance reaches the disk twice: with an earlier sync, and as data.
      RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("64KB"));
    }
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(
        properties, SizeInBytes.valueOf("2MB"));
    return properties;
  }

  /** Ratis logs each election step, and a stack trace four times a second per dead follower. */
  static void configureLogging() {
    String prefix = "org.slf4j.simpleLogger.log.org.apache.ratis";
    System.getProperties().putIfAbsent(prefix, "warn");
    System.getProperties().putIfAbsent(prefix + ".server.leader.LogAppender", "error");
    System.getProperties().putIfAbsent(prefix + ".util.JvmPauseMonitor", "error");
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
