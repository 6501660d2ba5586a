package io.termflow.coordinator;

import io.termflow.coordinator.cut.CutPlanner;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.model.ClockReading;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.TimeBounds;
import io.termflow.protocol.runtime.ClusterClock;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.SteadyClock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.slf4j.Logger;

/**
 * The cluster's time during one leader term: the median of the hosts' steady clocks. An epoch's
 * time never decreases, so being late is repairable and being early is not. Until the hosts agree,
 * the time therefore continues from the latest one that is known to have passed.
 */
final class ClockQuorum {
  private static final Logger LOGGER = LeaderLoggers.getLogger(ClockQuorum.class);

  /** A step above {@link #LARGE_STEP_MICROS} needs clocks that have been steady for this long. */
  private static final long MIN_STEADY_MILLIS = 5000;

  private static final long LARGE_STEP_MICROS = CutPlanner.MAX_TIME_LEAD_MICROS;
  private static final long UPDATE_INTERVAL_MILLIS = 100;

  /** A delayed report looks like a slow clock, so the fastest recent report counts. */
  private static final long SAMPLE_LIFETIME_MILLIS = 10_000;

  /** {@code offsetMicros} is relative to the leader's monotonic clock. */
  private record Sample(long offsetMicros, long steadyMillis, long sampledSteadyMillis) {}

  private final EventLoop loop;
  private final ClusterState state;
  private final ClusterClock clock;
  private final Map<String, Sample> samples = new HashMap<>();
  private Set<String> deviatingHostIds = Set.of();

  /** Before the agreement: the offset of the fastest vote, once most known hosts have voted. */
  private OptionalLong maxOffsetMicros = OptionalLong.empty();

  private boolean isAgreed;
  private boolean isConfirmed;
  private long nextUpdateMillis = Long.MIN_VALUE;

  /** {@code nodeClock} has followed the earlier leaders since this process started. */
  ClockQuorum(EventLoop loop, ClusterState state, ClusterClock nodeClock) {
    this.loop = loop;
    this.state = state;
    clock = new ClusterClock(loop, nodeClock.getLocalClock());
    isAgreed = nodeClock.isSynchronized();
    long startMicros =
        isAgreed ? nodeClock.getMicros() : findLatestEpochMicros().orElse(nodeClock.getMicros());
    clock.applyBounds(new TimeBounds(startMicros, startMicros), loop.getMonotonicMillis());
  }

  /** Returns a loop whose wall clock is the cluster's time. */
  EventLoop createLoop() {
    return clock.createLoop();
  }

  TimeBounds getBounds() {
    long nowMicros = clock.getMicros();
    return isAgreed
        ? new TimeBounds(nowMicros, nowMicros)
        : new TimeBounds(findLatestEpochMicros().orElse(0), TimeBounds.UNBOUNDED);
  }

  /**
   * Returns whether a majority of the hosts has reached the time with clocks that have been steady
   * for {@link SteadyClock#CONFIRMATION_MILLIS}. Until then, a gap before it may be a clock error.
   */
  boolean isConfirmed() {
    return isConfirmed;
  }

  boolean isAgreed() {
    return isAgreed;
  }

  /** Returns the time beyond which an epoch must come from wrong clocks, or the maximum. */
  long getMaxEpochMicros() {
    if (isAgreed) {
      return clock.getMicros() + LARGE_STEP_MICROS;
    }
    return maxOffsetMicros.isEmpty()
        ? Long.MAX_VALUE
        : loop.getMonotonicMillis() * 1000 + maxOffsetMicros.getAsLong() + LARGE_STEP_MICROS;
  }

  void recordReading(String nodeId, ClockReading reading) {
    long nowMillis = loop.getMonotonicMillis();
    long steadyMillis = reading.steadyMillis();
    samples.merge(
        nodeId,
        new Sample(reading.timeMicros() - nowMillis * 1000, steadyMillis, steadyMillis),
        (previous, sample) ->
            sample.offsetMicros() < previous.offsetMicros()
                    && steadyMillis >= previous.steadyMillis()
                    && steadyMillis < previous.sampledSteadyMillis() + SAMPLE_LIFETIME_MILLIS
                ? new Sample(previous.offsetMicros(), steadyMillis, previous.sampledSteadyMillis())
                : sample);
    if (!isAgreed || nowMillis >= nextUpdateMillis) {
      nextUpdateMillis = nowMillis + UPDATE_INTERVAL_MILLIS;
      countVotes(nowMillis);
    }
  }

