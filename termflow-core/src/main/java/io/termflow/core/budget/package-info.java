/**
 * Accounts for the memory and disk space of a node.
 *
 * <p>Each consumer holds a {@link Reservation} of a {@link Budget}. {@link TemporaryMemory} charges
 * the intermediate values of a statement.
 */
package io.termflow.core.budget;
