package io.termflow.benchmark.reads;

import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.command.CommandException;
import io.termflow.protocol.model.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code termflow-bench reads}. */
public final class ReadOptions {
  @Option(names = "--vehicles", paramLabel = "N", description = "The rows of the view.")
  int vehicleCount = 1_000_000;

  @Option(names = "--rate", paramLabel = "N", description = "Changed rows per second.")
  int changeRate = 20_000;

  @Option(names = "--clients", paramLabel = "N", description = "Connections that read.")
  int clientCount = 32;

  @Option(
      names = "--kinds",
      paramLabel = "KIND",
      split = ",",
      description = "The reads to time, one after another.")
  List<ReadKind> kinds = List.of(ReadKind.values());

  @Option(names = "--seconds", paramLabel = "N", description = "The measured time of each kind.")
  int seconds = 10;

  @Option(names = "--warm-up", paramLabel = "N", description = "The seconds before that.")
  int warmUpSeconds = 5;

  @Option(names = "--kill", description = "Kill a worker of the view while each kind is measured.")
  boolean killsWorkers;

  @Option(names = "--workers", paramLabel = "N", description = "The number of workers.")
  int workerCount = 4;

  @Option(
      names = "--postgres",
      paramLabel = "HOST:PORT",
      description =
          "Read indexed tables of this PostgreSQL server instead. It needs the role and the empty database termflow.")
  public @Nullable Address postgres;

  public void checkValues() {
    CommandException.check(
        vehicleCount >= 1000 && vehicleCount % Fleet.VEHICLES_PER_DRIVER == 0,
        "--vehicles must be a multiple of " + Fleet.VEHICLES_PER_DRIVER + ", and at least 1000");
    CommandException.check(
        Math.min(Math.min(changeRate, clientCount), seconds) > 0 && warmUpSeconds >= 0,
        "--rate, --clients and --seconds must be positive, and --warm-up must not be negative");
    CommandException.check(postgres == null || !killsWorkers, "--kill excludes --postgres");
  }

  public ClusterSize getClusterSize() {
    return new ClusterSize(workerCount, workerCount, 3, 1, 1);
  }
}
