package io.termflow.protocol.model;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import org.jspecify.annotations.Nullable;

/** A host name or IP address, and a TCP port. */
public record Address(String host, int port) {
  /** Parses {@code host:port}. */
  public static Address parse(String text) {
    int separator = text.lastIndexOf(':');
    String port = text.substring(separator + 1);
    if (separator < 1 || !port.matches("\\d{1,5}") || Integer.parseInt(port) > 65535) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE, "address \"" + text + "\" is not HOST:PORT");
    }
    return new Address(text.substring(0, separator), Integer.parseInt(port));
  }

  // The generated methods use method handles, which are slow in C1 code.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Address address && port == address.port && host.equals(address.host);
  }

  @Override
  public int hashCode() {
    return 31 * host.hashCode() + port;
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
