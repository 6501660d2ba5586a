package io.termflow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.ChangeProgress;
import io.termflow.protocol.model.EpochCursor;
import io.termflow.protocol.model.Relation;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The replicated tasks of the catalog's change logs. It keeps the epochs that they have not
 * recorded in the views' histories, also those of a view that was replaced meanwhile.
 */
public final class ChangeTaskTable {
  /** {@code successor} is the epoch that its replacement served at the switch. */
  public record ReplacedView(Relation.View view, EpochCursor successor) {}

  record Image(List<ChangeTask> tasks, List<ReplacedView> replacedViews) {}

  private final RelationCatalog catalog;
  private final RetainedEpochs retained;
  private final LongUnaryOperator getServedEpoch;
  private final Map<Long, ChangeTask> tasks = new TreeMap<>();
  private final Map<Long, ReplacedView> replacedViews = new TreeMap<>();

  /** {@code getServedEpoch} takes a view id. */
  ChangeTaskTable(
      RelationCatalog catalog, RetainedEpochs retained, LongUnaryOperator getServedEpoch) {
    this.getServedEpoch = getServedEpoch;
    this.catalog = catalog;
    this.retained = retained;
  }

  public Collection<ChangeTask> getTasks() {
    return Collections.unmodifiableCollection(tasks.values());
  }

  public @Nullable ChangeTask findTask(long logId) {
    return tasks.get(logId);
  }

  /** Returns null unless a task has yet to record epochs of that replaced view. */
  public @Nullable ReplacedView findReplacedView(long viewId) {
    return replacedViews.get(viewId);
  }

  boolean assignTask(Change.AssignChangeTask assignment) {
    ChangeTask task = tasks.get(assignment.logId());
    if (task == null || task.term() != assignment.currentTerm()) {
      return false;
    }
    tasks.put(task.logId(), task.assignTo(assignment.owner()));
    return true;
  }

  boolean recordProgress(Change.RecordChangeProgress change) {
    for (Change.RecordChangeProgress.TaskProgress report : change.reports()) {
      ChangeTask task = tasks.get(report.logId());
      if (task == null || task.term() != report.term()) {
        continue;
      }
      ChangeLog log = requireNonNull(catalog.findChangeLog(task.logId()));
      tasks.put(
          task.logId(),
          log.sink() == null && report.progress().recordingError() != null
              ? task.restartAt(requireNonNull(listServedEpochs().get(log.firstViewId())))
              : task.withProgress(task.progress().mergeWith(report.progress())));
    }
    updateNeededEpochs();
    return true;
  }

  /** Returns the served epoch of each view, by {@link Relation.View#getFirstViewId}. */
  private Map<Long, EpochCursor> listServedEpochs() {
    Map<Long, EpochCursor> servedEpochs = new HashMap<>();
    catalog
        .getViewsById()
        .forEach(
            (id, view) ->
                servedEpochs.put(
                    view.getFirstViewId(), new EpochCursor(id, getServedEpoch.applyAsLong(id))));
    return servedEpochs;
  }

  /** Has no effect on a sink that is not stopped, and fails for one that cannot continue. */
  void resumeSink(long logId) {
    ChangeTask task = requireNonNull(tasks.get(logId));
    ChangeProgress progress = task.progress();
    if (progress.deliveryError() != null && !progress.isDiscarded()) {
      tasks.put(logId, task.resumeDelivery());
    } else if (progress.recordingError() != null) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the sink cannot be resumed: " + progress.recordingError());
    }
  }

  /**
   * Follows a change of the catalog.
   *
   * @param oldViews the altered and removed materialized views, as they were before the change
   */
  void handleCatalogChange(Collection<Relation.View> oldViews) {
    List<ChangeLog> logs = catalog.listChangeLogs();
    if (logs.isEmpty() && tasks.isEmpty()) {
      return;
    }
    boolean needsServedEpochs =
        oldViews.stream().anyMatch(view -> catalog.findRelationById(view.id()) == null)
            || logs.stream().anyMatch(log -> !tasks.containsKey(log.id()));
    Map<Long, EpochCursor> servedEpochs = needsServedEpochs ? listServedEpochs() : Map.of();
    for (Relation.View view : oldViews) {
      if (catalog.findRelationById(view.id()) == null
          && servedEpochs.get(view.getFirstViewId()) instanceof EpochCursor successor) {
        replacedViews.put(view.id(), new ReplacedView(view, successor));
      }
    }
    tasks.keySet().removeIf(logId -> catalog.findChangeLog(logId) == null);
    for (ChangeLog log : logs) {
      tasks.computeIfAbsent(
          log.id(), _ -> createTask(log, requireNonNull(servedEpochs.get(log.firstViewId()))));
    }
    updateNeededEpochs();
  }

  private static ChangeTask createTask(ChangeLog log, EpochCursor start) {
    ChangeProgress progress = ChangeProgress.createInitial(start);
    if (log.sink() != null && log.sink().isRestored()) {
      progress =
          progress.markDiscarded(
              "the sink was restored from a backup, whose view does not continue the epochs that the target has; drop the sink and create it again");
    }
    return new ChangeTask(log.id(), 0, null, start, progress, -1);
  }

  private void updateNeededEpochs() {
    Map<Long, NeededEpochs> needed = new TreeMap<>();
    for (ChangeTask task : tasks.values()) {
      if (task.progress().recordingError() != null) {
        continue;
      }
      EpochCursor recorded = task.progress().recorded();
      needed.merge(
          recorded.viewId(),
          new NeededEpochs(Long.MAX_VALUE, Set.of(recorded.epoch())),
          NeededEpochs::mergeWith);
      for (EpochCursor cursor = task.progress().checked(); cursor != null; ) {
        needed.merge(
            cursor.viewId(), new NeededEpochs(cursor.epoch(), Set.of()), NeededEpochs::mergeWith);
        ReplacedView replaced = replacedViews.get(cursor.viewId());
        cursor = replaced == null ? null : replaced.successor();
      }
    }
    replacedViews.keySet().retainAll(needed.keySet());
    retained.setNeededEpochs(needed);
  }

  Image createImage() {
    return new Image(List.copyOf(tasks.values()), List.copyOf(replacedViews.values()));
  }

  void loadImage(Image image) {
    image.tasks().forEach(task -> tasks.put(task.logId(), task));
    image.replacedViews().forEach(replaced -> replacedViews.put(replaced.view().id(), replaced));
    updateNeededEpochs();
  }
}
