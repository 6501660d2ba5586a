package io.termflow.coordinator.state;

import io.termflow.core.schema.Added;
import io.termflow.protocol.message.MembershipMessage.ResetOutcome;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import io.termflow.protocol.message.StatusMessage.ClusterHistory;
import io.termflow.protocol.model.Relation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every reset in progress, and the most recent ones that ended. */
final class ResetHistory {
  private static final int MAX_ENDED_COUNT = 4096;

  record Image(
      List<ResetStatus> ended,
      Map<Long, ResetStatus> inProgress,
      @Added List<ResetStatus> removed,
      @Added Map<String, Long> deathMicros) {}

  private final Deque<ResetStatus> ended = new ArrayDeque<>();
  private final Map<Long, ResetStatus> inProgress = new TreeMap<>();

  /** The resets of dropped and replaced views, which only the dashboard's timeline shows. */
  private final Deque<ResetStatus> removed = new ArrayDeque<>();

  private final Map<String, Long> deathMicros = new TreeMap<>();

  void startReset(
      Relation view, long term, String cause, List<String> interruptedNodeIds, long wallMicros) {
    endReset(view.id(), ResetOutcome.SUPERSEDED, wallMicros);
    inProgress.put(
        view.id(),
        new ResetStatus(
            view.name(),
            term,
            cause,
            wallMicros,
            null,
            ResetOutcome.IN_PROGRESS,
            interruptedNodeIds));
  }

  void recordDeath(String nodeId, long wallMicros) {
    deathMicros.put(nodeId, wallMicros);
  }

  /** Does nothing if the view has no reset in progress. */
  void endReset(long viewId, ResetOutcome outcome, long wallMicros) {
    ResetStatus reset = inProgress.remove(viewId);
    if (reset != null) {
      appendReset(
          ended,
          new ResetStatus(
              reset.viewName(),
              reset.term(),
              reset.cause(),
              reset.startedMicros(),
              wallMicros,
              outcome,
              reset.interruptedNodeIds()));
    }
  }

  private static void appendReset(Deque<ResetStatus> resets, ResetStatus reset) {
    resets.add(reset);
    if (resets.size() > MAX_ENDED_COUNT) {
      resets.remove();
    }
  }

  /** Removes the ended resets of dropped views, which a new view of the same name would inherit. */
  void retainViews(Predicate<String> isRetained) {
    removeResets(isRetained.negate(), " (dropped)");
  }

  /** Gives {@code name} to the resets of its replacement, whose terms start again at 1. */
  void replaceView(long replacedId, String name, long wallMicros) {
    endReset(replacedId, ResetOutcome.SUPERSEDED, wallMicros);
    removeResets(name::equals, "");
    renameView(name + Relation.REPLACEMENT_SUFFIX, name);
  }

  private void removeResets(Predicate<String> isRemovedName, String nameSuffix) {
    for (int count = ended.size(); count > 0; count--) {
      ResetStatus reset = ended.remove();
      if (isRemovedName.test(reset.viewName())) {
        appendReset(removed, reset.withViewName(reset.viewName() + nameSuffix));
      } else {
        ended.add(reset);
      }
    }
  }

  void renameView(String oldName, String newName) {
    renameViews(Map.of(oldName, newName));
  }

  /** {@code newNames} is keyed by the old names, so views can exchange theirs. */
  void renameViews(Map<String, String> newNames) {
    UnaryOperator<ResetStatus> renameReset =
        reset -> reset.withViewName(newNames.getOrDefault(reset.viewName(), reset.viewName()));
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

  ClusterHistory describeHistory(Map<Long, Long> firstViewIds) {
    return new ClusterHistory(List.copyOf(removed), new TreeMap<>(deathMicros), firstViewIds);
  }

  Image createImage() {
    return new Image(List.copyOf(ended), inProgress, List.copyOf(removed), deathMicros);
  }

  void loadImage(Image image) {
    ended.addAll(image.ended());
    inProgress.putAll(image.inProgress());
    removed.addAll(image.removed());
    deathMicros.putAll(image.deathMicros());
  }
}
