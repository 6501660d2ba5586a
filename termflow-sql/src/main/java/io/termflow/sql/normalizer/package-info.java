/**
 * Reduces a bound plan to the nodes and functions that have operators.
 *
 * <p>Start with {@link Normalizer}. Among the other rewrites are {@link Decorrelator} and {@link
 * PredicatePushdown}.
 */
package io.termflow.sql.normalizer;
