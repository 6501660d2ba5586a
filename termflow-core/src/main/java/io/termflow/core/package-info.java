/**
 * The errors and invariant checks of all modules.
 *
 * <p>Every expected failure is a {@link TermflowException} with a {@link SqlState}. {@link Checks}
 * stay enabled in production.
 */
package io.termflow.core;
