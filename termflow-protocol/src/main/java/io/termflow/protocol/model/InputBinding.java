package io.termflow.protocol.model;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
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
  /** No identifier contains it. */
  private static final String REMOVED_PREFIX = "\0";

  /** Returns the current names of {@code relation}. */
  public static InputBinding fromRelation(Relation relation) {
    List<Integer> positions = relation.listVisiblePositions();
    return new InputBinding(
        relation.name(),
        relation.id(),
        positions.stream().map(position -> relation.columns().get(position).name()).toList(),
        positions);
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

  /**
   * Marks the columns for which {@code newPosition} is negative as removed. They keep their index,
   * by which a column alias list counts, and get position 0, which no name of the query then reads.
   */
  public InputBinding mapColumns(long newRelationId, IntUnaryOperator newPosition) {
    return new InputBinding(
        name,
        newRelationId,
        removeColumns(position -> newPosition.applyAsInt(position) < 0).columnNames,
        positions.stream().map(position -> Math.max(0, newPosition.applyAsInt(position))).toList());
  }

  /** Hides the columns whose position satisfies {@code isRemoved} from all names of the query. */
  public InputBinding removeColumns(IntPredicate isRemoved) {
    List<String> names = new ArrayList<>(columnNames);
    for (int index = 0; index < names.size(); index++) {
      if (isRemoved.test(positions.get(index)) && !isRemoved(names.get(index))) {
        names.set(index, REMOVED_PREFIX + names.get(index));
      }
    }
    return new InputBinding(name, relationId, List.copyOf(names), positions);
  }

  public static boolean isRemoved(String columnName) {
    return columnName.startsWith(REMOVED_PREFIX);
  }
}
