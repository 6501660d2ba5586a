package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.TimeZones;
import io.termflow.frontend.limits.Limits;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.AccessLevel;
import io.termflow.protocol.model.SqlRole;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The run-time parameters of one session. A value that would change results or formats in a way
 * that the engine does not implement is refused.
 */
public final class Settings {

  static final String DATABASE = "termflow";

  /**
   * @param isReported whether the client is told of each change
   * @param normalizer validates a new value; null if the parameter cannot be changed
   */
  private record Definition(
      String name,
      String defaultValue,
      boolean isReported,
      @Nullable UnaryOperator<String> normalizer) {}

  private static final UnaryOperator<String> ANY = UnaryOperator.identity();
  private static final Map<String, Long> MILLIS_PER_UNIT =
      Map.of("", 1L, "ms", 1L, "s", 1000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Definition> DEFINITIONS =
      Stream.of(
              new Definition("application_name", "", true, ANY),
              new Definition("bytea_output", "hex", false, ANY),
              new Definition(
                  "client_encoding",
                  "UTF8",
                  true,
                  requireMatch("utf-?8|unicode|sql_ascii", "UTF8")),
              new Definition(
                  "client_min_messages", "notice", false, value -> value.toLowerCase(Locale.ROOT)),
              new Definition(
                  "DateStyle",
                  "ISO, MDY",
                  true,
                  requireMatch("(iso|mdy|us)(, *(iso|mdy|us))?", "ISO, MDY")),
              new Definition(
                  "default_transaction_isolation",
                  "read committed",
                  false,
                  Settings::normalizeIsolation),
              new Definition(
                  "default_transaction_read_only", "off", true, Settings::normalizeBoolean),
              new Definition("extra_float_digits", "1", false, requireMatch("[123]", "1")),
              new Definition(
                  "idle_in_transaction_session_timeout", "0", false, requireMatch("0", "0")),
              new Definition("in_hot_standby", "off", true, null),
              new Definition("integer_datetimes", "on", true, null),
              new Definition(
                  "IntervalStyle", "postgres", true, requireMatch("postgres", "postgres")),
              new Definition("is_superuser", "off", true, null),
              new Definition("lc_collate", "C.UTF-8", false, null),
              new Definition("lc_ctype", "C.UTF-8", false, null),
              new Definition("lock_timeout", "0", false, ANY),
              new Definition(
                  "password_encryption",
                  "scram-sha-256",
                  false,
                  requireMatch("scram-sha-256", "scram-sha-256")),
              new Definition(
                  "max_connections", String.valueOf(Limits.MAX_CONNECTIONS), false, null),
              new Definition("max_identifier_length", "63", false, null),
              new Definition("max_index_keys", "32", false, null),
              new Definition("search_path", "public", false, ANY),
              new Definition("server_encoding", "UTF8", true, null),
              new Definition("server_version", "15.0", true, null),
              new Definition("server_version_num", "150000", false, null),
              new Definition("session_authorization", "", true, null),
              new Definition(
                  "standard_conforming_strings", "on", true, requireMatch("on|true", "on")),
              new Definition(
                  "statement_timeout", "0", false, value -> String.valueOf(parseMillis(value))),
              new Definition("synchronous_commit", "on", false, _ -> "on"),
              new Definition("termflow.last_write", "", false, null),
              new Definition("TimeZone", "UTC", true, Settings::normalizeZone),
              new Definition(
                  "transaction_isolation", "read committed", false, Settings::normalizeIsolation),
              new Definition("transaction_read_only", "off", false, Settings::normalizeBoolean))
          .collect(
              Collectors.toMap(
                  definition -> definition.name().toLowerCase(Locale.ROOT),
                  Function.identity(),
                  (first, _) -> first,
                  TreeMap::new));

  /** The values that differ from the defaults. These maps are immutable, so a copy is free. */
  private Map<String, String> values = Map.of();

  private Map<String, String> startupValues = Map.of();

  /** The values after a commit, so without those of SET LOCAL. */
  private Map<String, String> sessionValues = Map.of();

  private Map<String, String> rollbackValues = Map.of();
  private @Nullable Map<String, String> reportedValues;
  private ZoneId zone = TimeZones.parseZone("UTC");
  private String lastWrite = "";

  private final SqlRole role;

  private Settings(SqlRole role) {
    this.role = role;
    values =
        Map.of(
            "session_authorization",
            role.name(),
            "is_superuser",
            role.level() == AccessLevel.ADMINISTRATOR ? "on" : "off");
  }

  /** Returns the role as it was at login. */
  SqlRole getLoginRole() {
    return role;
  }

  /** Checks the database of a startup message, and applies its other parameters. */
  public static Settings fromStartup(SqlRole role, Map<String, String> parameters) {

    String database = parameters.getOrDefault("database", role.name());
    if (!database.equals(DATABASE)) {
      throw new TermflowException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"" + database + "\" does not exist; connect to \"" + DATABASE + "\"");
    }
    Settings settings = new Settings(role);
    parameters.forEach(
        (name, value) -> {
          switch (name) {
            case "user", "database" -> {}
            case "options" -> settings.applyCommandLine(value);
            default -> settings.setValue(name, value, false);
          }
        });
    settings.startupValues = settings.values;
    return settings;
  }

  /** Passes each reported parameter that changed since the last call to {@code receiver}. */
  public void reportChanges(BiConsumer<String, String> receiver) {
    Map<String, String> previous = reportedValues;
    if (values.equals(previous)) {
      return;
    }
    DEFINITIONS.forEach(
        (key, definition) -> {
          if (definition.isReported()
              && (previous == null || !Objects.equals(previous.get(key), values.get(key)))) {
            receiver.accept(definition.name(), getValue(key));
          }
        });
    reportedValues = values;
  }

