package io.termflow.frontend.settings;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.value.TimeZones;
import io.termflow.frontend.limits.Limits;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.settings.SettingDefinitions.Definition;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.binder.Catalog;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The run-time parameters of one session. A value that would change results or formats in a way
 * that the engine does not implement is refused.
 */
public final class Settings {
  private static final List<String> TRANSACTION_MODES =
      List.of("transaction_isolation", "transaction_read_only");

  /** RESET ALL keeps these. */
  private static final List<String> IDENTITY_KEYS =
      List.of("session_authorization", "role", "is_superuser");

  /** The values that differ from the defaults. These maps are immutable, so a copy is free. */
  private Map<String, String> values = Map.of();

  private Map<String, String> startupValues = Map.of();

  /** The values after a commit, so without those of SET LOCAL. */
  private Map<String, String> sessionValues = Map.of();

  private Map<String, String> rollbackValues = Map.of();
  private @Nullable Map<String, String> reportedValues;
  private ZoneId zone = TimeZones.parseZone("UTC");
  private String lastWrite = "";
  private long statementStartMicros;
  private int backendPid;
  private int connectionLimit;
  private Runnable lastWriteListener = () -> {};

  private final SqlRole role;

  /** The search path of the latest statement, and what it was computed from. */
  private record ResolvedPath(String value, Authority authority, List<String> schemas) {}

  private @Nullable ResolvedPath resolvedPath;

  private Settings(SqlRole role) {
    this.role = role;
    values =
        Map.of(
            "session_authorization",
            role.name(),
            "is_superuser",
            role.isAdministrator() ? "on" : "off");
  }

  /** Returns the role as it was at login. */
  public SqlRole getLoginRole() {
    return role;
  }

  /** Returns session_user. The session may no longer be allowed to act as that role. */
  public String getSessionRoleName() {
    return values.getOrDefault("session_authorization", role.name());
  }

  /** Returns current_user. The session may no longer be allowed to act as that role. */
  public String getCurrentRoleName() {
    String name = values.get("role");
    return name == null || name.equals("none") ? getSessionRoleName() : name;
  }

  /** Follows a change of the current role. */
  public void setSuperuser(boolean isSuperuser, boolean isLocal) {
    storeValue("is_superuser", isSuperuser ? "on" : "off", isLocal);
  }

  /** Returns the schemas in which a statement of {@code authority} looks up unqualified names. */
  public List<String> getSearchPath(Authority authority) {
    String value = getValue("search_path");
    ResolvedPath path = resolvedPath;
    if (path == null || !path.authority().equals(authority) || !path.value().equals(value)) {
      path = new ResolvedPath(value, authority, SearchPath.resolvePath(value, authority));
      resolvedPath = path;
    }
    return path.schemas();
  }

  /** Returns the settings of {@code role} before those of any client. */
  public static Settings fromRole(SqlRole role) {
    return fromStartup(role, Map.of("database", Catalog.DATABASE_NAME));
  }

  /**
   * Checks the database of a startup message, and applies its other parameters after the role's.
   */
  public static Settings fromStartup(SqlRole role, Map<String, String> parameters) {

    String database = parameters.getOrDefault("database", role.name());
    if (!database.equals(Catalog.DATABASE_NAME)) {
      throw new TermflowException(
          SqlState.INVALID_CATALOG_NAME,
          "database \""
              + database
              + "\" does not exist; connect to \""
              + Catalog.DATABASE_NAME
              + "\"");
    }
    Settings settings = new Settings(role);
    role.settings().forEach((name, value) -> settings.setValue(name, value, false));
    parameters.forEach(
        (name, value) -> {
          switch (name) {
            case "user", "database" -> {}
            case "options" -> settings.applyCommandLine(value);
            default -> settings.setValue(name, value, false);
          }
        });
    settings.startupValues = settings.values;
    settings.sessionValues = settings.values;
    settings.beginTransaction();
    return settings;
  }

  /** Passes each reported parameter that changed since the last call to {@code receiver}. */
  public void reportChanges(BiConsumer<String, String> receiver) {
    Map<String, String> previous = reportedValues;
    if (values.equals(previous)) {
      return;
    }
    SettingDefinitions.getDefinitions()
        .forEach(
            (key, definition) -> {
              if (definition.isReported()
                  && (previous == null || !Objects.equals(previous.get(key), values.get(key)))) {
                receiver.accept(definition.name(), getValue(key));
              }
            });
    reportedValues = values;
  }

  /** Sets the values of pg_backend_pid() and max_connections. */
  public void setSessionValues(int pid, int maxConnectionCount) {
    backendPid = pid;
    connectionLimit = maxConnectionCount;
  }

