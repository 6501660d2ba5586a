package io.termflow.testkit.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.testkit.audit.Report.Rule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AvailabilityCheckTest {
  private static final long TERM_MICROS = 10 * FaultTimeline.RECOVERY_MICROS;

  /** A fault of {@code target} ends term 1, and each of {@code causes} ends one later term. */
  @ParameterizedTest
  @CsvSource({
    "worker-0, rebalance, 0",
    "worker-0, rebalance;rebalance, 1",
    "worker-0, stalled, 1",
    "view, rebalance, 1",
    "worker-2, rebalance, 2"
  })
  void eachFailedMemberAllowsOneRebalance(String target, String causes, long expectedCount) {
    List<Event> events = new ArrayList<>();
    events.add(new Event.Fault(2 * TERM_MICROS - 1, 2 * TERM_MICROS - 1, "kill", target));
    long term = 2;
    for (String cause : causes.split(";", -1)) {
      events.add(new Event.Reset("view", ++term, "FINISHED", cause));
    }
    for (long statusTerm = 1; statusTerm <= term; statusTerm++) {
      long micros = statusTerm * TERM_MICROS;
      events.add(
          new Event.Status("view", micros, micros, "RUNNING", statusTerm, "worker-0,worker-1", ""));
    }
    var report = new Report();
    new AvailabilityCheck(new History(events), report).checkAvailability();
    assertEquals(expectedCount, report.countViolations(Rule.P4_TERM_CHANGED));
  }
}
