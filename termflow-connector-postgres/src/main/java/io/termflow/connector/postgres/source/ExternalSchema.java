package io.termflow.connector.postgres.source;

import static java.util.Objects.requireNonNull;

import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What PostgreSQL's catalog says about a table. The stream omits most changes of definitions, so a
 * table continues only while this proves that none has altered or hidden a row.
 *
 * @param name qualified and quoted
 * @param fileNode changes when the table is rewritten or truncated
 * @param membership the versions of the catalog rows through which the publication has the table
 * @param keyNames the unique key that every change contains; empty without one
 * @param fingerprint of the key's constraint and the links between the table's ancestors; null if
 *     it was stored under feature version 1
 * @param toastOid 0 without a TOAST table. Every rewrite by ALTER TABLE replaces that table, and
 *     TRUNCATE, VACUUM FULL and CLUSTER keep it.
 * @param isListed whether the publication names the table, so that PostgreSQL refuses SET UNLOGGED
 */
record ExternalSchema(
    long oid,
    String name,
    long fileNode,
    String membership,
    List<Column> columns,
    List<String> keyNames,
    @Added @Since(value = 2, isOptional = true) @Nullable String fingerprint,
    @Added @Since(value = 2, isOptional = true) long toastOid,
    @Added @Since(value = 2, isOptional = true) boolean isListed) {
  /**
   * @param version changes with the column's definition
   * @param enumLabels each with its id, for a column whose values contain an enum
   * @param typeFingerprint see {@link TypeFingerprints}; null for an enum, and if no statement can
   *     alter the type
   * @param tuplePosition in pgoutput's tuples, from 1; 0 if it was stored under feature version 1
   * @param labelVersions of each label, if the column's own type is an enum; otherwise empty
   */
  record Column(
      String name,
      int number,
      long typeOid,
      int typeModifier,
      String version,
      boolean isGenerated,
      List<String> enumLabels,
      @Added @Since(value = 2, isOptional = true) @Nullable String typeFingerprint,
      @Added @Since(value = 2, isOptional = true) int tuplePosition,
      @Added @Since(value = 2, isOptional = true) List<String> labelVersions) {
    /** Returns the values that a column with {@code labelVersions} can have. */
    Set<ByteBuffer> encodeLabels() {
      return enumLabels.stream()
          .map(label -> StandardCharsets.UTF_8.encode(label.substring(label.indexOf(' ') + 1)))
          .collect(Collectors.toSet());
    }

    /** A new label is harmless where the session compares each value with the known labels. */
    boolean hasLabelsOf(Column earlier) {
      return earlier.labelVersions.isEmpty()
          ? enumLabels.equals(earlier.enumLabels)
          : Set.copyOf(labelVersions).containsAll(earlier.labelVersions);
    }

    Column withTypeFingerprint(@Nullable String newFingerprint) {
      return new Column(
          name,
          number,
          typeOid,
          typeModifier,
          version,
          isGenerated,
          enumLabels,
          newFingerprint,
          tuplePosition,
          labelVersions);
    }
  }

  @Nullable Column findColumn(String columnName) {
    return columns.stream()
        .filter(column -> column.name().equals(columnName))
        .findFirst()
        .orElse(null);
  }

  /** Keeps only the columns that {@code table} has. */
  ExternalSchema selectColumns(Relation.Table table) {
    return filterColumns(column -> table.findPosition(column.name()) >= 0);
  }

  ExternalSchema filterColumns(Predicate<Column> condition) {
    return withColumns(columns.stream().filter(condition).toList());
  }

  ExternalSchema withColumns(List<Column> newColumns) {
    return new ExternalSchema(
        oid, name, fileNode, membership, newColumns, keyNames, fingerprint, toastOid, isListed);
  }

  /**
   * Throws if {@code current} no longer has the publication, columns and key with which the table
   * was defined. An operator then decides whether a new snapshot is what the views need.
   */
  void checkDefinition(ExternalSchema current) {
    if (!getMembershipIds().equals(current.getMembershipIds())) {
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
      }
    }
    if (!Set.copyOf(keyNames).equals(Set.copyOf(current.keyNames))) {
      throw new TableStoppedException(name + " has changed its primary key or replica identity");
    }
  }

  /**
   * Returns {@code membership} without its third word, the version of the publication's options.
   */
  private String getMembershipIds() {
    return membership.replaceFirst("^(\\S+ \\S+) \\S+", "$1");
  }

  /** Returns whether the stream has every change up to {@code current}, with the same meaning. */
  boolean isContinuedBy(ExternalSchema current) {
    return membership.equals(current.membership)
        && columns.stream()
            .allMatch(
                column -> requireNonNull(current.findColumn(column.name())).hasLabelsOf(column))
        && (fileNode == current.fileNode
            || (toastOid != 0 && toastOid == current.toastOid)
            || (current.isListed && hasEqualColumns(current, Column::version)))
        && (fingerprint == null
            || (fingerprint.equals(current.fingerprint)
                && hasEqualColumns(current, Column::typeFingerprint)
                && hasEqualColumns(current, Column::tuplePosition)));
  }

  boolean hasEqualLabels(ExternalSchema other) {
    return hasEqualColumns(other, Column::enumLabels);
  }

  private boolean hasEqualColumns(
      ExternalSchema other, Function<Column, ? extends @Nullable Object> property) {
    return columns.stream()
        .map(property)
        .toList()
        .equals(other.columns.stream().map(property).toList());
  }
}
