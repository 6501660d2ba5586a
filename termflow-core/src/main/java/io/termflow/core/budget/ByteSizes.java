package io.termflow.core.budget;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the sizes in options, such as {@code 512m}, {@code 8GB} or {@code 1.5 TiB}. */
public final class ByteSizes {
  private static final Pattern SIZE =
      Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) ?([kmgt])(?:i?b)?");
  private static final long MAX_BYTES = 1L << 56;

  private ByteSizes() {}

  /** As in PostgreSQL and the JVM, every unit is a power of 1024. */
  public static long parseSize(String optionName, String text, long minimumBytes) {
    Matcher size = SIZE.matcher(text.strip().toLowerCase(Locale.ROOT));
    double byteCount =
        size.matches()
            ? Math.scalb(
                Double.parseDouble(size.group(1)), 10 * (1 + "kmgt".indexOf(size.group(2))))
            : -1;
    if (byteCount < minimumBytes || byteCount > MAX_BYTES) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value \"%s\" for option \"%s\": expected a size from %s to %s, with the unit kB, MB, GB or TB"
              .formatted(text, optionName, formatSize(minimumBytes), formatSize(MAX_BYTES)));
    }
    return (long) byteCount;
  }

  /** Uses the largest unit that divides {@code byteCount}, and rounds up to whole kB. */
  public static String formatSize(long byteCount) {
    int exponent = Math.clamp(Long.numberOfTrailingZeros(byteCount) / 10, 1, 4);
    return Math.ceilDiv(byteCount, 1L << (10 * exponent))
        + "kMGT".substring(exponent - 1, exponent)
        + "B";
  }
}
