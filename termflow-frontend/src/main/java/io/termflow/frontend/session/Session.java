package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.compatibility.ClientQueries;
import io.termflow.frontend.memory.MemoryPool;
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
import io.termflow.frontend.statement.StatementCache;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.frontend.write.CreatedTables;
import io.termflow.frontend.write.PendingWriteId;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.binder.BoundStatement;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one SQL connection, and the entry points for its statements. One thread uses it. */
public final class Session implements AutoCloseable {
  public final Services services;
  public final ClientChannel client;
  public @Nullable Transaction transaction;

  /** A connection's COPY statements tend to have similar sizes. */
  public long lastCopyRowCount;

  public final CreatedTables createdTables = new CreatedTables();
  public final StatementBatch batch;
  public final ImplicitTransaction implicit = new ImplicitTransaction(this);

  /**
   * The {@link Relation.View#getFirstViewId} of each view that a FLUSH of this connection skipped.
   */
  public final Set<Long> unflushedViewIds = new HashSet<>();

  /** Numbers the savepoints of the session, from 1. */
  public long savepointCount;

  /** The number of the savepoint that the latest statement has rolled back to, or 0. */
  public long restoredSavepoint;

  /** A BEGIN whose response is withheld until the roles are checked. */
  private UtilityStatement.@Nullable Begin uncheckedBegin;

  private final StatementExecutor executor;
  private final Settings settings;
  private final Cancellation cancellation;
  private final StatementBinder binder;
  private final Speculation speculation;
  private final PendingWriteId pendingWriteId = new PendingWriteId();
  private final PreparedStatements preparedStatements;

