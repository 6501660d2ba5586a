package io.termflow.frontend.system;

import io.termflow.frontend.query.BatchSource;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All system tables. To the binder and planner they are relations with negative ids. */
public final class SystemTables {
  private static final long RELATION_OID_OFFSET = 16_384;
  private static final List<SystemTable> TABLES =
      Stream.of(
              ClusterTables.TABLES,
              KafkaSystemTables.TABLES,
              CatalogTables.TABLES,
              AccessTables.TABLES,
              SinkSystemTables.TABLES,
              SourceSystemTables.TABLES,
              ActivityTable.TABLES,
              FunctionTables.TABLES,
              KeyAndDefaultTables.TABLES,
              EmptyTables.TABLES)
          .flatMap(List::stream)
          .map(ConstantColumns::completeTable)
          .toList();
  private static final List<Relation> RELATIONS =
      IntStream.range(0, TABLES.size())
          .<Relation>mapToObj(
              index ->
                  new Relation.Table(
                      -1L - index,
                      TABLES.get(index).name(),
                      TABLES.get(index).columns(),
                      List.of(),
                      1,
                      -1))
          .toList();

  private SystemTables() {}

  public static boolean isSystemTable(long relationId) {
    return relationId < 0;
  }

  /** Returns whether {@code relation} shows the state of the cluster, and not of the catalog. */
  public static boolean isClusterTable(Relation relation) {
    return isSystemTable(relation.id())
        && -relation.id() <= TABLES.size()
        && getTable(relation.id()).schema().equals("termflow");
  }

  public static @Nullable Relation findRelation(String schema, String name) {
    return RELATIONS.stream()
        .filter(
            relation ->
                relation.name().equals(name) && getTable(relation.id()).schema().equals(schema))
        .findFirst()
        .orElse(null);
  }

  /** Returns the OID in pg_class; those of user relations are above {@code getOid(0)}. */
  public static long getOid(long relationId) {
    return RELATION_OID_OFFSET + relationId;
  }

  public static BatchSource openRows(long relationId, SystemSnapshot snapshot) {
    return getTable(relationId).sourceFactory().apply(snapshot);
  }

  static String getSchemaName(Relation relation) {
    return isSystemTable(relation.id())
        ? getTable(relation.id()).schema()
        : relation.getSchemaName();
  }

  static List<Relation> getRelations() {
    return RELATIONS;
  }

  static SystemTable getTable(long relationId) {
    return TABLES.get((int) (-1 - relationId));
  }
}
