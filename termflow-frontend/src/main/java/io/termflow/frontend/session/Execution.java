package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.client.read.EpochClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.ViewWaiter;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.replacement.ViewRepair;
import io.termflow.frontend.service.DefectiveViews;
import io.termflow.frontend.statement.PreparedStatement;
import io.termflow.frontend.statement.RawParameter;
import io.termflow.frontend.statement.ScannedViews;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.protocol.message.CatalogMessage.AwaitOffsets;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.binder.BoundStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One run of a statement: its parameters, its time, and the epochs of the views that it reads. */
public final class Execution {
  private static final long REBUILD_POLL_NANOS = 100_000_000;

  public final Session session;
  public final ClusterGateway cluster;
  public final Cancellation cancellation;
  public final List<Value> parameters;
  public final long nowMicros;
  public final MemoryPool.Reservation memory;
  public final StatementNode statement;
  public final StatementPlan plan;

  public final ScannedViews views;

  /** The text of a write statement, for its digest. */
  public final String writeText;

  /** Whether other executions can share {@link #plan}, whose text is then short. */
  public final boolean isPlanShared;

  private @Nullable Epochs epochs;
  private @Nullable Boolean isStaged;

  Execution(
      Session session,
      PreparedStatement statement,
      StatementPlan unboundPlan,
      List<RawParameter> rawParameters,
      long nowMicros,
      MemoryPool.Reservation memory) {
    this.session = session;
    this.statement = requireNonNull(statement.parsed.node);
    this.cluster = session.services.cluster();
    this.cancellation = session.getCancellation();
    parameters = unboundPlan.parseParameters(rawParameters);
    plan = unboundPlan.inlineParameters(statement, parameters, session.getSettings());
    isPlanShared =
        statement.parsed.isCacheable
            && unboundPlan.binding().inlinedIndexes().isEmpty()
            && !plan.binding().usesSessionFunctions();
    writeText = statement.parsed.writeText;
    this.nowMicros = nowMicros;
    this.memory = memory;
    views = findScannedViews();
  }

  private ScannedViews findScannedViews() {
    StatementPlan.PlannedQuery query = plan.query();
    if (query == null && plan.epochArguments().isEmpty()) {
      return ScannedViews.NONE;
    }
    ScannedViews found = query == null ? null : query.constantViews().get();
    if (found == null) {
      found = ScannedViews.collect(getRelations(), plan.epochArguments(), this::getNamedView);
      if (query != null
          && plan.epochArguments().values().stream()
              .noneMatch(
                  argument ->
                      Expressions.containsNode(
                          argument,
                          node ->
                              node instanceof Expression.Parameter
                                  || node instanceof Expression.Now))) {
        query.constantViews().set(found);
      }
    }
    return found;
  }

  /** Returns whether this definition is staged, because its transaction has other statements. */
  public boolean isStaged() {
    if (isStaged == null) {
      BoundStatement bound = plan.binding().statement();
      // Only a staged drop waits for the writers of a table that the batch has copied.
      isStaged =
          !session.getTransaction().isSingleStatement()
              || (session.getTransaction().getFences().hasObservations()
                  && (bound instanceof BoundStatement.DropRelations
                      || bound instanceof BoundStatement.AlterSchema));
    }
    return isStaged;
  }

  /**
   * Returns whether the statement has only been staged, so that its failure has changed nothing.
   */
  boolean hasOnlyStaged() {
    return isStaged != null && isStaged;
  }

  /** Returns the relations that the statement's query scans. */
  public List<Relation> getRelations() {
    return plan.query() == null ? List.of() : plan.query().relations();
  }

  /** Returns the view behind a scanned relation, or null if it is a table or system table. */
  public Relation.@Nullable View findView(long relationId) {
    return views.byScannedId().get(relationId);
  }

  /** Such a statement needs nothing from the coordinator. */
  boolean readsOnlyPinnedViews() {
    TransactionBlock block = session.getTransaction().findBlock();
    return block != null
        && plan.binding().statement() instanceof BoundStatement.Query
        && !views.viewIds().isEmpty()
        && views.areAllRelations()
        && views.views().stream().allMatch(view -> block.getPinnedViews().findPin(view) != null);
  }

  /** Learns the latest committed epochs, and returns the current catalog version. */
  public long loadEpochs() {
    epochs = cluster.getEpochs(views.viewIds(), cancellation);
    return epochs.catalogVersion();
  }

  /** Returns the epoch to read, and pins it in a transaction. */
  public ViewEpoch getEpoch(Relation.View view) {
    TransactionBlock block = session.getTransaction().findBlock();
    PinnedViews.Pin pin = findPin(view);
    if (pin != null) {
      return session.filterError(pin.epoch());
    }
    ViewEpoch epoch = EpochClient.findView(requireNonNull(epochs), view.id());
    if (epoch == null) {
      throw new TermflowException(
          SqlState.UNDEFINED_TABLE, "materialized view \"" + view.name() + "\" was dropped");
    }
    epoch = session.filterError(epoch);
    if (block != null) {
      block
          .getPinnedViews()
          .addPin(
              new PinnedViews.Pin(
                  view, plan.catalog().getCommitted(), epoch, cluster.getMonotonicMillis()));
    }
    return epoch;
  }

