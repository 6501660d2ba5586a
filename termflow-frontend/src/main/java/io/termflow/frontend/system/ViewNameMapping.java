package io.termflow.frontend.system;

import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Shows the coordinator's reports as a transaction with staged definitions sees them.
 *
 * @param visibleNames maps the cluster's name of a view to the transaction's, or to null if the
 *     transaction has dropped the view
 */
record ViewNameMapping(Function<String, @Nullable String> visibleNames) {
  ClusterStatus applyTo(ClusterStatus status) {
    List<ViewStatus> views = new ArrayList<>();
    for (ViewStatus view : status.views()) {
      if (visibleNames.apply(view.name()) instanceof String name) {
        views.add(
            new ViewStatus(
                view.viewId(),
                name,
                view.state(),
                view.term(),
                view.committedEpoch(),
                view.stalenessMillis(),
                view.stateBytes(),
                view.lastError(),
                view.taskNodeIds(),
                view.freshnessMillis()));
      }
    }
    List<ResetStatus> resets = new ArrayList<>();
    for (ResetStatus reset : status.resets()) {
      if (visibleNames.apply(reset.viewName()) instanceof String name) {
        resets.add(reset.withViewName(name));
      }
    }
    return new ClusterStatus(status.nodes(), views, resets, status.version());
  }

  ClusterProgress applyTo(ClusterProgress progress) {
    List<ViewStatus> views = progress.status().views();
    return new ClusterProgress(
        progress.wallMicros(),
        progress.catalogVersion(),
        applyTo(progress.status()),
        IntStream.range(0, progress.views().size())
            .filter(index -> visibleNames.apply(views.get(index).name()) != null)
            .mapToObj(progress.views()::get)
            .toList(),
        progress.history());
  }
}