  ZoneId getZone() {
    return zone;
  }

  long getStatementTimeoutMillis() {
    return Long.parseLong(values.getOrDefault("statement_timeout", "0"));
  }

  void setLastWrite(WriteResult result) {
    lastWrite = result.partition() + ":" + result.endOffset();
  }

  /** Returns the spelling of {@code name} that SHOW uses. */
  static String getDisplayName(String name) {
    Definition definition = DEFINITIONS.get(name.toLowerCase(Locale.ROOT));
    return definition == null ? name : definition.name();
  }

  /** Returns the built-in parameters, ordered by name. */
  Map<String, String> getAllValues() {
    Map<String, String> all = new LinkedHashMap<>();
    DEFINITIONS.forEach((key, definition) -> all.put(definition.name(), getValue(key)));
    return all;
  }

  @Nullable String findValue(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    if (key.equals("termflow.last_write")) {
      return lastWrite;
    }
    if (key.startsWith("transaction_") && !values.containsKey(key)) {
      return findValue("default_" + key);
    }
    Definition definition = DEFINITIONS.get(key);
    return definition == null
        ? values.get(key)
        : values.getOrDefault(key, definition.defaultValue());
  }

  String getValue(String name) {
    String value = findValue(name);
    if (value == null) {
      throw createUnrecognized(name);
    }
    return value;
  }

  /**
   * Sets a parameter, or with a null {@code value} resets it. As in PostgreSQL, applications may
   * define their own parameters, whose names have a dot.
   */
  void setValue(String name, @Nullable String value, boolean isLocal) {
    String key = name.toLowerCase(Locale.ROOT);
    Definition definition = DEFINITIONS.get(key);
    if (definition == null && (!key.contains(".") || key.startsWith("termflow."))) {
      throw createUnrecognized(name);
    }
    UnaryOperator<String> normalizer = definition == null ? ANY : definition.normalizer();
    if (normalizer == null) {
      throw new TermflowException(
          SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + name + "\" cannot be changed");
    }
    String normalized;
    try {
      normalized = value == null ? startupValues.get(key) : normalizer.apply(value);
    } catch (IllegalArgumentException invalid) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \""
              + name
              + "\": \""
              + value
              + "\"; "
              + invalid.getMessage(),
          invalid);
    }
    Map<String, String> newValues = copyWithValue(values, key, normalized);
    if (newValues.toString().length() > Limits.MAX_SETTINGS_LENGTH) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "parameter \""
              + name
              + "\" exceeds the limit of "
              + Limits.MAX_SETTINGS_LENGTH
              + " characters for all parameters");
    }
    installValues(newValues);
    if (!isLocal) {
      sessionValues = copyWithValue(sessionValues, key, normalized);
    }
  }

  void resetAll() {
    sessionValues = startupValues;
    installValues(startupValues);
  }

  void beginTransaction() {
    rollbackValues = sessionValues;
  }

  void finishTransaction(boolean isCommitted) {
    sessionValues = isCommitted ? sessionValues : rollbackValues;
    installValues(sessionValues);
  }

  private void installValues(Map<String, String> newValues) {
    if (!Objects.equals(newValues.get("timezone"), values.get("timezone"))) {
      zone = TimeZones.parseZone(newValues.getOrDefault("timezone", "UTC"));
    }
    values = newValues;
  }

  /** Applies the startup parameter "options": {@code -c name=value} or {@code --name=value}. */
  private void applyCommandLine(String options) {
    for (String argument : options.trim().split("(?<!\\\\)\\s+", -1)) {
      String[] assignment = argument.replaceFirst("^(-c|--)", "").replace("\\ ", " ").split("=", 2);
      if (assignment.length == 2) {
        setValue(assignment[0].replace('-', '_'), assignment[1], false);
      } else if (!assignment[0].isEmpty()) {
        throw new TermflowException(
            SqlState.SYNTAX_ERROR, "invalid command-line argument for server process: " + argument);
      }
    }
  }

  private static Map<String, String> copyWithValue(
      Map<String, String> source, String key, @Nullable String value) {
    Map<String, String> copy = new HashMap<>(source);
    copy.compute(key, (_, _) -> value);
    return copy;
  }

  private static UnaryOperator<String> requireMatch(String pattern, String supportedValue) {
    return value -> {
      if (!value.matches("(?i)'?(" + pattern + ")'?")) {
        throw new IllegalArgumentException("only \"" + supportedValue + "\" is supported");
      }
      return supportedValue;
    };
  }

  private static String normalizeZone(String value) {
    var _ = TimeZones.parseZone(value);
    return value;
  }

  private static String normalizeIsolation(String value) {
    if (!value.matches("(?i)read (un)?committed|repeatable read")) {
      throw new IllegalArgumentException("the highest supported level is \"repeatable read\"");
    }
    return value.toLowerCase(Locale.ROOT);
  }

  private static String normalizeBoolean(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "on", "true", "yes", "1" -> "on";
      case "off", "false", "no", "0" -> "off";
      default -> throw new IllegalArgumentException("expected a Boolean value");
    };
  }

  private static long parseMillis(String value) {
    String unit = value.replaceFirst("^\\d{1,9} *", "");
    Long unitMillis = MILLIS_PER_UNIT.get(unit);
    if (unitMillis == null || unit.equals(value)) {
      throw new IllegalArgumentException("expected an integer with the unit ms, s, min, h or d");
    }
    return Long.parseLong(value.substring(0, value.length() - unit.length()).trim()) * unitMillis;
  }

  private static TermflowException createUnrecognized(String name) {
    return new TermflowException(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
  }
}
