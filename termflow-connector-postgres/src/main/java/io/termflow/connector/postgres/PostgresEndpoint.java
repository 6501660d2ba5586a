package io.termflow.connector.postgres;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.ConnectionFiles;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.KafkaOptionFormat;
import io.termflow.protocol.runtime.NodeConfig;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/** The database that the option {@code url} or {@code connection} names. */
public final class PostgresEndpoint {
  private static final String NAME = "(?:[^\\s:/?#@%]|%\\p{XDigit}{2}){1,200}+";
  private static final String HOST = "(?:[\\w.-]{1,253}|\\[[\\p{XDigit}:.]{2,45}])(?::\\d{1,5})?";

  /** The driver's other parameters can load classes and files, so only a file can set them. */
  private static final Pattern URL =
      Pattern.compile(
          "postgres(?:ql)?://(?<user>%1$s)@(?<hosts>%2$s(?:,%2$s){0,9})/(?<database>%1$s)(?:\\?sslmode=(?<sslmode>disable|allow|prefer|require|verify-ca|verify-full))?"
              .formatted(NAME, HOST));

  private static final String URL_SYNTAX =
      "postgresql://USER@HOST[:PORT]/DATABASE[?sslmode=MODE], without a password";

  private final String jdbcUrl;
  private final Properties settings = new Properties();

  private PostgresEndpoint(Matcher url, Properties fileSettings) {
    jdbcUrl = "jdbc:postgresql://" + url.group("hosts") + "/" + escapePlus(url.group("database"));
    settings.putAll(
        Map.of(
            "user", URLDecoder.decode(escapePlus(url.group("user")), StandardCharsets.UTF_8),
            "ApplicationName", "termflow",
            "targetServerType", jdbcUrl.contains(",") ? "primary" : "any",
            "connectTimeout", "5",
            "loginTimeout", "15",
            "tcpKeepAlive", "true"));
    if (url.group("sslmode") instanceof String sslMode) {
      settings.put("sslmode", sslMode);
    }
    settings.putAll(fileSettings);
  }

  /**
   * Reads the two options from {@code options}, and then the connection file, if they name one. The
   * errors quote no value.
   */
  public static PostgresEndpoint load(Function<String, @Nullable String> options, NodeConfig node) {
    String url = options.apply("url");
    String connection = KafkaOptionFormat.CONNECTION.takeValue(options);
    if ((url == null) == (connection == null)) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "connector postgres needs either the option \"url\" or \"connection\"");
    }
    Properties fileSettings = new Properties();
    if (connection != null) {
      fileSettings =
          ConnectionFiles.loadFile(
              ConnectionFiles.getDirectory(node, "postgres"), "PostgreSQL", connection);
      url = fileSettings.remove("url") instanceof String fileUrl ? fileUrl.strip() : "";
    }
    Matcher parts = URL.matcher(requireNonNull(url));
    if (parts.matches()) {
      return new PostgresEndpoint(parts, fileSettings);
    } else if (connection == null) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for option \"url\": expected "
              + URL_SYNTAX
              + ", which belongs in the file that the option \"connection\" names");
    }
    throw new TermflowException(
        SqlState.CONFIG_FILE_ERROR,
        "PostgreSQL connection \"" + connection + "\" needs the line url=" + URL_SYNTAX);
  }

  /** {@code requiredSettings} are properties of pgJDBC, which a file cannot override. */
  public Connection openConnection(Map<String, String> requiredSettings) throws SQLException {
    Properties properties = new Properties();
    properties.putAll(settings);
    properties.putAll(requiredSettings);
    Connection connection = new Driver().connect(jdbcUrl, properties);
    return requireNonNull(connection, jdbcUrl);
  }

  /** In a URL's path, unlike in a form, a plus sign is not a space. */
  private static String escapePlus(String component) {
    return component.replace("+", "%2B");
  }
}
