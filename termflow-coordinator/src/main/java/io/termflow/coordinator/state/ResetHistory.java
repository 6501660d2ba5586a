package io.termflow.coordinator.state;

import io.termflow.protocol.message.MembershipMessage.ResetOutcome;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import io.termflow.protocol.model.Relation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every reset in progress, and the most recent ones that ended. */
final class ResetHistory {
  private static final int MAX_ENDED_COUNT = 4096;

  record Image(List<ResetStatus> ended, Map<Long, ResetStatus> inProgress) {}

  private final Deque<ResetStatus> ended = new ArrayDeque<>();
  private final Map<Long, ResetStatus> inProgress = new TreeMap<>();

  void startReset(Relation view, long term, String cause, long wallMicros) {
    endReset(view.id(), ResetOutcome.SUPERSEDED, wallMicros);
    inProgress.put(
        view.id(),
        new ResetStatus(view.name(), term, cause, wallMicros, null, ResetOutcome.IN_PROGRESS));
  }

  /** Does nothing if the view has no reset in progress. */
  void endReset(long viewId, ResetOutcome outcome, long wallMicros) {
    ResetStatus reset = inProgress.remove(viewId);
    if (reset != null) {
      ended.add(
          new ResetStatus(
              reset.viewName(),
              reset.term(),
              reset.cause(),
              reset.startedMicros(),
              wallMicros,
              outcome));
      if (ended.size() > MAX_ENDED_COUNT) {
        ended.remove();
      }
    }
  }

  /** Removes the ended resets of dropped views, which a new view of the same name would inherit. */
  void retainViews(Set<String> viewNames) {
    ended.removeIf(reset -> !viewNames.contains(reset.viewName()));
  }

  void renameView(String oldName, String newName) {
    UnaryOperator<ResetStatus> renameReset =
        reset ->
            reset.viewName().equals(oldName)
                ? new ResetStatus(
                    newName,
                    reset.term(),
                    reset.cause(),
                    reset.startedMicros(),
                    reset.finishedMicros(),
                    reset.outcome())
                : reset;
    for (int count = ended.size(); count > 0; count--) {
      ended.add(renameReset.apply(ended.remove()));
    }
    inProgress.replaceAll((_, reset) -> renameReset.apply(reset));
  }

  @Nullable ResetStatus findResetInProgress(long viewId) {
    return inProgress.get(viewId);
  }

  List<ResetStatus> listResets() {
    return Stream.concat(ended.stream(), inProgress.values().stream()).toList();
  }

  Image createImage() {
    return new Image(List.copyOf(ended), inProgress);
  }

  void loadImage(Image image) {
    ended.addAll(image.ended());
    inProgress.putAll(image.inProgress());
  }
}
