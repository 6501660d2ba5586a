package io.termflow.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.cli.node.NodeArguments;
import io.termflow.protocol.model.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocalClusterTest {
  @TempDir Path directory;

  @Test
  void layoutSurvivesWritingAndGivesEachRaftNodeTwoPorts() throws IOException {
    ClusterLayout layout =
        ClusterLayout.create(new ClusterSize(7, 3, 3, 3, 2), 4566, true)
            .withResources(Map.of(Role.WORKER, "2g"), Map.of(Role.LOG, "9g"));
    layout.write(directory.resolve("layout"));
    assertEquals(layout, LocalCluster.open(directory).getLayout());
    assertEquals(
        12,
        layout.nodes().stream()
            .filter(node -> node.role() == Role.COORDINATOR || node.role() == Role.LOG)
            .flatMap(node -> Stream.of(node.port(), node.port() + 1))
            .distinct()
            .count());
    assertEquals("host-1", layout.getNode("worker-4").hostId());
    for (ClusterLayout.Node node : layout.nodes()) {
      var config = layout.createConfig(node, directory.resolve("a=b c"));
      assertEquals(config, NodeArguments.parse(NodeArguments.format(config)));
    }
  }

  @Test
  void stopSignalsOnlyTheRecordedProcess() throws Exception {
    ClusterLayout.create(new ClusterSize(1, 1, 1, 1, 1), 4566, false)
        .write(directory.resolve("layout"));
    Path pidFile = Files.createDirectory(directory.resolve("pids")).resolve("worker-0.pid");
    Process child = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(pidFile, child.pid() + "\nan-earlier-process/1\n");
      assertEquals(0, LocalCluster.open(directory).stop());
      assertTrue(child.isAlive());

      NodeProcess process = NodeProcess.identify(child.pid());
      Files.writeString(pidFile, child.pid() + "\n" + process.identity() + "\n");
      process.sendSignal(NodeProcess.Signal.STOP);
      assertTrue(
          Waiting.waitUntil(Duration.ofMinutes(1), Duration.ofMillis(10), process::isFrozen));
      assertEquals(1, LocalCluster.open(directory).stop());
      assertFalse(process.isRunning());
    } finally {
      child.destroyForcibly();
    }
  }
}
