package io.termflow.benchmark;

import io.termflow.benchmark.screens.ScreenLoad;
import io.termflow.benchmark.screens.ScreenOptions;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The entry point of {@code bin/termflow-bench screens}. */
@Command(
    name = "screens",
    description =
        "Start a cluster, and check and time thousands of filtered subscriptions and readers of one view. Exits with 1 on a wrong answer or an ended subscription.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
final class ScreensCommand implements Callable<Integer> {
  @Mixin ScreenOptions options = new ScreenOptions();

  @Override
  public Integer call() throws IOException, SQLException {
    ClusterSize size = options.getClusterSize();
    try (var workspace = new Workspace(Path.of(System.getProperty("java.io.tmpdir")))) {
      LocalCluster cluster =
          workspace.startCluster(
              ClusterLayout.create(size, Ports.findFreeRange(size.frontendCount()), false));
      if (!new ScreenLoad(options, cluster).runLoad()) {
        return 1;
      }
      workspace.discardLogs();
    }
    return 0;
  }
}
