package io.termflow.testkit.audit;

import io.termflow.testkit.audit.Event.Pipeline;
import io.termflow.testkit.audit.Event.StoredPipeline;
import io.termflow.testkit.audit.Report.Rule;
import java.util.HashMap;
import java.util.Map;

/** Checks that the statements of a pipeline commit together, or not at all (P6). */
final class PipelineCheck {
  private static final String NOT_NULL_VIOLATION = "23502";

  private PipelineCheck() {}

  /**
   * The table must contain all statements of a pipeline that succeeded, none of one that failed,
   * and either after an interruption.
   */
  static void checkPipelines(History history, Report report) {
    Map<Long, Integer> storedCounts = new HashMap<>();
    for (StoredPipeline stored : history.listEvents(StoredPipeline.class)) {
      storedCounts.put(stored.sequence(), stored.statementCount());
      if (stored.minRowCount() < PipelineClient.ROWS_PER_STATEMENT) {
        report.addViolation(Rule.P6_TORN_WRITE, 0, stored.toString());
      } else if (stored.maxRowCount() > PipelineClient.ROWS_PER_STATEMENT
          || stored.maxStatementIndex() != stored.statementCount() - 1) {
        report.addViolation(Rule.P6_LOST_OR_REPEATED, 0, stored.toString());
      }
    }
    for (Pipeline pipeline : history.listEvents(Pipeline.class)) {
      int storedCount = storedCounts.getOrDefault(pipeline.sequence(), 0);
      boolean isInterrupted =
          Client.isRetryable(pipeline.sqlState())
              || pipeline.sqlState().equals(WriteClient.DISK_FULL);
      String expectedSqlState =
          pipeline.validCount() < pipeline.statementCount() ? NOT_NULL_VIOLATION : "";
      int committedCount = expectedSqlState.isEmpty() ? pipeline.statementCount() : 0;
      report.addCount(isInterrupted ? "pipelines interrupted" : "pipelines compared", 1);
      if (!isInterrupted && !pipeline.sqlState().equals(expectedSqlState)) {
        report.addViolation(
            Rule.P6_WRONG_OUTCOME,
            pipeline.endMicros(),
            pipeline + " must end with SQLSTATE \"" + expectedSqlState + "\"");
      } else if (storedCount != committedCount && !(isInterrupted && storedCount == 0)) {
        report.addViolation(
            Rule.P6_LOST_OR_REPEATED,
            pipeline.endMicros(),
            "the table has " + storedCount + " statements of " + pipeline);
      }
    }
  }
}
