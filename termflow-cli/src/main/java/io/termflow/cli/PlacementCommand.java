package io.termflow.cli;

import io.termflow.cli.cluster.FrontendOption;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * The commands that move tasks or finalize an upgrade. Each calls the SQL procedure of its name,
 * and prints its progress.
 */
abstract class PlacementCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Mixin FrontendOption frontend = new FrontendOption();

  /** A command whose argument is a worker or a host. */
  abstract static class TargetCommand extends PlacementCommand {
    @Parameters(
        paramLabel = "TARGET",
        description = "A worker's node id, or a host id.",
        showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER)
    String target = "";
  }

  @Command(
      name = "drain",
      description =
          "Move all tasks and checkpoint copies off a worker or host, and wait until it is empty.")
  static final class Drain extends TargetCommand {
    @Override
    public Integer call() throws SQLException {
      return callProcedure(
          "CALL termflow.drain(?)", List.of(target), target + " is drained and can be stopped.");
    }
  }

  @Command(name = "undrain", description = "Let a drained worker or host receive tasks again.")
  static final class Undrain extends TargetCommand {
    @Override
    public Integer call() throws SQLException {
      return callProcedure(
          "CALL termflow.undrain(?)",
          List.of(target),
          target + " can receive tasks; run termflow rebalance to move some there.");
    }
  }

  @Command(
      name = "rebalance",
      description = "Even out the workers' task counts, and wait until the tasks have moved.")
  static final class Rebalance extends PlacementCommand {
    @Override
    public Integer call() throws SQLException {
      return callProcedure("CALL termflow.rebalance()", List.of(), "The rebalance has finished.");
    }
  }

  @Command(
      name = "finalize-upgrade",
      description =
          "Activate the new build's features once all nodes run it. No node can go back afterwards.")
  static final class FinalizeUpgrade extends PlacementCommand {
    @Override
    public Integer call() throws SQLException {
      return callProcedure(
          "CALL termflow.finalize_upgrade()", List.of(), "The upgrade is finalized.");
    }
  }

  /** Returns the exit code. */
  int callProcedure(String sql, List<String> arguments, String successMessage) throws SQLException {
    try (Connection connection = frontend.openConnection();
        PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < arguments.size(); index++) {
        statement.setString(index + 1, arguments.get(index));
      }
      FutureTask<Boolean> execution = new FutureTask<>(statement::execute);
      Thread.startVirtualThread(execution);
      SQLWarning printed = null;
      boolean isDone;
      do {
        isDone = Waiting.waitUntil(POLL_INTERVAL, POLL_INTERVAL, execution::isDone);
        for (SQLWarning next;
            (next = printed == null ? statement.getWarnings() : printed.getNextWarning()) != null;
            printed = next) {
          System.out.println(next.getMessage());
        }
      } while (!isDone);
      if (execution.state() == java.util.concurrent.Future.State.FAILED) {
        throw new CommandException(
            String.valueOf(execution.exceptionNow().getMessage()), execution.exceptionNow());
      }
    }
    System.out.println(successMessage);
    return 0;
  }
}
