package io.termflow.benchmark.check;

import io.termflow.benchmark.client.ResultRows;
import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.Sample;
import io.termflow.benchmark.history.Write;
import io.termflow.benchmark.workload.Schema;
import io.termflow.benchmark.workload.StepSource;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares the samples of a run with DuckDB's results, and records each difference as a wrong
 * answer.
 */
public final class AnswerChecker {
  /** The number of samples compared, by kind, and the number not compared, by reason. */
  public record Result(
      Map<Sample.Kind, Integer> checkedCounts,
      long checkedRowCount,
      Map<String, Integer> uncheckedCounts) {}

  private final Schema schema;
  private final StepSource source;
  private final History history;
  private final Map<String, Integer> uncheckedCounts = new TreeMap<>();

  public AnswerChecker(Schema schema, StepSource source, History history) {
    this.schema = schema;
    this.source = source;
    this.history = history;
  }

  /**
   * Checks the samples whose prefix lies within the first {@code maxRowCount} rows of the workload.
   * Samples from after a reset are exempt from {@code timeout}.
   */
  public Result checkSamples(Instant loadStart, Path directory, long maxRowCount, Duration timeout)
      throws SQLException, IOException {
    List<Write> writes = new ArrayList<>();
    Map<List<Object>, Long> firstOmittedOffsets = new HashMap<>();
    long rowCount = 0;
    for (Write write : history.getWrites()) {
      rowCount += write.step().rowCount();
      if (rowCount <= maxRowCount) {
        writes.add(write);
      } else {
        firstOmittedOffsets.merge(
            List.of(write.step().table(), write.partition()), write.endOffset(), Math::min);
      }
    }
    Map<Sample.Kind, Integer> checkedCounts = new EnumMap<>(Sample.Kind.class);
    long checkedRowCount = 0;
    try (var oracle = new Oracle(schema, source, loadStart, writes, directory)) {
      oracle.loadWrites();
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      for (Sample sample : sortSamples()) {
        Epoch epoch = resolveInputViews(sample.view(), sample.epoch());
        if (epoch == null) {
          countUnchecked("the epoch of an input view was not observed, or is inconsistent");
        } else if (epoch.positions().stream()
            .anyMatch(
                position ->
                    position.endOffset()
                        >= firstOmittedOffsets.getOrDefault(
                            List.of(position.input(), position.partition()), Long.MAX_VALUE))) {
          countUnchecked("the prefix exceeds --check-rows");
        } else if (sample.kind() != Sample.Kind.AFTER_RESET
            && System.nanoTime() - deadlineNanos > 0) {
          countUnchecked("--check-seconds passed");
        } else if (compareSample(oracle, sample, epoch)) {
          checkedCounts.merge(sample.kind(), 1, Integer::sum);
          checkedRowCount += sample.rows().size();
        }
      }
    }
    return new Result(checkedCounts, checkedRowCount, uncheckedCounts);
  }

  private boolean compareSample(Oracle oracle, Sample sample, Epoch epoch) throws IOException {
    try {
      ResultRows.findDifference(sample.rows(), oracle.evaluateView(sample.view(), epoch))
          .ifPresent(
              difference ->
                  history.addWrongAnswer(
                      sample.view()
                          + " at epoch "
                          + epoch.number()
                          + " ("
                          + sample.kind()
                          + ", "
                          + epoch.time()
                          + "): "
                          + difference));
      return true;
    } catch (SQLException failure) {
      countUnchecked(
          "DuckDB cannot evaluate "
              + sample.view()
              + ": "
              + String.valueOf(failure.getMessage()).lines().findFirst().orElse(""));
      return false;
    }
  }

  /**
   * Orders each kind by the offsets of its tables with a primary key, so that those tables mostly
   * roll forward.
   */
  private List<Sample> sortSamples() {
    Function<Sample, String> keyedOffsets =
        sample ->
            sample.epoch().positions().stream()
                .filter(position -> schema.hasPrimaryKey(position.input()))
                .map(position -> "%s %020d".formatted(position.input(), position.endOffset()))
                .collect(Collectors.joining());
    return history.getSamples().stream()
        .sorted(Comparator.comparing(Sample::kind).thenComparing(keyedOffsets))
        .toList();
  }

  /**
   * Replaces each input view by the tables that it reads. Returns null if the epoch of an input
   * view is unknown, or if the inputs do not share one time and one prefix of each table, which is
   * a wrong answer.
   */
  private @Nullable Epoch resolveInputViews(String view, Epoch epoch) {
    Set<Epoch.Position> positions = new LinkedHashSet<>();
    boolean hasOneTime = true;
    for (Epoch.Position position : epoch.positions()) {
      if (!history.hasView(position.input())) {
        positions.add(position);
        continue;
      }
      Epoch inputEpoch =
          history
              .getView(position.input())
              .findEpoch(position.endOffset())
              .filter(found -> found.number() == position.endOffset())
              .map(found -> resolveInputViews(position.input(), found))
              .orElse(null);
      if (inputEpoch == null) {
        return null;
      }
      hasOneTime &= inputEpoch.time().equals(epoch.time()) || !usesTime(position.input());
      positions.addAll(inputEpoch.positions());
    }
    var resolved = new Epoch(epoch.number(), epoch.time(), List.copyOf(positions));
    if (hasOneTime
        && positions.stream()
            .allMatch(
                position ->
                    position.endOffset()
                        == resolved.getEndOffset(position.input(), position.partition()))) {
      return resolved;
    }
    history.addWrongAnswer(view + " has inputs at different times or prefixes in " + epoch);
    return null;
  }

  private boolean usesTime(String viewName) {
    List<Schema.View> views =
        schema.views().stream().filter(view -> view.name().equals(viewName)).toList();
    return DuckDbDialect.rewriteQuery(views.getFirst().query()).contains("getvariable(")
        || Schema.findInputViews(
                views, schema.views().subList(0, schema.views().indexOf(views.getFirst())))
            .stream()
            .anyMatch(this::usesTime);
  }

  private void countUnchecked(String reason) {
    uncheckedCounts.merge(reason, 1, Integer::sum);
  }
}
