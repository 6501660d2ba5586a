package io.termflow.testkit.differential;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Counts outcomes, and keeps the shortest examples of each. It is thread-safe. */
final class Report {
  private static final int MAX_EXAMPLE_COUNT = Integer.getInteger("examples", 5);

  private final Map<Outcome, Integer> outcomeCounts = new EnumMap<>(Outcome.class);
  private final Map<Outcome, NavigableSet<String>> examples = new EnumMap<>(Outcome.class);
  private final Map<String, Long> causeCounts = new TreeMap<>();
  private final Map<String, Long> counters = new TreeMap<>();
  private final Set<String> defects = new TreeSet<>();

  /** Records the most severe outcome of one query. */
  synchronized void addOutcome(
      Outcome outcome, Answer expected, Answer actual, String queryDescription) {
    outcomeCounts.merge(outcome, 1, Integer::sum);
    if (outcome == Outcome.EQUAL) {
      return;
    }
    if ((actual instanceof Answer.Failure ? actual : expected) instanceof Answer.Failure failure) {
      String message =
          failure.message().lines().findFirst().orElse("").replaceAll("\"[^\"]*\"", "\"...\"");
      causeCounts.merge(
          outcome.description + ": " + failure.sqlState() + " " + message, 1L, Long::sum);
    }
    NavigableSet<String> shortest =
        examples.computeIfAbsent(
            outcome,
            _ ->
                new TreeSet<>(
                    Comparator.comparingInt(String::length)
                        .thenComparing(Comparator.naturalOrder())));
    shortest.add(queryDescription + "\n  " + RowComparison.describeDifference(expected, actual));
    if (shortest.size() > MAX_EXAMPLE_COUNT) {
      shortest.pollLast();
    }
  }

  /** Records a generated query that is wrong, or that fails or is refused only in Termflow. */
  synchronized void addDefect(long seed, int queryIndex, Outcome outcome) {
    defects.add("seed " + seed + ", query " + queryIndex + ": " + outcome);
  }

  synchronized Set<String> listDefects() {
    return new TreeSet<>(defects);
  }

  synchronized void addToCounter(String name, long amount) {
    counters.merge(name, amount, Long::sum);
  }

  synchronized int getCount(Outcome outcome) {
    return outcomeCounts.getOrDefault(outcome, 0);
  }

  synchronized int getQueryCount() {
    return outcomeCounts.values().stream().mapToInt(Integer::intValue).sum();
  }

  synchronized boolean hasDefects() {
    return !defects.isEmpty() || outcomeCounts.keySet().stream().anyMatch(Outcome::isDefect);
  }

  synchronized String formatReport() {
    StringBuilder text = new StringBuilder();
    examples.forEach(
        (outcome, shortest) -> {
          if (outcome.isDefect() || System.getProperty("show", "").contains(outcome.name())) {
            shortest.forEach(
                example -> text.append(outcome).append(": ").append(example).append("\n\n"));
          }
        });
    defects.forEach(defect -> text.append(defect).append("\n"));
    causeCounts.forEach((cause, count) -> text.append("%9d %s\n".formatted(count, cause)));
    counters.forEach((name, count) -> text.append("%9d %s\n".formatted(count, name)));
    text.append("%9d queries:\n".formatted(getQueryCount()));
    for (Outcome outcome : Outcome.values()) {
      text.append(
          "%9d %6.2f%% %s\n"
              .formatted(
                  getCount(outcome),
                  100.0 * getCount(outcome) / getQueryCount(),
                  outcome.description));
    }
    return text.toString();
  }
}
