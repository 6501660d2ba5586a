package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.binder.CopyOptions.Format;
import io.termflow.sql.binder.CopyOptions.Header;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Validates the options of COPY as PostgreSQL does. */
final class CopyOptionsBinder {
  /** These have a meaning after a backslash in the text format. */
  private static final String UNSAFE_TEXT_DELIMITERS = "\\.abcdefghijklmnopqrstuvwxyz0123456789";

  private final Options options;
  private final List<String> columnNames;
  private final boolean isFrom;
  private final Format format;

  CopyOptionsBinder(List<StatementNode.Option> given, List<String> columnNames, boolean isFrom) {
    this.options = new Options(given, SqlState.SYNTAX_ERROR);
    this.columnNames = columnNames;
    this.isFrom = isFrom;
    String formatName = options.takeText("format");
    this.format =
        switch (formatName) {
          case null -> Format.TEXT;
          case "text", "csv", "binary" -> Format.valueOf(formatName.toUpperCase(Locale.ROOT));
          default ->
              throw createInvalid("COPY format " + quoteName(formatName) + " not recognized");
        };
  }

  CopyOptions bindOptions() {
    boolean isCsv = format == Format.CSV;
    byte delimiter =
        takeCharacter("delimiter", format != Format.BINARY, isCsv ? (byte) ',' : (byte) '\t');
    byte quote = takeCharacter("quote", isCsv, (byte) '"');
    byte escape = takeCharacter("escape", isCsv, quote);
    String givenNull = options.takeText("null");
    checkAvailable("null", givenNull == null || format != Format.BINARY);
    String nullText = givenNull != null ? givenNull : isCsv ? "" : "\\N";
    if (delimiter == '\n'
        || delimiter == '\r'
        || nullText.contains("\n")
        || nullText.contains("\r")) {
      throw createInvalid(
          "COPY delimiter and null representation cannot use newline or carriage return");
    }
    if (isCsv ? delimiter == quote : UNSAFE_TEXT_DELIMITERS.indexOf(delimiter) >= 0) {
      throw createInvalid("COPY delimiter cannot be " + quoteName((char) delimiter));
    }
    if (nullText.indexOf(delimiter) >= 0 || (isCsv && nullText.indexOf(quote) >= 0)) {
      throw createError(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY delimiter and quote must not appear in the NULL specification "
              + quoteName(nullText));
    }
    // FREEZE has no effect on a log.
    options.takeBoolean("freeze");
    CopyOptions bound =
        new CopyOptions(
            format,
            delimiter,
            nullText,
            takeHeader(),
            quote,
            escape,
            options.takeText("encoding"),
            takeColumns("force_quote", !isFrom),
            takeColumns("force_not_null", isFrom),
            takeColumns("force_null", isFrom));
    options.checkAllTaken();
    return bound;
  }

  private Header takeHeader() {
    List<String> value = options.takeList("header");
    Header header =
        value == null
            ? Header.ABSENT
            : String.join(",", value).equalsIgnoreCase("match")
                ? Header.MATCH
                : options.parseBoolean("header", value) ? Header.PRESENT : Header.ABSENT;
    checkAvailable(
        "header",
        header == Header.ABSENT || (format != Format.BINARY && (isFrom || header != Header.MATCH)));
    return header;
  }

  private byte takeCharacter(String name, boolean isAvailable, byte defaultValue) {
    String text = options.takeText(name);
    if (text == null) {
      return defaultValue;
    }
    checkAvailable(name, isAvailable);
    if (text.length() != 1 || text.charAt(0) >= 0x80) {
      throw createError(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY " + name + " " + quoteName(text) + " must be a single one-byte character");
    }
    return (byte) text.charAt(0);
  }

  private List<Integer> takeColumns(String name, boolean isDirectionValid) {
    List<String> names = options.takeList(name);
    if (names == null) {
      return List.of();
    }
    checkAvailable(name, isDirectionValid && format == Format.CSV && !columnNames.isEmpty());
    if (names.equals(List.of("*"))) {
      return IntStream.range(0, columnNames.size()).boxed().toList();
    }
    for (String column : names) {
      if (!columnNames.contains(column)) {
        throw createError(
            SqlState.INVALID_COLUMN_REFERENCE,
            name + " column " + quoteName(column) + " not referenced by COPY");
      }
    }
    return names.stream().map(columnNames::indexOf).toList();
  }

  private void checkAvailable(String name, boolean isAvailable) {
    if (!isAvailable) {
      throw TermflowException.createUnsupported(
          "this use of option "
              + quoteName(name)
              + " in COPY "
              + (isFrom ? "FROM" : "TO")
              + " with format "
              + format);
    }
  }

  private static TermflowException createInvalid(String message) {
    return createError(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
