package io.termflow.connector.kafka;

import io.termflow.connector.ConnectionFiles;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.runtime.NodeConfig;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * The brokers of a table or sink. Secrets exist only here, read from a file of the frontend. That
 * file also names the brokers, so no SQL statement can direct its secrets to another server.
 */
final class ClientSettings {
  private static final Pattern SECRET_KEY =
      Pattern.compile(".*(password|secret|jaas|user\\.info|keystore\\.key).*");

  private final @Nullable String connection;
  private final Properties settings = new Properties();

  /**
   * Without {@code bootstrapServers}, reads the file of {@code connection} from {@code directory}.
   */
  ClientSettings(@Nullable String bootstrapServers, @Nullable String connection, Path directory) {
    this.connection = connection;
    if (bootstrapServers != null) {
      settings.put("bootstrap.servers", bootstrapServers);
      return;
    }
    settings.putAll(
        ConnectionFiles.loadFile(directory, "Kafka", Objects.requireNonNull(connection)));
  }

  static Path getConnectionDirectory(NodeConfig config) {
    return ConnectionFiles.getDirectory(config, "kafka");
  }

  Properties getProperties() {
    return settings;
  }

  /** A connection file names its own registry; otherwise it is at {@code optionUrl}. */
  SchemaRegistry createSchemaRegistry(@Nullable String optionUrl, String topic) {
    String url = settings.getProperty("schema.registry.url", optionUrl);
    if (url == null) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "Kafka connection \"" + connection + "\" has no schema.registry.url");
    }
    return new SchemaRegistry(url, settings.getProperty("basic.auth.user.info"), topic);
  }

  /** Returns the messages of {@code failure} and its causes, without any secret of the settings. */
  String describeFailure(Throwable failure) {
    Set<String> messages = new LinkedHashSet<>();
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof org.apache.kafka.common.errors.TimeoutException) {
        messages.add(
            "no broker of " + settings.getProperty("bootstrap.servers") + " answers in time");
      } else if (cause.getCause() == null
          || cause instanceof KafkaException
          || cause instanceof TermflowException) {
        messages.add(
            Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName()));
      }
    }
    String message = String.join(": ", messages);
    if (message.contains("JAAS")) {
      // The parser's errors quote the token at which it stopped, which can be a part of a password.
      return "sasl.jaas.config is missing or invalid in connection \"" + connection + "\"";
    }
    for (String key : settings.stringPropertyNames()) {
      if (SECRET_KEY.matcher(key).matches()) {
        for (String token : settings.getProperty(key).split("[\\s\"';=]+", -1)) {
          message =
              token.length() < 3 || token.matches("username|password|required")
                  ? message
                  : message.replace(token, "***");
        }
      }
    }
    return message;
  }
}
