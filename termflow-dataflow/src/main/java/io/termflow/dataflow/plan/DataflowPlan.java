package io.termflow.dataflow.plan;

import io.termflow.core.schema.Added;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The executable form of a view or one-off query, for any parallelism.
 *
 * @param root its output is the result
 * @param uniqueKey result columns that identify a row, or null if rows can repeat
 * @param partitionKeys result columns by which rows are distributed over tasks: empty if task 0 has
 *     all rows, null if any task may have any row
 * @param isAppendOnly true only if no row of the result is ever retracted
 * @param plannerVersion the {@link #PLANNER_VERSION} of the code that created the plan
 * @param inputWindows one for each scan of an append-only table in a view's query; none in the plan
 *     of an earlier release
 */
public record DataflowPlan(
    List<Source> sources,
    PlanNode root,
    @Nullable List<Integer> uniqueKey,
    @Nullable List<Integer> partitionKeys,
    String timeZone,
    boolean isAppendOnly,
    @Added int plannerVersion,
    @Added List<InputWindow> inputWindows) {
  /** Increases with each correction of a planner defect that remains in stored plans. */
  public static final int PLANNER_VERSION = 4;

  public DataflowPlan(
      List<Source> sources,
      PlanNode root,
      @Nullable List<Integer> uniqueKey,
      @Nullable List<Integer> partitionKeys,
      String timeZone,
      boolean isAppendOnly) {
    this(
        sources,
        root,
        uniqueKey,
        partitionKeys,
        timeZone,
        isAppendOnly,
        PLANNER_VERSION,
        List.of());
  }

  public DataflowPlan(
      List<Source> sources,
      PlanNode root,
      @Nullable List<Integer> uniqueKey,
      @Nullable List<Integer> partitionKeys,
      String timeZone) {
    this(sources, root, uniqueKey, partitionKeys, timeZone, false);
  }

  public DataflowPlan withPlannerVersion(int version) {
    return new DataflowPlan(
        sources, root, uniqueKey, partitionKeys, timeZone, isAppendOnly, version, inputWindows);
  }

  /** Returns whether every row of the table stops affecting the view's own scans at some time. */
  public boolean hasWindowOn(long tableId) {
    List<InputWindow> windows =
        inputWindows.stream().filter(window -> window.tableId() == tableId).toList();
    return !windows.isEmpty() && windows.stream().noneMatch(window -> window.expiries().isEmpty());
  }

  public DataflowPlan withInputWindows(List<InputWindow> windows) {
    return new DataflowPlan(
        sources, root, uniqueKey, partitionKeys, timeZone, isAppendOnly, plannerVersion, windows);
  }

  /** Applies {@code newId} to the relation id of each source. */
  public DataflowPlan mapRelationIds(LongUnaryOperator newId) {
    List<Source> mapped =
        sources.stream()
            .map(source -> new Source(newId.applyAsLong(source.relationId()), source.scan()))
            .toList();
    return new DataflowPlan(
        mapped,
        root,
        uniqueKey,
        partitionKeys,
        timeZone,
        isAppendOnly,
        plannerVersion,
        inputWindows.stream()
            .map(window -> new InputWindow(newId.applyAsLong(window.tableId()), window.expiries()))
            .toList());
  }

  /** One read of a table or view. Sources of the same relation receive the same prefix of it. */
  public record Source(long relationId, ScanSpec scan) {}
}
