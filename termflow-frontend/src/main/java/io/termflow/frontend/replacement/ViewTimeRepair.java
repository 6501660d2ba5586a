package io.termflow.frontend.replacement;

import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.service.Services;
import io.termflow.protocol.message.CatalogMessage.GetViewsAhead;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the views that have followed clocks which were ahead, once those are corrected. Views
 * that are connected by their inputs share their times, so they are replaced together.
 */
public final class ViewTimeRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewTimeRepair.class);
  private static final long CHECK_INTERVAL_MILLIS = 2000;
  private static final long MAX_RETRY_MILLIS = 3_600_000;

  private final Services services;
  private final Cancellation cancellation = new Cancellation();
  private long retryDelayMillis = CHECK_INTERVAL_MILLIS;
  private long retryDueMillis = Long.MIN_VALUE;
  private List<Long> attemptedViewIds = List.of();

  private ViewTimeRepair(Services services) {
    this.services = services;
  }

  public static void startThread(Services services) {
    Thread.ofVirtual()
        .name("view-time-repair")
        .start(new ViewTimeRepair(services)::checkRepeatedly);
  }

  private void checkRepeatedly() {
    while (true) {
      try {
        repairViews(
            services.cluster().callCoordinator(new GetViewsAhead(), cancellation).viewIds());
      } catch (TermflowException failure) {
        LOGGER.debug("could not check the times of the views", failure);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(CHECK_INTERVAL_MILLIS));
    }
  }

  private void repairViews(List<Long> viewIds) {
    if (!attemptedViewIds.containsAll(viewIds)) {
      retryDelayMillis = CHECK_INTERVAL_MILLIS;
      retryDueMillis = Long.MIN_VALUE;
    }
    if (viewIds.isEmpty()
        || services.cluster().getMonotonicMillis() < retryDueMillis
        || !ViewRepair.isResponsibleFrontend(services, cancellation)) {
      return;
    }
    attemptedViewIds = viewIds;
    for (List<Relation.View> views : groupViews(getCatalog(), viewIds)) {
      List<String> names = views.stream().map(Relation::name).toList();
      try {
        new ViewReplacement(
                services, getCatalog(), cancellation, LOGGER::info, /* allowsRemovedRows= */ false)
            .replanViews(views);
        LOGGER.info("replaced the materialized views {}, whose time was ahead", names);
      } catch (TermflowException failure) {
        LOGGER.warn(
            "could not replace the materialized views {}, whose time is ahead: {}",
            names,
            failure.getMessage());
      }
    }
    retryDueMillis = services.cluster().getMonotonicMillis() + retryDelayMillis;
    retryDelayMillis = Math.min(2 * retryDelayMillis, MAX_RETRY_MILLIS);
  }

  /** Returns the connected components of the views with {@code viewIds}, in the catalog's order. */
  private static List<List<Relation.View>> groupViews(CatalogVersion catalog, List<Long> viewIds) {
    List<Long> orderedIds = catalog.getRelations().stream().map(Relation::id).toList();
    List<List<Relation.View>> groups = new ArrayList<>();
    for (Relation relation : catalog.getRelations()) {
      if (relation instanceof Relation.View view
          && !view.isReplacement()
          && viewIds.contains(view.id())) {
        List<Relation.View> merged = new ArrayList<>(List.of(view));
        groups.removeIf(
            group ->
                group.stream().anyMatch(input -> view.hasSource(input.id()))
                    && merged.addAll(group));
        merged.sort(Comparator.comparingInt(member -> orderedIds.indexOf(member.id())));
        groups.add(merged);
      }
    }
    return groups;
  }

  private CatalogVersion getCatalog() {
    return services.catalogCache().getCurrent(cancellation);
  }
}
