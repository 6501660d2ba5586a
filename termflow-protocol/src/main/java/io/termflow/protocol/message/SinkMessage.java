package io.termflow.protocol.message;

import io.termflow.core.type.DataType;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.ChangeProgress;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochCursor;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests to the coordinator leader about change logs and their sinks. */
public sealed interface SinkMessage extends Message {
  /** From every frontend, several times a second, with a report of each task that it runs. */
  record SyncChangeTasks(String nodeId, List<ChangeTaskReport> reports)
      implements SinkMessage, Request<ChangeTasks> {}

  /**
   * @param isDelivering whether the sink has opened its target
   * @param failure why the task is retrying
   * @param lagMillis the time since the commit of the oldest epoch that is not delivered
   * @param backlogBytes the size of the frames that are not delivered
   */
  record ChangeTaskReport(
      long logId,
      long term,
      ChangeProgress progress,
      boolean isDelivering,
      @Nullable String failure,
      long lagMillis,
      long backlogBytes) {}

  /**
   * @param keptLogIds the reported tasks that continue; the others must end
   * @param sinkIds those of all sinks of the cluster
   */
  record ChangeTasks(
      long clusterId, List<Long> keptLogIds, List<ChangeAssignment> started, List<Long> sinkIds)
      implements SinkMessage {}

  /** {@code resumedOffset} is where the sink stood at its latest RESUME, or -1. */
  record ChangeAssignment(ChangeLog log, long term, ChangeProgress progress, long resumedOffset) {}

  /** Linearizable. Fails with 55000 unless {@code term} is the current one of the log. */
  record ConfirmChangeTask(long logId, long term) implements SinkMessage, Request<Done> {}

  /**
   * Returns consecutive served epochs after {@code cursor}, and waits up to 2 seconds for one. With
   * {@code includesCursor}, they start with that epoch itself, unless its number is 0.
   */
  record AwaitSourceEpochs(long logId, long term, EpochCursor cursor, boolean includesCursor)
      implements SinkMessage, Request<SourceEpochs> {}

  /**
   * @param workers those of the epochs' owners and holders that are alive
   * @param isLost whether an epoch that the log needs is no longer retained
   */
  record SourceEpochs(List<SourceEpoch> epochs, List<WorkerEndpoint> workers, boolean isLost)
      implements SinkMessage {}

  /**
   * An epoch of the view of a change log.
   *
   * @param positions those of the log's columns in the view
   * @param hasUniqueKey whether the view's plan proves the sink's key to be unique
   */
  record SourceEpoch(
      long viewId,
      String viewName,
      CommittedEpoch committed,
      long clientEpoch,
      long commitMicros,
      List<Integer> positions,
      List<DataType> types,
      String timeZone,
      boolean hasUniqueKey) {
    public EpochCursor getCursor() {
      return new EpochCursor(viewId, committed.epoch());
    }
  }

  /** Returns the epoch up to which the log has all changes, and from which the history has them. */
  record GetRecordedEpoch(long logId) implements SinkMessage, Request<RecordedEpoch> {}

  /** {@code start} is the epoch after which the log begins. */
  record RecordedEpoch(EpochCursor start, EpochCursor recorded) implements SinkMessage {}

  record GetSinks() implements SinkMessage, Request<SinkStatuses> {}

  record SinkStatuses(List<SinkStatus> sinks) implements SinkMessage {}

  enum SinkState {
    STARTING,
    RUNNING,
    FAILING,
    STOPPED
  }

  /** A row of {@code termflow.sinks}. {@code deliveredEpoch} is 0 before the first. */
  record SinkStatus(
      String sinkName,
      String viewName,
      String connector,
      SinkState state,
      long deliveredEpoch,
      long lagMillis,
      @Nullable String lastError,
      long backlogBytes,
      @Nullable String nodeId,
      long term) {}
}
