package io.termflow.frontend.definition;

import io.termflow.core.SqlState;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogCache;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.Relation;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the views that a transaction replaces or drops, and that other roles can read. Until the
 * publication, their old queries would show those roles the transaction's writes.
 */
public final class RestrictedViews {
  private RestrictedViews() {}

  /** Returns the ids of the relations that such views read in the {@code committed} catalog. */
  public static Set<Long> listInputIds(StagedDefinitions definitions, CatalogVersion committed) {
    Set<Long> changedIds = new HashSet<>();
    for (StagedChange staged : definitions.getChanges()) {
      changedIds.addAll(staged.affectedIds());
      if (staged.change() instanceof CatalogMessage.ReplacePlainView(long viewId, _)) {
        changedIds.add(viewId);
      }
    }
    Set<Long> inputIds = new HashSet<>();
    if (changedIds.isEmpty()) {
      return inputIds;
    }
    CatalogVersion catalog = definitions.getCatalog(committed);
    committed.getRelations().stream()
        .filter(relation -> hasOtherReader(relation, committed))
        .flatMap(
            shared -> Stream.concat(Stream.of(shared), committed.listUpstream(shared).stream()))
        .filter(relation -> changedIds.contains(relation.id()))
        .filter(relation -> !needsWrites(relation, definitions, catalog))
        .forEach(view -> committed.listUpstream(view).forEach(input -> inputIds.add(input.id())));
    return inputIds;
  }

  /**
   * Follows a query of {@code plan}, which can have read a table after a replacement of one of its
   * plain views. Fails with {@link SqlState#STALE_CATALOG} in that case.
   */
  public static void checkViewsAreCurrent(
      StatementPlan plan, CatalogCache catalogCache, Cancellation cancellation) {
    CatalogVersion bound = plan.catalog().getCommitted();
    List<Relation> sharedViews =
        plan.namedRelations().stream()
            .filter(relation -> relation instanceof Relation.PlainView)
            .map(view -> bound.findRelation(view.id()))
            .filter(view -> view != null && hasOtherReader(view, bound))
            .toList();
    if (sharedViews.isEmpty()) {
      return;
    }
    CatalogVersion current = catalogCache.getCurrent(cancellation);
    if (current.getVersion() == bound.getVersion()) {
      return;
    }
    for (Relation shared : sharedViews) {
      if (Stream.concat(Stream.of(shared), bound.listUpstream(shared).stream())
          .anyMatch(
              view ->
                  view instanceof Relation.PlainView
                      && !view.equals(current.findRelation(view.id())))) {
        throw StagedChange.createConflict("view \"" + shared.name() + "\" has changed");
      }
    }
  }

  private static boolean hasOtherReader(Relation relation, CatalogVersion committed) {
    Acl acl = relation.getAccess().acl();
    String owner = committed.getAccess().getOwner(acl);
    return acl.grants() != null
        && acl.grants().stream().anyMatch(grant -> !Objects.equals(grant.grantee(), owner));
  }

  /** A replacement that follows the writes can fail without them. */
  private static boolean needsWrites(
      Relation relation, StagedDefinitions definitions, CatalogVersion catalog) {
    return relation instanceof Relation.View view
        && catalog.findViewOrSuccessor(view) instanceof Relation.View successor
        && definitions.getViewCheck(successor) != StagedDefinitions.ViewCheck.BEFORE_WRITES;
  }
}
