/**
 * The commands that measure a cluster under load and faults.
 *
 * <p>{@link Benchmark} is one run. {@link LoadDriver} drives its workload on the cluster, and
 * {@link BenchmarkOptions} has its settings.
 */
package io.termflow.benchmark;
