package io.termflow.formats;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The names that the ENCODING option accepts. */
final class Encodings {
  private static final Set<String> UTF_8_NAMES = Set.of("UTF8", "UNICODE", "SQLASCII");
  private static final Map<PostgresEncoding, Charset> CHARSETS = new ConcurrentHashMap<>();

  private Encodings() {}

  /** Accepts PostgreSQL's names of encodings, and Java's; null stands for UTF-8. */
  static Charset findEncoding(@Nullable String name) {
    if (name == null
        || UTF_8_NAMES.contains(name)
        || UTF_8_NAMES.contains(PostgresEncoding.normalizeName(name))) {
      return StandardCharsets.UTF_8;
    }
    if (PostgresEncoding.findEncoding(name) instanceof PostgresEncoding postgresEncoding) {
      return CHARSETS.computeIfAbsent(postgresEncoding, PostgresCharset::createCharset);
    }
    Charset encoding = Charset.forName(name, null);
    if (encoding == null || !encoding.canEncode()) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY encoding \"" + name + "\" is not a supported encoding name");
    }
    return encoding;
  }
}
