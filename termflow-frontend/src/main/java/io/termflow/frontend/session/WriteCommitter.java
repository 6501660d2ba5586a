package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledges a write only if its table still has its name once the write is durable. A session
 * that renames a table, reads it and drops it has then seen every acknowledged row. The log does
 * not know names, and learns of a drop late.
 */
final class WriteCommitter {
  private WriteCommitter() {}

  /**
   * {@code boundName} is the name by which the first statement of the write has found {@code
   * table}.
   */
  static WriteResult commitWrite(
      Services services,
      Relation.Table table,
      String boundName,
      Mutation mutation,
      @Nullable WriteId writeId) {
    checkName(services.catalogCache().getCached(), table, boundName);
    WriteResult result = services.cluster().write(table, mutation, writeId);
    try {
      checkName(services.catalogCache().getCurrent(new Cancellation()), table, boundName);
    } catch (TermflowException failure) {
      throw UnknownOutcomes.createError(
          "the write was applied, but may have followed a rename or drop of its table", failure);
    }
    return result;
  }

  static void checkName(CatalogVersion catalog, Relation.Table table, String boundName) {
    Relation named = catalog.findRelation(boundName);
    if (named == null && catalog.findRelation(table.id()) == null) {
      throw new TermflowException(
          SqlState.UNDEFINED_TABLE, "relation \"" + boundName + "\" does not exist");
    }
    if (named == null || named.id() != table.id()) {
      throw new TermflowException(
          SqlState.STALE_CATALOG,
          "table \"" + boundName + "\" was renamed or replaced during the write");
    }
  }
}
