package io.termflow.sql.binder;

import io.termflow.core.type.DataType;
import java.util.List;

/**
 * The result of binding a statement.
 *
 * @param parameterTypes the declared or inferred type of each parameter; none is UNKNOWN
 * @param usesSessionFunctions whether the statement contains a result of {@link
 *     Catalog#findFunction}, which a later execution must compute again
 */
public record Binding(
    BoundStatement statement, List<DataType> parameterTypes, boolean usesSessionFunctions) {}
