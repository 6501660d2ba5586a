package io.termflow.coordinator.view;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.termflow.coordinator.view.ParallelismPolicy.Decision;
import io.termflow.coordinator.view.ParallelismPolicy.Sample;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ParallelismPolicyTest {
  private static Sample createLaggingView(long viewId, double totalBusyFraction) {
    return new Sample(viewId, 2, true, 5000, 100_000, 5000, 0.95, totalBusyFraction, 1000, 2000);
  }

  /** Returns the first decision in a minute, during which a recovery occurs every period. */
  private static Decision findDecision(List<Sample> samples, int recoveryPeriodSeconds) {
    ParallelismPolicy policy = new ParallelismPolicy();
    return IntStream.range(1, 60)
        .mapToObj(
            second ->
                policy.decideRaise(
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
            .mapToObj(id -> new Sample(id, 2, true, 100, 100_000, 100, 0.2, 0.4, 1000, 2000))
            .toList();
    assertEquals(8, findDecision(busyViews.subList(0, 1), 100).parallelism());
    assertNull(findDecision(busyViews, 100));
  }

  @Test
  void establishedOrLargeViewThatKeepsUpIsNotDivided() {
    assertNull(
        findDecision(
            List.of(new Sample(1, 2, true, 100, 100_000, 100, 0.4, 0.8, 50 << 20, 100 << 20)),
            100));
    assertNull(
        findDecision(
            List.of(new Sample(1, 2, true, 5000, 100_000, 100, 0.4, 0.8, 1000, 2000)), 100));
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
