package io.termflow.frontend.write;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.limits.Limits;
import io.termflow.frontend.service.Services;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import org.jspecify.annotations.Nullable;

/**
 * Orders a write with the renames of its table. The first use of a new name fences the writes with
 * the old one in the log, so a session that renames a table, reads it and drops it has seen every
 * row that the log applies.
 */
public final class WriteCommitter {
  private WriteCommitter() {}

  /**
   * {@code boundName} is the name by which the first statement of the write has found {@code
   * table}.
   */
  public static WriteResult commitWrite(
      Services services,
      Relation.Table table,
      String boundName,
      Mutation mutation,
      @Nullable WriteId writeId) {
    checkName(services.catalogCache().getCached(), table, boundName);
    WriteResult result = services.cluster().write(table, mutation, writeId);
    try {
      services.catalogCache().refreshIfReachable();
      CatalogVersion catalog = services.catalogCache().getCached();
      // The log learns of a drop late. Only a fence proves that the write preceded it.
      if (catalog.findRelation(table.id()) == null
          && !services.cluster().isWriteFenced(table, result.partition())) {
        throw createMissingTableError(boundName);
      }
      if (writeId != null) {
        TruncatedWriteIds.forwardId(services.cluster(), catalog, table, writeId, mutation, result);
      }
    } catch (TermflowException failure) {
      throw UnknownOutcomes.createError(
          "the write was applied, but may have followed a drop of its table", failure);
    }
    return result;
  }

  private static TermflowException createMissingTableError(String name) {
    return new TermflowException(
        SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
  }

  static void checkName(CatalogVersion catalog, Relation.Table table, String boundName) {
    Relation named = catalog.findRelation(boundName);
    if (named == null && catalog.findRelation(table.id()) == null) {
      throw createMissingTableError(boundName);
    }
    if (named == null || named.id() != table.id()) {
      throw new TermflowException(
          SqlState.STALE_CATALOG,
          "table \"" + boundName + "\" was renamed or replaced during the write");
    }
  }

  public static void checkWriteSize(Relation.Table table, long byteCount) {
    if (byteCount > Limits.MAX_WRITE_BYTES) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "write to table \""
              + table.name()
              + "\" exceeds the limit of "
              + (Limits.MAX_WRITE_BYTES >> 20)
              + " MiB of decoded rows; split it into several statements or transactions");
    }
  }
}
