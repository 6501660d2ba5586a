package io.termflow.protocol.model;

import io.termflow.core.codec.StoredName;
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
  @StoredName("Table")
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

    public Table withId(long newId) {
      return new Table(newId, name, columns, primaryKey, partitionCount, retentionMillis, kafka);
    }

    public Table withRetention(long millis) {
      return new Table(id, name, columns, primaryKey, partitionCount, millis, kafka);
    }

    public Table withKafka(@Nullable KafkaSource source) {
      return new Table(id, name, columns, primaryKey, partitionCount, retentionMillis, source);
    }
  }

  /**
   * A materialized view.
   *
   * @param query the text of its SELECT
   * @param dependencyIds the relations that {@code query} names, also through plain views. A
   *     restore needs them even if {@code plan} does not scan them.
   */
  @StoredName("View")
  record View(
      long id,
      String name,
      List<ColumnDefinition> columns,
      String query,
      DataflowPlan plan,
      List<Long> dependencyIds)
      implements Relation {
    public static final int MAX_PARALLELISM = 1024;

    /** A materialized view that depends only on the sources of {@code plan}. */
    public View(
        long id, String name, List<ColumnDefinition> columns, String query, DataflowPlan plan) {
      this(id, name, columns, query, plan, List.of());
    }

    /** Returns whether {@code plan} scans the relation itself, and not only through other views. */
    public boolean hasSource(long relationId) {
      return plan.sources().stream().anyMatch(source -> source.relationId() == relationId);
    }

    public View withId(long newId) {
      return new View(newId, name, columns, query, plan, dependencyIds);
    }
  }

  /**
   * A named query without state, which the binder expands at each use.
   *
   * @param timeZone in which the timestamptz literals of {@code query} are read
   * @param inputIds the relations that {@code query} uses, except system tables
   */
  @StoredName("PlainView")
  record PlainView(
      long id,
      String name,
      List<ColumnDefinition> columns,
      String query,
      String timeZone,
      List<Long> inputIds)
      implements Relation {
    public PlainView withId(long newId) {
      return new PlainView(newId, name, columns, query, timeZone, inputIds);
    }
  }
}
