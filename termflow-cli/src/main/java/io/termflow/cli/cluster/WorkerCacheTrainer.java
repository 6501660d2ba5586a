package io.termflow.cli.cluster;

import io.termflow.cli.command.CommandException;
import io.termflow.cli.node.NodeJvm;
import io.termflow.cli.node.NodeResources;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the workers' ahead-of-time cache: loaded and linked classes, and the profiles of a worker
 * that ran in a small temporary cluster. With it, each worker compiles hot loops without profiling
 * them first, and leaves the rest of its code at the cheap compiler tier.
 */
final class WorkerCacheTrainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerCacheTrainer.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private WorkerCacheTrainer() {}

  /** Workers also run without the cache, so a failure only leaves {@code cacheFile} absent. */
  static void createCache(Path cacheFile, List<Path> classPath, int workerCount, Path logFile)
      throws IOException {
    Path directory = cacheFile.resolveSibling("training");
    ClusterLayout layout =
        ClusterLayout.create(new ClusterSize(1, 1, 1, 1, 1), Ports.findFreeRange(1), false);
    NodeConfig config =
        layout.createConfig(
            new ClusterLayout.Node("training", Role.WORKER, "training", 0, NodeResources.DEFAULT),
            directory.resolve("training"));
    Process worker =
        new ProcessBuilder(NodeJvm.buildTrainingCommand(config, classPath, workerCount, cacheFile))
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    boolean isComplete = false;
    try {
      LocalCluster cluster = LocalCluster.start(directory, layout);
      Thread cleanup = new Thread(cluster::killAll);
      Runtime.getRuntime().addShutdownHook(cleanup);
      try {
        TrainingWorkload.runWorkload(layout.getSqlAddresses().getFirst());
        worker.getOutputStream().close();
      } finally {
        cluster.killAll();
        Runtime.getRuntime().removeShutdownHook(cleanup);
      }
      isComplete =
          Waiting.waitUntil(TIMEOUT, Duration.ofMillis(50), () -> !worker.isAlive())
              && worker.exitValue() == 0;
    } catch (SQLException | CommandException failure) {
      LOGGER.warn("workers start without an ahead-of-time cache: {}", failure.getMessage());
    } finally {
      worker.descendants().forEach(ProcessHandle::destroyForcibly);
      worker.destroyForcibly();
      if (!isComplete) {
        Files.deleteIfExists(cacheFile);
      }
      Directories.deleteTree(directory);
    }
  }
}
