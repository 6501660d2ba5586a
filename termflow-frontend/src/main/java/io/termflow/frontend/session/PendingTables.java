package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.replacement.ViewReplacement;
import io.termflow.frontend.write.ProvisionalIds;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.Comment;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.BoundStatement;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The DROP, CREATE TABLE and COMMENT statements of a transaction block, which its later statements
 * see.
 *
 * @param restrictedIds the dropped relations whose statement has no CASCADE
 * @param createdTables with provisional ids, which no relation of the cluster has
 * @param boundRelations the dropped and commented relations, as the statements saw them
 */
public record PendingTables(
    List<Long> droppedIds,
    List<Long> restrictedIds,
    List<Relation.Table> createdTables,
    List<Comment> comments,
    List<Relation> boundRelations) {
  static final PendingTables NONE =
      new PendingTables(List.of(), List.of(), List.of(), List.of(), List.of());

  boolean isEmpty() {
    return equals(NONE);
  }

  public PendingTables addTable(Relation.Table table) {
    long id = createdTables.isEmpty() ? ProvisionalIds.FIRST_ID : createdTables.getLast().id() + 1;
    return new PendingTables(
        droppedIds,
        restrictedIds,
        Stream.concat(createdTables.stream(), Stream.of(table.withId(id))).toList(),
        comments,
        boundRelations);
  }

  public PendingTables addComment(Comment comment, CatalogVersion catalog) {
    return comment.relationId() >= ProvisionalIds.FIRST_ID
        ? new PendingTables(
            droppedIds,
            restrictedIds,
            createdTables.stream().map(table -> (Relation.Table) comment.applyTo(table)).toList(),
            comments,
            boundRelations)
        : new PendingTables(
            droppedIds,
            restrictedIds,
            createdTables,
            Stream.concat(comments.stream(), Stream.of(comment)).toList(),
            listBoundRelationsWith(relation -> relation.id() == comment.relationId(), catalog));
  }

  public PendingTables dropRelations(BoundStatement.DropRelations drop, CatalogVersion catalog) {
    Set<Long> ids = new TreeSet<>(droppedIds);
    catalog
        .listWithOrphanedReplacements(drop.relations())
        .forEach(relation -> ids.add(relation.id()));
    for (Relation relation : catalog.getRelations()) {
      if (drop.isCascade() && relation.listDependencyIds().stream().anyMatch(ids::contains)) {
        ids.add(relation.id());
      }
    }
    return new PendingTables(
        ids.stream().filter(id -> id < ProvisionalIds.FIRST_ID).toList(),
        drop.isCascade()
            ? restrictedIds
            : Stream.concat(restrictedIds.stream(), drop.relations().stream().map(Relation::id))
                .toList(),
        createdTables.stream().filter(table -> !ids.contains(table.id())).toList(),
        comments,
        listBoundRelationsWith(relation -> ids.contains(relation.id()), catalog));
  }

  private List<Relation> listBoundRelationsWith(
      Predicate<Relation> isBound, CatalogVersion catalog) {
    return Stream.concat(
            boundRelations.stream(), catalog.getCommitted().getRelations().stream().filter(isBound))
        .distinct()
        .toList();
  }

  CatalogVersion applyTo(CatalogVersion catalog) {
    return catalog.createProvisional(
        Stream.concat(
                catalog.getRelations().stream()
                    .filter(relation -> !droppedIds.contains(relation.id()))
                    .map(this::applyComments),
                createdTables.stream())
            .toList());
  }

  /**
   * Applies all statements at once. {@code writer} fills {@code writtenTable} under a reserved name
   * before that.
   */
  void commitChanges(
      Session session, Relation.@Nullable Table writtenTable, Consumer<Relation.Table> writer) {
    ClusterGateway cluster = session.services.cluster();
    if (writtenTable == null) {
      publishChange(session, createChange(null, 0), boundRelations);
      return;
    }
    Relation.Table template =
        writtenTable
            .withId(0)
            .withSchema(writtenTable.name() + Relation.REPLACEMENT_SUFFIX, writtenTable.columns());
    ViewReplacement.dropAbandonedReplacements(cluster, List.of(writtenTable), boundRelations);
    Relation.Table hiddenTable =
        template.withId(
            cluster.changeCatalog(new CatalogMessage.CreateRelation(template, 0)).relationId());
    try {
      writer.accept(writtenTable.withId(hiddenTable.id()));
      publishChange(
          session,
          createChange(writtenTable, hiddenTable.id()),
          Stream.concat(boundRelations.stream(), Stream.of(hiddenTable)).toList());
    } catch (TermflowException failure) {
      ViewReplacement.dropAfterFailure(cluster, hiddenTable, failure);
      throw failure;
    }
  }

  /** CASCADE has dropped all dependents that its statement saw, so a further one is a conflict. */
  private void publishChange(
      Session session, CatalogMessage.PublishTables change, List<Relation> expectedRelations) {
    try {
      session.services.cluster().changeCatalog(change, expectedRelations);
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.DEPENDENT_OBJECTS_STILL_EXIST
          || hasRestrictingDependent(session.services.catalogCache().getCached())) {
        throw failure;
      }
      throw new TermflowException(
          SqlState.STALE_CATALOG,
          "a concurrently created view depends on a relation that this transaction block drops",
          failure);
    }
  }

  private boolean hasRestrictingDependent(CatalogVersion catalog) {
    return catalog.getRelations().stream()
        .filter(relation -> !droppedIds.contains(relation.id()))
        .flatMap(relation -> relation.listDependencyIds().stream())
        .anyMatch(restrictedIds::contains);
  }

  private CatalogMessage.PublishTables createChange(
      Relation.@Nullable Table writtenTable, long writtenId) {
    return new CatalogMessage.PublishTables(
        droppedIds,
        createdTables.stream()
            .map(table -> table.withId(table.equals(writtenTable) ? writtenId : 0))
            .toList(),
        List.of(),
        comments);
  }

  private Relation applyComments(Relation relation) {
    Relation result = relation;
    for (Comment comment : comments) {
      result = comment.applyTo(result);
    }
    return result;
  }
}
