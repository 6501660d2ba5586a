package io.termflow.frontend.statement;

import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.model.Relation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The views that a statement scans or passes to termflow.get_epoch.
 *
 * @param byScannedId by the id of the view, or of the call's virtual relation
 * @param areAllRelations whether the statement scans nothing else
 */
public record ScannedViews(
    Map<Long, Relation.View> byScannedId,
    List<Relation.View> views,
    List<Long> viewIds,
    boolean areAllRelations) {
  public static final ScannedViews NONE = new ScannedViews(Map.of(), List.of(), List.of(), true);

  /** {@code resolver} returns the view that an argument of termflow.get_epoch names. */
  public static ScannedViews collect(
      List<Relation> relations,
      Map<Long, Expression> epochArguments,
      Function<Expression, Relation.View> resolver) {
    Map<Long, Relation.View> views = new HashMap<>();
    for (Relation relation : relations) {
      if (relation instanceof Relation.View view) {
        views.put(view.id(), view);
      }
    }
    epochArguments.forEach((id, argument) -> views.put(id, resolver.apply(argument)));
    return new ScannedViews(
        views,
        List.copyOf(views.values()),
        views.values().stream().map(Relation.View::id).toList(),
        views.size() == relations.size());
  }

  /** Returns the view if the statement scans nothing else. */
  public Relation.@Nullable View findOnlyView() {
    return areAllRelations && views.size() == 1 ? views.getFirst() : null;
  }
}
