package io.termflow.benchmark.report;

import io.termflow.benchmark.check.AnswerChecker;
import io.termflow.benchmark.client.ResourceMonitor;
import io.termflow.benchmark.fault.Criterion;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The result of a run. The JSON report has these components, named in snake case; docs/benchmark.md
 * defines them.
 */
public record Report(
    Settings settings,
    double achievedEventsPerSecond,
    double achievedReadsPerSecond,
    double steadyP50StalenessSeconds,
    double steadyP99StalenessSeconds,
    double steadyMaxStalenessSeconds,
    double steadyP99BetweenReadsStalenessSeconds,
    double steadyP99NowAgeSeconds,
    double maxAffectedStalenessSeconds,
    double medianAffectedStalenessSeconds,
    double unaffectedExtraP99Seconds,
    double unaffectedExtraMaxSeconds,
    double readP50Seconds,
    double readP99Seconds,
    double writeP50Seconds,
    double writeP99Seconds,
    long failedReadCount,
    double engineCores,
    long engineMemoryMib,
    double diskWriteBytesPerSecond,
    long stateMib,
    long staleViewCount,
    double loadGeneratorCores,
    double networkBytesPerEvent,
    Map<String, ResourceMonitor.Usage> usageByRole,
    int checkedAnswerCount,
    int wrongAnswerCount,
    AnswerChecker.Result checks,
    List<String> wrongAnswers,
    Map<String, Integer> clientErrors,
    Map<String, Long> resetsWithoutFault,
    List<Criterion> criteria,
    List<FaultSummary> faults,
    List<ViewSummary> stalestViews,
    List<ViewSummary> views) {
  /** What was run. */
  public record Settings(
      long seed,
      int workerCount,
      int viewCount,
      int eventsPerSecond,
      int readsPerSecond,
      double seconds,
      double warmUpSeconds,
      int plannedFaultCount,
      boolean hasFreshness,
      int processorCount) {}

  /**
   * One fault. {@code freshAfterSeconds} counts from its last failure, and {@code
   * settledP99StalenessSeconds} is over all reads from 5 s after that.
   */
  public record FaultSummary(
      String scenario,
      List<String> actions,
      double startSeconds,
      double medianAffectedStalenessSeconds,
      double maxAffectedStalenessSeconds,
      double maxUnaffectedStalenessSeconds,
      double settledP99StalenessSeconds,
      long unaffectedResetCount,
      double maxAffectedNowAgeSeconds,
      double freshAfterSeconds,
      double unaffectedExtraP99Seconds,
      double unaffectedExtraMaxSeconds,
      int unaffectedViewCount,
      long unaffectedMinCommitCount,
      long failedReadCount,
      List<AffectedView> affectedViews,
      List<Criterion> criteria) {}

  /**
   * One view during one fault. {@code resetSeconds} runs from the start of the fault to the first
   * commit of its last term.
   */
  public record AffectedView(
      String view,
      long termBefore,
      long termAfter,
      double resetSeconds,
      double maxStalenessSeconds) {}

  /** One view: its reads outside faults, its mean processing time and its largest state. */
  public record ViewSummary(
      String view,
      double p99StalenessSeconds,
      double readP99Seconds,
      double busyCores,
      long stateBytes) {}

  /** Returns the criteria of the run and of each fault. */
  public List<Criterion> getAllCriteria() {
    return Stream.concat(
            criteria.stream(), faults.stream().flatMap(fault -> fault.criteria().stream()))
        .toList();
  }
}
