package io.termflow.connector.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Asks each partition's leader for its end offset, without blocking. A consumer keeps its last lag
 * through an outage, so only these responses show that a reader has every record up to some time.
 */
final class EndOffsetMonitor {
  private static final long REQUEST_INTERVAL_NANOS = 1_000_000_000;

  /** One request can fail because this process was paused, or during an election. */
  private static final int MAX_FAILURE_COUNT = 2;

  /** A deposed leader can answer for a while. */
  private static final int MAX_REGRESSION_COUNT = 5;

  private static final class PartitionState {
    @Nullable CompletableFuture<ListOffsetsResultInfo> request;
    long requestMillis;
    long requestOffset;

    /** The end offset of the earliest response that the reader has not reached, or -1. */
    long targetOffset = -1;

    long targetMillis;
    long caughtUpMillis;
    @Nullable Long endOffset;
    int maxLeaderEpoch = ReadPosition.NO_EPOCH;

    /** These count consecutive requests during which the position did not advance. */
    int failureCount;

    int regressionCount;
  }

  private final Admin admin;
  private final String topic;
  private final Map<Integer, PartitionState> states = new HashMap<>();
  private long requestNanos = System.nanoTime() - REQUEST_INTERVAL_NANOS;

  EndOffsetMonitor(Admin admin, String topic) {
    this.admin = admin;
    this.topic = topic;
  }

  /**
   * Follows each poll. Throws if a leader stays behind what the session has seen, as a restored
   * broker does. The consumer ignores such a leader, and the next session checks it.
   */
  void updatePartitions(Collection<PartitionWriter> writers, long nowMillis) {
    for (PartitionWriter writer : writers) {
      PartitionState state = getState(writer);
      updateCaughtUpTime(writer, state);
      if (state.request != null && state.request.isDone()) {
        applyResponse(writer, state, state.request);
        state.request = null;
        updateCaughtUpTime(writer, state);
      }
    }
    if (System.nanoTime() - requestNanos >= REQUEST_INTERVAL_NANOS) {
      requestNanos = System.nanoTime();
      sendRequests(
          writers.stream().filter(writer -> getState(writer).request == null).toList(), nowMillis);
    }
  }

  /** Returns a time before which every committed record of {@code partition} was read, or 0. */
  long getCaughtUpMillis(int partition) {
    return states.get(partition) instanceof PartitionState state ? state.caughtUpMillis : 0;
  }

  /** Returns the earliest such time of {@code writers}, or {@link Long#MAX_VALUE} without any. */
  long getCaughtUpMillis(Collection<PartitionWriter> writers) {
    return writers.stream()
        .mapToLong(writer -> getCaughtUpMillis(writer.partition))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the end of the committed records in the latest response, or null. */
  @Nullable Long getEndOffset(PartitionWriter writer) {
    return getState(writer).endOffset;
  }

  /** Returns why a partition receives no records, or null. */
  @Nullable String findOutage() {
    return states.entrySet().stream()
        .filter(entry -> entry.getValue().failureCount >= MAX_FAILURE_COUNT)
        .map(entry -> "the leader of partition " + entry.getKey() + " does not answer in time")
        .findFirst()
        .orElse(null);
  }

  private void sendRequests(List<PartitionWriter> writers, long nowMillis) {
    var requests =
        StartOffsets.requestCommittedEnds(
            admin, topic, writers.stream().map(writer -> writer.partition).toList());
    for (int index = 0; index < writers.size(); index++) {
      PartitionState state = getState(writers.get(index));
      state.request = requests.get(index);
      state.requestMillis = nowMillis;
      state.requestOffset = writers.get(index).getReadOffset();
    }
  }

  private static void applyResponse(
      PartitionWriter writer,
      PartitionState state,
      CompletableFuture<ListOffsetsResultInfo> response) {
    boolean hasAdvanced = writer.getReadOffset() != state.requestOffset;
    if (response.isCompletedExceptionally()) {
      state.failureCount = hasAdvanced ? 0 : state.failureCount + 1;
      return;
    }
    state.failureCount = 0;
    long endOffset = response.join().offset();
    int leaderEpoch = response.join().leaderEpoch().orElse(ReadPosition.NO_EPOCH);
    state.endOffset = endOffset;
    state.maxLeaderEpoch = Math.max(state.maxLeaderEpoch, leaderEpoch);
    // A position without a record can be within an open transaction.
    boolean hasRegressed =
        (leaderEpoch != ReadPosition.NO_EPOCH && leaderEpoch < state.maxLeaderEpoch)
            || (endOffset < state.requestOffset && writer.position.lastRecord != null);
    state.regressionCount =
        hasRegressed && !hasAdvanced && writer.getStop() == null ? state.regressionCount + 1 : 0;
    if (state.regressionCount >= MAX_REGRESSION_COUNT) {
      throw new KafkaException(
          "the leader of partition "
              + writer.partition
              + " has an older log than the table has read");
    } else if (!hasRegressed && state.targetOffset < 0) {
      state.targetOffset = endOffset;
      state.targetMillis = state.requestMillis;
    }
  }

  private static void updateCaughtUpTime(PartitionWriter writer, PartitionState state) {
    if (state.targetOffset >= 0
        && writer.getReadOffset() >= state.targetOffset
        && !writer.isVerifying) {
      state.caughtUpMillis = state.targetMillis;
      state.targetOffset = -1;
    }
  }

  private PartitionState getState(PartitionWriter writer) {
    return states.computeIfAbsent(writer.partition, _ -> new PartitionState());
  }
}
