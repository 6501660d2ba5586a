package io.termflow.benchmark.report;

import io.termflow.benchmark.check.AnswerChecker;
import io.termflow.benchmark.client.ResourceMonitor;
import io.termflow.benchmark.fault.Criterion;
import io.termflow.benchmark.fault.Fault;
import io.termflow.benchmark.fault.Scenario;
import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.Read;
import io.termflow.benchmark.history.ViewHistory;
import io.termflow.benchmark.history.ViewUsage;
import io.termflow.benchmark.history.Write;
import io.termflow.benchmark.history.WriteIndex;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Computes the figures of a run from its history. Reads and writes that were scheduled during the
 * warm-up do not count.
 */
public final class RunAnalysis {
  private static final int MAX_LISTED_COUNT = 20;

  private final Report.Settings settings;
  private final History history;
  private final Instant loadStart;
  private final List<FaultAnalysis> faults;
  private final long warmUpNanos;
  private final Durations steady = new Durations();
  private final Durations steadyBetweenReads = new Durations();
  private final Durations steadyNowAge = new Durations();
  private final Durations unaffected = new Durations();
  private final Durations readLatency = new Durations();
  private final List<Report.ViewSummary> views = new ArrayList<>();
  private long failedReadCount;
  private long successfulReadCount;
  private long lastResponseNanos;

  public RunAnalysis(
      Report.Settings settings, History history, Instant loadStart, List<Fault> faults) {
    this.settings = settings;
    this.history = history;
    this.loadStart = loadStart;
    this.faults =
        faults.stream()
            .map(fault -> new FaultAnalysis(fault, history, settings.hasFreshness()))
            .toList();
    warmUpNanos = (long) (settings.warmUpSeconds() * 1e9);
  }

  /** Classifies every read, and writes one CSV line for each to {@code seriesFile}. */
  public void analyzeReads(WriteIndex writes, @Nullable Path seriesFile) throws IOException {
    try (Writer series =
        seriesFile == null ? Writer.nullWriter() : Files.newBufferedWriter(seriesFile)) {
      series.write(
          "view,response_ms,staleness_ms,before_response_staleness_ms,now_age_ms,latency_ms,epoch,is_probe,phase\n");
      for (ViewHistory view : history.getViews()) {
        var viewStaleness = new Durations();
        var viewLatency = new Durations();
        for (Staleness staleness : Staleness.computeSeries(view.getReads(), writes)) {
          Read read = staleness.read();
          Epoch epoch = read.epoch();
          long latencyNanos = read.responseNanos() - read.scheduledNanos();
          long nowAgeNanos =
              epoch == null || epoch.positions().isEmpty()
                  ? 0
                  : read.responseNanos() - Duration.between(loadStart, epoch.time()).toNanos();
          String phase =
              read.scheduledNanos() < warmUpNanos
                  ? "warm-up"
                  : addRead(view.getView(), staleness, nowAgeNanos);
          if (phase.equals("steady")) {
            viewStaleness.addNanos(staleness.nanos());
            viewLatency.addNanos(latencyNanos);
          }
          if (seriesFile != null) {
            series.write(
                view.getView()
                    + ","
                    + read.responseNanos() / 1_000_000
                    + ","
                    + staleness.nanos() / 1_000_000
                    + ","
                    + staleness.beforeResponseNanos() / 1_000_000
                    + ","
                    + nowAgeNanos / 1_000_000
                    + ","
                    + TimeUnit.NANOSECONDS.toMicros(latencyNanos) / 1e3
                    + ","
                    + (epoch == null ? "" : epoch.number())
                    + ","
                    + read.isProbe()
                    + ","
                    + phase
                    + "\n");
          }
        }
        ViewUsage usage = view.summarizeUsage();
        views.add(
            new Report.ViewSummary(
                view.getView(),
                viewStaleness.getSeconds(99),
                viewLatency.getSeconds(99),
                usage.busyCores(),
                usage.stateBytes()));
      }
    }
  }

  /** Returns the phase in which the read counts. */
  private String addRead(String view, Staleness staleness, long nowAgeNanos) {
    Read read = staleness.read();
    failedReadCount += read.epoch() == null ? 1 : 0;
    if (!read.isProbe()) {
      readLatency.addNanos(read.responseNanos() - read.scheduledNanos());
      successfulReadCount += read.epoch() == null ? 0 : 1;
      lastResponseNanos = Math.max(lastResponseNanos, read.responseNanos());
    }
    for (FaultAnalysis fault : faults) {
      if (fault.overlapsRead(read)) {
        fault.addRead(view, staleness, nowAgeNanos);
        if (fault.isAffected(view)) {
          return "affected";
        }
        unaffected.addNanos(staleness.nanos());
        return "unaffected";
      }
    }
    if (read.isProbe()) {
      return "probe";
    }
    steady.addNanos(staleness.nanos());
    steadyBetweenReads.addNanos(staleness.beforeResponseNanos());
    steadyNowAge.addNanos(nowAgeNanos);
    return "steady";
  }

