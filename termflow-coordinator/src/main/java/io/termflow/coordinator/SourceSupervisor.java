package io.termflow.coordinator;

import io.termflow.coordinator.membership.Membership;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.Proposer;
import io.termflow.coordinator.state.SourceTaskTable;
import io.termflow.protocol.message.SourceMessage.SourceReport;
import io.termflow.protocol.message.SourceMessage.SourceStatus;
import io.termflow.protocol.message.SourceMessage.SourceStatuses;
import io.termflow.protocol.message.SourceMessage.SyncSourceTasks;
import io.termflow.protocol.model.SourceTask;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assigns the tasks of sources to live frontends, and keeps their latest reports. */
final class SourceSupervisor {
  private final ClusterState state;
  private final SourceTaskTable sources;
  private final Proposer proposer;
  private final Membership membership;
  private final SourceStaleness staleness;
  private final Map<Long, SourceReport> reports = new HashMap<>();

  /** By source id, the owners whose assignment is not applied yet. */
  private final Map<Long, Member> proposedOwners = new HashMap<>();

  SourceSupervisor(EventLoop loop, ClusterState state, Proposer proposer, Membership membership) {
    this.state = state;
    this.proposer = proposer;
    this.membership = membership;
    sources = state.getSources();
    staleness = new SourceStaleness(loop, state, this::findReport);
  }

  SourceStaleness getStaleness() {
    return staleness;
  }

  void superviseTasks() {
    reports.keySet().removeIf(sourceId -> sources.findOwner(sourceId) == null);
    staleness.removeDroppedObjects();
    for (SourceTask task : sources.getTasks()) {
      long sourceId = task.source().id();
      Member owner = sources.findOwner(sourceId);
      if (task.needsFrontend()
          && !proposedOwners.containsKey(sourceId)
          && (owner == null || !state.getNodes().isAlive(owner))
          && membership.selectFrontend(this::countTasks) instanceof Member frontend) {
        proposedOwners.put(sourceId, frontend);
        proposer.proposeChange(
            new Change.AssignSourceTask(sourceId, task.term(), frontend),
            _ -> proposedOwners.remove(sourceId));
      }
    }
  }

  private long countTasks(Member frontend) {
    return Stream.concat(
            sources.getTasks().stream().map(task -> sources.findOwner(task.source().id())),
            proposedOwners.values().stream())
        .filter(frontend::equals)
        .count();
  }

  /** Returns the tasks that the frontend must run. */
  SourceStatuses syncTasks(SyncSourceTasks request) {
    for (SourceReport report : request.reports()) {
      reports.merge(
          report.sourceId(), report, (old, latest) -> old.term() > latest.term() ? old : latest);
    }
    List<SourceStatus> assigned =
        sources.getTasks().stream()
            .filter(task -> request.nodeId().equals(findNodeId(task)))
            .map(this::describeSource)
            .toList();
    assigned.forEach(staleness::recordStatus);
    return new SourceStatuses(assigned);
  }

  SourceStatuses listSources() {
    return new SourceStatuses(sources.getTasks().stream().map(this::describeSource).toList());
  }

  private @Nullable String findNodeId(SourceTask task) {
    Member owner = sources.findOwner(task.source().id());
    return owner == null || !task.needsFrontend() || !state.getNodes().isAlive(owner)
        ? null
        : owner.nodeId();
  }

  private @Nullable SourceReport findReport(SourceTask task) {
    SourceReport report = reports.get(task.source().id());
    return findNodeId(task) != null && report != null && report.term() == task.term()
        ? report
        : null;
  }

  private SourceStatus describeSource(SourceTask task) {
    return new SourceStatus(
        task, sources.listTables(task.source().id()), findNodeId(task), findReport(task));
  }
}
