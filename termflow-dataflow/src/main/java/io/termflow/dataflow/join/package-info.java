/**
 * The incremental joins and their stored inputs.
 *
 * <p>{@link JoinOperator} is the hash join, and {@link LookupJoinOperator} the join with at most
 * one right row per key. {@link KeyedRows} stores rows by key.
 */
package io.termflow.dataflow.join;
