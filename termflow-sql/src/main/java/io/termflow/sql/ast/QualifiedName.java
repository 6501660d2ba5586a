package io.termflow.sql.ast;

import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A name of one or more parts, each already folded to lower case unless it was quoted. */
public record QualifiedName(List<String> parts) {
  private static final Pattern UPPER_CASE = Pattern.compile("[A-Z]+");

  /** Parses the text of a regclass constant. */
  public static QualifiedName parseConstant(String text) {
    return parseParts(text, UnaryOperator.identity());
  }

  /** Parses a name as it is written in a statement. */
  public static QualifiedName parseName(String text) {
    return parseParts(text, QualifiedName::foldCase);
  }

  private static QualifiedName parseParts(String text, UnaryOperator<String> unquoted) {
    int dotIndex = text.indexOf('.', text.startsWith("\"") ? Math.max(0, text.indexOf('"', 1)) : 0);
    boolean hasQualifier =
        dotIndex >= 0
            && text.substring(0, dotIndex).chars().filter(symbol -> symbol == '"').count() % 2 == 0;
    return hasQualifier
        ? of(
            removeQuotes(text.substring(0, dotIndex), unquoted),
            removeQuotes(text.substring(dotIndex + 1), unquoted))
        : of(removeQuotes(text, unquoted));
  }

  private static String removeQuotes(String part, UnaryOperator<String> unquoted) {
    return part.length() > 1 && part.startsWith("\"") && part.endsWith("\"")
        ? part.substring(1, part.length() - 1).replace("\"\"", "\"")
        : unquoted.apply(part);
  }

  /** As in an identifier, only ASCII letters are folded. */
  private static String foldCase(String part) {
    return UPPER_CASE.matcher(part).replaceAll(letters -> letters.group().toLowerCase(Locale.ROOT));
  }

  public static QualifiedName of(String... parts) {
    return new QualifiedName(List.of(parts));
  }

  /** Returns the last part. */
  public String getName() {
    return parts.getLast();
  }

  /** Returns the part before the last: the schema of a relation, or the relation of a column. */
  public @Nullable String getQualifier() {
    return parts.size() < 2 ? null : parts.get(parts.size() - 2);
  }

  @Override
  public String toString() {
    return String.join(".", parts);
  }
}
