/**
 * Computes one-off queries in the frontend.
 *
 * <p>{@link QueryRunner} reads each input from a {@link BatchSource}, and {@link ResultCollector}
 * sorts and limits the rows.
 */
package io.termflow.frontend.query;
