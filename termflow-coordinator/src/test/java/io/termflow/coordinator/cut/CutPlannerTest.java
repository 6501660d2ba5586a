package io.termflow.coordinator.cut;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.TestNodes;
import io.termflow.coordinator.TestRelations;
import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.membership.ActiveClock;
import io.termflow.coordinator.placement.BrokenLinks;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.SchedulingSettings;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Runs the planner on a scripted order of commits; every partition of the log ends at 100. */
final class CutPlannerTest implements CutPlanner.Views {
  private static final long END_OFFSET = 100;
  private static final long EVENTS_ID = 1;
  private static final long DEPOTS_ID = 2;
  private static final long TOTAL_ID = 3;
  private static final long JOINED_ID = 4;
  private static final long COUNT_ID = 5;
  private static final long DIAMOND_ID = 6;

  private final ClusterState state = new ClusterState();
  private final CutPlanner planner;
  private long timeMicros = 1_000_000;

  CutPlannerTest() {
    applyChange(TestNodes.createWorkerRegistration("a"));
    applyChange(new Change.AlterCatalog(EVENTS_ID, TestRelations.createTable("events")));
    applyChange(new Change.AlterCatalog(DEPOTS_ID, TestRelations.createTable("depots")));
    createView(TOTAL_ID, EVENTS_ID);
    createView(JOINED_ID, TOTAL_ID, DEPOTS_ID);
    createView(COUNT_ID, EVENTS_ID);
    createView(DIAMOND_ID, JOINED_ID, COUNT_ID);
    var context =
        new LeaderContext(
            createInlineLoop(),
            state,
            null,
            null,
            new ActiveClock(0),
            new BrokenLinks(),
            0,
            SchedulingSettings.DEFAULT);
    var end = new LogMessage.PartitionData(END_OFFSET, END_OFFSET, true, END_OFFSET, List.of());
    LogClient log =
        createProxy(
            LogClient.class,
            (_, _, arguments) ->
                CompletableFuture.completedFuture(
                    Collections.nCopies(((List<?>) arguments[0]).size(), end)));
    planner = new CutPlanner(context, log, this);
    planner.synchronizeViews(state.getViews().stream().map(ViewRecord::viewId).toList());
  }

  @Test
  void backloggedViewAdvancesAfterTheInputEpochOfItsTargetIsGone() {
    commitEpoch(COUNT_ID, END_OFFSET);
    commitEpoch(TOTAL_ID, END_OFFSET);
    // The joined view takes the second epoch with the target's cut, and ends before the target.
    commitEpoch(TOTAL_ID, END_OFFSET);
    commitEpoch(JOINED_ID, END_OFFSET / 2);

    for (int round = 0; round < 3; round++) {
      timeMicros += 1_000_000;
      planner.requestEpoch(DIAMOND_ID);
      for (long viewId : List.of(COUNT_ID, TOTAL_ID, JOINED_ID)) {
        commitEpoch(viewId, END_OFFSET);
      }
    }
    CommittedEpoch joined = state.findView(JOINED_ID).committed();
    assertEquals(END_OFFSET, PartitionRange.findRange(joined.offsets(), DEPOTS_ID, 0).endOffset());
    assertEquals(timeMicros, joined.timeMicros());
  }

  /** The view reads its tables up to its barrier's limit, but no further than {@code maxOffset}. */
  private void commitEpoch(long viewId, long maxOffset) {
    EpochPlan plan = planner.planEpoch(new CutPlanner.Request(viewId, null, false));
    CommittedEpoch previous = state.findView(viewId).committed();
    long epoch = state.findView(viewId).getCommittedEpoch() + 1;
    Set<PartitionRange> offsets =
        new TreeSet<>(
            Comparator.comparingLong(PartitionRange::relationId)
                .thenComparingInt(PartitionRange::partition));
    offsets.addAll(plan.input().requiredOffsets());
    for (PartitionRange zero : state.getCatalog().listZeroOffsets(viewId)) {
      PartitionRange limit =
          PartitionRange.findRange(plan.input().maxOffsets(), zero.relationId(), zero.partition());
      long oldOffset =
          previous == null
              ? 0
              : PartitionRange.findRange(previous.offsets(), zero.relationId(), zero.partition())
                  .endOffset();
      long offset = Math.clamp(limit == null ? maxOffset : limit.endOffset(), oldOffset, maxOffset);
      offsets.add(new PartitionRange(zero.relationId(), zero.partition(), 0, offset));
    }
    if (!plan.listInputEpochs().isEmpty()) {
      applyChange(new Change.PinEpochs(viewId, 1, epoch, plan.listInputEpochs()));
    }
    applyChange(
        new Change.CommitEpoch(
            viewId,
            1,
            epoch,
            plan.timeMicros(),
            List.copyOf(offsets),
            List.of(new Checkpoint(List.of(), 0))));
    planner.handleCommit(viewId, plan, maxOffset < END_OFFSET);
  }

  private void createView(long viewId, long... inputIds) {
    var scan = new ScanSpec(List.of(), null, List.of(), -1, "UTC");
    var plan =
        new DataflowPlan(
            Arrays.stream(inputIds).mapToObj(id -> new DataflowPlan.Source(id, scan)).toList(),
            new PlanNode.Scan(0, List.of()),
            null,
            null,
            "UTC");
    var view = new Relation.View(0, "view_" + viewId, List.of(), "SELECT", plan);
    applyChange(new Change.AlterCatalog(viewId, new CatalogMessage.CreateRelation(view, 0)));
    applyChange(new Change.PlaceView(viewId, 1, List.of(new Member("a", 1)), 1, "test", null));
  }

  private void applyChange(Change change) {
    assertTrue(state.applyChange(change, 1, 0).isApplied(), change::toString);
  }

  /** Runs each task at once, and no timer. */
  private EventLoop createInlineLoop() {
    return createProxy(
        EventLoop.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "execute" -> {
                ((Runnable) arguments[0]).run();
                yield null;
              }
              case "schedule" -> createProxy(EventLoop.Timer.class, (_, _, _) -> null);
              case "getRandom" -> new Random(0);
              case "getMonotonicMillis", "getWallMicros" -> timeMicros;
              default -> InvocationHandler.invokeDefault(proxy, method, arguments);
            });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @Override
  public long getEpochTimeMicros() {
    return timeMicros;
  }

  @Override
  public long getFreshMicros(long viewId) {
    return timeMicros;
  }

  @Override
  public long getLatencyMillis(long viewId) {
    return 0;
  }

  @Override
  public Freshness getPace(long viewId) {
    return Freshness.DEFAULT;
  }

  @Override
  public boolean canOpenEpoch(long viewId) {
    return true;
  }

  @Override
  public void openEpoch(long viewId) {}
}
