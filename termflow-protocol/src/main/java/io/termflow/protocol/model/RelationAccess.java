package io.termflow.protocol.model;

import io.termflow.core.schema.Added;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The schema and privileges of a relation, and how the query of a view reaches its inputs.
 *
 * @param searchPath the schemas in which the query's unqualified names were resolved; empty for a
 *     table, and for a view of a release that had only {@link Schema#PUBLIC}
 * @param namedInputIds the relations that the query itself names, on which the view's owner needs
 *     SELECT; unknown if both lists are empty
 * @param hasBarriers whether each plain view that the query names was bound as a security barrier
 * @param systemTableVersion selects the columns of system tables that the query sees; 0 for a
 *     table, and for a view of release 4c728174 or an earlier one
 */
public record RelationAccess(
    String schema,
    Acl acl,
    List<String> searchPath,
    List<Long> namedInputIds,
    boolean hasBarriers,
    @Added int systemTableVersion) {
  /** That of the relations of earlier releases, and of system tables. */
  public static final RelationAccess INITIAL = create(Schema.PUBLIC, Acl.INITIAL);

  public static RelationAccess create(String schema, Acl acl) {
    return new RelationAccess(schema, acl, List.of(), List.of(), false, 0);
  }

  public RelationAccess withSchema(String newSchema) {
    return new RelationAccess(
        newSchema, acl, searchPath, namedInputIds, hasBarriers, systemTableVersion);
  }

  public RelationAccess withAcl(Acl newAcl) {
    return new RelationAccess(
        schema, newAcl, searchPath, namedInputIds, hasBarriers, systemTableVersion);
  }

  public RelationAccess withInputs(List<String> newSearchPath, List<Long> newInputIds) {
    return new RelationAccess(
        schema, acl, newSearchPath, newInputIds, hasBarriers, systemTableVersion);
  }

  public RelationAccess withBarriers(boolean newHasBarriers) {
    return new RelationAccess(
        schema, acl, searchPath, namedInputIds, newHasBarriers, systemTableVersion);
  }

  public RelationAccess withSystemTableVersion(int version) {
    return new RelationAccess(schema, acl, searchPath, namedInputIds, hasBarriers, version);
  }

  public RelationAccess mapIds(LongUnaryOperator newId) {
    return withInputs(searchPath, namedInputIds.stream().map(newId::applyAsLong).toList());
  }
}
