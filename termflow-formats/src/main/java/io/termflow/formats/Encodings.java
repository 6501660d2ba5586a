package io.termflow.formats;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The names that the ENCODING option accepts. */
final class Encodings {
  private Encodings() {}

  /** Accepts PostgreSQL's names of encodings, and Java's; null stands for UTF-8. */
  static Charset findEncoding(@Nullable String name) {
    if (name == null) {
      return StandardCharsets.UTF_8;
    }
    String normalized = name.toUpperCase(Locale.ROOT).replaceAll("[-_]", "");
    String javaName =
        switch (normalized) {
          case "UTF8", "UNICODE", "SQLASCII" -> "UTF-8";
          case "ISO88595", "ISO88596", "ISO88597", "ISO88598" ->
              "ISO-8859-" + normalized.substring(7);
          case "UHC" -> "x-windows-949";
          case "LATIN7" -> "ISO-8859-13";
          case "WIN866" -> "IBM866";
          case "KOI8R" -> "KOI8-R";
          case "KOI8U" -> "KOI8-U";
          case "SJIS" -> "windows-31j";
          default -> normalized.matches("WIN\\d+") ? "windows-" + normalized.substring(3) : name;
        };
    Charset encoding = Charset.forName(javaName, null);
    if (encoding == null || !encoding.canEncode()) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY encoding \"" + name + "\" is not a supported encoding name");
    }
    return encoding;
  }
}