  public PinnedViews.@Nullable Pin findPin(Relation.View view) {
    TransactionBlock block = session.getTransaction().findBlock();
    return block == null ? null : block.getPinnedViews().findPin(view);
  }

  /** Waits while an unpinned view's epoch is lost and is being rebuilt; returns whether it did. */
  public boolean awaitRebuilds() {
    boolean hasWaited = false;
    while (views.views().stream().anyMatch(view -> findPin(view) == null && isRebuilding(view))) {
      hasWaited = true;
      LockSupport.parkNanos(REBUILD_POLL_NANOS);
      loadEpochs();
    }
    return hasWaited;
  }

  private boolean isRebuilding(Relation.View view) {
    return epochs != null
        && EpochClient.findView(epochs, view.id()) instanceof ViewEpoch epoch
        && epoch.isRebuilding();
  }

  /**
   * Completes a FLUSH for the views that it skipped, and that have resumed. Until they catch up,
   * they would lack its writes without any warning.
   */
  public void awaitUnflushedViews() {
    if (session.getUnflushedViewIds().isEmpty()) {
      return;
    }
    for (Relation.View view : views.views()) {
      while (isUnflushed(view) && findPin(view) == null && isHealthy(view)) {
        if (ViewWaiter.awaitViews(
                cluster, plan.catalog().getCommitted(), List.of(view.id()), cancellation)
            .isEmpty()) {
          session.getUnflushedViewIds().remove(view.getFirstViewId());
        }
        loadEpochs();
        // A stopped table keeps the view from the later commits of its source's other tables.
        if (epochs != null
            && EpochClient.findView(epochs, view.id()) instanceof ViewEpoch epoch
            && epoch.hasStoppedInput()) {
          break;
        }
      }
    }
  }

  /** Returns whether {@code view} can lack a write that a FLUSH of this session has covered. */
  public boolean isUnflushed(Relation.View view) {
    return session.getUnflushedViewIds().contains(view.getFirstViewId());
  }

  private boolean isHealthy(Relation.View view) {
    return epochs != null
        && EpochClient.findView(epochs, view.id()) instanceof ViewEpoch epoch
        && epoch.state() != ViewState.SUSPENDED
        && epoch.errorState() == null;
  }

  /** Waits until no view that the statement reads is behind the view that it has replaced. */
  public void awaitPredecessors() {
    for (Relation.View view : views.views()) {
      Predecessor predecessor = view.predecessor();
      while (predecessor != null && epochs != null) {
        ViewEpoch epoch = EpochClient.findView(epochs, view.id());
        if (epoch == null || !predecessor.isAheadOf(requireNonNull(epoch.committed()))) {
          break;
        }
        if (epoch.errorState() != null) {
          throw new TermflowException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "materialized view \""
                  + view.name()
                  + "\" failed before it caught up with the definition that it replaced: "
                  + session.filterError(epoch).lastError());
        }
        cluster.callCoordinator(
            new AwaitOffsets(List.of(view.id()), predecessor.offsets()), cancellation);
        // No request waits for an epoch's time.
        LockSupport.parkNanos(5_000_000);
        loadEpochs();
      }
    }
  }

  /** Waits until each view that the statement reads has committed its first epoch. */
  public void awaitFirstCommits() {
    while (epochs != null) {
      List<Long> waitingIds = new ArrayList<>();
      for (Relation.View view : views.views()) {
        ViewEpoch epoch = EpochClient.findView(epochs, view.id());
        if (epoch != null && epoch.committed() == null) {
          if (epoch.state() == ViewState.SUSPENDED) {
            throw new TermflowException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "materialized view \""
                    + view.name()
                    + "\" was suspended before its first commit: "
                    + session.filterError(epoch).lastError());
          }
          waitingIds.add(view.id());
        }
      }
      if (waitingIds.isEmpty()) {
        return;
      }
      cluster.callCoordinator(new AwaitOffsets(waitingIds, List.of()), cancellation);
      loadEpochs();
    }
  }

  /** Throws if a defect of a stored plan can affect the rows of {@code view}. */
  public void checkPlanDefects(Relation.View view) {
    DefectiveViews.Defect defect =
        ViewRepair.findCurrentDefect(session.services, plan.catalog(), view, cancellation);
    if (defect != null) {
      throw ViewRepair.awaitRepair(session.services, plan.catalog(), defect, cancellation);
    }
  }

  public @Nullable String findPlanWarning(long viewId) {
    return session.services.defectiveViews().findError(plan.catalog(), viewId);
  }

  /** Replaces the parameters and now() by their values. */
  public Expression substituteValues(Expression expression) {
    return Expressions.substituteNow(
        Expressions.substituteParameters(expression, parameters), nowMicros);
  }

  public Value evaluateConstant(Expression expression) {
    Expression substituted = substituteValues(expression);
    return substituted instanceof Expression.Literal literal
        ? literal.value()
        : ExpressionCompiler.evaluateConstant(substituted, plan.zone(), nowMicros);
  }

  /** Resolves a text argument that names a view. */
  public Relation.View getNamedView(Expression argument) {
    Value name = evaluateConstant(argument);
    if (name.isNull() || argument.type().isLong()) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE, "the view name must be a text value that is not null");
    }
    return plan.catalog().getView(name.getString(), plan.scope().searchPath());
  }
}
