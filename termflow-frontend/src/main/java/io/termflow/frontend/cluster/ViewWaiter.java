package io.termflow.frontend.cluster;

import static java.util.Objects.requireNonNull;

import io.termflow.client.read.EpochClient;
import io.termflow.protocol.message.CatalogMessage.AwaitOffsets;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.SourceMessage.SourceState;
import io.termflow.protocol.message.SourceMessage.SourceStatus;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Waits until views contain all writes that were acknowledged before the wait began. */
public final class ViewWaiter {
  private final ClusterGateway cluster;
  private final CatalogVersion catalog;
  private final Cancellation cancellation;

  /** The views to wait for, with the length of their longest chain of upstream views. */
  private final Map<Long, Integer> viewDepths = new TreeMap<>();

  private final Map<Long, Relation.Table> tables = new TreeMap<>();

  private final Map<Long, Relation.View> skippedViews = new TreeMap<>();

  private ViewWaiter(ClusterGateway cluster, CatalogVersion catalog, Cancellation cancellation) {
    this.cluster = cluster;
    this.catalog = catalog;
    this.cancellation = cancellation;
  }

  /**
   * Does not wait for suspended or dropped views; a dependent of a suspended view needs only its
   * first commit. Returns the views that can lack a write for that reason.
   */
  public static List<Relation.View> awaitViews(
      ClusterGateway cluster,
      CatalogVersion catalog,
      List<Long> viewIds,
      Cancellation cancellation) {
    ViewWaiter waiter = new ViewWaiter(cluster, catalog, cancellation);
    int maxDepth = viewIds.stream().mapToInt(waiter::addRelation).max().orElse(-1);
    waiter.awaitDepths(maxDepth);
    return List.copyOf(waiter.skippedViews.values());
  }

  /**
   * Waits for all views. A view that is replaced meanwhile counts as dropped, so the wait is
   * repeated for its successor. Returns the views that can lack a write, because they or their
   * inputs were suspended, stopped or waiting for a snapshot.
   */
  public static List<Relation.View> flushViews(
      ClusterGateway cluster, CatalogCache catalogCache, Cancellation cancellation) {
    CatalogVersion catalog = catalogCache.getCurrent(cancellation);
    List<Relation.View> views = listFlushedViews(catalog);
    List<Relation.View> skipped = new ArrayList<>();
    while (!views.isEmpty()) {
      Set<Long> waitingIds = selectViewsAwaitingSnapshot(cluster, catalog, views, cancellation);
      views.stream().filter(view -> waitingIds.contains(view.id())).forEach(skipped::add);
      skipped.addAll(
          awaitViews(
              cluster,
              catalog,
              views.stream().map(Relation::id).filter(id -> !waitingIds.contains(id)).toList(),
              cancellation));
      catalog = catalogCache.getCurrent(cancellation);
      views = listSuccessors(views, catalog);
    }
    return skipped;
  }

  /**
   * Readers of a replacement wait until it has reached its predecessor's offsets. That covers only
   * the tables that the predecessor read, so a replacement with other tables is flushed too.
   */
  private static List<Relation.View> listFlushedViews(CatalogVersion catalog) {
    List<Relation.View> views = new ArrayList<>();
    Map<Long, Set<Long>> tableIds = new HashMap<>();
    // The catalog lists each view after its inputs, and a replacement after its view.
    for (Relation relation : catalog.getRelations()) {
      if (relation instanceof Relation.View view) {
        Set<Long> ids = new HashSet<>();
        view.plan()
            .sources()
            .forEach(
                source ->
                    ids.addAll(
                        tableIds.getOrDefault(source.relationId(), Set.of(source.relationId()))));
        tableIds.put(view.id(), ids);
        Relation replaced =
            catalog.findRelation(view.name().replace(Relation.REPLACEMENT_SUFFIX, ""));
        if (!view.isReplacement()
            || replaced == null
            || !tableIds.getOrDefault(replaced.id(), Set.of()).containsAll(ids)) {
          views.add(view);
        }
      }
    }
    return views;
  }

