package io.termflow.sql.binder;

import io.termflow.core.type.DataType;
import java.util.List;

/**
 * The result of binding a statement.
 *
 * @param parameterTypes the declared or inferred type of each parameter; none is UNKNOWN
 * @param arrayIndexes the parameters that are arrays of their type; the statement is executable
 *     only after it is bound again with their values
 * @param usesSessionFunctions whether the statement contains a result of {@link
 *     Catalog#findFunction}, which a later execution must compute again
 * @param expandedLength the characters of all uses of plain views, which the statement's own length
 *     does not bound
 */
public record Binding(
    BoundStatement statement,
    List<DataType> parameterTypes,
    List<Integer> arrayIndexes,
    boolean usesSessionFunctions,
    long expandedLength) {}
