/**
 * The record of what the clients of a benchmark run sent and received.
 *
 * <p>{@link History} holds all of it, in the times of one {@link LoadClock}.
 */
package io.termflow.benchmark.history;
