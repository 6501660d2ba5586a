package io.termflow.benchmark;

import io.termflow.benchmark.workload.LedgerGenerator;
import io.termflow.benchmark.workload.NexmarkGenerator;
import io.termflow.benchmark.workload.StepSource;
import io.termflow.benchmark.workload.StorefrontGenerator;
import io.termflow.benchmark.workload.WorkloadWriter;
import io.termflow.cli.command.CommandException;
import io.termflow.cli.command.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code bin/termflow-workload}. */
@Command(
    name = "termflow-workload",
    description = "Generate further workloads, and time the interfaces that they do not use.",
    version = Commands.VERSION,
    mixinStandardHelpOptions = true,
    subcommands = {
      WorkloadCommand.Generate.class,
      InterfacesCommand.class,
      FanOutCommand.class,
      IngestCommand.class
    })
public final class WorkloadCommand {
  private static final int MAX_SIZE = 1000;

  private WorkloadCommand() {}

  public static void main(String[] arguments) {
    System.exit(Commands.execute(new WorkloadCommand(), arguments));
  }

  static void checkSize(int size) {
    CommandException.check(
        size >= 1 && size <= MAX_SIZE, "--size is " + size + "; it must be from 1 to " + MAX_SIZE);
  }

  @Command(
      name = "generate",
      description = "Write a directory for termflow-bench --workload.",
      mixinStandardHelpOptions = true,
      showDefaultValues = true)
  static final class Generate implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "NAME", description = "storefront, nexmark or ledger.")
    String workload = "";

    @Parameters(index = "1", paramLabel = "DIRECTORY", description = "A new directory.")
    Path directory = Path.of("");

    @Option(
        names = "--size",
        paramLabel = "N",
        description = "The number of events, in units of 3 million (about 250 MB).")
    int size = 1;

    @Option(names = "--seed", paramLabel = "N", description = "Selects the events.")
    long seed = 1;

    @Option(
        names = "--accounts",
        paramLabel = "N",
        description = "For ledger, the number of groups in the state.")
    int accountCount = 20_000_000;

    @Option(
        names = "--active-percent",
        paramLabel = "N",
        description = "For ledger, the share of the accounts, newest first, that postings change.")
    int activePercent = 100;

    @Override
    public Integer call() throws IOException {
      checkSize(size);
      CommandException.check(
          accountCount >= 1, "--accounts is " + accountCount + "; it must be at least 1");
      CommandException.check(
          activePercent >= 1 && activePercent <= 100,
          "--active-percent is " + activePercent + "; it must be from 1 to 100");
      StepSource source =
          switch (workload) {
            case "storefront" -> new StorefrontGenerator(seed, size);
            case "ledger" -> new LedgerGenerator(seed, size, accountCount, activePercent);
            case "nexmark" -> new NexmarkGenerator(seed, 200_000, 15 * size);
            default ->
                throw new CommandException(
                    "the workload is " + workload + "; it must be storefront, nexmark or ledger");
          };
      WorkloadWriter.writeWorkload(workload, source, directory);
      return 0;
    }
  }
}
