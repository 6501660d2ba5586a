package io.termflow.coordinator.context;

import io.termflow.coordinator.membership.ActiveClock;
import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.placement.BrokenLinks;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.Proposer;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.SchedulingSettings;

/** What the views of one leader term share. */
public record LeaderContext(
    EventLoop loop,
    ClusterState state,
    Proposer proposer,
    Membership membership,
    ActiveClock clock,
    BrokenLinks brokenLinks,
    long standbyThresholdBytes,
    SchedulingSettings schedulingSettings) {
  public EpochTimer createEpochTimer() {
    return new EpochTimer(
        clock.getMillis(), loop.getRandom(), schedulingSettings.fixedEpochMillis());
  }

  /** Returns false while a new leader still expects a worker to register. */
  public boolean areAllWorkersKnown() {
    return state.getNodes().listWorkers().stream()
        .map(NodeRecord::getNodeId)
        .noneMatch(membership::isExpected);
  }

  /** Returns whether the worker answers late at the moment, so that it should get no new task. */
  public boolean isSuspected(NodeRecord worker) {
    return membership.isLate(worker.getNodeId())
        || membership.getDegradedWorkers().isSlow(worker.getNodeId());
  }

  /** Returns whether the worker should get neither tasks nor checkpoint copies. */
  public boolean isDeprioritized(NodeRecord worker) {
    return worker.isDraining() || membership.isQuarantined(worker);
  }
}
