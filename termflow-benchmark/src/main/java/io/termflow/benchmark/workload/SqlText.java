package io.termflow.benchmark.workload;

import io.termflow.cli.command.CommandException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The little SQL analysis that the benchmark needs. It shares no code with the engine's parser,
 * which it checks.
 */
public final class SqlText {
  /** A regular expression group that matches a plain or quoted identifier. */
  static final String NAME = "(\"[^\"]+\"|\\w+)";

  private static final Pattern TOKEN =
      Pattern.compile("'[^']*+'|\"[^\"]*+\"|--[^\\n]*+|/\\*.*?\\*/|[^'\";/-]++|.", Pattern.DOTALL);

  private SqlText() {}

  /** Splits a script at semicolons, and removes comments. */
  static List<String> splitStatements(String script) {
    List<String> statements = new ArrayList<>();
    var current = new StringBuilder();
    for (Matcher tokens = TOKEN.matcher(script + "\n;"); tokens.find(); ) {
      String token = tokens.group();
      if (token.equals(";")) {
        statements.add(current.toString().strip());
        current.setLength(0);
      } else {
        current.append(token.startsWith("--") || token.startsWith("/*") ? " " : token);
      }
    }
    statements.removeIf(String::isEmpty);
    return statements;
  }

  static String parseIdentifier(String text) {
    return text.startsWith("\"")
        ? text.substring(1, text.length() - 1)
        : text.toLowerCase(Locale.ROOT);
  }

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String quoteLiteral(String value) {
    return "'" + value.replace("'", "''") + "'";
  }

  /**
   * Matches the whole of {@code statement}, or fails with a message that names {@code
   * expectedForm}.
   */
  static Matcher matchStatement(String regex, String statement, Path file, String expectedForm) {
    Matcher matcher =
        Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.DOTALL).matcher(statement);
    CommandException.check(
        matcher.matches(),
        file
            + " must contain only "
            + expectedForm
            + ", but has: "
            + statement.lines().findFirst().orElse(""));
    return matcher;
  }
}
