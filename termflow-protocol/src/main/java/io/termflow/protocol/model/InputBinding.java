package io.termflow.protocol.model;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a relation's name meant to a statement or to a view's query text when that was bound.
 *
 * @param columnNames the columns that the query sees
 * @param positions for each of them, its index in the relation
 */
public record InputBinding(
    String name, long relationId, List<String> columnNames, List<Integer> positions) {
  /** Returns the current names of {@code relation}. */
  public static InputBinding fromRelation(Relation relation) {
    List<Integer> positions = relation.listVisiblePositions();
    return new InputBinding(
        relation.name(),
        relation.id(),
        positions.stream().map(position -> relation.columns().get(position).name()).toList(),
        positions);
  }

  /** Returns the binding of a function that the query text itself calls. It has no columns. */
  public static InputBinding fromCall(Relation function) {
    return new InputBinding(function.name(), function.id(), List.of(), List.of());
  }

  /** Throws unless {@code current}, the relation with this id, has this name and these columns. */
  public void checkUnchanged(@Nullable Relation current) {
    if (current == null || !equals(fromRelation(current))) {
      throw new TermflowException(
          SqlState.STALE_CATALOG,
          "could not serialize access, because a concurrent statement has renamed, altered, replaced or dropped \""
              + name
              + "\"");
    }
  }

  /** Omits the columns for which {@code newPosition} is negative. */
  public InputBinding mapColumns(long newRelationId, IntUnaryOperator newPosition) {
    List<String> keptNames = new ArrayList<>();
    List<Integer> keptPositions = new ArrayList<>();
    for (int index = 0; index < positions.size(); index++) {
      int position = newPosition.applyAsInt(positions.get(index));
      if (position >= 0) {
        keptNames.add(columnNames.get(index));
        keptPositions.add(position);
      }
    }
    return new InputBinding(name, newRelationId, keptNames, keptPositions);
  }
}
