package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.security.Privileges;
import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.binder.BoundStatement;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one SQL connection, and the entry points for its statements. One thread uses it.
 *
 * <p>A statement is bound against the cached catalog. The request that learns the epochs of its
 * views also returns the catalog version, and the statement is bound again if that is newer.
 */
public final class Session implements AutoCloseable {
  final Services services;
  final ClientChannel client;
  @Nullable Transaction transaction;

  /** The value of termflow.write_id, which the next write statement consumes. */
  @Nullable WriteId nextWriteId;

  /** A connection's COPY statements tend to have similar sizes. */
  long lastCopyRowCount;

  final PipelinedInserts pipelinedInserts = new PipelinedInserts(this);

  private final Settings settings;
  private final Cancellation cancellation;
  private final PreparedStatements preparedStatements = new PreparedStatements();

  public Session(
      Services services, Settings settings, ClientChannel client, Cancellation cancellation) {
    this.services = services;
    this.settings = settings;
    this.client = client;
    this.cancellation = cancellation;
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

  public boolean isInTransaction() {
    return transaction != null;
  }

  public boolean isTransactionFailed() {
    return transaction != null && transaction.isFailed;
  }

  /** Marks the transaction block, if there is one, as failed. */
  public void abortTransaction() {
    if (transaction != null) {
      transaction.isFailed = true;
      transaction.close();
    }
  }

  /** While set, an INSERT outside a transaction block can wait for {@link #writePipelinedRows}. */
  public void setInPipeline(boolean isInPipeline) {
    pipelinedInserts.isInPipeline = isInPipeline;
  }

  /** A failure is that of the first waiting INSERT, and all later output was discarded. */
  public void writePipelinedRows() {
    pipelinedInserts.writeRows();
  }

  /** Parses a simple query. Each statement is bound when it runs. */
  public List<PreparedStatement> parseScript(String sql) {
    return services.statementCache().parseStatements(sql).stream()
        .map(parsed -> new PreparedStatement(parsed, List.of()))
        .toList();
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
    PreparedStatement statement = new PreparedStatement(parsed.getFirst(), parameterOids);
    beginStatement(statement);
    if (requiresCatalog(statement)) {
      bindWithCachedCatalog(statement);
    }
    preparedStatements.addStatement(name, statement, sql.length());
  }

  /** Fixes the parameter types, and returns the result columns, or null if there are none. */
  public @Nullable List<ResultColumn> describeStatement(PreparedStatement statement) {
    beginStatement(statement);
    if (statement.parsed.node instanceof UtilityStatement.ShowVariable show) {
      return UtilityExecutor.getShowColumns(show.name());
    }
    if (!requiresCatalog(statement)) {
      return null;
    }
    StatementPlan plan =
        bindWithCatalog(statement, services.catalogCache().getCurrent(cancellation));
    statement.declaredTypes = plan.binding().parameterTypes();
    if (statement.returnsRows()) {
      statement.describedColumns =
          statement.parsed.node instanceof StatementNode.Query
              ? requireNonNull(plan.query()).columns()
              : CatalogExecutor.EXPLAIN_COLUMNS;
    }
    return statement.describedColumns;
  }

  /** Starts sending more rows of a statement that has run. */
  public void resumeStatement() {
    cancellation.beginStatement(settings.getStatementTimeoutMillis());
  }

  /** {@code isDescribed} tells whether the client receives the columns of this result. */
  public Result executeStatement(
      PreparedStatement statement, List<RawParameter> parameters, boolean isDescribed) {
    if (!(statement.parsed.node instanceof StatementNode.Insert)) {
      writePipelinedRows();
    }
    beginStatement(statement);
    if (statement.parsed.node == null) {
      return Result.fromTag("");
    }
    if (statement.parsed.node instanceof UtilityStatement utility) {
      authorizeUtility(utility);
      return new UtilityExecutor(this).executeStatement(utility);
    }
    MemoryPool.Reservation memory = services.memoryPool().createReservation();
    try {
      Execution execution = createExecution(statement, parameters, memory);
      authorizeStatement(statement.parsed.node, false);
      Result result = dispatchOrDefer(execution);
      if (transaction != null && transaction.hasDeferredStatement()) {
        transaction.deferredNode = statement.parsed.node;
      }
      if (isDescribed) {
        statement.describedColumns = result.columns();
      } else if (statement.describedColumns != null
          && !statement.describedColumns.equals(result.columns())) {
        throw new TermflowException(
            SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
      }
      if (result.columns() == null) {
        memory.close();
      }
      return new Result(result.commandTag(), result.columns(), result.rows(), memory);
    } catch (RuntimeException | Error failure) {
      memory.close();
      throw failure;
    }
  }

  @Override
  public void close() {
    pipelinedInserts.close();
    abortTransaction();
  }

  void checkWritable(String command) {
    if (settings.getValue("transaction_read_only").equals("on")) {
      throw new TermflowException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + command + " in a read-only transaction");
    }
  }

  void checkOutsideTransaction(String command) {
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

  private void authorizeUtility(UtilityStatement utility) {
    boolean hasPendingWrite =
        utility instanceof UtilityStatement.Commit
            && transaction != null
            && !transaction.isFailed
            && (transaction.getPendingTable() != null || transaction.hasDeferredStatement());
    try {
      if (hasPendingWrite
          || utility instanceof UtilityStatement.RoleStatement
          || utility instanceof UtilityStatement.Flush) {
        services.catalogCache().getCurrent(cancellation);
      }
      authorizeStatement(utility, hasPendingWrite);
      if (hasPendingWrite && transaction != null && transaction.deferredNode != null) {
        authorizeStatement(transaction.deferredNode, false);
      }
    } catch (TermflowException refusal) {
      if (transaction != null
          && (utility instanceof UtilityStatement.Commit
              || utility instanceof UtilityStatement.Rollback)) {
        new UtilityExecutor(this).executeStatement(new UtilityStatement.Rollback());
      }
      throw refusal;
    }
  }

  private Result dispatchOrDefer(Execution execution) {
    String command = transaction == null ? null : DeferredDefinitions.findCommand(execution.plan);
    if (transaction == null || command == null) {
      return dispatchStatement(execution);
    }
    checkWritable(command);
    transaction.checkDeferrable(command, settings);
    transaction.deferStatement(command, 0, () -> dispatchStatement(execution));
    return Result.fromTag(command);
  }

  private Result dispatchStatement(Execution execution) {
    return switch (execution.plan.binding().statement()) {
      case BoundStatement.Query _ -> new QueryExecutor(execution).executeSelect();
      case BoundStatement.CopyTo copy -> new QueryExecutor(execution).executeCopyTo(copy.options());
      case BoundStatement.Subscribe subscribe ->
          new SubscribeExecutor(execution, subscribe).streamChanges();
      case BoundStatement.Insert insert -> new WriteExecutor(execution).executeInsert(insert);
      case BoundStatement.Update update -> new WriteExecutor(execution).executeUpdate(update);
      case BoundStatement.Delete delete -> new WriteExecutor(execution).executeDelete(delete);
      case BoundStatement.CopyFrom copy -> new WriteExecutor(execution).executeCopyFrom(copy);
      case BoundStatement.CreateTable create -> new CatalogExecutor(execution).createTable(create);
      case BoundStatement.CreateView create -> new CatalogExecutor(execution).createView(create);
      case BoundStatement.CreatePlainView create ->
          new CatalogExecutor(execution).createPlainView(create);
      case BoundStatement.DropRelations drop -> new CatalogExecutor(execution).dropRelations(drop);
      case BoundStatement.SetRetention alter ->
          new CatalogExecutor(execution)
              .applyChange(
                  "ALTER TABLE", new SetRetention(alter.table().id(), alter.retentionMillis()));
      case BoundStatement.SetParallelism alter ->
          new CatalogExecutor(execution)
              .applyChange(
                  "ALTER MATERIALIZED VIEW",
                  new SetParallelism(alter.view().id(), alter.parallelism()));
      case BoundStatement.ResetView reset ->
          new CatalogExecutor(execution)
              .applyChange("ALTER MATERIALIZED VIEW", new ResetView(reset.view().id()));
      case BoundStatement.CallProcedure call -> new CatalogExecutor(execution).callProcedure(call);
      case BoundStatement.Explain explain -> new CatalogExecutor(execution).explainQuery(explain);
      case BoundStatement.ExplainView explain ->
          new CatalogExecutor(execution).explainView(explain.view().plan());
      case BoundStatement.Utility utility ->
          new UtilityExecutor(this).executeStatement(utility.statement());
      case BoundStatement.Skipped skipped -> {
        client.sendNotice(skipped.notice());
        yield Result.fromTag(skipped.commandTag());
      }
    };
  }

  private Execution createExecution(
      PreparedStatement statement, List<RawParameter> parameters, MemoryPool.Reservation memory) {
    long nowMicros =
        transaction != null ? transaction.startMicros : services.cluster().getWallMicros();
    StatementPlan plan = bindWithCachedCatalog(statement);
    Execution execution;
    try {
      execution = new Execution(this, statement, plan, parameters, nowMicros, memory);
      if (execution.readsOnlyPinnedViews()
          || execution.loadEpochs() <= plan.catalog().getVersion()) {
        return execution;
      }
    } catch (TermflowException failure) {
      checkCatalogIsStale(plan.catalog(), failure);
    }
    plan = bindWithCatalog(statement, services.catalogCache().getCurrent(cancellation));
    execution = new Execution(this, statement, plan, parameters, nowMicros, memory);
    execution.loadEpochs();
    return execution;
  }

  private StatementPlan bindWithCachedCatalog(PreparedStatement statement) {
    CatalogVersion catalog = services.catalogCache().getCached();
    try {
      return bindWithCatalog(statement, catalog);
    } catch (TermflowException failure) {
      checkCatalogIsStale(catalog, failure);
      return bindWithCatalog(statement, services.catalogCache().getCached());
    }
  }

  /** Throws {@code failure} unless a newer catalog than {@code catalog} could prevent it. */
  private void checkCatalogIsStale(CatalogVersion catalog, TermflowException failure) {
    if (failure.getSqlState().isRetryable()
        || failure.getSqlState() == SqlState.QUERY_CANCELED
        || services.catalogCache().getCurrent(cancellation).getVersion() == catalog.getVersion()) {
      throw failure;
    }
  }

  private StatementPlan bindWithCatalog(PreparedStatement statement, CatalogVersion catalog) {
    Privileges.getCurrentRole(settings.getLoginRole(), catalog);
    StatementPlan plan = statement.plan;
    if (plan == null || !plan.isValidFor(statement.declaredTypes, catalog, getZone())) {
      plan = statement.parsed.latestPlan;
    }
    if (plan == null || !plan.isValidFor(statement.declaredTypes, catalog, getZone())) {
      plan =
          StatementPlan.create(
              requireNonNull(statement.parsed.node), statement.declaredTypes, catalog, settings);
      services.statementCache().storePlan(statement.parsed, plan);
    }
    statement.plan = plan;
    return plan;
  }

  private void beginStatement(PreparedStatement statement) {
    resumeStatement();
    StatementNode node = statement.parsed.node;
    if (isTransactionFailed()
        && node != null
        && !(node instanceof UtilityStatement.Commit
            || node instanceof UtilityStatement.Rollback)) {
      throw new TermflowException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
    if (transaction != null && requiresCatalog(statement)) {
      transaction.checkNothingDeferred();
    }
  }

  private static boolean requiresCatalog(PreparedStatement statement) {
    return statement.parsed.node != null && !(statement.parsed.node instanceof UtilityStatement);
  }
}
