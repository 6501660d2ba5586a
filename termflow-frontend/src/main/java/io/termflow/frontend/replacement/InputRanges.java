package io.termflow.frontend.replacement;

import io.termflow.client.read.EpochClient;
import io.termflow.core.SqlState;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogCache;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.service.Services;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a view is exact although it, or the views that it reads, start at rows of a table
 * that retention has set apart.
 */
public final class InputRanges {
  /** A window as long as the retention expires its rows only just after their removal. */
  private static final long MAX_WAIT_MICROS = 5_000_000;

  private static final long POLL_NANOS = 50_000_000;

  /** {@code view} reads a partition itself, from {@code startOffset}. */
  record Reader(Relation.View view, Relation.Table table, int partition, long startOffset) {}

  private final ClusterGateway cluster;
  private final CatalogCache catalogCache;
  private final Cancellation cancellation;

  public InputRanges(Services services, Cancellation cancellation) {
    cluster = services.cluster();
    catalogCache = services.catalogCache();
    this.cancellation = cancellation;
  }

  /**
   * Makes a view whose inputs start at different rows readable, if that {@code isAllowed} or cannot
   * affect it. Returns its status after that.
   */
  public ViewEpoch resolveConflict(ViewEpoch status, boolean isAllowed) {
    // The conflict can be that of an input, which was accepted after the status was read.
    ViewEpoch epoch =
        status.errorState() == SqlState.INPUT_RANGES_DIFFER
            ? Objects.requireNonNullElse(findEpoch(status.viewId()), status)
            : status;
    boolean waitsForInput = epoch.errorState() == SqlState.INPUT_SUSPENDED;
    if (epoch.errorState() != SqlState.INPUT_RANGES_DIFFER && !(isAllowed && waitsForInput)) {
      return epoch;
    }
    long timeMicros = isAllowed ? Long.MIN_VALUE : findCommonPrefixMicros(epoch.viewId());
    if (!awaitTime(epoch.viewId(), timeMicros)) {
      return epoch;
    }
    cluster.changeCatalog(new CatalogMessage.AcceptInputRanges(epoch.viewId(), timeMicros));
    return Objects.requireNonNullElse(findEpoch(epoch.viewId()), epoch);
  }

  /** Returns the time from which all readers of each partition equal readers from one offset. */
  private long findCommonPrefixMicros(long viewId) {
    var removedRows = new RemovedRows(cluster, cancellation);
    long timeMicros = Long.MIN_VALUE;
    for (List<Reader> readers :
        listReaders(viewId).stream()
            .collect(
                Collectors.groupingBy(
                    reader -> List.of(reader.table().id(), (long) reader.partition())))
            .values()) {
      timeMicros =
          Math.max(
              timeMicros,
              readers.stream()
                  .mapToLong(Reader::startOffset)
                  .distinct()
                  .map(
                      offset ->
                          readers.stream()
                              .mapToLong(reader -> findExpiryMicros(removedRows, reader, offset))
                              .max()
                              .orElseThrow())
                  .min()
                  .orElseThrow());
    }
    return timeMicros;
  }

