package io.termflow.frontend.sink;

import io.termflow.connector.sink.SinkConnector;
import io.termflow.core.TermflowException;
import java.util.List;
import java.util.ServiceLoader;

/** The connectors on the class path. */
public final class SinkConnectors {
  private static final List<SinkConnector> CONNECTORS =
      ServiceLoader.load(SinkConnector.class).stream().map(ServiceLoader.Provider::get).toList();

  private SinkConnectors() {}

  public static SinkConnector getConnector(String name) {
    return CONNECTORS.stream()
        .filter(connector -> connector.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> TermflowException.createUnsupported("sink connector \"" + name + "\""));
  }
}
