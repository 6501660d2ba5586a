/**
 * The commands that compare Termflow with Flink.
 *
 * <p>{@link FreightCommand} and {@link NexmarkCommand} each run one workload.
 */
package io.termflow.peer;
