package io.termflow.frontend.backup;

import static java.util.Objects.requireNonNull;

import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.model.ExternalTable;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Source;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The sources of a restore. Each is stopped and has a new id, because the original can still use
 * its slot, which has in any case discarded the changes that follow the backup.
 */
final class RestoredSources {
  private final ClusterGateway cluster;
  private final Cancellation cancellation;

  /** By id in the original cluster. */
  private final Map<Long, Long> newIds = new HashMap<>();

  private final List<BackupRecord.SavedSource> savedSources = new ArrayList<>();

  RestoredSources(ClusterGateway cluster, Cancellation cancellation) {
    this.cluster = cluster;
    this.cancellation = cancellation;
  }

  /** Replaces a stopped source with the same name, as a restore leaves it if its frontend dies. */
  void createSource(BackupRecord.SavedSource saved) {
    Source original = saved.source();
    if (cluster.getSources(cancellation).findSource(source -> source.name().equals(original.name()))
            instanceof SourceMessage.SourceStatus existing
        && existing.getState() == SourceMessage.SourceState.STOPPED) {
      cluster.changeCatalog(new CatalogMessage.DropSource(existing.task().source().id(), false));
    }
    long id = Source.generateId(ThreadLocalRandom.current());
    cluster.changeCatalog(
        new CatalogMessage.CreateSource(
            new Source(id, original.name(), original.connector(), original.options()),
            saved.lastCommitNumber()));
    newIds.put(original.id(), id);
    savedSources.add(saved);
  }

  Relation.Table attachSource(Relation.Table saved) {
    if (!(saved.source() instanceof ExternalTable external)) {
      return saved;
    }
    Long id = newIds.get(external.sourceId());
    if (id == null) {
      throw BackupFormat.createCorruption("it lacks the source of table \"" + saved.name() + "\"");
    }
    return saved.withSource(
        new ExternalTable(id, external.name()), saved.columns(), saved.primaryKey());
  }

  /** Returns 0 unless {@code savedId} is that of a source. */
  long getNewId(long savedId) {
    return newIds.getOrDefault(savedId, 0L);
  }

  /** Follows all rows. {@code tables} are by id in the original cluster. */
  void storeCommits(Map<Long, Relation.Table> tables) {
    for (BackupRecord.SavedSource saved : savedSources) {
      cluster.changeCatalog(
          new CatalogMessage.RestoreSourceCommits(
              requireNonNull(newIds.get(saved.source().id())),
              saved.commits().stream()
                  .map(ids -> ids.stream().map(tables::get).filter(Objects::nonNull).toList())
                  .filter(committed -> !committed.isEmpty())
                  .map(committed -> cluster.getPositions(committed, cancellation).ranges())
                  .toList()));
    }
  }

  void dropSources() {
    newIds.values().forEach(id -> cluster.changeCatalog(new CatalogMessage.DropSource(id, false)));
  }
}
