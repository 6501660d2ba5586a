package io.termflow.coordinator.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.termflow.coordinator.view.ParallelismPolicy.Decision;
import io.termflow.coordinator.view.ParallelismPolicy.Sample;
import io.termflow.protocol.runtime.SchedulingSettings;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ParallelismPolicyTest {
  private static final long WORKER_BYTES = 256 << 20;

  /** The view's demand equals its busy time. */
  private static Sample createSample(
      long viewId,
      int taskCount,
      boolean isAdjustable,
      long minWorkerBytes,
      long termAgeMillis,
      long lagMillis,
      double maxBusyFraction,
      double totalBusyFraction,
      long maxTaskBytes,
      long totalBytes) {
    return new Sample(
        viewId,
        taskCount,
        isAdjustable,
        minWorkerBytes,
        termAgeMillis,
        lagMillis,
        maxBusyFraction,
        totalBusyFraction,
        maxTaskBytes,
        totalBytes,
        totalBusyFraction,
        50,
        totalBusyFraction);
  }

  private static Sample createSaturatedTask(long viewId, double busyFraction, double demand) {
    return new Sample(
        viewId,
        1,
        true,
        WORKER_BYTES,
        100_000,
        5000,
        busyFraction,
        busyFraction,
        1000,
        1000,
        demand,
        600,
        Math.min(1, demand));
  }

  /** Returns the raises that are due after {@code durationMillis} on 24 workers. */
  private static List<Decision> findDecisionsAfter(List<Sample> samples, long durationMillis) {
    ParallelismPolicy policy = new ParallelismPolicy(2);
    assertEquals(List.of(), policy.decideIncreases(samples, false, 24, 0));
    return policy.decideIncreases(samples, false, 24, durationMillis);
  }

  private static Sample createLaggingView(long viewId, double totalBusyFraction) {
    return createSample(
        viewId, 2, true, WORKER_BYTES, 100_000, 5000, 0.95, totalBusyFraction, 1000, 2000);
  }

  /** Returns the first decision in a minute, during which a recovery occurs every period. */
  private static Decision findDecision(List<Sample> samples, int recoveryPeriodSeconds) {
    ParallelismPolicy policy = new ParallelismPolicy(2);
    return IntStream.range(0, 60)
        .mapToObj(
            second ->
                policy.decideIncreases(
                    samples, second % recoveryPeriodSeconds == 0, 16, second * 1000L))
        .flatMap(List::stream)
        .findFirst()
        .orElse(null);
  }

  @Test
  void persistentLagAtLeastDoublesTheTasks() {
    assertEquals(8, findDecision(List.of(createLaggingView(1, 1.8)), 100).parallelism());
  }

  @Test
  void viewsThatFallBehindGetTheirWholeCountTogetherAfterTwoSeconds() {
    List<Sample> samples =
        List.of(
            createSaturatedTask(1, 0.25, 0.5),
            createSaturatedTask(2, 0.25, 1),
            createSaturatedTask(3, 0.9, 6),
            createSaturatedTask(4, 0.25, 0.55),
            createSaturatedTask(5, 0.25, 0.1));
    assertEquals(
        List.of("3: 16", "2: 8", "4: 4", "1: 4"),
        findDecisionsAfter(samples, 2000).stream()
            .map(decision -> decision.viewId() + ": " + decision.parallelism())
            .toList());
  }

  @Test
  void viewWhoseEpochsOverlapIsDividedBeforeItLags() {
    Sample sample =
        new Sample(1, 1, true, WORKER_BYTES, 100_000, 900, 0.2, 0.2, 1000, 1000, 0.9, 400, 0.9);
    assertEquals(8, findDecisionsAfter(List.of(sample), 2000).getFirst().parallelism());
  }

  @Test
  void viewThatCatchesUpIsDividedOnlyIfThatTakesLong() {
    List<Sample> samples = List.of(createSaturatedTask(1, 0.9, 0.05));
    assertEquals(List.of(), findDecisionsAfter(samples, 14_000));
    assertEquals(1, findDecisionsAfter(samples, 15_000).size());
  }

  @Test
  void veryBusyViewIsDividedBeforeItLagsAlthoughOtherWorkersAreBusy() {
    List<Sample> samples =
        LongStream.range(0, 20)
            .mapToObj(
                id -> {
                  double busyFraction = id == 0 ? 0.45 : 0.2;
                  return createSample(
                      id,
                      2,
                      true,
                      WORKER_BYTES,
                      100_000,
                      100,
                      busyFraction,
                      2 * busyFraction,
                      1000,
                      2000);
                })
            .toList();
    assertEquals(
        List.of(
            new Decision(0, 8, "parallelism raised from 2 to 8: a task is busy 45% of the time")),
        findDecisionsAfter(samples, 15_000));
  }

  @Test
  void busyViewIsDividedOnlyIfOtherWorkersAreIdle() {
    List<Sample> busyViews =
        LongStream.range(0, 8)
            .mapToObj(
                id -> createSample(id, 2, true, WORKER_BYTES, 100_000, 100, 0.2, 0.4, 1000, 2000))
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
                  return createSample(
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
                    createSample(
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
    Sample idle = createSample(1, 8, true, WORKER_BYTES, 100_000, 100, 0.01, 0.08, 1000, 8000);
    assertNull(findReduction(idle, 60_000));
    assertEquals(4, findReduction(idle, 120_000).parallelism());
  }

  @Test
  void tasksAreKeptIfFixedMinimalLaggingBusyOrLarge() {
    for (Sample sample :
        List.of(
            createSample(1, 8, false, WORKER_BYTES, 100_000, 100, 0.01, 0.08, 1000, 8000),
            createSample(1, 2, true, WORKER_BYTES, 100_000, 100, 0.01, 0.02, 1000, 2000),
            createSample(1, 8, true, WORKER_BYTES, 100_000, 5000, 0.01, 0.08, 1000, 8000),
            createSample(1, 8, true, WORKER_BYTES, 100_000, 100, 0.05, 0.4, 1000, 8000),
            createSample(
                1, 8, true, WORKER_BYTES, 100_000, 100, 0.01, 0.08, 50 << 20, 400 << 20))) {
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
