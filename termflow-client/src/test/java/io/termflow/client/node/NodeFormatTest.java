package io.termflow.client.node;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.SystemEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeFormatTest {
  @TempDir Path directory;

  /** The code of "c" is 99. */
  @ParameterizedTest
  @CsvSource({"identity, 99", "coordinator-position, c", "cluster-identity, c"})
  void refusesANewerFormat(String fileName, String content) throws IOException {
    Files.writeString(directory.resolve(fileName), content);
    TermflowException failure = assertThrows(TermflowException.class, this::startNode);
    assertTrue(
        failure.getMessage().contains(directory.toString())
            && failure.getMessage().contains("format version 99"),
        failure.getMessage());
  }

  private void startNode() {
    Address address = new Address("127.0.0.1", 0);
    try (SystemEnvironment node =
        SystemEnvironment.open(
            new NodeConfig(
                "cluster",
                "node",
                Role.WORKER,
                "host",
                directory,
                address,
                address.host(),
                null,
                List.of(),
                List.of(),
                false))) {
      NodeSession.start(node, node.createEventLoop("main"), address, new NodeSession.Listener() {});
    }
  }
}
