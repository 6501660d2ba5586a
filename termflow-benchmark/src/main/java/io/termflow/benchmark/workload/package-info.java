/**
 * The schemas and row generators of the benchmark's workloads.
 *
 * <p>{@link Schema} has a workload's tables and views. {@link FreightGenerator} and {@link
 * NexmarkGenerator} are two of the generators.
 */
package io.termflow.benchmark.workload;
