package io.termflow.protocol.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The new comment of a relation, or of one of its columns.
 *
 * @param position the column's index, or {@link #RELATION}
 * @param text null removes the comment
 */
public record Comment(long relationId, int position, @Nullable String text) {
  public static final int RELATION = -1;

  /** Returns {@code relation} with the comment, or unchanged if it is another relation. */
  public Relation applyTo(Relation relation) {
    if (relation.id() != relationId) {
      return relation;
    }
    if (position == RELATION) {
      return relation.withComments(text, relation.columns());
    }
    List<Relation.ColumnDefinition> columns = new ArrayList<>(relation.columns());
    columns.set(position, columns.get(position).withComment(text));
    return relation.withComments(relation.comment(), columns);
  }
}
