package io.termflow.sql.binder;

import io.termflow.core.type.DataType;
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
 */
public record Binding(
    BoundStatement statement,
    List<DataType> parameterTypes,
    List<Integer> inlinedIndexes,
    boolean usesSessionFunctions,
    long expandedLength,
    Set<PlanDefect> avoidedDefects,
    List<Relation> readRelations) {}
