package io.termflow.connector;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.runtime.NodeConfig;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Properties;

/**
 * The files that the option {@code connection} names. A file has both the secrets and the address,
 * so no SQL statement can direct its secrets to another server.
 */
public final class ConnectionFiles {
  private ConnectionFiles() {}

  /** {@code connector} is the value of the option of that name, in lower case. */
  public static Path getDirectory(NodeConfig node, String connector) {
    String directory =
        System.getenv("TERMFLOW_" + connector.toUpperCase(Locale.ROOT) + "_DIRECTORY");
    return directory == null ? node.dataDirectory().resolve(connector) : Path.of(directory);
  }

  /** {@code systemName} is for the error, which quotes nothing from the file. */
  public static Properties loadFile(Path directory, String systemName, String connection) {
    Path file = directory.resolve(connection + ".properties");
    try (Reader reader = Files.newBufferedReader(file)) {
      Properties settings = new Properties();
      settings.load(reader);
      return settings;
    } catch (IOException | IllegalArgumentException failure) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "cannot read "
              + systemName
              + " connection \""
              + connection
              + "\" from "
              + file
              + ": "
              + failure.getClass().getSimpleName());
    }
  }
}