  public int getBackendPid() {
    return backendPid;
  }

  public String getApplicationName() {
    return values.getOrDefault("application_name", "");
  }

  public long getStatementStartMicros() {
    return statementStartMicros;
  }

  public void setStatementStartMicros(long micros) {
    statementStartMicros = micros;
  }

  public ZoneId getZone() {
    return zone;
  }

  public long getStatementTimeoutMillis() {
    return Long.parseLong(values.getOrDefault("statement_timeout", "0"));
  }

  /** {@code listener} runs before termflow.last_write is read. */
  public void setLastWriteListener(Runnable listener) {
    lastWriteListener = listener;
  }

  public void setLastWrite(WriteResult result) {
    lastWrite = result.partition() + ":" + result.endOffset();
  }

  /** Returns the spelling of {@code name} that SHOW uses. */
  public static String getDisplayName(String name) {
    Definition definition = SettingDefinitions.findDefinition(name);
    return definition == null ? name : definition.name();
  }

  /** Returns the built-in parameters, ordered by name. */
  public Map<String, String> getAllValues() {
    Map<String, String> all = new LinkedHashMap<>();
    SettingDefinitions.getDefinitions()
        .forEach((key, definition) -> all.put(definition.name(), getValue(key)));
    return all;
  }

  public @Nullable String findValue(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    if (key.equals("termflow.last_write")) {
      lastWriteListener.run();
      return lastWrite;
    }
    if (key.equals("max_connections")) {
      return String.valueOf(connectionLimit);
    }
    if (key.startsWith("transaction_") && !values.containsKey(key)) {
      // A changed default applies from the next transaction.
      return TRANSACTION_MODES.contains(key)
          ? rollbackValues.getOrDefault(
              "default_" + key,
              requireNonNull(SettingDefinitions.findDefinition("default_" + key)).defaultValue())
          : findValue("default_" + key);
    }
    Definition definition = SettingDefinitions.findDefinition(key);
    return definition == null
        ? values.get(key)
        : values.getOrDefault(key, definition.defaultValue());
  }

  public String getValue(String name) {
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
  public void setValue(String name, @Nullable String value, boolean isLocal) {
    String key = name.toLowerCase(Locale.ROOT);
    Definition definition = SettingDefinitions.findDefinition(key);
    if (definition == null && (!key.contains(".") || key.startsWith("termflow."))) {
      throw createUnrecognized(name);
    }
    UnaryOperator<String> normalizer =
        definition == null ? SettingDefinitions.ANY : definition.normalizer();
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
    if (copyWithValue(values, key, normalized).toString().length() > Limits.MAX_SETTINGS_LENGTH) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "parameter \""
              + name
              + "\" exceeds the limit of "
              + Limits.MAX_SETTINGS_LENGTH
              + " characters for all parameters");
    }
    storeValue(key, normalized, isLocal);
  }

  private void storeValue(String key, @Nullable String value, boolean isLocal) {
    installValues(copyWithValue(values, key, value));
    if (!isLocal) {
      sessionValues = copyWithValue(sessionValues, key, value);
    }
  }

  /** Keeps the roles, and the modes of the current transaction, as in PostgreSQL. */
  public void resetAll() {
    Map<String, String> keptInSession = startupValues;
    Map<String, String> kept = startupValues;
    for (String key : IDENTITY_KEYS) {
      keptInSession = copyWithValue(keptInSession, key, sessionValues.get(key));
      kept = copyWithValue(kept, key, values.get(key));
    }
    for (String mode : TRANSACTION_MODES) {
      kept = values.containsKey(mode) ? copyWithValue(kept, mode, values.get(mode)) : kept;
    }
    sessionValues = keptInSession;
    installValues(kept);
  }

  /** The values that ROLLBACK TO restores. */
  public record Savepoint(Map<String, String> values, Map<String, String> sessionValues) {}

  public Savepoint createSavepoint() {
    return new Savepoint(values, sessionValues);
  }

  public void restoreSavepoint(Savepoint savepoint) {
    sessionValues = savepoint.sessionValues();
    installValues(savepoint.values());
  }

  /** Fixes the modes of a block, so that a change of their defaults affects only later ones. */
  public void beginBlock() {
    Map<String, String> fixed = new HashMap<>(values);
    TRANSACTION_MODES.forEach(mode -> fixed.put(mode, getValue(mode)));
    installValues(fixed);
  }

  public void beginTransaction() {
    rollbackValues = sessionValues;
  }

  public void finishTransaction(boolean isCommitted) {
    sessionValues = isCommitted ? sessionValues : rollbackValues;
    beginTransaction();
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

  private static TermflowException createUnrecognized(String name) {
    return new TermflowException(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
  }
}
