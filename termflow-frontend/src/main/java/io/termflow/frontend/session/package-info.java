/**
 * The state of a SQL connection and its transaction.
 *
 * <p>Start with {@link Session}. {@link Transaction} has its uncommitted changes, and {@link
 * Execution} is one run of a statement.
 */
package io.termflow.frontend.session;
