package io.termflow.coordinator.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.termflow.coordinator.view.ParallelismPolicy.Decision;
import io.termflow.coordinator.view.ParallelismPolicy.Sample;
import io.termflow.protocol.runtime.SchedulingSettings;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ParallelismPolicyTest {
  private static final long WORKER_BYTES = 256 << 20;

  private static Sample createLaggingView(long viewId, double totalBusyFraction) {
    return new Sample(
        viewId, 2, true, WORKER_BYTES, 100_000, 5000, 0.95, totalBusyFraction, 1000, 2000);
  }

  /** Returns the first decision in a minute, during which a recovery occurs every period. */
  private static Decision findDecision(List<Sample> samples, int recoveryPeriodSeconds) {
    ParallelismPolicy policy = new ParallelismPolicy(2);
    return IntStream.range(1, 60)
        .mapToObj(
            second ->
                policy.decideIncrease(
                    samples, second % recoveryPeriodSeconds == 0, 16, second * 1000L))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  @Test
  void persistentLagAtLeastDoublesTheTasks() {
    assertEquals(8, findDecision(List.of(createLaggingView(1, 1.8)), 100).parallelism());
  }

  @Test
  void busyViewIsDividedOnlyIfOtherWorkersAreIdle() {
    List<Sample> busyViews =
        LongStream.range(0, 8)
            .mapToObj(
                id -> new Sample(id, 2, true, WORKER_BYTES, 100_000, 100, 0.2, 0.4, 1000, 2000))
            .toList();
    assertEquals(8, findDecision(busyViews.subList(0, 1), 100).parallelism());
    assertNull(findDecision(busyViews, 100));
  }

  @Test
  void viewOnDenseWorkersHasOneTaskUntilItIsBusy() {
    assertEquals(2, ParallelismPolicy.chooseInitialTaskCount(SchedulingSettings.DEFAULT, 3.9));
    assertEquals(1, ParallelismPolicy.chooseInitialTaskCount(SchedulingSettings.DEFAULT, 4));
    List<Sample> views =
        LongStream.range(0, 20)
            .mapToObj(
                id -> {
                  double busyFraction = id == 0 ? 0.25 : 0.18;
                  return new Sample(
                      id,
                      1,
                      true,
                      WORKER_BYTES,
                      100_000,
                      100,
                      busyFraction,
                      busyFraction,
                      1000,
                      1000);
                })
            .toList();
    assertEquals(2, findDecision(views, 100).parallelism());
    assertNull(findDecision(views.subList(1, 20), 100));
  }

  @Test
  void busyViewIsDividedWhateverItsSize() {
    assertEquals(
        8,
        findDecision(
                List.of(
                    new Sample(
                        1, 2, true, WORKER_BYTES, 100_000, 100, 0.4, 0.8, 50 << 20, 100 << 20)),
                100)
            .parallelism());
  }

  private static Decision findReduction(Sample sample, long durationMillis) {
    ParallelismPolicy policy = new ParallelismPolicy(2);
    assertNull(policy.decideReduction(List.of(sample), 0));
    return policy.decideReduction(List.of(sample), durationMillis);
  }

  @Test
  void tasksAreHalvedAfterTheLoadHasStayedLow() {
    Sample idle = new Sample(1, 8, true, WORKER_BYTES, 100_000, 100, 0.01, 0.08, 1000, 8000);
    assertNull(findReduction(idle, 60_000));
    assertEquals(4, findReduction(idle, 120_000).parallelism());
  }

  @Test
  void tasksAreKeptIfFixedMinimalLaggingBusyOrLarge() {
    for (Sample sample :
        List.of(
            new Sample(1, 8, false, WORKER_BYTES, 100_000, 100, 0.01, 0.08, 1000, 8000),
            new Sample(1, 2, true, WORKER_BYTES, 100_000, 100, 0.01, 0.02, 1000, 2000),
            new Sample(1, 8, true, WORKER_BYTES, 100_000, 5000, 0.01, 0.08, 1000, 8000),
            new Sample(1, 8, true, WORKER_BYTES, 100_000, 100, 0.05, 0.4, 1000, 8000),
            new Sample(1, 8, true, WORKER_BYTES, 100_000, 100, 0.01, 0.08, 50 << 20, 400 << 20))) {
      assertNull(findReduction(sample, 600_000), sample::toString);
    }
  }

  @Test
  void nothingChangesDuringRecoveriesOrWhenMoreTasksCannotHelp() {
    assertNull(findDecision(List.of(createLaggingView(1, 1.8)), 10));
    assertNull(findDecision(List.of(createLaggingView(1, 1.0)), 100));
    assertNull(
        findDecision(
            LongStream.range(0, 8).mapToObj(id -> createLaggingView(id, 1.8)).toList(), 100));
  }
}
