/**
 * The limits of a log server.
 *
 * <p>{@link LogLimits} has its sizes and intervals, and {@link StatementMemory} the reservation of
 * one write.
 */
package io.termflow.log.limits;
