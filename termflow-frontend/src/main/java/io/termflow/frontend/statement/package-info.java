/**
 * Prepared statements, and their cached plans.
 *
 * <p>A {@link PreparedStatement} has a {@link StatementPlan}, which is bound to the names of a
 * {@link SessionCatalog}. Sessions share a {@link StatementCache}.
 */
package io.termflow.frontend.statement;
