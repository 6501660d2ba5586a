package io.termflow.frontend.settings;

import io.termflow.sql.binder.Catalog;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Validates a value of search_path: identifiers, which can be quoted, separated by commas. */
final class SearchPath {
  private static final Pattern ELEMENT =
      Pattern.compile("\\G\\s*+(?:\"((?:[^\"]|\"\")*+)\"|([^\",\\s]++))\\s*+(?:,(?!\\s*+$)|$)");

  private SearchPath() {}

  /**
   * Returns {@code value} if it lists the only user schema. Under any other path, PostgreSQL would
   * not resolve an unqualified name to a relation of that schema.
   */
  static String validatePath(String value) {
    boolean hasUserSchema = false;
    int parsedLength = 0;
    Matcher element = ELEMENT.matcher(value);
    while (element.find()) {
      String name =
          element.group(1) != null ? element.group(1) : element.group(2).toLowerCase(Locale.ROOT);
      hasUserSchema |= name.equals(Catalog.USER_SCHEMA);
      parsedLength = element.end();
    }
    if (!value.substring(parsedLength).isBlank()) {
      throw new IllegalArgumentException("expected schema names that are separated by commas");
    }
    if (!hasUserSchema) {
      throw new IllegalArgumentException(
          "the path must include the schema \""
              + Catalog.USER_SCHEMA
              + "\", which has all tables and views");
    }
    return value;
  }
}
