package io.termflow.testkit.audit;

import java.util.List;

/** The events of one run, by type. */
record History(List<Event> events) {
  <T extends Event> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Runs every check. */
  Report checkPromises() {
    var report = new Report();
    var writes = new WriteCheck(this, report);
    PipelineCheck.checkPipelines(this, report);
    new ResultCheck(this, writes, report).checkResults();
    new AvailabilityCheck(this, report).checkAvailability();
    return report;
  }
}
