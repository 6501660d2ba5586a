package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.cluster.ViewWaiter;
import io.termflow.frontend.definition.RestrictedViews;
import io.termflow.frontend.definition.StagedDefinitions;
import io.termflow.frontend.definition.ViewBuilder;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.frontend.system.SystemTables;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.binder.BoundStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Commits the earlier changes of a {@link Transaction} for the statements that cannot run without.
 */
final class CommitPoints {
  /** How a prepared statement continues. */
  enum NextStep {
    EXECUTE,
    /** Definitions were published. */
    BIND_AGAIN,
    BIND_TO_RUNNING_VIEWS
  }

  private final Session session;
  private final Transaction transaction;
  private final StagedDefinitions definitions;
  private final Speculation speculation;

  /** Whether the running SHOW is speculative, so that the replay reports its final value. */
  private boolean skipsLastWrite;

  CommitPoints(Session session, Speculation speculation) {
    this.session = session;
    this.speculation = speculation;
    transaction = session.getTransaction();
    definitions = transaction.getDefinitions();
  }

  void prepareUtility(UtilityStatement statement) {
    if (session.isInBlock()) {
      if (statement instanceof UtilityStatement.Flush && hasOnlyInheritedChanges()) {
        commitForFlush();
      }
      return;
    }
    switch (statement) {
      case UtilityStatement.Deallocate _, UtilityStatement.Discard _ ->
          session.batch.releaseResponses();
      // A release could commit writes that exceed a limit, so their error is raised first.
      case UtilityStatement.Rollback _ -> {
        transaction.checkOutcomes();
        session.batch.releaseResponses();
      }
      case UtilityStatement.Commit _ -> transaction.commitBatch();
      case UtilityStatement.Flush _ -> prepareFlush();
      case UtilityStatement.ShowVariable show ->
          skipsLastWrite =
              show.name().equals("termflow.last_write")
                  && transaction.hasWrites()
                  && !session.batch.isLastStatement()
                  && speculation.trySkipCommit();
      default -> {}
    }
  }

  /** Precedes each read of termflow.last_write. */
  void prepareLastWrite() {
    if (skipsLastWrite) {
      skipsLastWrite = false;
    } else if (!session.isInBlock() && transaction.hasWrites()) {
      transaction.commitWritesEarly();
    }
  }

  private void prepareFlush() {
    if (session.batch.isSpeculating() || !transaction.hasChangesToFlush()) {
      transaction.buildViews();
    } else {
      commitForFlush();
    }
  }

  /** The views must then contain every write that used the old name of a renamed input. */
  private void commitForFlush() {
    commitWithoutDrops();
    if (definitions.findRenamedTable(definitions.listViewInputs()) != null
        && !transaction.getWriteIds().withholdsDefinitions()) {
      publishRenames(definitions.listViewInputs());
    }
  }

  /** Without {@code allowsEvaluation}, the frontend does not run the query of a staged view. */
  NextStep prepareStatement(Execution execution, boolean allowsEvaluation) {
    BoundStatement statement = execution.plan.binding().statement();
    boolean hadDefinitions = !definitions.isEmpty();
    if (execution.plan.query() != null
        && !session.isInBlock()
        && !(statement instanceof BoundStatement.Explain)
        && !(statement instanceof BoundStatement.CreateView)
        && session.getSettings().getValue("transaction_isolation").equals("repeatable read")) {
      transaction
          .getRepeatableReads()
          .recordStatement(execution, statement instanceof BoundStatement.Insert);
    }
    if (session.isInBlock()) {
      prepareInBlock(statement, execution);
    } else if (hasImmediateEffect(statement) || statement instanceof BoundStatement.Subscribe) {
      commitWithoutDrops();
    } else if (closesCycle(statement) && !speculation.trySkipCommit()) {
      transaction.commitWritesEarly();
    }
    NextStep step =
        definitions.isEmpty() || statement instanceof BoundStatement.Explain
            ? NextStep.EXECUTE
            : prepareForStagedDefinitions(execution, allowsEvaluation);
    return hadDefinitions && definitions.isEmpty() ? NextStep.BIND_AGAIN : step;
  }

