package io.termflow.coordinator.view;

import io.termflow.coordinator.context.LeaderContext;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Orders the views by their next epoch, so that a tick visits only those that are due. Only this
 * class changes their timers.
 */
final class EpochSchedule {
  private final LeaderContext context;
  private final NavigableSet<ViewSupervisor> views =
      new TreeSet<>(
          Comparator.comparingLong((ViewSupervisor view) -> view.getTimer().getDueMillis())
              .thenComparingLong(ViewSupervisor::getViewId));

  EpochSchedule(LeaderContext context) {
    this.context = context;
  }

  /**
   * Returns the views whose tasks have epochs, which follows later changes. It omits those that are
   * idle.
   */
  Collection<ViewSupervisor> getViews() {
    return Collections.unmodifiableCollection(views);
  }

  void addView(ViewSupervisor view) {
    views.add(view);
  }

  /** Adds a view that was idle, with a new phase. */
  void restoreView(ViewSupervisor view) {
    view.getTimer().restart(context.clock().getMillis());
    views.add(view);
  }

  void removeView(ViewSupervisor view) {
    views.remove(view);
  }

  /** Returns a view whose epoch is due, after scheduling its next one; null if there is none. */
  @Nullable ViewSupervisor pollDueView() {
    long nowMillis = context.clock().getMillis();
    if (views.isEmpty() || views.first().getTimer().getDueMillis() > nowMillis) {
      return null;
    }
    ViewSupervisor view = views.removeFirst();
    view.getTimer().scheduleNextEpoch(view.getMeter().getLatencyMillis(), view.getPace());
    views.add(view);
    return view;
  }

  /** Follows a change that can shorten the view's interval. */
  void rescheduleView(ViewSupervisor view) {
    if (views.remove(view)) {
      view.getTimer().limitDelay(context.clock().getMillis(), view.getPace());
      views.add(view);
    }
  }
}
