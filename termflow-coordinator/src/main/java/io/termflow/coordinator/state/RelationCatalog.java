package io.termflow.coordinator.state;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SqlRole;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The replicated tables, views and roles. A method that throws has changed nothing. */
public final class RelationCatalog {
  record Image(long version, long lastRelationId, List<Relation> relations, List<SqlRole> roles) {}

  private final Map<Long, Relation> relations = new TreeMap<>();
  private final RoleTable roles = new RoleTable();
  private long version = 1;
  private long lastRelationId;

  public long getVersion() {
    return version;
  }

  public long getLastRelationId() {
    return lastRelationId;
  }

  public List<Relation> listRelations() {
    return List.copyOf(relations.values());
  }

  public List<SqlRole> listRoles() {
    return roles.listRoles();
  }

  public List<Relation.Table> listTables() {
    return selectTables(relations.values().stream());
  }

  public Relation.View getView(long viewId) {
    if (getRelation(viewId) instanceof Relation.View view) {
      return view;
    }
    throw new TermflowException(
        SqlState.WRONG_OBJECT_TYPE,
        "\"" + getRelation(viewId).name() + "\" is not a materialized view");
  }

  /** Returns the tables that the view reads, in the order of their first source. */
  public List<Relation.Table> listInputTables(long viewId) {
    return selectTables(listInputIds(getView(viewId)).stream().map(this::getRelation));
  }

  private static List<Relation.Table> selectTables(Stream<Relation> candidates) {
    return candidates
        .filter(Relation.Table.class::isInstance)
        .map(Relation.Table.class::cast)
        .toList();
  }

  static List<Long> listInputIds(Relation relation) {
    return relation instanceof Relation.View view
        ? view.plan().sources().stream().map(DataflowPlan.Source::relationId).distinct().toList()
        : List.of();
  }

  private Relation getRelation(long relationId) {
    Relation relation = relations.get(relationId);
    if (relation == null) {
      throw new TermflowException(
          SqlState.UNDEFINED_TABLE, "relation with id " + relationId + " does not exist");
    }
    return relation;
  }

  long createRelation(Relation template) {
    if (relations.values().stream().anyMatch(other -> other.name().equals(template.name()))) {
      throw new TermflowException(
          SqlState.DUPLICATE_TABLE, "relation \"" + template.name() + "\" already exists");
    }
    for (long inputId : listInputIds(template)) {
      getRelation(inputId);
    }
    long id = ++lastRelationId;
    putRelation(
        switch (template) {
          case Relation.Table table -> copyTable(table, id, table.retentionMillis());
          case Relation.View view ->
              new Relation.View(id, view.name(), view.columns(), view.query(), view.plan());
        });
    return id;
  }

  void setRetention(long tableId, long retentionMillis) {
    if (!(getRelation(tableId) instanceof Relation.Table table)) {
      throw new TermflowException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + getRelation(tableId).name() + "\" is not a table");
    }
    putRelation(copyTable(table, tableId, retentionMillis));
  }

  /** Returns the ids of all dropped relations. */
  Set<Long> dropRelations(List<Long> relationIds, boolean isCascade) {
    Set<Long> droppedIds = new TreeSet<>();
    relationIds.forEach(id -> droppedIds.add(getRelation(id).id()));
    // A view's id is above those of its inputs, so one ascending pass finds all dependents.
    for (Relation relation : relations.values()) {
      for (long inputId : listInputIds(relation)) {
        if (droppedIds.contains(inputId) && droppedIds.add(relation.id()) && !isCascade) {
          throw new TermflowException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop \""
                  + getRelation(inputId).name()
                  + "\" because materialized view \""
                  + relation.name()
                  + "\" depends on it; use CASCADE to drop the dependent views too");
        }
      }
    }
    relations.keySet().removeAll(droppedIds);
    version++;
    return droppedIds;
  }

  private static Relation.Table copyTable(Relation.Table table, long id, long retentionMillis) {
    return new Relation.Table(
        id,
        table.name(),
        table.columns(),
        table.primaryKey(),
        table.partitionCount(),
        retentionMillis,
        table.kafka());
  }

  private void putRelation(Relation relation) {
    relations.put(relation.id(), relation);
    version++;
  }

  void changeRoles(CatalogMessage.RoleChange change) {
    roles.applyChange(change, version);
    version++;
  }

  Image createImage() {
    return new Image(version, lastRelationId, listRelations(), listRoles());
  }

  void loadImage(Image image) {
    image.relations().forEach(this::putRelation);
    roles.loadRoles(image.roles());
    version = image.version();
    lastRelationId = image.lastRelationId();
  }
}