  private OptionalLong findLatestEpochMicros() {
    return state.getViews().stream()
        .map(ViewRecord::committed)
        .filter(Objects::nonNull)
        .mapToLong(CommittedEpoch::timeMicros)
        // A view that is known to be ahead must not pass its time on to the others.
        .map(
            micros ->
                micros - LARGE_STEP_MICROS > state.getLastEntryMicros()
                    ? state.getLastEntryMicros()
                    : micros)
        .max();
  }

  /** Each host has one vote: that of its process whose clock has been steady for longest. */
  private void countVotes(long nowMillis) {
    Map<String, Sample> votes = new TreeMap<>();
    Set<String> knownHostIds = new HashSet<>();
    Set<String> liveHostIds = new HashSet<>();
    int liveCount = 0;
    int reportCount = 0;
    Set<String> expectedHostIds = new HashSet<>();
    for (NodeRecord node : state.getNodes().getNodes()) {
      knownHostIds.add(node.getHostId());
      if (node.isAlive() || !(node.isDraining() || node.info().role() == Role.FRONTEND)) {
        expectedHostIds.add(node.getHostId());
      }
      if (node.isAlive()) {
        liveHostIds.add(node.getHostId());
        liveCount++;
        Sample sample = samples.get(node.getNodeId());
        if (sample != null) {
          reportCount++;
          votes.merge(
              node.getHostId(),
              sample,
              BinaryOperator.maxBy(Comparator.comparingLong(Sample::steadyMillis)));
        }
      }
    }
    if (2 * votes.size() > knownHostIds.size()) {
      maxOffsetMicros = votes.values().stream().mapToLong(Sample::offsetMicros).max();
    }
    // One of several hosts never moves the time. It decides alone only if the others have left the
    // cluster: they stay away after an outage, and had only frontends and drained workers.
    boolean isAwaitingSecondHost =
        votes.size() == 1
            && knownHostIds.size() > 1
            && (isAgreed
                || expectedHostIds.size() > 1
                || countSteadyVotes(votes, SteadyClock.CONFIRMATION_MILLIS) == 0);
    if (isAwaitingSecondHost) {
      logDeviations(votes, clock.getMicros() - nowMillis * 1000);
    } else if (2 * reportCount > liveCount && 2 * votes.size() > liveHostIds.size()) {
      applyVotes(votes, liveHostIds.size(), nowMillis);
    }
  }

  private void applyVotes(Map<String, Sample> votes, int hostCount, long nowMillis) {
    int majority = hostCount / 2 + 1;
    long[] times =
        votes.values().stream()
            .mapToLong(vote -> nowMillis * 1000 + vote.offsetMicros())
            .sorted()
            .toArray();
    // A majority has reached the first bound, and a majority has not passed the second.
    long earliestMicros = times[times.length - majority];
    long latestMicros = times[majority - 1];
    if (earliestMicros - clock.getMicros() > LARGE_STEP_MICROS
        && countSteadyVotes(votes, MIN_STEADY_MILLIS) < majority) {
      return;
    }
    boolean isSteady = countSteadyVotes(votes, SteadyClock.CONFIRMATION_MILLIS) >= majority;
    // An unconfirmed step back would stop the time of existing views for as long as it lasts.
    if (isAgreed
        && !isSteady
        && clock.getMicros() - latestMicros > 2 * SteadyClock.TOLERANCE_MICROS
        && findLatestEpochMicros().isPresent()) {
      return;
    }
    // Without an epoch, the time started from this host's clock, which has only its own vote.
    boolean isUnverified = !isAgreed && findLatestEpochMicros().isEmpty();
    clock.applyBounds(
        new TimeBounds(earliestMicros, isUnverified ? earliestMicros : latestMicros), nowMillis);
    isAgreed |=
        times.length == hostCount || latestMicros - earliestMicros <= SteadyClock.TOLERANCE_MICROS;
    isConfirmed |=
        isAgreed && isSteady && clock.getMicros() - earliestMicros <= SteadyClock.TOLERANCE_MICROS;

    logDeviations(votes, clock.getMicros() - nowMillis * 1000);
  }

  private static long countSteadyVotes(Map<String, Sample> votes, long minSteadyMillis) {
    return votes.values().stream().filter(vote -> vote.steadyMillis() >= minSteadyMillis).count();
  }

  private void logDeviations(Map<String, Sample> votes, long offsetMicros) {
    Set<String> hostIds = new HashSet<>();
    votes.forEach(
        (hostId, vote) -> {
          long deviationSeconds = (vote.offsetMicros() - offsetMicros) / 1_000_000;
          if (Math.abs(deviationSeconds) > 1
              && hostIds.add(hostId)
              && !deviatingHostIds.contains(hostId)) {
            LOGGER.warn(
                "the clock of host {} differs from the cluster's time by {} s",
                hostId,
                deviationSeconds);
          }
        });
    deviatingHostIds = hostIds;
  }
}
