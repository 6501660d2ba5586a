package io.termflow.peer.flink;

import io.termflow.peer.events.Counters;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.JobVertex;

/** A planned job, with the counter groups of its sources, and of its sinks by view. */
public record FlinkJob(
    JobGraph graph,
    Counters counters,
    List<Integer> sourceGroups,
    Map<String, Integer> sinkGroups) {
  public String getId() {
    return graph.getJobID().toString();
  }

  public int getSlotCount() {
    return getParallelisms().max().orElseThrow();
  }

  public int getTaskCount() {
    return getParallelisms().sum();
  }

  /** Returns the scheduled time of the oldest input that a source task has not emitted. */
  public long getPositionNanos() {
    return sourceGroups.stream()
        .mapToLong(group -> counters.getValues(group).min().orElse(0))
        .min()
        .orElseThrow();
  }

  public Map<String, Long> getSinkRowCounts() {
    Map<String, Long> rowCounts = new TreeMap<>();
    sinkGroups.forEach((view, group) -> rowCounts.put(view, counters.getValues(group).sum()));
    return rowCounts;
  }

  private IntStream getParallelisms() {
    return StreamSupport.stream(graph.getVertices().spliterator(), false)
        .mapToInt(JobVertex::getParallelism);
  }
}
