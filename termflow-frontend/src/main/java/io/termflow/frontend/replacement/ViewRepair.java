package io.termflow.frontend.replacement;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.service.DefectiveViews;
import io.termflow.frontend.service.Services;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.MembershipMessage;
import io.termflow.protocol.message.MembershipMessage.NodeState;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.message.StatusMessage.GetClusterProgress;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the {@link DefectiveViews}, as CREATE OR REPLACE MATERIALIZED VIEW with the same query
 * does. Concurrent replacements of one view are safe but cancel each other, so only the live
 * frontend with the lowest id runs them.
 */
public final class ViewRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewRepair.class);
  private static final long MIN_RETRY_MILLIS = 2000;
  private static final long MAX_RETRY_MILLIS = 3_600_000;
  private static final long READ_TIMEOUT_MILLIS = 30_000;
  private static final long READ_POLL_MILLIS = 50;

  /**
   * A statement switches to a replacement that has caught up, or drops one that has failed, sooner.
   */
  private static final long ABANDONED_MILLIS = 1500;

  private record Retry(long delayMillis, long dueMillis) {}

  private final Map<Long, Retry> retriesByViewId = new HashMap<>();

  /** By the id of a client's replacement, when it was first seen to be ready for its switch. */
  private final Map<Long, Long> readySinceMillis = new HashMap<>();

  private final Services services;
  private final Cancellation cancellation = new Cancellation();

  private ViewRepair(Services services) {
    this.services = services;
  }

  /** Starts a thread that ends when no view has a defect. */
  public static void startThread(Services services) {
    Thread.ofVirtual()
        .name("view-repair")
        .start(() -> new ViewRepair(services).repairUntilDone(false));
  }

  /** Like {@link #startThread}, for restored plans, of which no other frontend's thread knows. */
  public static void startThreadAfterRestore(Services services) {
    Thread.ofVirtual()
        .name("view-repair")
        .start(() -> new ViewRepair(services).repairUntilDone(true));
  }

  /** Returns the defect that prevents reads of {@code view}, given the rows that fail now. */
  public static DefectiveViews.@Nullable Defect findCurrentDefect(
      Services services, CatalogVersion catalog, Relation.View view, Cancellation cancellation) {
    DefectiveViews views = services.defectiveViews();
    List<Relation.View> suspects = views.listSuspects(catalog, view.id());
    if (suspects.isEmpty()) {
      return null;
    }
    long deadlineMillis = services.cluster().getMonotonicMillis() + READ_TIMEOUT_MILLIS;
    while (true) {
      ClusterProgress progress =
          services.cluster().callCoordinator(new GetClusterProgress(), cancellation);
      views.recordErrors(progress);
      DefectiveViews.Defect defect = views.findDefect(catalog, view.id());
      if (defect != null || suspects.stream().allMatch(views::hasReportedErrors)) {
        return defect;
      }
      if (progress.catalogVersion() != catalog.getVersion()) {
        throw new TermflowException(
            SqlState.STALE_CATALOG,
            "the catalog changed while materialized view \"" + view.name() + "\" was starting");
      }
      if (services.cluster().getMonotonicMillis() > deadlineMillis) {
        throw new TermflowException(
            SqlState.WRITE_CONFLICT,
            "materialized view \""
                + view.name()
                + "\" depends on a plan of an earlier release that is wrong if it skips a row, and no commit has reported the skipped rows yet; retry");
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(READ_POLL_MILLIS));
    }
  }

  /**
   * Returns the error for a reader of a view with {@code defect}. If the view can be replaced, this
   * first waits for that, and the error makes the statement bind again.
   */
  public static TermflowException awaitRepair(
      Services services,
      CatalogVersion catalog,
      DefectiveViews.Defect defect,
      Cancellation cancellation) {
    try {
      new ViewReplacement(
              services,
              catalog.getCommitted(),
              cancellation,
              _ -> {},
              /* allowsRemovedRows= */ false)
          .checkReplannable(defect.view());
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        return failure;
      }
      return new TermflowException(
          failure.getSqlState(),
          defect.message()
              + "; run CREATE OR REPLACE MATERIALIZED VIEW for it, which is not automatic because "
              + failure.getMessage()
              + "; to keep reading its rows as they are, run ALTER MATERIALIZED VIEW with SET (allow_defective_plan = true)");
    }
    long deadlineMillis = services.cluster().getMonotonicMillis() + READ_TIMEOUT_MILLIS;
    while (services.catalogCache().getCurrent(cancellation).findRelation(defect.view().id())
        != null) {
      if (services.cluster().getMonotonicMillis() > deadlineMillis) {
        return new TermflowException(
            SqlState.WRITE_CONFLICT,
            defect.message()
                + "; its automatic replacement has not finished, so retry, or run CREATE OR REPLACE MATERIALIZED VIEW for it");
      }
      cancellation.throwIfCanceled();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(READ_POLL_MILLIS));
    }
    return new TermflowException(
        SqlState.STALE_CATALOG, "materialized view \"" + defect.view().name() + "\" was replaced");
  }

  private void repairUntilDone(boolean isAlwaysResponsible) {
    while (true) {
      try {
        List<Relation.View> views = listDefectiveViews(getCatalog());
        if (views.isEmpty()) {
          return;
        }
        services
            .defectiveViews()
            .recordErrors(
                services.cluster().callCoordinator(new GetClusterProgress(), cancellation));
        if (isAlwaysResponsible || isResponsibleFrontend(services, cancellation)) {
          views.forEach(view -> repairView(view.name()));
        }
      } catch (TermflowException failure) {
        LOGGER.warn("could not check the stored plans: {}", failure.getMessage());
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(MIN_RETRY_MILLIS));
    }
  }

  private List<Relation.View> listDefectiveViews(CatalogVersion catalog) {
    return catalog.getRelations().stream()
        .filter(Relation.View.class::isInstance)
        .map(Relation.View.class::cast)
        .filter(view -> !view.isReplacement() && hasDefect(catalog, view))
        .toList();
  }

  private boolean hasDefect(CatalogVersion catalog, Relation.View view) {
    // The acceptance of a defect can be withdrawn.
    return (view.acceptedPlannerVersion() > 0
            && view.plan().plannerVersion() < DataflowPlan.PLANNER_VERSION)
        || !services.defectiveViews().listDefects(catalog, view).isEmpty();
  }

  static boolean isResponsibleFrontend(Services services, Cancellation cancellation) {
    String nodeId = services.cluster().getConfig().nodeId();
    return services
        .cluster()
        .callCoordinator(new MembershipMessage.GetClusterStatus(), cancellation)
        .nodes()
        .stream()
        .noneMatch(
            status ->
                status.node().role() == Role.FRONTEND
                    && status.state() == NodeState.ALIVE
                    && status.node().nodeId().compareTo(nodeId) < 0);
  }

  private void repairView(String name) {
    // The repair of an input also replaces its dependents.
    CatalogVersion catalog = getCatalog();
    if (!(catalog.findRelation(name) instanceof Relation.View view)
        || !services.defectiveViews().needsReplacement(catalog, view)) {
      return;
    }
    Retry retry =
        retriesByViewId.getOrDefault(view.id(), new Retry(MIN_RETRY_MILLIS, Long.MIN_VALUE));
    if (services.cluster().getMonotonicMillis() < retry.dueMillis()) {
      return;
    }
    if (catalog.findRelation(name + Relation.REPLACEMENT_SUFFIX) instanceof Relation.View pending
        && pending.plan().plannerVersion() == DataflowPlan.PLANNER_VERSION
        && !pending.query().equals(view.query())
        && !isAbandoned(pending, catalog)) {
      // A client is replacing the view. The statements of an earlier release ended at the upgrade.
      return;
    }
    try {
      new ViewReplacement(
              services, catalog, cancellation, LOGGER::info, /* allowsRemovedRows= */ false)
          .replanView(view);
      LOGGER.info("replaced the defective plan of materialized view {}", name);
    } catch (TermflowException failure) {
      long delayMillis = Math.min(2 * retry.delayMillis(), MAX_RETRY_MILLIS);
      retriesByViewId.put(
          view.id(), new Retry(delayMillis, services.cluster().getMonotonicMillis() + delayMillis));
      LOGGER.warn(
          "could not replace the defective plan of materialized view {}: {}",
          name,
          failure.getMessage());
    }
  }

  /** If the statement is still running, the repair supersedes it, and it fails with 40001. */
  private boolean isAbandoned(Relation.View replacement, CatalogVersion catalog) {
    ClusterGateway cluster = services.cluster();
    if (!readySinceMillis.containsKey(replacement.id())) {
      List<Long> ids = List.of(replacement.id());
      List<Relation.Table> tables =
          catalog.getRelations().stream()
              .filter(input -> input instanceof Relation.Table && replacement.hasSource(input.id()))
              .map(Relation.Table.class::cast)
              .toList();
      List<PartitionRange> ends = cluster.getOffsets(tables, cancellation);
      if (!cluster
          .callCoordinator(new CatalogMessage.AwaitOffsets(ids, ends), cancellation)
          .viewIds()
          .isEmpty()) {
        return false;
      }
    }
    long nowMillis = cluster.getMonotonicMillis();
    return nowMillis - readySinceMillis.computeIfAbsent(replacement.id(), _ -> nowMillis)
        >= ABANDONED_MILLIS;
  }

  private CatalogVersion getCatalog() {
    return services.catalogCache().getCurrent(cancellation);
  }
}
