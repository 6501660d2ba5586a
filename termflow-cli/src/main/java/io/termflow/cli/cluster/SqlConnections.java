package io.termflow.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.runtime.Address;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Properties;
import org.postgresql.Driver;

/** Opens JDBC connections to frontends, as the default user. */
public final class SqlConnections {
  private SqlConnections() {}

  /** Connects to {@code frontend}. A statement fails after {@code timeout} without a response. */
  public static Connection connect(Address frontend, Duration timeout) throws SQLException {
    var properties = new Properties();
    properties.setProperty("user", "termflow");
    properties.setProperty("sslmode", "disable");
    properties.setProperty("gssEncMode", "disable");
    properties.setProperty("connectTimeout", "10");
    properties.setProperty("socketTimeout", Long.toString(timeout.toSeconds()));
    return requireNonNull(
        new Driver().connect("jdbc:postgresql://" + frontend + "/termflow", properties));
  }
}
