package io.termflow.frontend.system;

import io.termflow.dataflow.function.Identifiers;
import io.termflow.dataflow.plan.Expression;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.model.Relation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The output of the type regclass. */
public final class RelationNames {
  private RelationNames() {}

  /** A name is qualified unless {@code searchPath} finds its relation. */
  public static Expression createLookup(
      CatalogVersion catalog, List<String> searchPath, Expression oid) {
    Map<String, String> names = new HashMap<>();
    for (Relation relation :
        Stream.concat(SystemTables.getRelations().stream(), catalog.getRelations().stream())
            .toList()) {
      boolean isSystemTable = SystemTables.isSystemTable(relation.id());
      String schema =
          isSystemTable ? SystemTables.getSchemaName(relation) : relation.getSchemaName();
      String name = isSystemTable ? relation.name() : relation.getLocalName();
      boolean isVisible =
          searchPath.stream()
              .filter(
                  candidate ->
                      catalog.findRelation(candidate, name) != null
                          || SystemTables.findRelation(candidate, name) != null)
              .findFirst()
              .filter(schema::equals)
              .isPresent();
      names.put(
          String.valueOf(SystemTables.getOid(relation.id())),
          (isVisible ? "" : Identifiers.quoteIfNeeded(schema) + ".")
              + Identifiers.quoteIfNeeded(name));
    }
    return Lookups.createTextLookup(oid, names);
  }
}
