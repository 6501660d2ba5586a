/**
 * Immutable, weighted rows in columns.
 *
 * <p>A {@link Batch} has a {@link Vector} per column, which a {@link VectorBuilder} creates. {@link
 * Value} is a single value, for code outside the inner loops.
 */
package io.termflow.core.batch;
