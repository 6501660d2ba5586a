package io.termflow.benchmark.fault;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.client.SystemTables.ViewStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What happened during one fault, from its start until the views had recovered.
 *
 * @param lastFailureNanos when the last of its failures was injected
 * @param affectedViews the views that had a task on a failed node, or whose channels were held
 * @param runningNanos when each reset view first committed in its last term
 * @param criteria those that were evaluated while the fault was injected
 */
public record Fault(
    Scenario scenario,
    List<String> actions,
    long startNanos,
    long lastFailureNanos,
    long endNanos,
    Set<String> affectedViews,
    Map<String, ViewStatus> viewsBefore,
    Map<String, ViewStatus> viewsAfter,
    Map<String, Long> runningNanos,
    List<Criterion> criteria) {
  /** Returns whether the view's term rose. */
  public boolean wasReset(String view) {
    return requireNonNull(viewsAfter.get(view)).term()
        > requireNonNull(viewsBefore.get(view)).term();
  }

  public long countCommittedEpochs(String view) {
    return requireNonNull(viewsAfter.get(view)).epoch()
        - requireNonNull(viewsBefore.get(view)).epoch();
  }
}
