package io.termflow.cli.node;

import io.termflow.protocol.model.Address;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The settings for the program that probes and stops a node's process, such as a kubelet.
 *
 * @param healthAddress where the {@link HealthServer} listens; null for none
 * @param drainTimeout the limit of the {@link ShutdownDrain}; zero for no drain
 */
public record SupervisorOptions(@Nullable Address healthAddress, Duration drainTimeout) {
  /** Returns arguments of {@link NodeMain}, which follow those of {@link NodeArguments}. */
  public List<String> formatArguments() {
    return List.of(
        "health-listen=" + Objects.toString(healthAddress, ""),
        "drain-timeout=" + drainTimeout.toSeconds());
  }

  /** The nodes of a local cluster have neither argument. */
  static SupervisorOptions parseArguments(List<String> arguments) {
    Map<String, String> values = NodeArguments.parseValues(arguments);
    String address = values.getOrDefault("health-listen", "");
    return new SupervisorOptions(
        address.isEmpty() ? null : Address.parse(address),
        Duration.ofSeconds(Long.parseLong(values.getOrDefault("drain-timeout", "0"))));
  }
}
