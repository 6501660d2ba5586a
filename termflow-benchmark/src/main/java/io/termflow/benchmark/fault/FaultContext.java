package io.termflow.benchmark.fault;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.client.ResourceMonitor;
import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.LoadClock;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.protocol.model.Address;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What faults act on and report to.
 *
 * @param localCluster null if the nodes are on other machines
 * @param stallDuration how long a view stays stalled or slow
 * @param progress receives a line for each action
 */
public record FaultContext(
    @Nullable LocalCluster localCluster,
    List<Address> frontends,
    History history,
    LoadClock clock,
    ResourceMonitor resources,
    RandomGenerator random,
    Duration stallDuration,
    Consumer<String> progress) {
  LocalCluster getCluster() {
    return requireNonNull(localCluster);
  }
}
