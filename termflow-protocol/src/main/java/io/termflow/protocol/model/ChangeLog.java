package io.termflow.protocol.model;

import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored changes of a materialized view, for one sink or for the view's subscribers. The log
 * servers keep them like the rows of a table, so {@code id} is taken from the ids of relations.
 *
 * @param firstViewId see {@link Relation.View#getFirstViewId}
 * @param sink null if the changes are for subscribers
 * @param retentionMillis how long changes are kept that no sink needs
 */
public record ChangeLog(long id, long firstViewId, @Nullable Sink sink, long retentionMillis) {
  public ChangeMode getMode() {
    return sink == null ? ChangeMode.WEIGHTED_ROWS : sink.mode();
  }

  /** Returns the table under which the log servers know it. Each row is an encoded frame. */
  public Relation.Table toTable() {
    return new Relation.Table(
        id,
        sink == null ? "retained changes " + id : "changes of sink " + sink.name(),
        List.of(new Relation.ColumnDefinition("frame", DataType.of(TypeKind.BYTEA), true, null)),
        List.of(),
        1,
        retentionMillis);
  }
}
