package io.termflow.testkit.audit;

import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The violations that the checks found, and counts of what they examined. */
final class Report {
  enum Rule {
    P1_WRONG_RESULT,
    P1_EPOCH_REDEFINED,
    P2_TERM_DECREASED,
    P3_EPOCH_DECREASED,
    P3_PIN_CHANGED,
    P3_STALE_AFTER_FLUSH,
    P3_UNEXPECTED_ERROR,
    P3_READ_FAILED,
    P4_TERM_CHANGED,
    P4_COMMIT_GAP,
    P5_RESET_UNFINISHED,
    P6_LOST_OR_REPEATED,
    P6_TORN_WRITE,
    P6_WRONG_OUTCOME,
    INCOMPLETE_HISTORY
  }

  private static final int PRINTED_VIOLATION_COUNT = 12;

  private final Map<Rule, List<String>> violations = new EnumMap<>(Rule.class);
  private final Map<String, Long> measurements = new TreeMap<>();

  void addViolation(Rule rule, long timeMicros, String message) {
    violations
        .computeIfAbsent(rule, _ -> new ArrayList<>())
        .add(Instant.ofEpochMilli(timeMicros / 1000) + " " + message);
  }

  void addCount(String name, long count) {
    measurements.merge(name, count, Long::sum);
  }

  void addMaximum(String name, long value) {
    measurements.merge(name, value, Math::max);
  }

  long getMeasurement(String name) {
    return measurements.getOrDefault(name, 0L);
  }

  int countViolations(Rule rule) {
    return violations.getOrDefault(rule, List.of()).size();
  }

  Set<Rule> getBrokenRules() {
    return violations.keySet();
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    measurements.forEach((name, value) -> text.append("%,12d  %s%n".formatted(value, name)));
    violations.forEach(
        (rule, messages) -> {
          text.append("%s: %d violations%n".formatted(rule, messages.size()));
          messages.stream()
              .sorted()
              .limit(PRINTED_VIOLATION_COUNT)
              .forEach(message -> text.append("  ").append(message).append('\n'));
        });
    return text.append(violations.isEmpty() ? "No violation." : "FAILED: " + violations.keySet())
        .toString();
  }
}
