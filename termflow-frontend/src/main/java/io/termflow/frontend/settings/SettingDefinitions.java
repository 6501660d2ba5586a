package io.termflow.frontend.settings;

import io.termflow.dataflow.value.TimeZones;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The built-in run-time parameters, with their defaults and the values that they accept. */
final class SettingDefinitions {

  /**
   * @param isReported whether the client is told of each change
   * @param normalizer validates a new value; null if the parameter cannot be changed
   */
  record Definition(
      String name,
      String defaultValue,
      boolean isReported,
      @Nullable UnaryOperator<String> normalizer) {}

  static final UnaryOperator<String> ANY = UnaryOperator.identity();

  private static final Map<String, Long> MILLIS_PER_UNIT =
      Map.of("", 1L, "ms", 1L, "s", 1000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private static final Map<String, Definition> DEFINITIONS =
      Stream.of(
              new Definition("application_name", "", true, ANY),
              new Definition("bytea_output", "hex", false, requireMatch("hex", "hex")),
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
                  SettingDefinitions::normalizeIsolation),
              new Definition(
                  "default_transaction_read_only",
                  "off",
                  true,
                  SettingDefinitions::normalizeBoolean),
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
              new Definition("max_connections", "0", false, null),
              new Definition("max_identifier_length", "63", false, null),
              new Definition("max_index_keys", "32", false, null),
              new Definition("role", "none", false, ANY),
              new Definition("search_path", "\"$user\", public", false, SearchPath::validatePath),
              new Definition("server_encoding", "UTF8", true, null),
              new Definition("server_version", "15.0", true, null),
              new Definition("server_version_num", "150000", false, null),
              new Definition("session_authorization", "", true, ANY),
              new Definition(
                  "standard_conforming_strings", "on", true, requireMatch("on|true", "on")),
              new Definition(
                  "statement_timeout", "0", false, value -> String.valueOf(parseMillis(value))),
              new Definition("synchronous_commit", "on", false, _ -> "on"),
              new Definition(
                  "termflow.fail_suspended_reads",
                  "off",
                  false,
                  SettingDefinitions::normalizeBoolean),
              new Definition("termflow.last_write", "", false, null),
              new Definition("TimeZone", "UTC", true, SettingDefinitions::normalizeZone),
              new Definition(
                  "transaction_isolation",
                  "read committed",
                  false,
                  SettingDefinitions::normalizeIsolation),
              new Definition(
                  "transaction_read_only", "off", false, SettingDefinitions::normalizeBoolean))
          .collect(
              Collectors.toMap(
                  definition -> definition.name().toLowerCase(Locale.ROOT),
                  Function.identity(),
                  (first, _) -> first,
                  TreeMap::new));

  private SettingDefinitions() {}

  /** Returns the definitions by lower-case name, in the order of those names. */
  static Map<String, Definition> getDefinitions() {
    return Collections.unmodifiableMap(DEFINITIONS);
  }

  static @Nullable Definition findDefinition(String name) {
    return DEFINITIONS.get(name.toLowerCase(Locale.ROOT));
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
    String name = TimeZones.convertOffsetSetting(value);
    var _ = TimeZones.parseZone(name);
    return name;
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
}
