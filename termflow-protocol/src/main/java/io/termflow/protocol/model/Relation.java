package io.termflow.protocol.model;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table or view of the catalog. Its id is positive and is never reused. */
public sealed interface Relation {
  long id();

  String name();

  List<ColumnDefinition> columns();

  default List<DataType> getColumnTypes() {
    return columns().stream().map(ColumnDefinition::type).toList();
  }

  record ColumnDefinition(
      String name, DataType type, boolean isNotNull, @Nullable Expression defaultValue) {}

  /**
   * An append-only stream or, with a primary key, a mutable table with one partition.
   *
   * @param retentionMillis -1 for unlimited
   * @param kafka the only writer of the table, or null
   */
  record Table(
      long id,
      String name,
      List<ColumnDefinition> columns,
      List<Integer> primaryKey,
      int partitionCount,
      long retentionMillis,
      @Nullable KafkaSource kafka)
      implements Relation {
    /** A table that statements write. */
    public Table(
        long id,
        String name,
        List<ColumnDefinition> columns,
        List<Integer> primaryKey,
        int partitionCount,
        long retentionMillis) {
      this(id, name, columns, primaryKey, partitionCount, retentionMillis, null);
    }
  }

  /** A materialized view; {@code query} is the text of its SELECT. */
  record View(long id, String name, List<ColumnDefinition> columns, String query, DataflowPlan plan)
      implements Relation {}
}