  /** Returns the ids of those of {@code views} that get their first epoch only after a snapshot. */
  private static Set<Long> selectViewsAwaitingSnapshot(
      ClusterGateway cluster,
      CatalogVersion catalog,
      List<Relation.View> views,
      Cancellation cancellation) {
    if (catalog.getRelations().stream()
        .noneMatch(
            relation -> relation instanceof Relation.Table table && table.source() != null)) {
      return Set.of();
    }
    Set<Long> tableIds = new HashSet<>();
    for (SourceStatus status : cluster.getSources(cancellation).sources()) {
      status.tables().stream()
          .filter(table -> status.getTableState(table) == SourceState.SNAPSHOTTING)
          .forEach(table -> tableIds.add(table.id()));
    }
    if (tableIds.isEmpty()) {
      return Set.of();
    }
    List<Long> viewIds =
        views.stream()
            .filter(
                view ->
                    catalog.listUpstream(view).stream()
                        .map(Relation::id)
                        .anyMatch(tableIds::contains))
            .map(Relation::id)
            .toList();
    return cluster.getEpochs(viewIds, cancellation).views().stream()
        .filter(view -> view.committed() == null)
        .map(ViewEpoch::viewId)
        .collect(Collectors.toSet());
  }

  private static List<Relation.View> listSuccessors(
      List<Relation.View> views, CatalogVersion catalog) {
    Set<Long> firstViewIds =
        views.stream()
            .filter(view -> catalog.findRelation(view.id()) == null)
            .map(Relation.View::getFirstViewId)
            .collect(Collectors.toSet());
    return catalog.getRelations().stream()
        .filter(
            relation ->
                relation instanceof Relation.View view
                    && firstViewIds.contains(view.getFirstViewId()))
        .map(Relation.View.class::cast)
        .toList();
  }

  /** Adds a relation and its inputs, and returns its depth; -1 for a table. */
  private int addRelation(long relationId) {
    Relation relation = catalog.getRelation(relationId);
    if (relation instanceof Relation.View view) {
      if (!viewDepths.containsKey(relationId)) {
        viewDepths.put(
            relationId,
            1
                + view.plan().sources().stream()
                    .mapToInt(source -> addRelation(source.relationId()))
                    .max()
                    .orElse(-1));
      }
      return requireNonNull(viewDepths.get(relationId));
    }
    tables.put(relationId, (Relation.Table) relation);
    return -1;
  }

  /** The epochs that one depth reaches are the offsets that the next must reach. */
  private void awaitDepths(int maxDepth) {
    List<PartitionRange> offsets =
        new ArrayList<>(cluster.getOffsets(List.copyOf(tables.values()), cancellation));
    for (int depth = 0; depth <= maxDepth; depth++) {
      List<Long> viewIds = listViews(depth);
      for (List<Long> pendingIds = viewIds; !pendingIds.isEmpty(); ) {
        pendingIds =
            cluster
                .callCoordinator(new AwaitOffsets(pendingIds, List.copyOf(offsets)), cancellation)
                .viewIds();
      }
      Epochs epochs = cluster.getEpochs(viewIds, cancellation);
      List<PartitionRange> reachedEpochs = new ArrayList<>();
      for (long viewId : viewIds) {
        ViewEpoch view = EpochClient.findView(epochs, viewId);
        if (view == null) {
          removeDependents(viewId);
          continue;
        }
        if (view.committed() != null) {
          reachedEpochs.add(new PartitionRange(viewId, 0, 0, view.committed().epoch()));
        }
        recordIfSkipped(view, offsets);
      }
      offsets.addAll(reachedEpochs);
    }
  }

  /** The state alone is no proof, because the view can have resumed since the wait ended. */
  private void recordIfSkipped(ViewEpoch epoch, List<PartitionRange> offsets) {
    Relation.View view = (Relation.View) catalog.getRelation(epoch.viewId());
    CommittedEpoch committed = epoch.committed();
    if (committed == null
        || offsets.stream().anyMatch(required -> required.isAheadOf(committed.offsets()))
        || view.plan().sources().stream()
            .anyMatch(source -> skippedViews.containsKey(source.relationId()))) {
      skippedViews.put(view.id(), view);
    }
  }

  private List<Long> listViews(int depth) {
    return viewDepths.entrySet().stream()
        .filter(entry -> entry.getValue() == depth)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void removeDependents(long upstreamId) {
    for (long viewId : List.copyOf(viewDepths.keySet())) {
      if (((Relation.View) catalog.getRelation(viewId))
              .plan().sources().stream().anyMatch(source -> source.relationId() == upstreamId)
          && viewDepths.remove(viewId) != null) {
        removeDependents(viewId);
      }
    }
  }
}
