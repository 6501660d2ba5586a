package io.termflow.protocol.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a {@link Source}.
 *
 * @param term rises with each assignment, RESUME and DROP
 * @param generation rises when a stopped source is resumed; all tables then need a new snapshot
 * @param resumeCounts by table id; a table needs a new snapshot when its count rises
 * @param isDropped the task only removes what the source has created in its database
 */
public record SourceTask(
    Source source,
    long term,
    long generation,
    Map<Long, Long> resumeCounts,
    boolean isDropped,
    SourceProgress progress) {
  public SourceTask withProgress(SourceProgress newProgress) {
    return new SourceTask(source, term, generation, resumeCounts, isDropped, newProgress);
  }

  public SourceTask startNextTerm() {
    return new SourceTask(source, term + 1, generation, resumeCounts, isDropped, progress);
  }

  public boolean needsFrontend() {
    return isDropped || progress.stopCause() == null;
  }

  /** Returns why the whole source has stopped and how it continues, or null. */
  public @Nullable String findSourceError() {
    return progress.stopCause() == null
        ? null
        : "source \"%s\" is stopped: %s; to take new snapshots, run ALTER SOURCE %s RESUME"
            .formatted(source.name(), progress.stopCause(), source.name());
  }

  /** Returns why {@code table} or the whole source has stopped and how it continues, or null. */
  public @Nullable String findTableError(Relation.Table table) {
    String cause = progress.tableStops().get(table.id());
    return cause == null || progress.stopCause() != null
        ? findSourceError()
        : "table \"%s\" is stopped: %s; to take a new snapshot, run ALTER TABLE %s RESUME"
            .formatted(table.name(), cause, table.name());
  }
}
