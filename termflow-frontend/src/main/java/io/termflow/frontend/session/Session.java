package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.frontend.activity.SessionActivity;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.compatibility.ClientQueries;
import io.termflow.frontend.definition.StagedDefinitions;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.security.AuditLog;
import io.termflow.frontend.security.ErrorFilter;
import io.termflow.frontend.security.Privileges;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.statement.PreparedStatement;
import io.termflow.frontend.statement.PreparedStatements;
import io.termflow.frontend.statement.RawParameter;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.ResultColumn;
import io.termflow.frontend.statement.ResultColumns;
import io.termflow.frontend.statement.ResultTypeChangedException;
import io.termflow.frontend.statement.SessionCatalog;
import io.termflow.frontend.statement.StatementCache;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.frontend.write.CreatedTables;
import io.termflow.frontend.write.PendingWriteId;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.binder.BoundStatement;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The state of one SQL connection, and the entry points for its statements. One thread uses it. */
public final class Session implements AutoCloseable {
  public final Services services;
  public final ClientChannel client;
  public final StatementBatch batch;
  public final SessionActivity activity;

  /** A connection's COPY statements tend to have similar sizes. */
  private long lastCopyRowCount;

  /**
   * The {@link Relation.View#getFirstViewId} of each view that a FLUSH of this connection skipped.
   */
  private final Set<Long> unflushedViewIds = new HashSet<>();

  /** Numbers the savepoints of the session, from 1. */
  private long savepointCount;

  /** The number of the savepoint that the latest statement has rolled back to, or 0. */
  private long restoredSavepoint;

  /** A BEGIN whose response is withheld until the roles are checked. */
  private UtilityStatement.@Nullable Begin uncheckedBegin;

  private final StatementExecutor executor;
  private final Settings settings;
  private final Cancellation cancellation;
  private final StatementBinder binder;
  private final Speculation speculation;
  private final Transaction transaction;
  private final CommitPoints commitPoints;
  private final CreatedTables createdTables = new CreatedTables();
  private final PendingWriteId pendingWriteId = new PendingWriteId();
  private final PreparedStatements preparedStatements;

  public Session(
      Services services,
      StatementExecutor executor,
      Settings settings,
      ClientChannel client,
      StatementBatch batch,
      Cancellation cancellation,
      SessionActivity activity) {
    this.activity = activity;
    this.batch = batch;
    this.services = services;
    this.executor = executor;
    this.settings = settings;
    this.client = client;
    this.cancellation = cancellation;
    preparedStatements = new PreparedStatements(services.memoryPool().createSessionReservation());
    binder = new StatementBinder(this, services.catalogCache());
    speculation = new Speculation(this, binder);
    transaction = new Transaction(this);
    commitPoints = new CommitPoints(this, speculation);
    settings.setLastWriteListener(commitPoints::prepareLastWrite);
  }

  public MemoryPool.Reservation createReservation() {
    return services.memoryPool().createReservation(cancellation::throwIfCanceled);
  }

  public Settings getSettings() {
    return settings;
  }

  public ZoneId getZone() {
    return settings.getZone();
  }

  public Cancellation getCancellation() {
    return cancellation;
  }

  public PreparedStatements getPreparedStatements() {
    return preparedStatements;
  }

  public PendingWriteId getPendingWriteId() {
    return pendingWriteId;
  }

  /** Returns the mutable set {@link #unflushedViewIds}. */
  Set<Long> getUnflushedViewIds() {
    return unflushedViewIds;
  }

  public void recordUnflushedView(Relation.View view) {
    unflushedViewIds.add(view.getFirstViewId());
  }

  public CreatedTables getCreatedTables() {
    return createdTables;
  }

  public long getLastCopyRowCount() {
    return lastCopyRowCount;
  }

  public void setLastCopyRowCount(long rowCount) {
    lastCopyRowCount = rowCount;
  }

  public boolean isInBlock() {
    return transaction.findBlock() != null;
  }

  /** Returns whether the statements run in a speculation, after a FLUSH that it has skipped. */
  public boolean hasSkippedFlush() {
    return speculation.hasSkippedFlush();
  }

  /** Throws the error that the commit of the speculative statements would have. */
  public void finishSpeculation() {
    speculation.checkChanges();
  }

  public boolean hasUncheckedBegin() {
    return uncheckedBegin != null;
  }

  public boolean isTransactionFailed() {
    return transaction.findBlock() instanceof TransactionBlock block && block.isFailed();
  }

  public Transaction getTransaction() {
    return transaction;
  }

  public boolean hasSavepoints() {
    return transaction.findBlock() instanceof TransactionBlock block && block.hasSavepoints();
  }

  public void createSavepoint(String name) {
    getBlock("SAVEPOINT").createSavepoint(name, ++savepointCount);
  }

