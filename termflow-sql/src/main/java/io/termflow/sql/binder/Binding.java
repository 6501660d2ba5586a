package io.termflow.sql.binder;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.analysis.PlanDefect;
import java.util.List;
import java.util.Set;

/**
 * The result of binding a statement.
 *
 * @param parameterTypes the declared or inferred type of each parameter; none is UNKNOWN
 * @param inlinedIndexes the arrays of ANY and ALL, the names cast to regclass, and the arguments of
 *     {@link Catalog#inlinesArguments}; the statement must be bound again with the values of these
 *     parameters
 * @param usesSessionFunctions whether the statement contains a result of {@link
 *     Catalog#findFunction}, which a later execution must compute again
 * @param expandedLength the characters of all uses of plain views, which the statement's own length
 *     does not bound
 * @param avoidedDefects the defects of older binders whose correction this statement needs
 * @param readRelations the relations that its own text reads, on which its role needs SELECT
 * @param references the relation ids and the columns that the names of its own text mean, also
 *     those that do not reach the plan
 * @param fallibleViews the plain views that it expands, and whose own query can fail on a row
 */
public record Binding(
    BoundStatement statement,
    List<DataType> parameterTypes,
    List<Integer> inlinedIndexes,
    boolean usesSessionFunctions,
    long expandedLength,
    Set<PlanDefect> avoidedDefects,
    List<Relation> readRelations,
    References references,
    List<Relation.PlainView> fallibleViews) {
  /** {@code relationIds} are in the order of the text. */
  public record References(List<Long> relationIds, Set<Expression> columns) {}
}
