package io.termflow.benchmark.report;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.termflow.benchmark.client.ResourceMonitor;
import io.termflow.benchmark.fault.Criterion;
import io.termflow.benchmark.history.Sample;
import java.io.IOException;
import java.io.PrintStream;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Formats a report as a table, and as JSON. */
public final class ReportWriter {
  private ReportWriter() {}

  /** Formats the fields of the record {@code report}, with names in snake case. */
  public static String formatJson(Object report) throws IOException {
    return JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .visibility(PropertyAccessor.ALL, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .build()
            .writerWithDefaultPrettyPrinter()
            .writeValueAsString(report)
        + "\n";
  }

  public static void printTable(Report report, PrintStream output) {
    Report.Settings settings = report.settings();
    output.printf(
        Locale.ROOT,
        "%n%d views, %d workers, seed %d; measured from second %.0f to second %.0f%n",
        settings.viewCount(),
        settings.workerCount(),
        settings.seed(),
        settings.warmUpSeconds(),
        settings.seconds());
    if (report.wrongAnswerCount() == 0) {
      printPerformance(report, output);
    } else {
      output.println("A run with a wrong answer has no performance result.");
    }
    output.println();
    report
        .resetsWithoutFault()
        .forEach(
            (cause, count) ->
                output.println("Reset without a fault, " + count + " times: " + cause));
    report.clientErrors().entrySet().stream()
        .limit(10)
        .forEach(
            error ->
                output.println("Client error, " + error.getValue() + " times: " + error.getKey()));
    printAnswers(report, output);
  }

  /** Prints how many answers were checked, and the wrong ones. */
  public static void printAnswers(Report report, PrintStream output) {
    report
        .checks()
        .uncheckedCounts()
        .forEach(
            (reason, count) -> output.println("Not checked, " + count + " answers: " + reason));
    report.wrongAnswers().forEach(answer -> output.println("WRONG: " + answer));
    output.printf(
        Locale.ROOT,
        "Checked %d answers with %,d rows against DuckDB, %d of them just after a reset: %d wrong.%n",
        report.checkedAnswerCount(),
        report.checks().checkedRowCount(),
        report.checks().checkedCounts().getOrDefault(Sample.Kind.AFTER_RESET, 0),
        report.wrongAnswerCount());
  }

  private static String formatTopViews(
      Report report, String format, ToDoubleFunction<Report.ViewSummary> measure) {
    return report.views().stream()
        .sorted(Comparator.comparingDouble(measure).reversed())
        .limit(4)
        .map(view -> String.format(Locale.ROOT, format, view.view(), measure.applyAsDouble(view)))
        .collect(Collectors.joining(", "));
  }

  private static void printPerformance(Report report, PrintStream output) {
    output.printf(
        Locale.ROOT,
        "  Events per second        %,.0f of %,d%n",
        report.achievedEventsPerSecond(),
        report.settings().eventsPerSecond());
    output.printf(
        Locale.ROOT,
        "  Reads per second         %,.0f (%d failed)%n",
        report.achievedReadsPerSecond(),
        report.failedReadCount());
    output.printf(
        Locale.ROOT,
        "  Steady staleness         p50 %.3f s, p99 %.3f s, max %.3f s; age of now() p99 %.3f s%n",
        report.steadyP50StalenessSeconds(),
        report.steadyP99StalenessSeconds(),
        report.steadyMaxStalenessSeconds(),
        report.steadyP99NowAgeSeconds());
    output.printf(
        Locale.ROOT,
        "  Worst affected staleness median %.3f s, max %.3f s%n",
        report.medianAffectedStalenessSeconds(),
        report.maxAffectedStalenessSeconds());
    output.printf(
        Locale.ROOT,
        "  Unaffected extra         p99 %.3f s, max %.3f s%n",
        report.unaffectedExtraP99Seconds(),
        report.unaffectedExtraMaxSeconds());
    output.printf(
        Locale.ROOT,
        "  Read latency             p50 %.1f ms, p99 %.1f ms%n",
        1e3 * report.readP50Seconds(),
        1e3 * report.readP99Seconds());
    output.printf(
        Locale.ROOT,
        "  Write acknowledgement    p50 %.1f ms, p99 %.1f ms%n",
        1e3 * report.writeP50Seconds(),
        1e3 * report.writeP99Seconds());
    output.printf(
        Locale.ROOT,
        "  Engine                   %6.2f cores %,8d MiB%n",
        report.engineCores(),
        report.engineMemoryMib());
    report
        .usageByRole()
        .forEach(
            (role, usage) ->
                output.printf(
                    Locale.ROOT,
                    "  %-24s %6.2f cores %,8d MiB%s%n",
                    role.equals(ResourceMonitor.LOAD_GENERATOR)
                        ? "  (load generator)"
                        : "  " + role,
                    usage.cores(),
                    usage.peakMemoryMib(),
                    usage.sentBytesPerSecond() == 0
                        ? ""
                        : String.format(
                            Locale.ROOT,
                            " %,8.1f bytes sent per event",
                            usage.sentBytesPerSecond() / report.achievedEventsPerSecond())));
    if (report.diskWriteBytesPerSecond() > 0) {
      output.printf(
          Locale.ROOT,
          "  Disk writes              %,.1f MB/s%n",
          report.diskWriteBytesPerSecond() / 1e6);
    }
    if (report.networkBytesPerEvent() > 0) {
      output.printf(
          Locale.ROOT,
          "  Network                  %,.1f bytes per event%n",
          report.networkBytesPerEvent());
    }
    output.printf(Locale.ROOT, "  State of the views       %,d MiB%n", report.stateMib());
    output.println(
        "  Stalest views (p99)      "
            + formatTopViews(report, "%s %.2f s", Report.ViewSummary::p99StalenessSeconds));
    output.println(
        "  Busiest views            "
            + formatTopViews(report, "%s %.2f cores", Report.ViewSummary::busyCores));
    output.println(
        "  Largest views            "
            + formatTopViews(report, "%s %.0f MiB", view -> view.stateBytes() / 0x1.0p20));
    for (Report.FaultSummary fault : report.faults()) {
      output.printf(
          Locale.ROOT,
          "  Fault at %5.0f s: %s; worst staleness %.3f s, fresh after %.3f s%n    %d affected views: median %.2f s; others: worst %.2f s, %d reset; p99 after 5 s %.2f s; %d failed reads%n",
          fault.startSeconds(),
          String.join("; ", fault.actions()),
          fault.maxAffectedStalenessSeconds(),
          fault.freshAfterSeconds(),
          fault.affectedViews().size(),
          fault.medianAffectedStalenessSeconds(),
          fault.maxUnaffectedStalenessSeconds(),
          fault.unaffectedResetCount(),
          fault.settledP99StalenessSeconds(),
          fault.failedReadCount());
    }
    output.println("\nCriteria (the worst value of each)");
    Map<String, Criterion> worst = new TreeMap<>();
    report
        .getAllCriteria()
        .forEach(
            criterion ->
                worst.merge(
                    criterion.name(),
                    criterion,
                    (left, right) ->
                        (left.value() > right.value()) == left.comparison().equals("<=")
                            ? left
                            : right));
    worst
        .values()
        .forEach(
            criterion ->
                output.printf(
                    Locale.ROOT,
                    "  %-6s %-46s %10.3f %s %s%n",
                    criterion.isMet() ? "met" : "MISSED",
                    criterion.name(),
                    criterion.value(),
                    criterion.comparison(),
                    criterion.limit()));
  }
}
