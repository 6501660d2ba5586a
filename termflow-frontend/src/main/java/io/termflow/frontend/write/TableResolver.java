package io.termflow.frontend.write;

import io.termflow.protocol.model.Relation;

/** Maps a table as a transaction sees it, with its staged definitions, to the one in the log. */
public interface TableResolver {
  /** Returns the name under which other sessions know {@code table}. */
  String getCommittedName(Relation.Table table);

  /**
   * Returns false for a staged table that does not exist in the cluster yet, and so has no rows.
   */
  boolean isStored(Relation.Table table);

  /**
   * Returns the definition for the log: the cluster's id and partitions, with the staged columns.
   */
  Relation.Table getStoredTable(Relation.Table table);

  /**
   * Returns the definition for a write or dry run. It first creates a staged table, and reserves
   * the positions of staged columns.
   */
  Relation.Table prepareWrite(Relation.Table table);
}
