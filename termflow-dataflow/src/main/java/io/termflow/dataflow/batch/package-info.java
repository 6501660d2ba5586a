/**
 * Operations on batches that several operators share.
 *
 * <p>They are in {@link Batches}.
 */
package io.termflow.dataflow.batch;
