package io.termflow.frontend.executor;

import static java.util.Objects.requireNonNull;

import io.termflow.client.read.EpochClient;
import io.termflow.connector.kafka.KafkaService;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.frontend.backup.BackupProcedures;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.GatewayContext;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.cluster.ViewWaiter;
import io.termflow.frontend.definition.IndexBuilds;
import io.termflow.frontend.definition.NewViewCheck;
import io.termflow.frontend.replacement.InputRanges;
import io.termflow.frontend.replacement.UnchangedDefinition;
import io.termflow.frontend.replacement.ViewReplacement;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.session.Transaction;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.ResultColumns;
import io.termflow.frontend.system.SystemTables;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CatalogChanged;
import io.termflow.protocol.message.CatalogMessage.ChangeParallelism;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.HoldChannels;
import io.termflow.protocol.message.CatalogMessage.MoveState;
import io.termflow.protocol.message.CatalogMessage.ReplacePlainView;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.planner.Planner;
import io.termflow.sql.planner.QueryPlan;
import io.termflow.sql.planner.ViewReadPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the statements that change or explain tables and views, and the fault injection calls. */
final class CatalogExecutor {
  private static final String CREATE_VIEW = "CREATE MATERIALIZED VIEW";

  private final Execution execution;
  private final Session session;
  private final ClusterGateway cluster;
  private final Transaction transaction;

  CatalogExecutor(Execution execution) {
    this.execution = execution;
    session = execution.session;
    cluster = execution.cluster;
    transaction = session.getTransaction();
  }

  Result applyChange(String command, CatalogChange change) {
    session.checkWritable(command);
    changeCatalog(command, change, listBoundRelations());
    return Result.fromTag(command);
  }

  /** A staged change has a provisional relation id, and the version of the statement's catalog. */
  private CatalogChanged changeCatalog(
      String command, CatalogChange change, List<Relation> boundRelations) {
    return execution.isStaged()
        ? new CatalogChanged(
            execution.plan.catalog().getVersion(),
            transaction.stageChange(command, change, boundRelations))
        : cluster.changeCatalog(change, boundRelations);
  }

  /** Returns the relations whose names or columns the statement has resolved. */
  private List<Relation> listBoundRelations() {
    CatalogVersion catalog = execution.plan.catalog();
    return switch (execution.plan.binding().statement()) {
      case BoundStatement.CreateView create ->
          create.dependencyIds().stream().map(catalog::getRelation).toList();
      case BoundStatement.CreatePlainView create ->
          Stream.concat(
                  catalog.listDependencies(create.view()).stream(),
                  Stream.ofNullable(create.replaced()))
              .toList();
      case BoundStatement.DropRelations drop ->
          drop.isCascade()
              ? drop.relations()
              : catalog.listWithOrphanedReplacements(drop.relations());
      case BoundStatement.AlterSchema alter -> List.of(catalog.getRelation(alter.relation().id()));
      case BoundStatement.SetComment set ->
          List.of(catalog.getRelation(set.comment().relationId()));
      case BoundStatement.SetPartitionCount alter -> List.of(alter.table());
      case BoundStatement.SetInputSettings alter -> List.of(alter.table());
      case BoundStatement.SetRetention alter -> List.of(alter.table());
      case BoundStatement.SetParallelism alter -> List.of(alter.view());
      case BoundStatement.SetErrorPolicy alter -> List.of(alter.view());
      case BoundStatement.ResetView reset -> List.of(reset.view());
      case BoundStatement.CreateSink create -> List.of(create.view());
      case BoundStatement.RetainChanges alter -> List.of(alter.view());
      default -> List.of();
    };
  }

  /** Returns when the term with the new parallelism is recorded. */
  Result changeParallelism(long viewId, int parallelism) {
    String command = "ALTER MATERIALIZED VIEW";
    if (execution.isStaged()) {
      return applyChange(command, new SetParallelism(viewId, parallelism));
    }
    session.checkWritable(command);
    checkViewIsUnchanged(viewId);
    MoveState state;
    try {
      do {
        state =
            cluster
                .callCoordinator(new ChangeParallelism(viewId, parallelism), execution.cancellation)
                .state();
      } while (state == MoveState.PENDING);
    } catch (TermflowException failure) {
      if (failure.getSqlState() == SqlState.UNDEFINED_TABLE) {
        checkViewIsUnchanged(viewId);
      }
      throw failure;
    }
    return state == MoveState.FINISHED
        ? Result.fromTag(command)
        : applyChange(command, new SetParallelism(viewId, parallelism));
  }