  /**
   * Returns a table with removed rows that the view {@code replacedId} has read, and whose absence
   * can affect one of {@code newReaders}; or null.
   *
   * @param replacementId the running view whose time counts, or 0 for one that would start now
   */
  Relation.@Nullable Table findLostInput(
      long replacedId, List<Reader> newReaders, long replacementId) {
    if (newReaders.stream().allMatch(reader -> reader.startOffset() == 0)) {
      return null;
    }
    var removedRows = new RemovedRows(cluster, cancellation);
    List<Reader> oldReaders = listReaders(replacedId);
    Set<Long> oldViewIds =
        oldReaders.stream().map(reader -> reader.view().id()).collect(Collectors.toSet());
    Map<List<Long>, Long> oldStarts =
        oldReaders.stream()
            .collect(
                Collectors.toMap(
                    reader -> List.of(reader.table().id(), (long) reader.partition()),
                    Reader::startOffset,
                    Math::min));
    long latestMicros = Long.MIN_VALUE;
    Relation.Table latestTable = null;
    for (Reader reader : newReaders) {
      long oldStart =
          oldStarts.getOrDefault(
              List.of(reader.table().id(), (long) reader.partition()), Long.MAX_VALUE);
      boolean isOldInput =
          reader.view().id() != replacedId && oldViewIds.contains(reader.view().id());
      long expiryMicros =
          isOldInput || reader.startOffset() <= oldStart
              ? Long.MIN_VALUE
              : findExpiryMicros(removedRows, reader, oldStart);
      if (expiryMicros > latestMicros) {
        latestMicros = expiryMicros;
        latestTable = reader.table();
      }
    }
    boolean hasExpired =
        replacementId == 0
            ? latestMicros <= cluster.getWallMicros() + MAX_WAIT_MICROS
            : awaitTime(replacementId, latestMicros);
    return hasExpired ? null : latestTable;
  }

  /**
   * Returns the reads of append-only tables by a view and its upstream views that have committed.
   */
  List<Reader> listReaders(long viewId) {
    CatalogVersion catalog = catalogCache.getCurrent(cancellation);
    NavigableMap<Long, Relation.View> views = new TreeMap<>();
    for (Deque<Long> pendingIds = new ArrayDeque<>(List.of(viewId)); !pendingIds.isEmpty(); ) {
      if (catalog.findRelation(pendingIds.remove()) instanceof Relation.View view
          && views.put(view.id(), view) == null) {
        pendingIds.addAll(RelationCatalog.listInputIds(view));
      }
    }
    List<Reader> readers = new ArrayList<>();
    for (ViewEpoch epoch : cluster.getEpochs(List.copyOf(views.keySet()), cancellation).views()) {
      Relation.View view = views.get(epoch.viewId());
      if (view != null && epoch.committed() != null) {
        readers.addAll(listReaders(view, epoch.committed().offsets(), catalog));
      }
    }
    return readers;
  }

  /** Returns the view's own reads of append-only tables among {@code ranges}. */
  static List<Reader> listReaders(
      Relation.View view, List<PartitionRange> ranges, CatalogVersion catalog) {
    List<Reader> readers = new ArrayList<>();
    for (PartitionRange range : ranges) {
      if (view.hasSource(range.relationId())
          && catalog.findRelation(range.relationId()) instanceof Relation.Table table
          && table.primaryKey().isEmpty()) {
        readers.add(new Reader(view, table, range.partition(), range.startOffset()));
      }
    }
    return readers;
  }

  private static long findExpiryMicros(RemovedRows removedRows, Reader reader, long otherOffset) {
    return removedRows.findExpiryMicros(
        reader.view().plan(),
        reader.table(),
        reader.partition(),
        reader.startOffset(),
        otherOffset);
  }

  /**
   * Returns false if the view's time is far from {@code timeMicros}, or an error has stopped it.
   */
  private boolean awaitTime(long viewId, long timeMicros) {
    long deadlineMillis = cluster.getMonotonicMillis() + 4 * MAX_WAIT_MICROS / 1000;
    while (timeMicros > Long.MIN_VALUE) {
      ViewEpoch epoch = findEpoch(viewId);
      if (epoch == null || epoch.committed() == null) {
        return false;
      } else if (epoch.committed().timeMicros() >= timeMicros) {
        break;
      } else if (timeMicros > cluster.getWallMicros() + MAX_WAIT_MICROS
          || epoch.state() == ViewState.SUSPENDED
          || cluster.getMonotonicMillis() > deadlineMillis) {
        return false;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    return true;
  }

  private @Nullable ViewEpoch findEpoch(long viewId) {
    return EpochClient.findView(cluster.getEpochs(List.of(viewId), cancellation), viewId);
  }
}
