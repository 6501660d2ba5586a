package io.termflow.frontend.session;

import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Identifies a relation across replacements of materialized views. These give the dependent plain
 * views new ids, so a plain view is identified by its query and its transitive inputs.
 */
record RelationIdentity(Set<Long> storedRelationIds, Set<ViewQuery> queries) {
  record ViewQuery(String text, String timeZone) {}

  static RelationIdentity fromRelation(Relation root, CatalogVersion catalog) {
    List<Relation> relations = new ArrayList<>(List.of(root));
    if (root instanceof Relation.PlainView view) {
      view.inputIds().stream()
          .map(inputId -> catalog.getCommitted().findRelation(inputId))
          .filter(Objects::nonNull)
          .forEach(relations::add);
    }
    Set<Long> storedRelationIds = new HashSet<>();
    Set<ViewQuery> queries = new HashSet<>();
    for (Relation relation : relations) {
      switch (relation) {
        case Relation.Table table -> storedRelationIds.add(table.id());
        case Relation.View view -> storedRelationIds.add(view.getFirstViewId());
        case Relation.PlainView view -> queries.add(new ViewQuery(view.query(), view.timeZone()));
      }
    }
    return new RelationIdentity(storedRelationIds, queries);
  }
}
