package io.termflow.cli;

import io.termflow.cli.backup.BackupCommand;
import io.termflow.cli.backup.RestoreCommand;
import io.termflow.cli.command.Commands;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/**
 * The entry point of {@code bin/termflow}. That script starts the demo, which is in the benchmark
 * module.
 */
@Command(
    name = "termflow",
    description = "A distributed streaming SQL engine with per-view recovery.",
    version = Commands.VERSION,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    scope = ScopeType.INHERIT,
    subcommands = {
      TermflowCommand.DemoEntry.class,
      ClusterCommand.class,
      NodeCommand.class,
      CredentialsCommand.class,
      PlacementCommand.Drain.class,
      PlacementCommand.Undrain.class,
      PlacementCommand.Rebalance.class,
      MembershipCommand.AddCoordinators.class,
      MembershipCommand.RemoveCoordinators.class,
      MembershipCommand.AddLogServers.class,
      MembershipCommand.RemoveLogServers.class,
      MembershipCommand.AddLogGroup.class,
      MembershipCommand.RemoveLogGroup.class,
      PlacementCommand.FinalizeUpgrade.class,
      RecoveryCommand.AcceptLoss.class,
      RecoveryCommand.AbandonLog.class,
      BackupCommand.class,
      RestoreCommand.class
    })
public final class TermflowCommand {
  /** Lists the demo in the help text. */
  @Command(
      name = "demo",
      description = "Show live views on a small cluster while a worker is killed.")
  static final class DemoEntry {}

  private TermflowCommand() {}

  public static void main(String[] arguments) {
    System.exit(Commands.execute(new TermflowCommand(), arguments));
  }
}