  public void releaseSavepoint(String name) {
    getBlock("RELEASE SAVEPOINT").releaseSavepoint(name);
  }

  public void rollBackToSavepoint(String name) {
    restoredSavepoint = getBlock("ROLLBACK TO SAVEPOINT").rollBackToSavepoint(name);
  }

  private TransactionBlock getBlock(String command) {
    TransactionBlock block = transaction.findBlock();
    if (block == null) {
      throw new TermflowException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
    return block;
  }

  public long getSavepointCount() {
    return savepointCount;
  }

  /**
   * Returns, once, the number of the savepoint that the latest statement has rolled back to, or 0.
   */
  public long takeRestoredSavepoint() {
    long number = restoredSavepoint;
    restoredSavepoint = 0;
    return number;
  }

  /** Marks the transaction block as failed, or rolls back the implicit transaction. */
  public void abortTransaction() {
    transaction.abortChanges();
    if (!isInBlock()) {
      settings.finishTransaction(false);
    }
  }

  /** Follows the commit or abort of a {@link StatementBatch}. */
  public void finishBatch() {
    transaction.finishBatch();
    pendingWriteId.finishBatch();
    if (!isInBlock()) {
      settings.finishTransaction(true);
      pendingWriteId.finishTransaction(true);
      createdTables.finishTransaction(services.catalogCache());
    }
  }

  /**
   * Returns the transaction's writes to {@code table}, once they are known not to fail; null if
   * there are none.
   */
  public @Nullable PendingWrites findPendingWrites(Relation.Table table) {
    PendingWrites writes = transaction.findWrites(table.id());
    if (writes == null) {
      return null;
    }
    writes.updateDefinition(table);
    writes.checkOutcomes();
    return writes;
  }

  /** Parses a simple query. Each statement is bound when it runs. */
  public List<PreparedStatement> parseScript(String sql) {
    List<StatementCache.ParsedStatement> script = services.statementCache().parseStatements(sql);
    script.forEach(parsed -> pendingWriteId.recordStatement(parsed.node));
    return script.stream().map(parsed -> new PreparedStatement(parsed, List.of())).toList();
  }

  public void prepareStatement(String name, String sql, List<Integer> parameterOids) {
    if (name.isEmpty()) {
      preparedStatements.removeStatement(name);
    }
    List<StatementCache.ParsedStatement> parsed = services.statementCache().parseStatements(sql);
    if (parsed.size() > 1) {
      throw new TermflowException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    PreparedStatement statement =
        new PreparedStatement(
            parsed.getFirst(), ClientQueries.completeParameterOids(sql, parameterOids));
    beginStatement(statement);
    if (requiresCatalog(statement)) {
      binder.bindWithCachedCatalog(statement);
    }
    preparedStatements.addStatement(name, statement, sql.length());
  }

  /** Fixes the parameter types, and returns the result columns, or null if there are none. */
  public @Nullable List<ResultColumn> describeStatement(PreparedStatement statement) {
    beginStatement(statement);
    if (statement.parsed.node instanceof UtilityStatement.ShowVariable show) {
      return ResultColumns.describeShow(show.name());
    }
    if (!requiresCatalog(statement)) {
      return null;
    }
    StatementPlan plan = binder.bindWithCurrentCatalog(statement);
    statement.declaredTypes = plan.binding().parameterTypes();
    if (statement.returnsRows()) {
      statement.describedColumns =
          statement.parsed.node instanceof StatementNode.Query
              ? requireNonNull(plan.query()).columns()
              : statement.hasReturning()
                  ? ResultColumns.describeReturning(plan.binding().statement().returning())
                  : ResultColumns.EXPLAIN;
    }
    return statement.describedColumns;
  }

  /** Starts sending more rows of a statement that has run. */
  public void resumeStatement(PreparedStatement statement) {
    cancellation.beginStatement(settings.getStatementTimeoutMillis());
    activity.beginStatement(statement.parsed.activityText, statement.parsed.kind);
    StatementNode node = statement.parsed.node;
    if (isTransactionFailed()
        && node != null
        && !(node instanceof UtilityStatement.Commit
            || node instanceof UtilityStatement.Rollback
            || node instanceof UtilityStatement.RollbackToSavepoint)) {
      throw new TermflowException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Returns the cached catalog with the transaction's definitions. */
  public CatalogVersion getVisibleCatalog() {
    return transaction.getDefinitions().getCatalog(services.catalogCache().getCached());
  }

  /** Returns {@code epoch} without the text of an error that the current role may not see. */
  public ViewEpoch filterError(ViewEpoch epoch) {
    return epoch.lastError() == null ? epoch : getErrorFilter().filterEpoch(epoch);
  }

  private ErrorFilter getErrorFilter() {
    CatalogVersion catalog = services.catalogCache().getCached();
    return new ErrorFilter(
        catalog.getAuthority(settings.getCurrentRoleName()),
        catalog,
        SessionCatalog::createForStoredViews);
  }

  /** {@code isDescribed} tells whether the client receives the columns of this result. */
  public Result executeStatement(
      PreparedStatement statement, List<RawParameter> parameters, boolean isDescribed) {
    String auditText = statement.parsed.auditText;
    if (auditText.isEmpty()) {
      return runStatement(statement, parameters, isDescribed);
    }
    try {
      Result result = runStatement(statement, parameters, isDescribed);
      AuditLog.recordStatement(
          settings, auditText, transaction.getDefinitions().isEmpty() ? "ok" : "staged");
      return result;
    } catch (TermflowException failure) {
      AuditLog.recordStatement(settings, auditText, failure.getSqlState().getCode());
      throw failure;
    }
  }

  private Result runStatement(
      PreparedStatement statement, List<RawParameter> parameters, boolean isDescribed) {
    if (hasUncheckedBegin() ? !requiresCatalog(statement) : isInBlock() && !statement.isWrite()) {
      batch.releaseResponses();
    }
    if (!statement.isWrite()) {
      binder.invalidateCatalogCheck();
    }
    beginStatement(statement);
    if (statement.parsed.node == null) {
      return Result.fromTag("");
    }
    if (statement.parsed.node instanceof UtilityStatement.Begin begin && canDeferRoleCheck()) {
      Result result = executor.executeUtility(this, begin);
      uncheckedBegin = begin;
      return result.withDeferredTag(
          () -> {
            authorizeUncheckedBegin();
            return result.commandTag();
          });
    }
    if (statement.parsed.node instanceof UtilityStatement utility) {
      authorizeUtility(utility);
      if (utility instanceof UtilityStatement.Flush
          && speculation.trySkipFlush() instanceof Result skipped) {
        return skipped;
      }
      commitPoints.prepareUtility(utility);
      if (utility instanceof UtilityStatement.ChangeAccess) {
        transaction.recordDefinition(statement.parsed.definitionDigest);
      }
      return executor.executeUtility(this, utility);
    }
    MemoryPool.Reservation memory = createReservation();
    try {
      Result result = bindAndDispatch(statement, parameters, memory);
      speculation.checkResult(result, memory.getReservedBytes());
      if (isDescribed) {
        statement.describedColumns = result.columns();
      } else {
        checkResultType(statement, result.columns());
      }
      if (result.columns() == null) {
        memory.close();
      }
      return new Result(
          result.commandTag(), result.columns(), result.rows(), memory, result.deferredTag());
    } catch (RuntimeException | Error failure) {
      memory.close();
      throw failure;
    }
  }

  /** Only the kinds count, because an array parameter's values can narrow a precision. */
  private static void checkResultType(
      PreparedStatement statement, @Nullable List<ResultColumn> columns) {
    List<ResultColumn> described = statement.describedColumns;
    if (described != null
        && !described.equals(columns)
        && (columns == null || !removeModifiers(described).equals(removeModifiers(columns)))) {
      throw new ResultTypeChangedException();
    }
  }

  private static List<ResultColumn> removeModifiers(List<ResultColumn> columns) {
    return columns.stream()
        .map(column -> new ResultColumn(column.name(), DataType.of(column.type().kind())))
        .toList();
  }

  /** Binds a query that the running statement needs, to the catalog of its transaction. */
  public Execution bindQuery(String sql, MemoryPool.Reservation memory) {
    PreparedStatement query =
        new PreparedStatement(services.statementCache().parseStatements(sql).getFirst(), List.of());
    return binder.createExecution(query, List.of(), memory);
  }

  /** Repeats a statement that a concurrent catalog change has failed before it had any effect. */
  private Result bindAndDispatch(
      PreparedStatement statement, List<RawParameter> parameters, MemoryPool.Reservation memory) {
    StatementNode node = requireNonNull(statement.parsed.node);
    WriteId writeId = pendingWriteId.peekId();
    boolean allowsEvaluation = true;
    while (true) {
      Execution bound = memory.runStep(() -> binder.createExecution(statement, parameters, memory));
      if (hasUncheckedBegin()) {
        batch.releaseResponses();
      }
      authorizeStatement(bound);
      if (statement.hasReturning()) {
        checkResultType(
            statement,
            ResultColumns.describeReturning(bound.plan.binding().statement().returning()));
      }
      CommitPoints.NextStep step = commitPoints.prepareStatement(bound, allowsEvaluation);
      if (step == CommitPoints.NextStep.BIND_AGAIN) {
        continue;
      }
      Execution execution =
          step == CommitPoints.NextStep.EXECUTE
              ? bound
              : memory.runStep(() -> binder.bindToRunningViews(statement, parameters, bound));
      if (execution.plan.binding().statement() instanceof BoundStatement.CreateTable create) {
        createdTables.recordStatement(create.table().name(), execution.plan.catalog());
      }
      StagedDefinitions.Position start = transaction.getDefinitions().getPosition();
      try {
        Result result = executor.executeStatement(execution);
        commitPoints.finishStatement(execution);
        if (statement.parsed.definitionDigest != 0) {
          transaction.recordDefinition(statement.parsed.definitionDigest);
        }
        return result;
      } catch (TermflowException failure) {
        if (execution.hasOnlyStaged()) {
          transaction.getDefinitions().truncateChanges(start);
        }
        boolean isStale =
            failure.getSqlState() == SqlState.STALE_CATALOG
                && !statement.readsClientData()
                && services.catalogCache().getCurrent(cancellation).getVersion()
                    != execution.plan.catalog().getVersion();
        if (allowsEvaluation
            && statement.isQuery()
            && CommitPoints.exceedsEvaluationLimit(execution.plan, failure)) {
          allowsEvaluation = false;
        } else if (!isStale) {
          throw execution.hasOnlyStaged() ? failure : UnknownOutcomes.convertFailure(node, failure);
        }
        cancellation.throwIfCanceled();
        pendingWriteId.restoreId(writeId);
        memory.releaseAll();
      }
    }
  }

  @Override
  public void close() {
    transaction.discardChanges();
    transaction.getFences().releaseFences();
    preparedStatements.removeAll();
  }

  public void checkWritable(String command) {
    if (settings.getValue("transaction_read_only").equals("on")) {
      throw new TermflowException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + command + " in a read-only transaction");
    }
  }

  public void checkOutsideTransaction(String command) {
    if (isInBlock()) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          command
              + " cannot run inside a transaction block, because it cannot be rolled back; enable autocommit in the client");
    }
  }

  /** The binding has just validated the plan's catalog. */
  private void authorizeStatement(Execution execution) {
    CatalogVersion catalog = execution.plan.catalog();
    Authority authority = Privileges.getAuthority(settings, catalog);
    Privileges.checkStatement(authority, catalog, execution.plan.binding());
    if (!execution.plan.epochArguments().isEmpty()) {
      execution
          .plan
          .epochArguments()
          .values()
          .forEach(
              name -> Privileges.checkViewRead(authority, catalog, execution.getNamedView(name)));
    }
    transaction.getCommitPrivileges().addStatement(settings, catalog, execution.plan.binding());
    if (Privileges.findWrite(execution.plan.binding().statement())
            instanceof Privileges.TableWrite write
        && !authority.canRead(write.table())) {
      transaction.hideKeys();
    }
  }

  /**
   * Drivers send BEGIN with the block's first statement, whose binding updates the roles. Sharing
   * that request saves a round trip to the coordinator.
   */
  private boolean canDeferRoleCheck() {
    return !isInBlock()
        && batch.isFirstStatement()
        && client.hasPipelinedStatement()
        && Privileges.findCurrentRole(settings.getLoginRole(), services.catalogCache().getCached())
            != null;
  }

  /** A refused BEGIN leaves no transaction block. */
  private void authorizeUncheckedBegin() {
    UtilityStatement.Begin begin = uncheckedBegin;
    if (begin == null) {
      return;
    }
    uncheckedBegin = null;
    try {
      authorizeUtility(begin);
    } catch (TermflowException refusal) {
      executor.executeUtility(this, new UtilityStatement.Rollback());
      throw refusal;
    }
  }

  private void authorizeUtility(UtilityStatement utility) {
    boolean commitsChanges =
        utility instanceof UtilityStatement.Commit
            && isInBlock()
            && !isTransactionFailed()
            && transaction.hasChanges();
    try {
      if (commitsChanges
          || utility instanceof UtilityStatement.ChangeAccess
          || utility instanceof UtilityStatement.Flush) {
        binder.invalidateRoleCheck();
        services.catalogCache().getCurrent(cancellation);
      } else {
        binder.refreshRoles();
      }
      Privileges.checkLogin(settings.getLoginRole(), services.catalogCache().getCached());
    } catch (TermflowException refusal) {
      if (isInBlock()
          && (utility instanceof UtilityStatement.Commit
              || utility instanceof UtilityStatement.Rollback)) {
        executor.executeUtility(this, new UtilityStatement.Rollback());
      }
      throw refusal;
    }
  }

  private void beginStatement(PreparedStatement statement) {
    pendingWriteId.recordStatement(statement.parsed.node);
    resumeStatement(statement);
    speculation.checkStatement(statement);
  }

  private static boolean requiresCatalog(PreparedStatement statement) {
    return statement.parsed.node != null && !(statement.parsed.node instanceof UtilityStatement);
  }
}
