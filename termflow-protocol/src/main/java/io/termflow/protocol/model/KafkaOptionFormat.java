package io.termflow.protocol.model;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The valid values of the options that Kafka tables and sinks share. */
public enum KafkaOptionFormat {
  TOPIC("[\\w.-]{1,249}", "a Kafka topic name"),
  BOOTSTRAP_SERVERS(
      "[\\w.\\[\\]:-]+:\\d{1,5}(, ?[\\w.\\[\\]:-]+:\\d{1,5}){0,99}",
      "HOST:PORT, separated by commas"),
  CONNECTION("[\\w-]{1,100}", "a name of letters, digits, \"_\" and \"-\""),
  SCHEMA_REGISTRY_URL("https?://[\\w.\\[\\]:/-]{1,500}", "an HTTP URL without credentials");

  private final String pattern;
  private final String expected;

  KafkaOptionFormat(String pattern, String expected) {
    this.pattern = pattern;
    this.expected = expected;
  }

  /** Returns the option's value, which {@code options} supplies by name, or null. */
  public @Nullable String takeValue(Function<String, @Nullable String> options) {
    String optionName = name().toLowerCase(Locale.ROOT);
    return checkValue(optionName, options.apply(optionName), pattern, expected);
  }

  /** Returns {@code text}. The error omits it, because it could be a misplaced secret. */
  public static @Nullable String checkValue(
      String optionName, @Nullable String text, String pattern, String expected) {
    if (text != null && !text.matches(pattern)) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for option \"" + optionName + "\": expected " + expected);
    }
    return text;
  }
}
