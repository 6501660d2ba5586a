/**
 * Runs bound statements.
 *
 * <p>{@link StatementDispatcher} passes each one to its executor, such as {@link QueryExecutor},
 * {@link WriteExecutor} or {@link CatalogExecutor}.
 */
package io.termflow.frontend.executor;
