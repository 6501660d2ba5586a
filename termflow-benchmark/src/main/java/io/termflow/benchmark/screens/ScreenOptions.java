package io.termflow.benchmark.screens;

import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.command.CommandException;
import picocli.CommandLine.Option;

/** The options of {@code termflow-bench screens}. */
public final class ScreenOptions {
  @Option(
      names = "--subscribers",
      paramLabel = "N",
      description = "Subscriptions, each with its own filter.")
  int subscriberCount = 5000;

  @Option(
      names = "--readers",
      paramLabel = "N",
      description = "Further connections, which look up vehicles.")
  int readerCount = 5000;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Events per second; each changes one row of the view.")
  int eventRate = 20_000;

  @Option(
      names = "--read-rate",
      paramLabel = "R",
      description = "Lookups per second, of all readers together.")
  int readRate = 5000;

  @Option(names = "--vehicles", paramLabel = "N", description = "Rows of the view.")
  int vehicleCount = 200_000;

  @Option(names = "--events", description = "Subscribe with server-sent events instead of COPY.")
  boolean usesEvents;

  @Option(
      names = "--warm-up",
      paramLabel = "S",
      description = "Seconds between the last snapshot and the measurement.")
  int warmUpSeconds = 20;

  @Option(names = "--seconds", paramLabel = "S", description = "Seconds of the measurement.")
  int seconds = 30;

  @Option(
      names = "--kills",
      paramLabel = "K",
      description = "Workers of the view that are killed during the measurement.")
  int killCount;

  @Option(names = "--workers", paramLabel = "N", description = "The number of workers.")
  int workerCount = 4;

  @Option(names = "--frontends", paramLabel = "N", description = "The number of frontends.")
  int frontendCount = 2;

  /** Fails for a value that is out of range. */
  public ClusterSize getClusterSize() {
    CommandException.check(
        Math.min(Math.min(subscriberCount, vehicleCount), Math.min(eventRate, seconds)) > 0,
        "--subscribers, --vehicles, --rate and --seconds must be positive");
    CommandException.check(
        Math.min(Math.min(readerCount, readRate), Math.min(warmUpSeconds, killCount)) >= 0,
        "--readers, --read-rate, --warm-up and --kills must not be negative");
    return new ClusterSize(workerCount, workerCount, 1, 1, frontendCount);
  }
}
