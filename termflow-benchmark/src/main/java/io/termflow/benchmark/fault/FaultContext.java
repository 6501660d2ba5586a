package io.termflow.benchmark.fault;

import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.LoadClock;
import io.termflow.benchmark.report.ResourceMonitor;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.protocol.runtime.Address;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * What faults act on and report to.
 *
 * @param stallDuration how long a view stays stalled or slow
 * @param progress receives a line for each action
 */
public record FaultContext(
    LocalCluster cluster,
    List<Address> frontends,
    History history,
    LoadClock clock,
    ResourceMonitor resources,
    RandomGenerator random,
    Duration stallDuration,
    Consumer<String> progress) {}