  public Report createReport(
      Map<String, ResourceMonitor.Usage> usage,
      double networkBytesPerSecond,
      AnswerChecker.Result checks,
      ResetsWithoutFault resets) {
    var writeLatency = new Durations();
    long eventCount = 0;
    long lastAcknowledgedNanos = 0;
    for (Write write : history.getWrites()) {
      // The rate counts what was acknowledged after the warm-up, and latency what was scheduled
      // after it.
      if (!write.step().isBeforeLoad() && write.acknowledgedNanos() >= warmUpNanos) {
        eventCount += write.step().rowCount();
        lastAcknowledgedNanos = Math.max(lastAcknowledgedNanos, write.acknowledgedNanos());
      }
      if (write.step().scheduledNanos() >= warmUpNanos) {
        writeLatency.addNanos(write.acknowledgedNanos() - write.step().scheduledNanos());
      }
    }
    double steadyP99 = steady.getSeconds(99);
    List<Report.FaultSummary> summaries =
        faults.stream().map(fault -> fault.summarize(steadyP99)).toList();
    // A view whose channels are held is stale for as long as the scenario chooses.
    double[] worst =
        summaries.stream()
            .filter(fault -> fault.scenario().equals(Scenario.KILL.getName()))
            .mapToDouble(Report.FaultSummary::maxAffectedStalenessSeconds)
            .sorted()
            .toArray();
    double medianWorst =
        worst.length == 0 ? 0 : (worst[worst.length / 2] + worst[(worst.length - 1) / 2]) / 2;
    double eventRate = computeRate(eventCount, lastAcknowledgedNanos);
    long staleViewCount = views.stream().filter(view -> view.p99StalenessSeconds() > 1).count();
    List<Criterion> criteria =
        new ArrayList<>(
            List.of(
                Criterion.createMinimum(
                    "achieved share of the event rate",
                    eventRate / settings.eventsPerSecond(),
                    0.99),
                Criterion.createMaximum("T5 steady staleness, p99 (s)", steadyP99, 0.5),
                Criterion.createMaximum(
                    "T6 read latency, p99 (s)", readLatency.getSeconds(99), 0.02),
                Criterion.createMaximum(
                    "T6 write acknowledgement, p99 (s)", writeLatency.getSeconds(99), 0.1),
                Criterion.createMaximum(
                    "T20 views with a p99 over 1 s", (double) staleViewCount, 0),
                Criterion.createInvariant("T14 views reset without a fault", resets.countViews())));
    if (settings.plannedFaultCount() > 0) {
      criteria.add(
          Criterion.createMinimum(
              "faults injected under load", faults.size(), settings.plannedFaultCount()));
    }
    Map<String, ResourceMonitor.Usage> engine = new TreeMap<>(usage);
    ResourceMonitor.Usage generator =
        Objects.requireNonNullElse(
            engine.remove(ResourceMonitor.LOAD_GENERATOR), new ResourceMonitor.Usage(0, 0, 0, 0));
    List<String> wrongAnswers = history.getWrongAnswers();
    return new Report(
        settings,
        eventRate,
        computeRate(successfulReadCount, lastResponseNanos),
        steady.getSeconds(50),
        steadyP99,
        steady.getMaxSeconds(),
        steadyBetweenReads.getSeconds(99),
        steadyNowAge.getSeconds(99),
        worst.length == 0 ? 0 : worst[worst.length - 1],
        medianWorst,
        Math.max(0, unaffected.getSeconds(99) - steadyP99),
        Math.max(0, unaffected.getMaxSeconds() - steadyP99),
        readLatency.getSeconds(50),
        readLatency.getSeconds(99),
        writeLatency.getSeconds(50),
        writeLatency.getSeconds(99),
        failedReadCount,
        engine.values().stream().mapToDouble(ResourceMonitor.Usage::cores).sum(),
        engine.values().stream().mapToLong(ResourceMonitor.Usage::peakMemoryMib).sum(),
        engine.values().stream().mapToDouble(ResourceMonitor.Usage::diskWriteBytesPerSecond).sum(),
        views.stream().mapToLong(Report.ViewSummary::stateBytes).sum() >> 20,
        staleViewCount,
        generator.cores(),
        networkBytesPerSecond / Math.max(1, eventRate),
        usage,
        checks.checkedCounts().values().stream().mapToInt(Integer::intValue).sum(),
        wrongAnswers.size(),
        checks,
        wrongAnswers.stream().limit(MAX_LISTED_COUNT).toList(),
        history.getClientErrors(),
        resets.countCauses(loadStart, settings),
        criteria,
        summaries,
        views.stream()
            .sorted(Comparator.comparingDouble(Report.ViewSummary::p99StalenessSeconds).reversed())
            .limit(MAX_LISTED_COUNT)
            .toList(),
        views);
  }

  private double computeRate(long count, long lastNanos) {
    return count / (Math.max(settings.seconds(), lastNanos / 1e9) - settings.warmUpSeconds());
  }
}
