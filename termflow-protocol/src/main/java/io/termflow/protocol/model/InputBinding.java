package io.termflow.protocol.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * What a name in a view's query text means, after its relation was renamed, altered or replaced.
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