  private boolean closesCycle(BoundStatement statement) {
    return switch (statement) {
      case BoundStatement.Insert insert ->
          transaction.closesCycle(insert.table(), insert.onConflict() != null);
      case BoundStatement.CopyFrom copy -> transaction.closesCycle(copy.table(), false);
      case BoundStatement.Update update -> transaction.closesCycle(update.table(), true);
      case BoundStatement.Delete delete -> transaction.closesCycle(delete.table(), true);
      default -> false;
    };
  }

  /** Follows a statement that has succeeded. */
  void finishStatement(Execution execution) {
    BoundStatement statement = execution.plan.binding().statement();
    if (hasImmediateEffect(statement)) {
      transaction.recordEarlyCommit();
    } else if (statement instanceof BoundStatement.Query
        || statement instanceof BoundStatement.CopyTo) {
      RestrictedViews.checkViewsAreCurrent(
          execution.plan, session.services.catalogCache(), execution.cancellation);
    }
  }

  /** Returns whether {@code statement} changes the cluster in a way that cannot be staged. */
  static boolean hasImmediateEffect(BoundStatement statement) {
    return statement instanceof BoundStatement.CallProcedure
        || statement instanceof BoundStatement.ResumeTable
        || statement instanceof BoundStatement.ResumeSink
        || statement instanceof BoundStatement.CreateSource
        || statement instanceof BoundStatement.ResumeSource
        || statement instanceof BoundStatement.DropSource;
  }

