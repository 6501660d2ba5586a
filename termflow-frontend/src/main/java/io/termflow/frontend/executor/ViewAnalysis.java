package io.termflow.frontend.executor;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.task.NodeStatistics;
import io.termflow.frontend.session.Execution;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.StatusMessage.ProfileTask;
import io.termflow.protocol.message.StatusMessage.TaskProfile;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs EXPLAIN ANALYZE MATERIALIZED VIEW: it compares two samples of the running tasks' counters.
 */
final class ViewAnalysis {
  private static final long SAMPLE_MILLIS = 2000;

  private final Execution execution;
  private final Relation.View view;
  private final ClusterStatus status;
  private final List<TaskProfile> first;
  private final List<TaskProfile> second;

  ViewAnalysis(Execution execution, Relation.View view) {
    this.execution = execution;
    this.view = view;
    status = execution.cluster.callCoordinator(new GetClusterStatus(), execution.cancellation);
    first = sampleTasks();
    var _ =
        execution.cancellation.await(
            new CompletableFuture<Boolean>()
                .completeOnTimeout(true, SAMPLE_MILLIS, TimeUnit.MILLISECONDS));
    second = sampleTasks();
  }

  /** {@code planLines} has one line per plan node, in pre-order. */
  Stream<String> annotateLines(List<String> planLines) {
    return Stream.concat(
        IntStream.range(0, planLines.size())
            .mapToObj(node -> planLines.get(node) + describeNode(node)),
        Stream.of(
            String.format(
                Locale.ROOT,
                "Total of %d tasks: time=%.2f ms/s state=%s growth=%s/s, with text values and buffers",
                second.size(),
                measureRate(
                        task -> task.nodes().stream().mapToLong(NodeStatistics::busyNanos).sum())
                    / 1e6,
                formatBytes(sumTasks(TaskProfile::stateBytes)),
                formatBytes(Math.round(measureRate(TaskProfile::stateBytes))))));
  }

  private String describeNode(int node) {
    String work =
        String.format(
            Locale.ROOT,
            "rows=%.0f/s time=%.2f ms/s",
            measureRate(task -> task.nodes().get(node).outputRowCount()),
            measureRate(task -> task.nodes().get(node).busyNanos()) / 1e6);
    long rowCount = sumTasks(task -> task.nodes().get(node).stateRowCount());
    if (rowCount == 0) {
      return " (" + work + ")";
    }
    long byteCount = sumTasks(task -> task.nodes().get(node).stateBytes());
    // Tables grow by whole pages and by doubling, so the rows give the better estimate.
    double rowGrowth = measureRate(task -> task.nodes().get(node).stateRowCount());
    return String.format(
        Locale.ROOT,
        " (%s state=%d rows, %s growth=%.0f rows/s, %s/s)",
        work,
        rowCount,
        formatBytes(byteCount),
        rowGrowth,
        formatBytes(Math.round(rowGrowth * (double) byteCount / (double) rowCount)));
  }

  private long sumTasks(ToLongFunction<TaskProfile> counter) {
    return second.stream().mapToLong(counter).sum();
  }

  private double measureRate(ToLongFunction<TaskProfile> counter) {
    return IntStream.range(0, second.size())
        .mapToDouble(
            task ->
                1000.0
                    * (double)
                        (counter.applyAsLong(second.get(task))
                            - counter.applyAsLong(first.get(task)))
                    / (double)
                        (second.get(task).monotonicMillis() - first.get(task).monotonicMillis()))
        .sum();
  }

  private List<TaskProfile> sampleTasks() {
    ViewStatus placement =
        status.views().stream()
            .filter(
                candidate -> candidate.viewId() == view.id() && !candidate.taskNodeIds().isEmpty())
            .findFirst()
            .orElseThrow(this::createNotRunningError);
    List<Address> addresses =
        placement.taskNodeIds().stream()
            .flatMap(id -> status.nodes().stream().filter(node -> node.node().nodeId().equals(id)))
            .map(node -> node.node().address())
            .toList();
    return execution
        .cluster
        .callNodes(
            addresses,
            index -> new ProfileTask(new TaskId(view.id(), placement.term(), index)),
            execution.cancellation)
        .stream()
        .map(
            response ->
                response
                    .filter(task -> !task.nodes().isEmpty())
                    .orElseThrow(this::createNotRunningError))
        .toList();
  }

  private TermflowException createNotRunningError() {
    return new TermflowException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "cannot analyze materialized view \""
            + view.name()
            + "\": not all of its tasks ran throughout the sample of "
            + SAMPLE_MILLIS
            + " ms");
  }

  private static String formatBytes(long byteCount) {
    return Math.abs(byteCount) < 1 << 20
        ? String.format(Locale.ROOT, "%.1f KiB", byteCount / 1024.0)
        : String.format(Locale.ROOT, "%.1f MiB", byteCount / 1048576.0);
  }
}
