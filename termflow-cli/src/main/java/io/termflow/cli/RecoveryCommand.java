package io.termflow.cli;

import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import io.termflow.protocol.runtime.OperatorRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The commands that end a node's wait for lost machines. They run on that node's machine. */
abstract class RecoveryCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIRECTORY",
      showDefaultValue = Visibility.NEVER,
      description = "The data directory of the running node.")
  Path dataDirectory = Path.of("");

  @Command(
      name = "accept-loss",
      description =
          "Let a restarted coordinator or log server vote without the missing members of its group. Changes that only they have are lost.")
  static final class AcceptLoss extends RecoveryCommand {
    @Override
    public Integer call() throws IOException {
      submitRequest(
          OperatorRequest.ACCEPT_LOSS,
          "a running coordinator or log server that reaches a majority of its group, and waits for the other members");
      System.out.println("The node no longer waits for the missing members of its group.");
      return 0;
    }
  }

  @Command(
      name = "abandon-log",
      description =
          "Let the coordinator leader serve and change the catalog without the log servers, so that the tables of a lost log can be dropped.")
  static final class AbandonLog extends RecoveryCommand {
    @Override
    public Integer call() throws IOException {
      submitRequest(
          OperatorRequest.ABANDON_LOG,
          "the running coordinator leader, while too few log servers answer it");
      System.out.println(
          "The coordinator continues without the log servers, until they return or its leadership ends.");
      return 0;
    }
  }

  /** Returns once the node has accepted {@code request}, and otherwise withdraws it. */
  void submitRequest(OperatorRequest request, String expectedNode) throws IOException {
    CommandException.check(
        Files.isDirectory(dataDirectory.resolve("raft")),
        dataDirectory + " is not the data directory of " + expectedNode);
    Path requestFile = dataDirectory.resolve(request.getRequestPath());
    Path acceptanceFile = dataDirectory.resolve(request.getAcceptancePath());
    Files.deleteIfExists(acceptanceFile);
    requestFile.toFile().deleteOnExit();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!Files.exists(acceptanceFile) && System.nanoTime() < deadlineNanos) {
      // A node that is starting discards the request.
      Files.write(requestFile, new byte[0]);
      Waiting.sleepFor(POLL_INTERVAL);
    }
    Files.deleteIfExists(requestFile);
    CommandException.check(
        Files.deleteIfExists(acceptanceFile),
        "no node accepted the request in %d s, so nothing has changed; %s must belong to %s"
            .formatted(TIMEOUT.toSeconds(), dataDirectory, expectedNode));
  }
}
