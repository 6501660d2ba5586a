package io.termflow.cli.node;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Converts a node's settings to and from the {@code key=value} arguments of {@link NodeMain}. */
public final class NodeArguments {
  private NodeArguments() {}

  public static List<String> format(NodeConfig config) {
    NodeConfig.Security security = config.security();
    return List.of(
        "node-id=" + config.nodeId(),
        "cluster-id=" + config.clusterId(),
        "role=" + config.role(),
        "host-id=" + config.hostId(),
        "data-dir=" + config.dataDirectory(),
        "listen=" + config.listenAddress(),
        "advertise-host=" + config.advertiseHost(),
        "sql-listen=" + Objects.toString(config.sqlAddress(), ""),
        "http-listen=" + Objects.toString(config.httpAddress(), ""),
        "coordinators=" + formatAddresses(config.coordinators()),
        "log-servers=" + formatAddresses(config.logServers()),
        "credentials=" + (security == null ? "" : security.credentialsDirectory()),
        "sql-tls-required=" + (security != null && security.isSqlTlsRequired()),
        "join=" + config.isJoining(),
        "fault-injection=" + config.isFaultInjectionEnabled());
  }

  public static NodeConfig parse(List<String> arguments) {
    Map<String, String> values = parseValues(arguments);
    UnaryOperator<String> lookup = key -> requireNonNull(values.get(key), key);
    String sqlAddress = lookup.apply("sql-listen");
    String httpAddress = lookup.apply("http-listen");
    String credentials = lookup.apply("credentials");
    return new NodeConfig(
        lookup.apply("cluster-id"),
        lookup.apply("node-id"),
        Role.valueOf(lookup.apply("role")),
        lookup.apply("host-id"),
        Path.of(lookup.apply("data-dir")),
        Address.parse(lookup.apply("listen")),
        lookup.apply("advertise-host"),
        sqlAddress.isEmpty() ? null : Address.parse(sqlAddress),
        parseAddresses(lookup.apply("coordinators")),
        parseAddresses(lookup.apply("log-servers")),
        Boolean.parseBoolean(lookup.apply("fault-injection")),
        httpAddress.isEmpty() ? null : Address.parse(httpAddress),
        credentials.isEmpty()
            ? null
            : new NodeConfig.Security(
                Path.of(credentials), Boolean.parseBoolean(lookup.apply("sql-tls-required"))),
        Boolean.parseBoolean(lookup.apply("join")));
  }

  static Map<String, String> parseValues(List<String> arguments) {
    Map<String, String> values = new HashMap<>();
    for (String argument : arguments) {
      String[] parts = argument.split("=", 2);
      values.put(parts[0], parts[1]);
    }
    return values;
  }

  private static String formatAddresses(List<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }

  private static List<Address> parseAddresses(String text) {
    return text.isEmpty() ? List.of() : Arrays.stream(text.split(",")).map(Address::parse).toList();
  }
}
