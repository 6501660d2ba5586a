package io.termflow.connector.postgres.sink;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The checksum of all rows that the sink has stored, which precedes the text of its progress.
 *
 * @param types those of the sink's columns, on which the hashes depend
 */
record TableChecksum(RowChecksum rows, List<ColumnType> types) {
  private static final Pattern PREFIX =
      Pattern.compile(
          "^rows=(-?\\d{1,18}) hash=(\\p{XDigit}{16}) types=((?:,?\\d{1,10}:-?\\d{1,10})++) ");

  /** Returns null if {@code text} does not begin with a {@link #formatPrefix}. */
  static @Nullable TableChecksum parsePrefix(String text) {
    Matcher fields = PREFIX.matcher(text);
    if (!fields.find()) {
      return null;
    }
    return new TableChecksum(
        new RowChecksum(
            Long.parseLong(fields.group(1)), HexFormat.fromHexDigitsToLong(fields.group(2))),
        Arrays.stream(fields.group(3).split(",", -1))
            .map(type -> type.split(":", -1))
            .map(parts -> new ColumnType(Long.parseLong(parts[0]), Integer.parseInt(parts[1])))
            .toList());
  }

  static String removePrefix(String text) {
    return PREFIX.matcher(text).replaceFirst("");
  }

  String formatPrefix() {
    return "rows="
        + rows.rowCount()
        + " hash="
        + HexFormat.of().toHexDigits(rows.hashSum())
        + types.stream()
            .map(type -> type.oid() + ":" + type.modifier())
            .collect(joining(",", " types=", " "));
  }
}
