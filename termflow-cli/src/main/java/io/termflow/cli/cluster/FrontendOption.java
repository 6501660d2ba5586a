package io.termflow.cli.cluster;

import io.termflow.cli.command.CommandException;
import io.termflow.protocol.model.Address;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The option of the commands that are SQL clients. */
public final class FrontendOption {
  @Option(
      names = "--frontend",
      paramLabel = "HOST:PORT",
      description =
          "The SQL address of any frontend. PGUSER, PGPASSWORD, PGSSLMODE and PGSSLROOTCERT apply as in psql.")
  Address address = new Address(Ports.LOOPBACK, 4566);

  /** Statements on the connection have no timeout. */
  public Connection openConnection() throws SQLException {
    try {
      return SqlConnections.connect(address, Duration.ZERO);
    } catch (SQLException failure) {
      if (String.valueOf(failure.getMessage()).contains("no password was provided")) {
        throw new CommandException(
            "the frontend at " + address + " requires a password; set PGPASSWORD", failure);
      }
      throw failure;
    }
  }
}
