package io.termflow.frontend.source;

import io.termflow.connector.source.SourceConnector;
import io.termflow.core.TermflowException;
import java.util.List;
import java.util.ServiceLoader;

/** The source connectors on the class path. */
public final class SourceConnectors {
  private static final List<SourceConnector> CONNECTORS =
      ServiceLoader.load(SourceConnector.class).stream().map(ServiceLoader.Provider::get).toList();

  private SourceConnectors() {}

  public static SourceConnector getConnector(String name) {
    return CONNECTORS.stream()
        .filter(connector -> connector.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () -> TermflowException.createUnsupported("source connector \"" + name + "\""));
  }
}
