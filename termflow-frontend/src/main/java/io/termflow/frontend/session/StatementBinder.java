package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogCache;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.security.Privileges;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.statement.PreparedStatement;
import io.termflow.frontend.statement.RawParameter;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.binder.BoundStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Binds a session's statements against the cached catalog. The request that learns the epochs of a
 * statement's views also returns the catalog version, and the statement is bound again if that is
 * newer.
 */
final class StatementBinder {
  private final Session session;
  private final CatalogCache catalogCache;

  /** The channel's receive count before the last check of the catalog version, or -1. */
  private long checkedReceiveCount = -1;

  /** Like {@link #checkedReceiveCount}, but only a statement on roles invalidates it. */
  private long roleCheckReceiveCount = -1;

  StatementBinder(Session session, CatalogCache catalogCache) {
    this.session = session;
    this.catalogCache = catalogCache;
  }

  /** Call it before a statement that can change the catalog, or wait for a change of it. */
  void invalidateCatalogCheck() {
    checkedReceiveCount = -1;
  }

  void invalidateRoleCheck() {
    roleCheckReceiveCount = -1;
  }

  /**
   * Updates the cached roles for a statement that affects only its session, unless that statement
   * had arrived before the last check of the catalog version.
   */
  void refreshRoles() {
    long receiveCount = session.client.getReceiveCount();
    if (roleCheckReceiveCount != receiveCount) {
      catalogCache.refreshIfReachable();
      roleCheckReceiveCount = receiveCount;
    }
  }

  Execution createExecution(
      PreparedStatement statement, List<RawParameter> parameters, MemoryPool.Reservation memory) {
    long startMicros = session.services.cluster().getWallMicros();
    session.getSettings().setStatementStartMicros(startMicros);
    long nowMicros = session.getTransaction().getStartMicros(startMicros);
    return createExecution(statement, parameters, nowMicros, memory);
  }

  Execution createExecution(
      PreparedStatement statement,
      List<RawParameter> parameters,
      long nowMicros,
      MemoryPool.Reservation memory) {
    StatementPlan plan = bindWithCachedCatalog(statement);
    // A wait for the coordinator can receive input that is newer than its response.
    long receiveCount = session.client.getReceiveCount();
    Execution execution;
    try {
      execution = new Execution(session, statement, plan, parameters, nowMicros, memory);
      // The inserts of a batch that had arrived before a check share its result.
      boolean isChecked =
          statement.isWrite()
              && receiveCount == checkedReceiveCount
              && plan.binding().statement() instanceof BoundStatement.Insert insert
              && !(insert.source() instanceof BoundStatement.QueryRows)
              && execution.views.viewIds().isEmpty();
      if (isChecked || (execution.readsOnlyPinnedViews() && hasCurrentCatalog(plan))) {
        return execution;
      } else if (execution.loadEpochs() <= plan.catalog().getVersion()) {
        checkedReceiveCount = statement.isWrite() ? receiveCount : -1;
        roleCheckReceiveCount = receiveCount;
        return execution;
      }
    } catch (TermflowException failure) {
      checkCatalogIsStale(plan.catalog(), failure);
    }
    plan = bindWithCurrentCatalog(statement);
    execution = new Execution(session, statement, plan, parameters, nowMicros, memory);
    execution.loadEpochs();
    return execution;
  }

  /** Binds {@code statement} to the running instances of the staged views. */
  Execution bindToRunningViews(
      PreparedStatement statement, List<RawParameter> parameters, Execution earlier) {
    CatalogVersion catalog =
        session
            .getTransaction()
            .getDefinitions()
            .mapToRunningViews(
                getVisibleCatalog(statement, catalogCache.getCurrent(session.getCancellation())));
    StatementPlan plan =
        StatementPlan.create(
            earlier.statement, statement.declaredTypes, catalog, session.getSettings());
    Execution execution =
        new Execution(session, statement, plan, parameters, earlier.nowMicros, earlier.memory);
    execution.loadEpochs();
    return execution;
  }

  /**
   * A pin covers neither the privileges nor the plain views on its view. Only an administrator
   * keeps reading while no coordinator answers.
   */
  private boolean hasCurrentCatalog(StatementPlan plan) {
    if (plan.catalog()
        .getAuthority(session.getSettings().getLoginRole().name())
        .isAdministrator()) {
      catalogCache.refreshIfReachable();
    } else {
      catalogCache.getCurrent(session.getCancellation());
    }
    return catalogCache.getCached().getVersion() == plan.catalog().getVersion();
  }

  StatementPlan bindWithCurrentCatalog(PreparedStatement statement) {
    return bindWithCatalog(statement, catalogCache.getCurrent(session.getCancellation()));
  }

  StatementPlan bindWithCachedCatalog(PreparedStatement statement) {
    CatalogVersion catalog = catalogCache.getCached();
    try {
      return bindWithCatalog(statement, catalog);
    } catch (TermflowException failure) {
      checkCatalogIsStale(catalog, failure);
      return bindWithCatalog(statement, catalogCache.getCached());
    }
  }

  /** Throws {@code failure} unless a newer catalog than {@code catalog} could prevent it. */
  private void checkCatalogIsStale(CatalogVersion catalog, TermflowException failure) {
    if (failure.getSqlState().isRetryable()
        || failure.getSqlState() == SqlState.STALE_CATALOG
        || failure.getSqlState() == SqlState.QUERY_CANCELED
        || catalogCache.getCurrent(session.getCancellation()).getVersion()
            == catalog.getVersion()) {
      throw failure;
    }
  }

  private CatalogVersion getVisibleCatalog(PreparedStatement statement, CatalogVersion committed) {
    CatalogVersion catalog = session.getTransaction().getDefinitions().getCatalog(committed);
    if (session.getTransaction().findBlock() instanceof TransactionBlock block
        && readsRows(statement.parsed.node)) {
      catalog = block.getPinnedViews().applyTo(catalog);
    }
    return catalog;
  }

  private static boolean readsRows(@Nullable StatementNode node) {
    return node instanceof StatementNode.Query
        || node instanceof StatementNode.CopyTo
        || node instanceof StatementNode.Insert;
  }

  private StatementPlan bindWithCatalog(PreparedStatement statement, CatalogVersion committed) {
    CatalogVersion catalog = getVisibleCatalog(statement, committed);
    Settings settings = session.getSettings();
    Authority authority = Privileges.getAuthority(settings, catalog);
    StatementPlan plan = statement.findPlan();
    if (plan == null || !plan.isValidFor(statement.declaredTypes, catalog, settings, authority)) {
      plan = statement.parsed.latestPlan;
    }
    if (plan == null || !plan.isValidFor(statement.declaredTypes, catalog, settings, authority)) {
      // Planning evaluates constant expressions.
      try (MemoryPool.Reservation memory = session.createReservation()) {
        plan =
            memory.runStep(
                () ->
                    StatementPlan.create(
                        requireNonNull(statement.parsed.node),
                        statement.declaredTypes,
                        catalog,
                        session.getSettings()));
      }
      session.services.statementCache().storePlan(statement.parsed, plan);
    }
    statement.setPlan(plan);
    return plan;
  }
}
