package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Relation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Idle views that the periodic checks omit. They read no table, so they need no log server. */
final class DormantViewTest {
  private final TestCluster cluster =
      new TestCluster(1, 1, 5, 5, 0, TestCluster.TWO_TASKS_PER_VIEW);

  private void createViews(int viewCount) {
    DataflowPlan plan =
        new DataflowPlan(List.of(), new PlanNode.Scan(0, List.of()), null, null, "UTC");
    for (int index = 0; index < viewCount; index++) {
      cluster.changeCatalog(
          new CreateRelation(new Relation.View(0, "view_" + index, List.of(), "SELECT", plan), 0));
    }
  }

  /** Waits until the load has decayed, and checks that every view then commits without barriers. */
  private void awaitDormancy() {
    cluster.simulation.runFor(60_000);
    AtomicLong barrierCount = new AtomicLong();
    cluster.script.barrierListener = _ -> barrierCount.incrementAndGet();
    cluster.simulation.runFor(5000);
    assertEquals(0, barrierCount.get());
    cluster
        .getStatus()
        .views()
        .forEach(view -> assertTrue(view.stalenessMillis() < 400, view::toString));
  }

  @Test
  void viewBecomesIdleAlthoughItsCommitsTakeSeveralIntervals() {
    cluster.script.acknowledgementDelayMillis = 1500;
    // The scripted tasks would acknowledge all open barriers with the first.
    Map<TaskId, Deque<Long>> dueMicros = new HashMap<>();
    cluster.script.barrierListener =
        barrier ->
            dueMicros
                .computeIfAbsent(barrier.task(), _ -> new ArrayDeque<>())
                .add(cluster.simulation.getTimeMicros() + 1_490_000);
    cluster.script.isStalled =
        task -> {
          Deque<Long> times = dueMicros.get(task);
          boolean isDue = !times.isEmpty() && times.peek() <= cluster.simulation.getTimeMicros();
          if (isDue) {
            times.remove();
          }
          return !isDue;
        };
    createViews(1);
    awaitDormancy();
  }

  @Test
  void viewsOfSeveralRecordsCommitInEveryInterval() {
    createViews(3000);
    awaitDormancy();
  }

  @Test
  void drainMovesDormantViews() {
    createViews(20);
    awaitDormancy();
    cluster.changeCatalog(new SetDraining("worker-0", true));
    cluster.waitUntil(() -> cluster.findHostedViews("worker-0").isEmpty());
    awaitDormancy();
  }

  @Test
  void returnedWorkerGetsItsDormantViewsBack() {
    createViews(20);
    awaitDormancy();
    Map<Long, Long> terms = cluster.getTerms();
    Set<Long> hostedIds = cluster.findHostedViews("worker-0");
    cluster.getMachine("worker-0").killProcess();
    awaitDormancy();
    cluster.startNode("worker-0");
    cluster.simulation.runFor(120_000);
    assertEquals(hostedIds, cluster.findResetViews(terms));
    assertTrue(cluster.findHostedViews("worker-0").size() >= hostedIds.size() - 1);
  }
}
