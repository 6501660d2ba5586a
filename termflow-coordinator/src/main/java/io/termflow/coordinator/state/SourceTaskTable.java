package io.termflow.coordinator.state;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.SourceMessage.SourceUpdate;
import io.termflow.protocol.model.ExternalTable;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Source;
import io.termflow.protocol.model.SourceCommit;
import io.termflow.protocol.model.SourceProgress;
import io.termflow.protocol.model.SourceTask;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated sources, with their tasks and commits. A method that throws has changed nothing.
 */
public final class SourceTaskTable {
  private static final String RESTORE_CAUSE = "it was restored from a backup";

  record Image(List<SourceTask> tasks, Map<Long, Member> owners) {}

  private final RelationCatalog catalog;
  private final Map<Long, SourceTask> tasks = new TreeMap<>();
  private final Map<Long, Member> owners = new TreeMap<>();

  SourceTaskTable(RelationCatalog catalog) {
    this.catalog = catalog;
  }

  public Collection<SourceTask> getTasks() {
    return Collections.unmodifiableCollection(tasks.values());
  }

  public SourceTask getTask(long sourceId) {
    SourceTask task = tasks.get(sourceId);
    if (task == null || task.isDropped()) {
      throw new TermflowException(SqlState.UNDEFINED_OBJECT, "the source was dropped");
    }
    return task;
  }

  public @Nullable Member findOwner(long sourceId) {
    return owners.get(sourceId);
  }

  public List<Relation.Table> listTables(long sourceId) {
    return catalog.listTables().stream()
        .filter(table -> table.source() != null && table.source().sourceId() == sourceId)
        .toList();
  }

  /** Returns the ids of those of {@code tables} that have a source, by the source's id. */
  public static Map<Long, List<Long>> groupBySource(List<Relation.Table> tables) {
    Map<Long, List<Long>> tableIds = new TreeMap<>();
    for (Relation.Table table : tables) {
      if (table.source() instanceof ExternalTable external) {
        tableIds.computeIfAbsent(external.sourceId(), _ -> new ArrayList<>()).add(table.id());
      }
    }
    return tableIds;
  }

  /** Returns why one of {@code tables}, or its source, has stopped; otherwise null. */
  public @Nullable String findStopError(List<Relation.Table> tables) {
    for (Relation.Table table : tables) {
      if (table.source() instanceof ExternalTable external
          && getTask(external.sourceId()).findTableError(table) instanceof String error) {
        return error;
      }
    }
    return null;
  }

  public boolean hasStops() {
    return tasks.values().stream()
        .map(SourceTask::progress)
        .anyMatch(progress -> progress.stopCause() != null || !progress.tableStops().isEmpty());
  }

  /** Throws if {@code change} creates a table whose source was dropped. */
  void checkReferences(CatalogChange change) {
    List<? extends Relation> relations =
        switch (change) {
          case CatalogMessage.CreateRelation create -> List.of(create.relation());
          case CatalogMessage.PublishTables publication -> publication.tables();
          case CatalogMessage.PublishDefinitions publication -> publication.relations();
          default -> List.of();
        };
    for (Relation relation : relations) {
      if (relation instanceof Relation.Table table && table.source() != null) {
        getTask(table.source().sourceId());
      }
    }
  }

  /** Returns the ids of the relations that {@code change} drops. */
  Set<Long> applyChange(CatalogMessage.SourceDefinitionChange change) {
    switch (change) {
      case CatalogMessage.CreateSource create ->
          createSource(create.source(), create.restoredNumber());
      case CatalogMessage.RestoreSourceCommits restore -> {
        SourceProgress stored = getTask(restore.sourceId()).progress();
        restore
            .commits()
            .forEach(
                ranges ->
                    storeUpdate(
                        getTask(restore.sourceId()),
                        new SourceUpdate(
                            restore.sourceId(),
                            0,
                            stored.sequence(),
                            null,
                            ranges,
                            Map.of(),
                            null,
                            0)));
      }
      case CatalogMessage.ResumeSource(long sourceId, long tableId) ->
          resumeSource(getTask(sourceId), tableId);
      case CatalogMessage.DropSource(long sourceId, boolean isCascade) -> {
        return dropSource(getTask(sourceId), isCascade);
      }
    }
    return Set.of();
  }

  private void createSource(Source source, @Nullable Long restoredNumber) {
    if (tasks.values().stream()
        .anyMatch(task -> !task.isDropped() && task.source().name().equals(source.name()))) {
      throw new TermflowException(
          SqlState.DUPLICATE_OBJECT, "source \"" + source.name() + "\" already exists");
    }
    SourceProgress progress =
        restoredNumber != null
            ? new SourceProgress(
                0,
                null,
                RESTORE_CAUSE,
                Map.of(),
                List.of(new SourceCommit(source.id(), restoredNumber, List.of(), 0)))
            : SourceProgress.INITIAL;
    putTask(new SourceTask(source, 0, 0, Map.of(), false, progress));
  }

