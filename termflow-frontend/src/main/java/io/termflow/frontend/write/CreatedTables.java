package io.termflow.frontend.write;

import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogCache;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.model.Relation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The tables that one connection has created. Its write to such a table is no retry of a write to
 * an earlier table of that name, even if the write id and the statement are equal.
 */
public final class CreatedTables {
  private static final long NO_RELATION = 0;

  private final Set<Long> tableIds = new HashSet<>();

  /** For each CREATE TABLE of the running transaction, the relation that had the name before. */
  private final Map<String, Long> previousIdsByName = new HashMap<>();

  /** Precedes a CREATE TABLE, which can still fail, be skipped or be rolled back. */
  public void recordStatement(String name, CatalogVersion catalog) {
    Relation previous = catalog.getCommitted().findRelation(name);
    previousIdsByName.putIfAbsent(name, previous == null ? NO_RELATION : previous.id());
  }

  public void finishTransaction(CatalogCache catalogCache) {
    if (previousIdsByName.isEmpty()) {
      return;
    }
    try {
      catalogCache.refreshIfReachable();
    } catch (TermflowException failure) {
      // The transaction has its result already. A table that is missing here only causes a refusal.
    }
    CatalogVersion catalog = catalogCache.getCached();
    tableIds.removeIf(tableId -> catalog.findRelation(tableId) == null);
    for (String name : previousIdsByName.keySet()) {
      if (catalog.findRelation(name) instanceof Relation.Table table && containsTable(table)) {
        tableIds.add(table.id());
      }
    }
    previousIdsByName.clear();
  }

  /**
   * Returns whether the running transaction has a CREATE TABLE for {@code name}, even a skipped
   * one.
   */
  public boolean hasStatement(String name) {
    return previousIdsByName.containsKey(name);
  }

  public boolean containsTable(Relation.Table table) {
    return tableIds.contains(table.id())
        || previousIdsByName.getOrDefault(table.name(), table.id()) != table.id();
  }
}
