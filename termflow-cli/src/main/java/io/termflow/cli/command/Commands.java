package io.termflow.cli.command;

import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import picocli.CommandLine;

/** Runs a picocli command, and reports every expected failure as one line on standard error. */
public final class Commands {
  public static final String VERSION = "Termflow 0.1.0";

  private Commands() {}

  /** Returns the exit code: the command's own, 1 for a failure, or 2 for invalid arguments. */
  public static int execute(Object command, String... arguments) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Address.class, Commands::parseAddress)
        .setParameterExceptionHandler(
            (failure, _) -> {
              String name = failure.getCommandLine().getCommandSpec().qualifiedName();
              System.err.println("termflow: " + failure.getMessage() + "; see " + name + " --help");
              return 2;
            })
        .setExecutionExceptionHandler(
            (failure, _, _) -> {
              System.err.println(
                  "termflow: "
                      + switch (failure) {
                        case CommandException _, TermflowException _, SQLException _ ->
                            failure.getMessage();
                        case IOException _, UncheckedIOException _ ->
                            TermflowException.from(failure).getMessage();
                        default -> throw failure;
                      });
              return 1;
            })
        .execute(arguments);
  }

  private static Address parseAddress(String text) {
    try {
      return Address.parse(text);
    } catch (TermflowException failure) {
      throw new CommandLine.TypeConversionException(failure.getMessage());
    }
  }
}
