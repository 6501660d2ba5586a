package io.termflow.frontend.session;

import io.termflow.core.TermflowException;
import io.termflow.frontend.statement.PreparedStatement;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.binder.BoundStatement;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the failing write of a batch before a FLUSH or a definition commits the earlier ones. Such
 * statements are skipped, and the later writes are buffered, as long as those would have the same
 * errors. Unless one fails, the {@link StatementBatch} then replays all statements in order, so a
 * speculation has no effect other than an earlier error.
 */
final class Speculation {
  private final Session session;
  private final StatementBinder binder;

  /** The relations that a skipped statement drops or alters. */
  private final Set<Long> changedIds = new HashSet<>();

  private boolean hasSkippedDefinition;

  Speculation(Session session, StatementBinder binder) {
    this.session = session;
    this.binder = binder;
  }

  /** Returns the result of a FLUSH that is skipped, or null if it must run. */
  @Nullable Result trySkipFlush() {
    return tryStart() ? Result.fromTag("FLUSH") : null;
  }

  /** Returns the result of a definition that is skipped, or null if {@code plan} must run. */
  @Nullable Result trySkipDefinition(StatementPlan plan) {
    String command = hasImplicitWrites() ? DeferredDefinitions.findCommand(plan) : null;
    if (command == null || !tryStart()) {
      return null;
    }
    hasSkippedDefinition = true;
    switch (plan.binding().statement()) {
      case BoundStatement.DropRelations drop ->
          drop.relations().forEach(relation -> changedIds.add(relation.id()));
      case BoundStatement.AlterSchema alter -> changedIds.add(alter.relation().id());
      default -> {}
    }
    return Result.fromTag(command);
  }

  /** Ends the speculation if {@code statement} can depend on a skipped one. */
  void checkStatement(PreparedStatement statement) {
    if (session.batch.isSpeculating() && !isIndependent(statement)) {
      throw StatementBatch.createConflictError();
    }
  }

  private boolean hasImplicitWrites() {
    return session.transaction == null && !session.implicit.isEmpty();
  }

  private boolean tryStart() {
    if (session.batch.isSpeculating()) {
      return true;
    }
    changedIds.clear();
    hasSkippedDefinition = false;
    return hasImplicitWrites() && session.batch.tryStartSpeculation();
  }

  private boolean isIndependent(PreparedStatement statement) {
    StatementNode node = statement.parsed.node;
    if (node == null
        || node instanceof UtilityStatement
        || statement.returnsRows()
        || statement.readsClientData()) {
      return node instanceof UtilityStatement.Flush;
    }
    try {
      StatementPlan plan = binder.bindWithCachedCatalog(statement);
      return statement.isWrite()
          ? isSelfContained(plan)
          : DeferredDefinitions.findCommand(plan) != null;
    } catch (TermflowException failure) {
      // The caller reports the error when it binds the statement.
      return statement.isWrite() && !hasSkippedDefinition;
    }
  }

  /**
   * Returns whether a write depends only on its own text and on a table whose definition is
   * unchanged. A session function can read the catalog, and a query needs a dry run of all earlier
   * changes, which the skipped commits would have bounded.
   */
  private boolean isSelfContained(StatementPlan plan) {
    return plan.query() == null
        && !plan.binding().usesSessionFunctions()
        && plan.namedRelations().stream().noneMatch(table -> changedIds.contains(table.id()));
  }
}