  private void checkViewIsUnchanged(long viewId) {
    InputBinding.fromRelation(execution.plan.catalog().getRelation(viewId))
        .checkUnchanged(
            session
                .services
                .catalogCache()
                .getCurrent(execution.cancellation)
                .findRelation(viewId));
  }

  /** A replacement changes its name, or is dropped, regardless of other views that read it. */
  private void checkReadsNoReplacement(List<Long> dependencyIds) {
    for (long inputId : dependencyIds) {
      Relation input = execution.plan.catalog().getRelation(inputId);
      if (input.isReplacement()) {
        throw new TermflowException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "a view cannot depend on the unfinished replacement \"" + input.name() + "\"");
      }
    }
  }

  Result createTable(BoundStatement.CreateTable create) {
    session.checkWritable("CREATE TABLE");
    KafkaSource kafka = create.table().kafka();
    if (kafka != null && execution.plan.catalog().findRelation(create.table().name()) == null) {
      kafka = KafkaService.resolveSource(new GatewayContext(cluster), kafka);
    }
    createRelation(create.table().withKafka(kafka), 0, create.isIfNotExists());
    return Result.fromTag("CREATE TABLE");
  }

  Result createView(BoundStatement.CreateView create) {
    session.checkWritable(CREATE_VIEW);
    for (Relation input : create.query().relations()) {

      if (SystemTables.isSystemTable(input.id())) {
        throw TermflowException.createUnsupported(
            "a materialized view on the system table \"" + input.name() + "\"");
      }
    }
    checkReadsNoReplacement(create.dependencyIds());
    DataflowPlan plan = planView(create.query());
    Relation.View view = create.createRelation(plan);
    Relation.View replaced = create.replaced();
    if (replaced != null) {
      if (UnchangedDefinition.isUnchanged(
          session.services, execution.plan.catalog(), create, view, execution.cancellation)) {
        keepView(create, replaced);
      } else {
        replaceView(create, replaced, view);
      }
      retainChanges(create);
      return Result.fromTag(CREATE_VIEW);
    }
    List<String> unboundedStates = Planner.findUnboundedState(plan, this::getRelation);
    view =
        view.withPredecessor(
            Predecessor.createInitial(
                execution.plan.catalog().getRelations(), ThreadLocalRandom.current()));
    CatalogChanged created = createRelation(view, create.parallelism(), create.isIfNotExists());
    if (created != null) {
      retainChanges(create);
      for (String state : unboundedStates) {
        session.client.sendNotice(
            "materialized view \""
                + create.name()
                + "\" has state that can grow without bound: "
                + state);
      }
      if (execution.isStaged()) {
        if (create.allowsRemovedRows()) {
          transaction.getDefinitions().allowRemovedRows(created.relationId());
        }
        PendingRowCheck.checkView(session, create.name());
      } else {
        Relation.View createdView = view.withId(created.relationId());
        session.services.catalogCache().addCreatedRelation(created.version(), createdView);
        awaitNewView(createdView, created.version(), create.allowsRemovedRows());
      }
    } else if (!awaitExistingRelation(create.name())) {
      return createView(create);
    }
    return Result.fromTag(CREATE_VIEW);
  }

  /** Follows the creation or replacement of the view, before any epoch of it is reported. */
  private void retainChanges(BoundStatement.CreateView create) {
    if (create.retainedChangeMillis() > 0
        && transaction
                .getDefinitions()
                .getCatalog(session.services.catalogCache().getCurrent(new Cancellation()))
                .findRelation(create.name())
            instanceof Relation.View view) {
      changeCatalog(
          CREATE_VIEW,
          new CatalogMessage.RetainChanges(view.id(), create.retainedChangeMillis()),
          List.of(view));
    }
  }

  /** Applies the options of a replacement whose query is that of {@code view}, as ALTER would. */
  private void keepView(BoundStatement.CreateView create, Relation.View view) {
    if (!ProvisionalIds.isProvisional(view)) {
      checkReadable(view, create.allowsRemovedRows());
    } else if (create.allowsRemovedRows()) {
      transaction.getDefinitions().allowRemovedRows(view.id());
    }
    long stateLimitBytes =
        create.stateLimitBytes() > 0 ? create.stateLimitBytes() : view.stateLimitBytes();
    long freshnessMillis =
        create.freshnessMillis() > 0 ? create.freshnessMillis() : view.freshnessMillis();
    if (stateLimitBytes != view.stateLimitBytes() || freshnessMillis != view.freshnessMillis()) {
      changeCatalog(
          CREATE_VIEW,
          new CatalogMessage.AlterSchema(
              execution.plan.catalog().getVersion(),
              view.id(),
              view.name(),
              view.columns(),
              view.indexes(),
              List.of(),
              stateLimitBytes,
              /* isRename= */ false,
              view.acceptedPlannerVersion(),
              freshnessMillis),
          List.of(view));
    }
    if (create.skipsFailingRows() != null && create.skipsFailingRows() != view.skipsFailingRows()) {
      changeCatalog(
          CREATE_VIEW,
          new CatalogMessage.SetErrorPolicy(view.id(), create.skipsFailingRows()),
          List.of(view));
    }
    if (create.parallelism() > 0 && execution.isStaged()) {
      changeCatalog(
          CREATE_VIEW, new SetParallelism(view.id(), create.parallelism()), List.of(view));
    } else if (create.parallelism() > 0) {
      try {
        changeParallelism(view.id(), create.parallelism());
      } catch (TermflowException failure) {
        // The change continues after a cancellation, and the other options are applied.
        throw failure.getSqlState() == SqlState.STALE_CATALOG
            ? failure
            : UnknownOutcomes.createError(
                "the options of materialized view \"" + view.name() + "\" may have been applied",
                failure);
      }
    }
    session.client.sendNotice(
        "materialized view \"" + view.name() + "\" is unchanged, and keeps its state");
  }

  /**
   * An interrupted CREATE leaves a view that has not caught up, or whose ranges are not accepted.
   */
  private void checkReadable(Relation.View view, boolean allowsRemovedRows) {
    List<Long> viewIds = List.of(view.id());
    ViewEpoch epoch =
        EpochClient.findView(cluster.getEpochs(viewIds, execution.cancellation), view.id());
    if (epoch != null && epoch.committed() == null) {
      awaitExistingRelation(view.name());
      epoch = EpochClient.findView(cluster.getEpochs(viewIds, execution.cancellation), view.id());
    }
    if (epoch == null) {
      checkViewIsUnchanged(view.id());
      return;
    }
    epoch =
        new InputRanges(session.services, execution.cancellation)
            .resolveConflict(epoch, allowsRemovedRows);
    if (epoch.errorState() == SqlState.INPUT_RANGES_DIFFER) {
      createViewCheck().checkEpoch(view.name(), session.filterError(epoch));
    }
  }

  private void replaceView(
      BoundStatement.CreateView create, Relation.View replaced, Relation.View view) {
    ViewReplacement replacement =
        new ViewReplacement(
            session.services,
            execution.plan.catalog(),
            execution.cancellation,
            session.client::sendNotice,
            create.allowsRemovedRows());
    replacement.setErrorFilter(session::filterError);
    if (execution.isStaged()) {
      replacement.stageChanges(
          (change, bound) -> {
            long relationId = changeCatalog(CREATE_VIEW, change, bound).relationId();
            if (create.allowsRemovedRows() && change instanceof CatalogMessage.CreateRelation) {
              transaction.getDefinitions().allowRemovedRows(relationId);
            }
            return relationId;
          });
    }
    List<PartitionRange> ranges =
        replacement.replaceView(
            replaced,
            view,
            create.parallelism(),
            /* keepsErrorPolicy= */ create.skipsFailingRows() == null);
    if (execution.isStaged()) {
      PendingRowCheck.checkView(session, create.name());
    } else if (!create.allowsRemovedRows()) {
      createViewCheck()
          .warnOfRemovedRows(
              create.name(),
              ranges.stream()
                  .filter(
                      range ->
                          !replaced.hasSource(range.relationId())
                              || (replaced.plan().hasWindowOn(range.relationId())
                                  && !view.plan().hasWindowOn(range.relationId())))
                  .toList());
    }
  }

  /**
   * A concurrent or interrupted CREATE leaves a view that has not caught up. Returns false if that
   * view is dropped meanwhile, as after the failure of its statement.
   */
  private boolean awaitExistingRelation(String name) {
    CatalogVersion catalog = session.services.catalogCache().getCurrent(execution.cancellation);
    if (transaction.getDefinitions().getCatalog(catalog).findRelation(name)
            instanceof Relation.View view
        && !ProvisionalIds.isProvisional(view)) {
      ViewWaiter.awaitViews(cluster, catalog, List.of(view.id()), execution.cancellation);
      return session
          .services
          .catalogCache()
          .getCurrent(execution.cancellation)
          .hasViewOrSuccessor(view);
    }
    return true;
  }

  Result alterSchema(BoundStatement.AlterSchema alter) {
    Relation relation = alter.relation();
    if (relation instanceof Relation.Table table && table.kafka() != null) {
      KafkaService.checkAddedColumns(new GatewayContext(cluster, execution.cancellation), table);
    }
    List<Relation.ColumnDefinition> columns = new ArrayList<>();
    for (Relation.ColumnDefinition column : relation.columns()) {
      if (column.missingValue() == null) {
        columns.add(column);
        continue;
      }
      Value value = execution.evaluateConstant(column.missingValue());
      if (value.isNull() && column.isNotNull()) {
        throw new TermflowException(
            SqlState.NOT_NULL_VIOLATION,
            "added column \""
                + column.name()
                + "\" of relation \""
                + relation.name()
                + "\" is NOT NULL, so it needs a default that is not null");
      }
      columns.add(column.withMissingValue(new Expression.Literal(value, column.type())));
    }
    Result result =
        applyChange(
            alter.commandTag(),
            new CatalogMessage.AlterSchema(
                execution.plan.catalog().getVersion(),
                relation.id(),
                relation.name(),
                columns,
                relation instanceof Relation.View view ? view.indexes() : List.of(),
                alter.droppedViews().stream().map(Relation::id).toList(),
                relation instanceof Relation.View view ? view.stateLimitBytes() : 0,
                !relation.name().equals(execution.plan.catalog().getRelation(relation.id()).name()),
                relation instanceof Relation.View view ? view.acceptedPlannerVersion() : 0,
                relation instanceof Relation.View view ? view.freshnessMillis() : 0));
    if (!execution.isStaged()) {
      IndexBuilds.awaitNewIndexes(
          session.services, execution.plan.catalog(), execution.cancellation);
    }
    alter.notices().forEach(session.client::sendNotice);
    return result;
  }

  Result createPlainView(BoundStatement.CreatePlainView create) {
    checkReadsNoReplacement(create.view().inputIds());
    return applyChange(
        "CREATE VIEW",
        create.replaced() == null
            ? new CreateRelation(create.view(), 0)
            : new ReplacePlainView(create.replaced().id(), create.view()));
  }

  Result dropRelations(BoundStatement.DropRelations drop) {
    String command = "DROP " + drop.kind().getKeywords();
    session.checkWritable(command);
    drop.notices().forEach(session.client::sendNotice);
    return drop.relations().isEmpty()
        ? Result.fromTag(command)
        : applyChange(
            command,
            new DropRelations(
                listBoundRelations().stream().map(Relation::id).toList(), drop.isCascade()));
  }

  Result callProcedure(BoundStatement.CallProcedure call) {
    Result backupResult = BackupProcedures.tryCall(execution, call);
    if (backupResult != null) {
      return backupResult;
    }
    if (new PlacementProcedures(execution).tryCall(call)
        || new MembershipProcedures(execution).tryCall(call)) {
      return Result.fromTag("CALL");
    }
    List<Expression> arguments = call.arguments();
    boolean isHold =
        call.name().equals(QualifiedName.of("termflow", "hold_channels")) && arguments.size() == 2;
    if (!isHold
        && !(call.name().equals(QualifiedName.of("termflow", "release_channels"))
            && arguments.size() == 1)) {
      throw new TermflowException(
          SqlState.UNDEFINED_FUNCTION,
          "procedure " + call.name() + " with " + arguments.size() + " arguments does not exist");
    }
    if (!cluster.isFaultInjectionEnabled()) {
      throw new TermflowException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "procedure " + call.name() + " requires a cluster started with --fault-injection");
    }
    long viewId = execution.getNamedView(arguments.getFirst()).id();
    long maxTerm = 0;
    if (isHold) {
      Value term =
          execution.evaluateConstant(
              new FunctionResolver(session.getZone())
                  .resolveCast(arguments.get(1), DataType.BIGINT));
      if (term.isNull() || term.getLong() < 1) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE, "the term of " + call.name() + " must be at least 1");
      }
      maxTerm = term.getLong();
    }
    cluster.callCoordinator(new HoldChannels(viewId, maxTerm), execution.cancellation);
    return Result.fromTag("CALL");
  }

  Result explainQuery(BoundStatement.Explain explain) {
    if (explain.isView()) {
      return explainView(planView(explain.query()));
    }
    QueryPlan plan =
        requireNonNull(execution.plan.query())
            .prepared()
            .bindParameters(execution.parameters, execution.nowMicros);
    Epochs epochs = cluster.getEpochs(execution.views.viewIds(), execution.cancellation);
    ViewReadPlan reads =
        new ViewReadPlan(
            plan,
            relationId ->
                execution.findView(relationId) instanceof Relation.View view
                        && EpochClient.findView(epochs, relationId) instanceof ViewEpoch epoch
                    ? ViewReadPlan.SizedView.fromEpoch(view, epoch.committed())
                    : null,
            /* canLimit= */ true);
    return createExplainResult(
        Planner.explainQuery(plan.plan(), reads, this::getRelation).stream());
  }

  Result analyzeView(Relation.View view) {
    try {
      return createExplainResult(
          new ViewAnalysis(execution, view)
              .annotateLines(Planner.explainPlan(view.plan(), this::getRelation)));
    } catch (TermflowException failure) {
      if (failure.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        checkViewIsUnchanged(view.id());
      }
      throw failure;
    }
  }

  Result explainView(DataflowPlan plan) {
    return createExplainResult(
        Stream.concat(
            Planner.explainPlan(plan, this::getRelation).stream(),
            Planner.findUnboundedState(plan, this::getRelation).stream()
                .map(state -> "Unbounded state: " + state)));
  }

  private static Result createExplainResult(Stream<String> lines) {
    return Result.fromRows(
        "EXPLAIN", ResultColumns.EXPLAIN, lines.map(line -> List.of(Value.of(line))).toList());
  }

  private DataflowPlan planView(BoundStatement.Query query) {
    return execution.cancellation.runComputation(
        () -> Planner.planView(query.plan(), session.getZone().getId()));
  }

  private Relation getRelation(long relationId) {
    return execution.getRelations().stream()
        .filter(relation -> relation.id() == relationId)
        .findFirst()
        .orElseGet(() -> execution.plan.catalog().getRelation(relationId));
  }

  /** Returns null if the name is in use and {@code isIfNotExists}. */
  private @Nullable CatalogChanged createRelation(
      Relation relation, int parallelism, boolean isIfNotExists) {
    try {
      return changeCatalog(
          relation instanceof Relation.View ? CREATE_VIEW : "CREATE TABLE",
          new CreateRelation(relation, parallelism),
          listBoundRelations());
    } catch (TermflowException failure) {
      if (!isIfNotExists || failure.getSqlState() != SqlState.DUPLICATE_TABLE) {
        throw failure;
      }
      session.client.sendNotice("relation \"" + relation.name() + "\" already exists, skipping");
      return null;
    }
  }

  private NewViewCheck createViewCheck() {
    return new NewViewCheck(
        execution.plan.catalog(), message -> session.client.sendWarning(SqlState.WARNING, message));
  }

  /**
   * As in PostgreSQL, a CREATE that is canceled or fails on its data leaves no view behind, and one
   * whose client disconnects does.
   */
  private void awaitNewView(Relation.View created, long catalogVersion, boolean allowsRemovedRows) {
    String name = created.name();
    List<Long> viewIds = List.of(created.id());
    session.client.flush();
    try {
      CatalogVersion catalog =
          session.services.catalogCache().getAtLeast(catalogVersion, execution.cancellation);
      if (catalog.findRelation(created.id()) != null) {
        ViewWaiter.awaitViews(cluster, catalog, viewIds, execution.cancellation);
      }
      ViewEpoch view =
          EpochClient.findView(cluster.getEpochs(viewIds, execution.cancellation), created.id());
      if (view == null) {
        // A successor was created later, and has caught up before its switch.
        if (session
            .services
            .catalogCache()
            .getCurrent(execution.cancellation)
            .hasViewOrSuccessor(created)) {
          return;
        }
        throw new TermflowException(
            SqlState.UNDEFINED_TABLE, "materialized view \"" + name + "\" was dropped");
      }
      view =
          new InputRanges(session.services, execution.cancellation)
              .resolveConflict(view, allowsRemovedRows);
      createViewCheck().checkEpoch(name, session.filterError(view));
    } catch (TermflowException failure) {
      if (failure.getSqlState().isRetryable()
          || execution.cancellation.isClientDisconnected()
          || !tryDropView(created.id())) {
        throw UnknownOutcomes.createError(
            "materialized view \"" + name + "\" was created, but may not have caught up", failure);
      }
      throw failure;
    }
  }

  /** Returns false if the view may remain, for example because it has gained a dependent. */
  private boolean tryDropView(long viewId) {
    try {
      cluster.changeCatalog(new DropRelations(List.of(viewId), false));
      return true;
    } catch (TermflowException failure) {
      return failure.getSqlState() == SqlState.UNDEFINED_TABLE;
    }
  }
}
