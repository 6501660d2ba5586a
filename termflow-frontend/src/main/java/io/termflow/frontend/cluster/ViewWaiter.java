package io.termflow.frontend.cluster;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.message.CatalogMessage.AwaitOffsets;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.read.EpochClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Waits until views contain all writes that were acknowledged before the wait began. */
public final class ViewWaiter {
  private final ClusterGateway cluster;
  private final CatalogVersion catalog;
  private final Cancellation cancellation;

  /** The views to wait for, with the length of their longest chain of upstream views. */
  private final Map<Long, Integer> viewDepths = new TreeMap<>();

  private final Map<Long, Relation.Table> tables = new TreeMap<>();

  private ViewWaiter(ClusterGateway cluster, CatalogVersion catalog, Cancellation cancellation) {
    this.cluster = cluster;
    this.catalog = catalog;
    this.cancellation = cancellation;
  }

  /**
   * Does not wait for suspended or dropped views; a dependent of a suspended view needs only its
   * first commit.
   */
  public static void awaitViews(
      ClusterGateway cluster,
      CatalogVersion catalog,
      List<Long> viewIds,
      Cancellation cancellation) {
    ViewWaiter waiter = new ViewWaiter(cluster, catalog, cancellation);
    int maxDepth = viewIds.stream().mapToInt(waiter::addRelation).max().orElse(-1);
    waiter.awaitDepths(maxDepth);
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
      if (depth < maxDepth) {
        Epochs epochs = cluster.getEpochs(viewIds, cancellation);
        for (long viewId : viewIds) {
          ViewEpoch view = EpochClient.findView(epochs, viewId);
          if (view != null && view.committed() != null) {
            offsets.add(new PartitionRange(viewId, 0, 0, view.committed().epoch()));
          }
          if (view == null) {
            removeDependents(viewId);
          }
        }
      }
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
