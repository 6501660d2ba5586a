package io.termflow.frontend.write;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.statement.RequestDigest;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps other writers from a table between a transaction's copy of its values and the definition
 * that removes their source. The transaction raises the log's write fence above the catalog's
 * {@link Relation.Table#renameCount}, so the log accepts only its own writes until the catalog has
 * that count too. Any session can end a fence in that way, which fails the publication.
 */
public final class WriteFences {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteFences.class);

  /**
   * The state of a table from which statements have derived values.
   *
   * @param isRead whether a query read the table; otherwise an UPDATE or upsert did
   * @param isCommitted whether those statements can no longer run again
   * @param fenceCount the fence since which only this transaction has written, or 0
   */
  private record Observation(
      long offsetSum, boolean isRead, boolean isCommitted, long fenceCount) {}

  private final Services services;
  private final Map<Long, Observation> observations = new HashMap<>();
  private final Map<Long, Long> fenceCounts = new HashMap<>();

  public WriteFences(Services services) {
    this.services = services;
  }

  /** Precedes a write's query on {@code table}, which reads {@code pinnedRanges} unless null. */
  public void recordRead(
      Relation.Table table,
      @Nullable List<PartitionRange> pinnedRanges,
      Cancellation cancellation) {
    Observation earlier = observations.get(table.id());
    observations.put(
        table.id(),
        earlier != null
            ? new Observation(
                earlier.offsetSum(), true, earlier.isCommitted(), earlier.fenceCount())
            : pinnedRanges != null
                ? new Observation(sumOffsets(pinnedRanges), true, false, 0)
                : new Observation(
                    sumOffsets(services.cluster().getOffsets(List.of(table), cancellation)),
                    true,
                    false,
                    fenceCounts.getOrDefault(table.id(), 0L)));
  }

  /** Follows the commit of an UPDATE, DELETE or upsert that ends at {@code endOffset}. */
  void recordMutation(long tableId, long endOffset) {
    Observation earlier = observations.get(tableId);
    long fenceCount = fenceCounts.getOrDefault(tableId, 0L);
    if (earlier == null || (fenceCount > 0 && earlier.fenceCount() == fenceCount)) {
      observations.put(
          tableId,
          new Observation(endOffset, earlier != null && earlier.isRead(), true, fenceCount));
    }
  }

  private static long sumOffsets(List<PartitionRange> ranges) {
    return ranges.stream().mapToLong(PartitionRange::endOffset).sum();
  }

  /** Covers the offsets at which the transaction has first read each of {@code inputs}. */
  public long computeInputValue(List<Relation> inputs) {
    return inputs.stream()
        .mapToLong(
            input ->
                observations.get(input.id()) instanceof Observation observation
                    ? RequestDigest.combineValues(input.id(), observation.offsetSum())
                    : 0)
        .sum();
  }

  public boolean hasObservations() {
    return !observations.isEmpty();
  }

  public boolean isObserved(long tableId) {
    return observations.containsKey(tableId);
  }

  public boolean isRead(long tableId) {
    return observations.get(tableId) instanceof Observation observation && observation.isRead();
  }

  /** Returns once each write to the committed {@code table} is applied, or can only be refused. */
  public void fenceTable(Relation.Table table) {
    long fenceCount = table.renameCount() + 1;
    fenceCounts.put(table.id(), fenceCount);
    // The log client raises the fence to the count of each table that it queries.
    long offsetSum =
        sumOffsets(
            services
                .cluster()
                .getOffsets(
                    List.of(table.withSchema(table.name(), table.columns(), fenceCount)),
                    new Cancellation()));
    // Only the transaction's own commits may have changed the offsets under the fence.
    if (observations.get(table.id()) instanceof Observation observation
        && (observation.offsetSum() == offsetSum || !observation.isCommitted())) {
      observations.put(
          table.id(),
          new Observation(
              observation.offsetSum(),
              observation.isRead(),
              observation.isCommitted(),
              observation.offsetSum() == offsetSum ? fenceCount : 0));
    }
  }

  /**
   * Throws if a table that {@link #fenceTable} has fenced has a write that the statements missed,
   * or accepts other writers in the {@code committed} catalog.
   */
  public void checkFence(Relation.Table table, CatalogVersion committed) {
    long fenceCount = fenceCounts.getOrDefault(table.id(), 0L);
    if (!(committed.findRelation(table.id()) instanceof Relation.Table current)
        || current.renameCount() >= fenceCount) {
      throw new TermflowException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access, because other sessions have resumed writing to table \""
              + table.name()
              + "\" before this transaction could drop or rename what it has copied; stop its writers, or rename the table first");
    }
    if (observations.get(table.id()) instanceof Observation observation
        && observation.fenceCount() != fenceCount) {
      throw new TermflowException(
          observation.isCommitted() ? SqlState.SERIALIZATION_FAILURE : SqlState.WRITE_CONFLICT,
          "could not serialize access, because table \""
              + table.name()
              + "\" was written after this transaction copied the values that it drops or renames; send the statements as one query without BEGIN or FLUSH");
    }
  }

  /** Returns the count for a write whose statements were bound at {@code renameCount}. */
  long getWriteCount(long tableId, long renameCount) {
    return fenceCounts.getOrDefault(tableId, 0L) == renameCount + 1 ? renameCount + 1 : renameCount;
  }

  public void markCommitted() {
    observations.replaceAll(
        (_, old) -> new Observation(old.offsetSum(), old.isRead(), true, old.fenceCount()));
  }

  /** The fences remain, so that statements which run again find no further conflict. */
  public void discardUncommitted() {
    observations.values().removeIf(observation -> !observation.isCommitted());
  }

  public void forgetTable(long tableId) {
    observations.remove(tableId);
  }

  public void forgetTables() {
    observations.clear();
  }

  /** Never throws, because the waiting writers end a fence that remains. */
  public void releaseFences() {
    fenceCounts.forEach(
        (tableId, fenceCount) -> {
          try {
            services.fenceWaiter().releaseFence(tableId, fenceCount);
          } catch (TermflowException failure) {
            LOGGER.warn("the write fence of table {} remains: {}", tableId, failure.getMessage());
          }
        });
    fenceCounts.clear();
  }
}
