package io.termflow.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.model.Address;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.postgresql.Driver;

/**
 * Opens JDBC connections to frontends, with the PGUSER, PGPASSWORD, PGSSLMODE and PGSSLROOTCERT
 * environment variables of libpq.
 */
public final class SqlConnections {
  private SqlConnections() {}

  /** Connects to {@code frontend}. A statement fails after {@code timeout} without a response. */
  public static Connection connect(Address frontend, Duration timeout) throws SQLException {
    return connect(frontend, timeout, System.getenv());
  }

  /** Takes libpq's variables from {@code environment}. */
  static Connection connect(Address frontend, Duration timeout, Map<String, String> environment)
      throws SQLException {
    var properties = new Properties();
    properties.setProperty("user", environment.getOrDefault("PGUSER", "termflow"));
    properties.setProperty("sslmode", environment.getOrDefault("PGSSLMODE", "prefer"));
    Optional.ofNullable(environment.get("PGPASSWORD"))
        .ifPresent(password -> properties.setProperty("password", password));
    Optional.ofNullable(environment.get("PGSSLROOTCERT"))
        .ifPresent(file -> properties.setProperty("sslrootcert", file));
    properties.setProperty("gssEncMode", "disable");
    properties.setProperty("connectTimeout", "10");
    properties.setProperty("socketTimeout", Long.toString(timeout.toSeconds()));
    return requireNonNull(
        new Driver().connect("jdbc:postgresql://" + frontend + "/termflow", properties));
  }
}
