/**
 * Resolves the names and types of a statement, and gives its query a logical plan.
 *
 * <p>{@link Binder} creates a {@link BoundStatement}, with its state in a {@link BindContext}.
 * {@link ViewDefinition} binds a stored view again.
 */
package io.termflow.sql.binder;
