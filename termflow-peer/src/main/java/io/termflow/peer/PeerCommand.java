package io.termflow.peer;

import io.termflow.cli.command.Commands;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/termflow-peer}. */
@Command(
    name = "termflow-peer",
    description = "Compare Termflow with Apache Flink.",
    version = Commands.VERSION,
    mixinStandardHelpOptions = true,
    subcommands = {FreightCommand.class, NexmarkCommand.class})
public final class PeerCommand {
  private PeerCommand() {}

  public static void main(String[] arguments) {
    System.exit(Commands.execute(new PeerCommand(), arguments));
  }
}