  /**
   * Returns whether a query that has exceeded a limit can read its staged views' results instead.
   */
  static boolean exceedsEvaluationLimit(StatementPlan plan, TermflowException failure) {
    return plan.readsStagedView()
        && (failure.getSqlState() == SqlState.OUT_OF_MEMORY
            || failure.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  /**
   * If a definition would destroy something that a later error needs, the definitions stay staged.
   * The new views then run under reserved names, and only the runtime changes are published.
   */
  private void commitWithoutDrops() {
    transaction.getWriteIds().loadRenamedTables();
    if (transaction.getWriteIds().withholdsDefinitions()
        || (transaction.getWriteIds().isRetry() && !transaction.hasLateWrites())) {
      // Only the final commit knows whether the original has published the definitions.
      transaction.commitWritesEarly();
      transaction.buildViews();
    } else if (!definitions.hasDestructiveChange() || transaction.hasLateWrites()) {
      transaction.publishWithoutDrops();
    } else {
      transaction.commitWritesEarly();
      transaction.buildViews();
      transaction.publishRuntimeChanges();
    }
  }

  /** Returns false if the changes include some that ROLLBACK must undo. */
  private boolean canCommitEarly() {
    return !session.isInBlock() || hasOnlyInheritedChanges();
  }

  private boolean hasOnlyInheritedChanges() {
    TransactionBlock block = transaction.findBlock();
    return block != null && !block.isFailed() && transaction.hasChanges() && !block.hasOwnChanges();
  }

  /** Commits inherited writes that would make the block refuse {@code statement}. */
  private void prepareInBlock(BoundStatement statement, Execution execution) {
    TransactionBlock block = transaction.findBlock();
    if (block == null || !hasOnlyInheritedChanges()) {
      return;
    }
    boolean startsWriteId =
        session.getPendingWriteId().peekId() != null
            && (statement instanceof BoundStatement.Insert
                || statement instanceof BoundStatement.Update
                || statement instanceof BoundStatement.Delete
                || statement instanceof BoundStatement.CopyFrom);
    boolean altersWrittenTable =
        block.hasSavepoints()
            && statement instanceof BoundStatement.AlterSchema alter
            && transaction.findWrites(alter.relation().id()) != null
            && alter.relation().columns().size()
                > execution.plan.catalog().getRelation(alter.relation().id()).columns().size();
    if (startsWriteId
        || altersWrittenTable
        || (execution.plan.query() != null
            && block.isRepeatableRead()
            && transaction.listWrites().stream().anyMatch(PendingWrites::hasChangedRows))) {
      transaction.commitWritesEarly();
    }
  }

  private NextStep prepareForStagedDefinitions(Execution execution, boolean allowsEvaluation) {
    BoundStatement statement = execution.plan.binding().statement();
    Relation target =
        switch (statement) {
          case BoundStatement.ResumeTable resume -> resume.table();
          case BoundStatement.Subscribe subscribe -> subscribe.view();
          default -> null;
        };
    if (target != null && ProvisionalIds.isProvisional(target)) {
      publishDefinitions("\"" + target.name() + "\" does not run");
      return NextStep.BIND_AGAIN;
    }
    if (statement instanceof BoundStatement.CallProcedure) {
      transaction.buildViews();
      return NextStep.BIND_TO_RUNNING_VIEWS;
    }
    return tryPublishRenames(listObservedRelations(execution))
            || tryPublishColumnDrops(statement)
            || tryPublishSinks(execution)
        ? NextStep.BIND_AGAIN
        : prepareViews(execution, allowsEvaluation);
  }

  /**
   * Returns the relations whose latest rows {@code execution} depends on. A committed view can lag
   * behind its inputs until a FLUSH, but a staged one cannot.
   */
  private List<Relation> listObservedRelations(Execution execution) {
    List<Relation> relations = new ArrayList<>(execution.getRelations());
    for (Relation.View view : new StagedViewReads(transaction, execution.plan).listViews()) {
      relations.addAll(execution.plan.catalog().listUpstream(view));
    }
    switch (execution.plan.binding().statement()) {
      case BoundStatement.Update update -> relations.add(update.table());
      case BoundStatement.Delete delete -> relations.add(delete.table());
      case BoundStatement.Insert insert when insert.onConflict() != null ->
          relations.add(insert.table());
      default -> {}
    }
    return relations;
  }

  /**
   * Only the committed name of a table fences the writers of the old one, whose rows a statement on
   * {@code relations} would miss. The rest of the batch first runs on the staged definitions, so
   * that its errors change nothing.
   */
  private boolean tryPublishRenames(List<Relation> relations) {
    if (definitions.findRenamedTable(relations) == null || speculation.trySkipPublication()) {
      return false;
    }
    publishRenames(relations);
    return true;
  }

  /**
   * A sink starts at its publication, which follows the transaction's writes and replacements.
   * Without a snapshot it would omit their changes, so it is published before such a statement.
   */
  private boolean tryPublishSinks(Execution execution) {
    Relation changed =
        switch (execution.plan.binding().statement()) {
          case BoundStatement.Insert insert -> insert.table();
          case BoundStatement.Update update -> update.table();
          case BoundStatement.Delete delete -> delete.table();
          case BoundStatement.CopyFrom copy -> copy.table();
          case BoundStatement.CreateView create -> create.replaced();
          case BoundStatement.SetErrorPolicy alter -> alter.view();
          default -> null;
        };
    CatalogVersion catalog = execution.plan.catalog();
    for (ChangeLog log : changed == null ? List.<ChangeLog>of() : catalog.getChangeLogs()) {
      if (log.sink() == null
          || log.sink().hasSnapshot()
          || !ProvisionalIds.isProvisional(log.id())) {
        continue;
      }
      Relation.View view = catalog.getViewOf(log);
      long changedId = requireNonNull(changed).id();
      if (Stream.concat(Stream.of(view), catalog.listUpstream(view).stream())
          .anyMatch(relation -> relation.id() == changedId)) {
        if (speculation.trySkipPublication()) {
          return false;
        }
        publishDefinitions(
            "sink \"" + log.sink().name() + "\" has no snapshot, and receives no changes");
        return true;
      }
    }
    return false;
  }

  private void publishRenames(List<Relation> relations) {
    // Writers of a name that passes to another table must find that one.
    if ((definitions.hasDestructiveChange() && !definitions.reusesTableName())
        || !canCommitEarly()) {
      transaction.publishRenames();
    }
    if (definitions.findRenamedTable(relations) instanceof Relation.Table table) {
      publishDefinitions("table \"" + table.name() + "\" cannot be read under its new name");
    }
  }

  /**
   * A new row has NULL in a dropped column. If the row were stored and the drop were not, it would
   * violate the column's default or constraint.
   */
  private boolean tryPublishColumnDrops(BoundStatement statement) {
    Relation.Table table =
        switch (statement) {
          case BoundStatement.Insert insert -> insert.table();
          case BoundStatement.CopyFrom copy -> copy.table();
          default -> null;
        };
    if (table == null
        || !definitions.dropsRequiredColumn(table)
        || speculation.trySkipPublication()) {
      return false;
    }
    publishDefinitions("table \"" + table.name() + "\" cannot be written without its column");
    return true;
  }

  /** Publishes the changes that affect how the committed views run. */
  private void publishRuntimeChanges() {
    if (definitions.hasRuntimeChange() && !speculation.trySkipPublication()) {
      transaction.publishRuntimeChanges();
    }
  }

  private NextStep prepareViews(Execution execution, boolean allowsEvaluation) {
    CatalogVersion catalog = execution.plan.catalog();
    StagedViewReads reads = new StagedViewReads(transaction, execution.plan);
    List<Relation.View> inspectedViews = listInspectedViews(execution);
    List<Relation.View> views =
        Stream.concat(reads.listViews().stream(), inspectedViews.stream()).toList();
    // The system tables of the cluster list the running views.
    boolean readsClusterTable =
        !session.isInBlock()
            && execution.getRelations().stream().anyMatch(SystemTables::isClusterTable);
    List<Relation> upstream =
        views.stream().flatMap(view -> catalog.listUpstream(view).stream()).toList();
    if (readsClusterTable || upstream.stream().anyMatch(CommitPoints::isCommittedView)) {
      publishRuntimeChanges();
    }
    if (views.isEmpty() && !(readsClusterTable && definitions.hasViews())) {
      return NextStep.EXECUTE;
    }
    if (allowsEvaluation
        && !readsClusterTable
        && inspectedViews.isEmpty()
        && views.stream().allMatch(reads::isEvaluable)) {
      awaitInputViews(execution);
      return NextStep.EXECUTE;
    }
    // The epoch numbers of a replacement continue from the old view's at the switch.
    for (Relation.View view : execution.views.views()) {
      if (ProvisionalIds.isProvisional(view)
          && catalog.getCommitted().hasViewOrSuccessor(view)
          && !speculation.trySkipPublication()) {
        publishDefinitions("\"" + view.name() + "\" has no epoch");
        return NextStep.BIND_AGAIN;
      }
    }
    prepareRunningViews(upstream);
    return NextStep.BIND_TO_RUNNING_VIEWS;
  }

  private static boolean isCommittedView(Relation relation) {
    return relation instanceof Relation.View && !ProvisionalIds.isProvisional(relation);
  }

  /** Returns the staged views whose epochs or tasks the statement reads. */
  private static List<Relation.View> listInspectedViews(Execution execution) {
    List<Relation.View> views =
        execution.plan.binding().statement() instanceof BoundStatement.ExplainView explain
                && explain.isAnalyzed()
            ? List.of(explain.view())
            : execution.views.views();
    return views.stream().filter(ProvisionalIds::isProvisional).toList();
  }

  /** A new view contains all acknowledged writes, also those that reach it through other views. */
  private static void awaitInputViews(Execution execution) {
    if (!execution.views.viewIds().isEmpty()) {
      ViewWaiter.awaitViews(
          execution.cluster,
          execution.plan.catalog().getCommitted(),
          execution.views.viewIds(),
          execution.cancellation);
      execution.loadEpochs();
    }
  }

  /** Waits until the staged views run and contain the transaction's writes to {@code inputs}. */
  private void prepareRunningViews(List<Relation> inputs) {
    if (transaction.hasWritesTo(inputs)) {
      if (!canCommitEarly()) {
        throw createBlockError("the new materialized view cannot be read with these writes");
      }
      transaction.buildViews();
      transaction.storeViewInput(inputs);
      if (transaction.hasWritesTo(inputs)) {
        transaction.commitWritesEarly();
      }
    }
    ViewBuilder views = transaction.buildViews();
    if (!transaction.hasWrites()) {
      views.checkAfterWrites();
    }
  }

  /** A block with changes of its own instead fails with {@code problem}. */
  private void publishDefinitions(String problem) {
    if (!canCommitEarly()) {
      throw createBlockError(problem);
    }
    transaction.publishWithoutDrops();
  }

  private static TermflowException createBlockError(String problem) {
    return new TermflowException(
        SqlState.ACTIVE_SQL_TRANSACTION,
        problem + " before its transaction block commits; commit first");
  }
}
