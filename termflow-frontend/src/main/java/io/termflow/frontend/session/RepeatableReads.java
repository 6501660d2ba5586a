package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.protocol.model.Relation;
import java.util.HashSet;
import java.util.Set;

/**
 * The tables that a REPEATABLE READ transaction has read outside a block. An UPDATE, DELETE or
 * upsert changes the latest rows, so one that can depend on such a read could overwrite a
 * concurrent update.
 */
public final class RepeatableReads {
  /** The tables whose rows have reached a write or the client. */
  private final Set<Long> usedIds = new HashSet<>();

  /** The tables of the queries whose results the client has not requested yet. */
  private final Set<Long> queriedIds = new HashSet<>();

  void recordStatement(Execution execution, boolean isWrite) {
    Set<Long> ids = isWrite ? usedIds : queriedIds;
    execution.getRelations().forEach(relation -> ids.add(relation.id()));
    for (Relation.View view : execution.views.views()) {
      execution.plan.catalog().listUpstream(view).forEach(input -> ids.add(input.id()));
    }
  }

  /** Follows the client's request for the results so far. */
  public void markResultsSent() {
    usedIds.addAll(queriedIds);
  }

  void checkMutation(String command, Relation.Table table) {
    if (usedIds.contains(table.id()) && !ProvisionalIds.isProvisional(table)) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          command
              + " cannot follow a query on table \""
              + table.name()
              + "\" in a REPEATABLE READ transaction, because it does not use that query's snapshot; compute the new values in UPDATE or DO UPDATE SET, or use READ COMMITTED");
    }
  }

  void clear() {
    usedIds.clear();
    queriedIds.clear();
  }
}
