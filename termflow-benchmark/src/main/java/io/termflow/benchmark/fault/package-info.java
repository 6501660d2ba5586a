/**
 * Injects the faults of a benchmark run, and measures the recovery.
 *
 * <p>{@link FaultInjector} runs each {@link Scenario} as a {@link FaultSession}. {@link
 * FaultObserver} measures the faults that an operator causes instead.
 */
package io.termflow.benchmark.fault;
