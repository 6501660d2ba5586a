package io.termflow.protocol.model;

import java.util.List;
import java.util.Map;

/**
 * The definition of a sink. Only its connector interprets {@code options}, which have no secret.
 *
 * @param columns those of the view when the sink was created; it finds them by name
 * @param keyIndexes indexes into {@code columns}
 * @param isRestored whether it comes from a backup, and so has no position in its view
 */
public record Sink(
    String name,
    String connector,
    Map<String, String> options,
    List<Relation.ColumnDefinition> columns,
    List<Integer> keyIndexes,
    ChangeMode mode,
    boolean hasSnapshot,
    boolean isRestored) {
  public Sink markRestored() {
    return new Sink(name, connector, options, columns, keyIndexes, mode, hasSnapshot, true);
  }

  /** Returns false if the target cannot reveal that it has changes which this cluster lacks. */
  public boolean hasProgressInTarget() {
    return !connector.equals("http");
  }

  /** Returns the position of each of {@code columns} in {@code view}. */
  public List<Integer> mapColumns(Relation.View view) {
    return columns.stream().map(column -> view.findPosition(column.name())).toList();
  }

  /** Returns whether the plan of {@code view} proves that no two rows have the same key. */
  public boolean hasUniqueKeyIn(Relation.View view) {
    List<Integer> uniqueKey = view.plan().uniqueKey();
    return uniqueKey != null
        && keyIndexes.stream().map(mapColumns(view)::get).toList().containsAll(uniqueKey);
  }
}
