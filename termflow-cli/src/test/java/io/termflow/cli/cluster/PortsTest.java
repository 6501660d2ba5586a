package io.termflow.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class PortsTest {
  @Test
  void rangesThatAreNotBoundYetDoNotOverlap() {
    Set<Integer> ports = new HashSet<>();
    for (int call = 0; call < 300; call++) {
      int portCount = 1 + call % 5;
      int first = Ports.findFreeRange(portCount);
      for (int port = first; port < first + portCount; port++) {
        assertTrue(ports.add(port), "port " + port + " was returned twice");
      }
    }
  }
}
