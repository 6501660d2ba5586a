package io.termflow.benchmark;

import io.termflow.benchmark.reads.ReadLoad;
import io.termflow.benchmark.reads.ReadOptions;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The entry point of {@code bin/termflow-bench reads}. */
@Command(
    name = "reads",
    description =
        "Start a cluster, and check and time indexed reads of a large, changing view. Exits with 1 on a wrong answer or a failed read.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
final class ReadsCommand implements Callable<Integer> {
  @Mixin ReadOptions options = new ReadOptions();

  @Override
  public Integer call() throws IOException, SQLException {
    options.checkValues();
    Address postgres = options.postgres;
    if (postgres != null) {
      return new ReadLoad(options, List.of(postgres), null).runLoad() ? 0 : 1;
    }
    try (var workspace = new Workspace(Path.of(System.getProperty("java.io.tmpdir")))) {
      LocalCluster cluster =
          workspace.startCluster(
              ClusterLayout.create(options.getClusterSize(), Ports.findFreeRange(1), false));
      if (!new ReadLoad(options, cluster.getLayout().getSqlAddresses(), cluster).runLoad()) {
        return 1;
      }
      workspace.discardLogs();
    }
    return 0;
  }
}
