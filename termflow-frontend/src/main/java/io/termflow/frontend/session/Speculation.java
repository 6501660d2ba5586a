package io.termflow.frontend.session;

import io.termflow.core.TermflowException;
import io.termflow.frontend.system.SystemTables;
import io.termflow.protocol.model.Relation;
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

  /** The relations that a skipped statement drops, alters or replaces. */
  private final Set<Long> changedIds = new HashSet<>();

  /** Whether a skipped statement can add a relation or a column. */
  private boolean canAddNames;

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
    BoundStatement statement = plan.binding().statement();
    canAddNames |= !(statement instanceof BoundStatement.DropRelations);
    switch (statement) {
      case BoundStatement.DropRelations drop ->
          drop.relations().forEach(relation -> changedIds.add(relation.id()));
      case BoundStatement.AlterSchema alter -> changedIds.add(alter.relation().id());
      case BoundStatement.CreateView create when create.replaced() != null ->
          changedIds.add(create.replaced().id());
      case BoundStatement.CreatePlainView create when create.replaced() != null ->
          changedIds.add(create.replaced().id());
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
    canAddNames = false;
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
          ? usesOnlyUnchangedTables(plan)
          : DeferredDefinitions.findCommand(plan) != null;
    } catch (TermflowException failure) {
      // The caller reports the error when it binds the statement.
      return statement.isWrite()
          && (!canAddNames || (changedIds.isEmpty() && failure.getSqlState().isDataError()));
    }
  }

  private boolean usesOnlyUnchangedTables(StatementPlan plan) {
    StatementPlan.PlannedQuery query = plan.query();
    return plan.namedRelations().stream().allMatch(this::isUnchangedTable)
        && plan.epochArguments().isEmpty()
        && (query == null || query.relations().stream().allMatch(this::isUnchangedTable));
  }

  private boolean isUnchangedTable(Relation relation) {
    return relation instanceof Relation.Table
        && !SystemTables.isSystemTable(relation.id())
        && !changedIds.contains(relation.id());
  }
}
