package io.termflow.frontend.settings;

import io.termflow.frontend.privilege.Authority;
import io.termflow.protocol.model.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The value of search_path: identifiers, which can be quoted, separated by commas. */
final class SearchPath {
  private static final Pattern ELEMENT =
      Pattern.compile("\\G\\s*+(?:\"((?:[^\"]|\"\")*+)\"|([^\",\\s]++))\\s*+(?:,(?!\\s*+$)|$)");

  private SearchPath() {}

  static String validatePath(String value) {
    parseNames(value);
    return value;
  }

  /**
   * Returns the schemas of {@code value} that exist and that {@code authority} may use. Unless it
   * is listed, pg_catalog comes last.
   */
  static List<String> resolvePath(String value, Authority authority) {
    String roleName = authority.getRole().name();
    return Stream.concat(parseNames(value).stream(), Stream.of("pg_catalog"))
        // The first administrator has the name of a system schema.
        .map(
            name ->
                name.equals("$user") && !Schema.SYSTEM_NAMES.contains(roleName) ? roleName : name)
        .filter(authority::canUseSchema)
        .distinct()
        .toList();
  }

  private static List<String> parseNames(String value) {
    List<String> names = new ArrayList<>();
    int parsedLength = 0;
    Matcher element = ELEMENT.matcher(value);
    while (element.find()) {
      names.add(
          element.group(1) != null
              ? element.group(1).replace("\"\"", "\"")
              : element.group(2).toLowerCase(Locale.ROOT));
      parsedLength = element.end();
    }
    if (!value.substring(parsedLength).isBlank()) {
      throw new IllegalArgumentException("expected schema names that are separated by commas");
    }
    return names;
  }
}
