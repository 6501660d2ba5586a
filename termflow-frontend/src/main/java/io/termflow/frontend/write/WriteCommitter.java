package io.termflow.frontend.write;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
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
 * row that the log applies. {@link WriteFences} use the same fence.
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
      @Nullable WriteId writeId,
      Cancellation cancellation) {
    checkName(services.catalogCache().getCached(), table, boundName);
    WriteResult result;
    try {
      result = services.cluster().write(table, mutation, writeId);
    } catch (TermflowException failure) {
      if (failure.getSqlState() == SqlState.STALE_CATALOG) {
        services.fenceWaiter().awaitRelease(table, cancellation);
      }
      throw failure;
    }
    try {
      services.catalogCache().refreshIfReachable();
      // The log learns of a drop late. Only a fence proves that the write preceded it.
      if (services.catalogCache().getCached().findRelation(table.id()) == null
          && !services.cluster().isWriteFenced(table, result.partition())) {
        throw createMissingTableError(boundName);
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
    if (!(named instanceof Relation.Table current)
        || current.id() != table.id()
        || current.renameCount() > table.renameCount()) {
      throw new TermflowException(
          SqlState.STALE_CATALOG,
          "table \"" + boundName + "\" was renamed, replaced or migrated during the write");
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
