package io.termflow.connector.postgres.source;

import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What PostgreSQL's catalog says about a table.
 *
 * @param name qualified and quoted
 * @param fileNode changes when the table is rewritten or truncated
 * @param membership the versions of the catalog rows through which the publication has the table
 * @param keyNames the unique key that every change contains; empty without one
 */
record ExternalSchema(
    long oid,
    String name,
    long fileNode,
    String membership,
    List<Column> columns,
    List<String> keyNames) {
  /**
   * @param version changes with the column's definition
   * @param enumLabels each with its id, for a column whose values contain an enum
   */
  record Column(
      String name,
      int number,
      long typeOid,
      int typeModifier,
      String version,
      boolean isGenerated,
      List<String> enumLabels) {}

  @Nullable Column findColumn(String columnName) {
    return columns.stream()
        .filter(column -> column.name().equals(columnName))
        .findFirst()
        .orElse(null);
  }

  /** Keeps only the columns that {@code table} has. */
  ExternalSchema selectColumns(Relation.Table table) {
    return new ExternalSchema(
        oid,
        name,
        fileNode,
        membership,
        columns.stream().filter(column -> table.findPosition(column.name()) >= 0).toList(),
        keyNames);
  }

  /** Throws if the changes to {@code current} can have altered or hidden rows without a message. */
  void checkContinuedBy(ExternalSchema current) {
    if (!membership.equals(current.membership)) {
      throw new TableStoppedException(
          name + " was removed from the publication, or the publication has changed");
    }
    for (Column column : columns) {
      Column other = current.findColumn(column.name());
      String subject = "column \"" + column.name() + "\" of " + name;
      if (other == null || other.number() != column.number()) {
        throw new TableStoppedException(subject + " was dropped or renamed");
      } else if (other.typeOid() != column.typeOid()
          || other.typeModifier() != column.typeModifier()) {
        throw new TableStoppedException(subject + " has changed its type");
      } else if (fileNode != current.fileNode && !other.version().equals(column.version())) {
        throw new TableStoppedException(subject + " was altered, and its values were rewritten");
      } else if (!Set.copyOf(other.enumLabels()).containsAll(column.enumLabels())) {
        throw new TableStoppedException(subject + " has an enum type whose label was renamed");
      }
    }
    if (!Set.copyOf(keyNames).equals(Set.copyOf(current.keyNames))) {
      throw new TableStoppedException(name + " has changed its primary key or replica identity");
    }
  }
}