  public Session(
      Services services,
      StatementExecutor executor,
      Settings settings,
      ClientChannel client,
      StatementBatch batch,
      Cancellation cancellation) {
    this.batch = batch;
    this.services = services;
    this.executor = executor;
    this.settings = settings;
    this.client = client;
    this.cancellation = cancellation;
    preparedStatements = new PreparedStatements(services.memoryPool().createSessionReservation());
    binder = new StatementBinder(this, services.catalogCache());
    speculation = new Speculation(this, binder);
    settings.setLastWriteListener(
        () -> {
          if (!implicit.isEmpty()) {
            implicit.commitEarly();
          }
        });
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

  public boolean isInTransaction() {
    return transaction != null;
  }

  public boolean hasUncheckedBegin() {
    return uncheckedBegin != null;
  }

  public boolean isTransactionFailed() {
    return transaction != null && transaction.isFailed;
  }

  public ImplicitTransaction getImplicitTransaction() {
    return implicit;
  }

  public boolean hasSavepoints() {
    return transaction != null && transaction.hasSavepoints();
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
    if (transaction != null) {
      transaction.markFailed();
    } else {
      implicit.discardWrites();
      settings.finishTransaction(false);
    }
  }

  /** Follows the commit or abort of a {@link StatementBatch}. */
  public void finishBatch() {
    implicit.finishBatch();
    pendingWriteId.finishBatch();
    if (transaction == null) {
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
    PendingWrites writes =
        transaction != null ? transaction.writes : implicit.findWrites(table.id());
    if (writes == null
        || writes.getTable() == null
        || writes.getTable().id() != table.id()
        || writes.isReadAsRepeat()) {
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

  /** {@code isDescribed} tells whether the client receives the columns of this result. */
  public Result executeStatement(
      PreparedStatement statement, List<RawParameter> parameters, boolean isDescribed) {
    if (hasUncheckedBegin()
        ? !requiresCatalog(statement)
        : transaction != null && !statement.isWrite()) {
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
      finishEarlierWrites(utility, null);
      return executor.executeUtility(this, utility);
    }
    MemoryPool.Reservation memory = createReservation();
    try {
      Result result = bindAndDispatch(statement, parameters, memory);
      if (transaction != null
          && Stream.of("CREATE", "ALTER", "DROP", "COMMENT")
              .anyMatch(result.commandTag()::startsWith)) {
        transaction.deferredNode = statement.parsed.node;
      }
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

  /** The result binds {@code statement} with the present settings, also after a later SET. */
  private Supplier<Execution> createRebinder(
      PreparedStatement statement,
      List<RawParameter> parameters,
      long nowMicros,
      MemoryPool.Reservation memory) {
    Settings.Savepoint original = settings.createSavepoint();
    return () -> {
      Settings.Savepoint current = settings.createSavepoint();
      settings.restoreSavepoint(original);
      try {
        return binder.createExecution(statement, parameters, nowMicros, memory);
      } finally {
        settings.restoreSavepoint(current);
      }
    };
  }

  /** Repeats a statement that a concurrent catalog change has failed before it had any effect. */
  private Result bindAndDispatch(
      PreparedStatement statement, List<RawParameter> parameters, MemoryPool.Reservation memory) {
    StatementNode node = requireNonNull(statement.parsed.node);
    WriteId writeId = pendingWriteId.peekId();
    while (true) {
      Execution execution =
          memory.runStep(() -> binder.createExecution(statement, parameters, memory));
      if (hasUncheckedBegin()) {
        batch.releaseResponses();
      }
      authorizeStatement(node, false);
      if (statement.hasReturning()) {
        checkResultType(
            statement,
            ResultColumns.describeReturning(execution.plan.binding().statement().returning()));
      }
      if (speculation.trySkipDefinition(execution.plan) instanceof Result skipped) {
        return skipped;
      }
      finishEarlierWrites(node, execution.plan.binding().statement());
      if (execution.plan.binding().statement() instanceof BoundStatement.CreateTable create) {
        createdTables.recordStatement(create.table().name(), execution.plan.catalog());
      }
      try {
        return UnknownOutcomes.applyStatement(
            node,
            () ->
                executor.dispatchOrDefer(
                    execution, createRebinder(statement, parameters, execution.nowMicros, memory)));
      } catch (TermflowException failure) {
        if (failure.getSqlState() != SqlState.STALE_CATALOG
            || statement.readsClientData()
            || services.catalogCache().getCurrent(cancellation).getVersion()
                == execution.plan.catalog().getVersion()) {
          throw failure;
        }
        cancellation.throwIfCanceled();
        pendingWriteId.restoreId(writeId);
        memory.releaseAll();
      }
    }
  }

  /**
   * Commits the writes of the implicit transaction if the statement needs that. {@code bound} is
   * null for a utility statement.
   */
  private void finishEarlierWrites(StatementNode node, @Nullable BoundStatement bound) {
    if (transaction != null) {
      transaction.commitInheritedWrites(this, node, bound);
      return;
    }
    switch (node) {
      case StatementNode.CreateTable _, StatementNode.CreatePlainView _, StatementNode.Comment _ ->
          implicit.prepareIndependentStatement();
      case UtilityStatement.Deallocate _ -> batch.releaseResponses();
      // A release could commit writes that exceed a limit, so their error is raised first.
      case UtilityStatement.Rollback _ -> {
        implicit.checkOutcomes();
        batch.releaseResponses();
      }
      case UtilityStatement.Commit _ -> batch.commitWrites(this);
      case UtilityStatement.Flush _, UtilityStatement.Discard _, UtilityStatement.RoleStatement _ ->
          implicit.commitEarly();
      case UtilityStatement _,
          StatementNode.Query _,
          StatementNode.CopyTo _,
          StatementNode.Explain _,
          StatementNode.ExplainView _,
          StatementNode.Insert _,
          StatementNode.Update _,
          StatementNode.Delete _,
          StatementNode.CopyFrom _ -> {}
      default -> {
        if (isIndependentOfRows(bound)) {
          implicit.prepareIndependentStatement();
        } else {
          implicit.commitEarly();
        }
      }
    }
  }

  /**
   * Returns whether {@code bound} is an alteration that removes no data and renames no relation.
   */
  private boolean isIndependentOfRows(@Nullable BoundStatement bound) {
    return switch (bound) {
      case BoundStatement.AlterSchema alter ->
          services.catalogCache().getCached().findRelation(alter.relation().id())
                  instanceof Relation current
              && current.name().equals(alter.relation().name())
              && alter
                  .relation()
                  .listVisiblePositions()
                  .containsAll(current.listVisiblePositions());
      case BoundStatement.SetPartitionCount _,
          BoundStatement.SetErrorPolicy _,
          BoundStatement.SetParallelism _ ->
          true;
      case null, default -> false;
    };
  }

  @Override
  public void close() {
    implicit.discardWrites();
    preparedStatements.removeAll();
    if (transaction != null) {
      transaction.close();
    }
  }

  public void checkWritable(String command) {
    if (settings.getValue("transaction_read_only").equals("on")) {
      throw new TermflowException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + command + " in a read-only transaction");
    }
  }

  public void checkOutsideTransaction(String command) {
    if (transaction != null) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          command
              + " cannot run inside a transaction block, because it cannot be rolled back; enable autocommit in the client");
    }
  }

  /** Uses the cached catalog, which a statement that reads or changes data has just validated. */
  private void authorizeStatement(StatementNode node, boolean hasPendingWrite) {
    Privileges.checkStatement(
        settings.getLoginRole(), services.catalogCache().getCached(), node, hasPendingWrite);
  }

  /**
   * Drivers send BEGIN with the block's first statement, whose binding updates the roles. Sharing
   * that request saves a round trip to the coordinator.
   */
  private boolean canDeferRoleCheck() {
    return transaction == null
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
    boolean hasPendingWrite =
        utility instanceof UtilityStatement.Commit
            && transaction != null
            && !transaction.isFailed
            && transaction.hasChanges();
    try {
      if (hasPendingWrite
          || utility instanceof UtilityStatement.RoleStatement
          || utility instanceof UtilityStatement.Flush) {
        binder.invalidateRoleCheck();
        services.catalogCache().getCurrent(cancellation);
      } else {
        binder.refreshRoles();
      }
      authorizeStatement(utility, hasPendingWrite);
      if (hasPendingWrite && transaction != null && transaction.deferredNode != null) {
        authorizeStatement(transaction.deferredNode, false);
      }
    } catch (TermflowException refusal) {
      if (transaction != null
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
    if (transaction != null && requiresCatalog(statement)) {
      transaction.checkNothingDeferred();
    }
  }

  private static boolean requiresCatalog(PreparedStatement statement) {
    return statement.parsed.node != null && !(statement.parsed.node instanceof UtilityStatement);
  }
}