  /** The new term keeps a late report of the stop from taking effect again. */
  private void resumeSource(SourceTask task, long tableId) {
    SourceProgress progress = task.progress();
    if (task.findSourceError() instanceof String error) {
      if (tableId != 0) {
        throw new TermflowException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, error);
      }
      // No table is current until it has its new snapshot.
      List<SourceCommit> commits = addCommit(task, progress.commits(), List.of());
      putTask(
          new SourceTask(
              task.source(),
              task.term() + 1,
              task.generation() + 1,
              Map.of(),
              false,
              new SourceProgress(progress.sequence(), null, null, Map.of(), commits)));
      return;
    }
    Map<Long, String> stops = new TreeMap<>(progress.tableStops());
    Map<Long, Long> resumeCounts = new TreeMap<>(task.resumeCounts());
    for (long stoppedId : progress.tableStops().keySet()) {
      if (tableId == 0 || tableId == stoppedId) {
        stops.remove(stoppedId);
        resumeCounts.merge(stoppedId, 1L, Long::sum);
      }
    }
    if (!stops.equals(progress.tableStops())) {
      putTask(
          new SourceTask(
              task.source(),
              task.term() + 1,
              task.generation(),
              resumeCounts,
              false,
              new SourceProgress(
                  progress.sequence(), progress.position(), null, stops, progress.commits())));
    }
  }

  private Set<Long> dropSource(SourceTask task, boolean isCascade) {
    Source source = task.source();
    List<Relation.Table> tables = listTables(source.id());
    if (!isCascade && !tables.isEmpty()) {
      throw new TermflowException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop source \"%s\" because table \"%s\" depends on it; use CASCADE to drop its tables and their views too"
              .formatted(source.name(), tables.getFirst().name()));
    }
    Set<Long> droppedIds =
        catalog.applyChange(
            new CatalogMessage.DropRelations(tables.stream().map(Relation::id).toList(), true));
    putTask(
        new SourceTask(
            source, task.term() + 1, task.generation(), Map.of(), true, SourceProgress.INITIAL));
    if (RESTORE_CAUSE.equals(task.progress().stopCause())) {
      // It has never had a slot.
      removeSource(source.id());
    }
    return droppedIds;
  }

  boolean assignTask(Change.AssignSourceTask assignment) {
    SourceTask task = tasks.get(assignment.sourceId());
    if (task == null || task.term() != assignment.currentTerm()) {
      return false;
    }
    putTask(task.startNextTerm());
    owners.put(assignment.sourceId(), assignment.owner());
    return true;
  }

  /** A repeated update succeeds, and changes nothing. */
  boolean recordUpdate(SourceUpdate update) {
    SourceTask task = tasks.get(update.sourceId());
    if (task == null || task.term() != update.term()) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "term " + update.term() + " of the source has ended");
    }
    if (update.sequence() > task.progress().sequence()) {
      storeUpdate(task, update);
    }
    return true;
  }

  private void storeUpdate(SourceTask task, SourceUpdate update) {
    SourceProgress progress = task.progress();
    List<SourceCommit> commits = new ArrayList<>(progress.commits());
    if (!commits.isEmpty() && update.freshMicros() > commits.getFirst().freshMicros()) {
      commits.set(0, commits.getFirst().withFreshMicros(update.freshMicros()));
    }
    Map<Long, String> stops = new TreeMap<>(update.tableStops());
    stops.putAll(progress.tableStops());
    stops.keySet().removeIf(tableId -> catalog.findRelationById(tableId) == null);
    putTask(
        task.withProgress(
            new SourceProgress(
                update.sequence(),
                update.position() == null ? progress.position() : update.position(),
                progress.stopCause() == null ? update.stopCause() : progress.stopCause(),
                stops,
                update.ranges() == null ? commits : addCommit(task, commits, update.ranges()))));
  }

  /** Keeps the earlier commits that are the latest of an existing table. */
  private List<SourceCommit> addCommit(
      SourceTask task, List<SourceCommit> earlier, List<PartitionRange> ranges) {
    long number = task.progress().getLastNumber() + 1;
    List<SourceCommit> commits = new ArrayList<>();
    commits.add(
        new SourceCommit(
            task.source().id(),
            number,
            ranges,
            earlier.isEmpty() ? 0 : earlier.getFirst().freshMicros()));
    Set<Long> coveredIds = new HashSet<>();
    ranges.forEach(range -> coveredIds.add(range.relationId()));
    for (SourceCommit commit : earlier) {
      if (coveredIds.addAll(
          commit.ranges().stream()
              .map(PartitionRange::relationId)
              .filter(tableId -> catalog.findRelationById(tableId) != null)
              .toList())) {
        commits.add(commit);
      }
    }
    return commits;
  }

  boolean removeSource(long sourceId) {
    if (tasks.get(sourceId) instanceof SourceTask task && task.isDropped()) {
      tasks.remove(sourceId);
      owners.remove(sourceId);
    }
    return true;
  }

  private void putTask(SourceTask task) {
    tasks.put(task.source().id(), task);
  }

  Image createImage() {
    return new Image(List.copyOf(tasks.values()), owners);
  }

  void loadImage(Image image) {
    image.tasks().forEach(this::putTask);
    owners.putAll(image.owners());
  }
}
