package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.TypeKind;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The syntax of array literals. */
public final class ArrayText {
  private static final String SPACES = " \t\n\r\f\013";
  private static final Pattern DIMENSIONS =
      Pattern.compile("\\s*\\[(?:([+-]?\\d{1,9}):)?([+-]?\\d{1,9})]\\s*([=\\[])");

  private final String text;
  private final char delimiter;
  private int position;

  private ArrayText(String text, char delimiter) {
    this.text = text;
    this.delimiter = delimiter;
  }

  /** Returns pg_type.typdelim. The text of a shape can have commas. */
  public static char getDelimiter(TypeKind kind) {
    return kind.getElementKind().isShape() ? ':' : ',';
  }

  /** Passes each element of {@code text} to {@code consumer}; null for NULL. */
  static void parseElements(String text, char delimiter, Consumer<@Nullable String> consumer) {
    new ArrayText(text, delimiter).parseLiteral(consumer);
  }

  public static String quoteElement(String element) {
    boolean needsQuotes =
        element.isEmpty()
            || element.equalsIgnoreCase("null")
            || element.chars().anyMatch(character -> ("\"\\{}," + SPACES).indexOf(character) >= 0);
    return needsQuotes ? '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"' : element;
  }

  static TermflowException createLowerBoundError() {
    return TermflowException.createUnsupported("an array whose lower bound is not 1");
  }

  private void parseLiteral(Consumer<@Nullable String> consumer) {
    Matcher dimensions = DIMENSIONS.matcher(text);
    boolean hasDimensions = dimensions.lookingAt();
    if (hasDimensions) {
      if (dimensions.group(3).equals("[")) {
        throw TermflowException.createUnsupported("a multidimensional array");
      }
      if (dimensions.group(1) != null && Integer.parseInt(dimensions.group(1)) != 1) {
        throw createLowerBoundError();
      }
      position = dimensions.end();
    }
    checkSyntax(skipSymbol('{'));
    if (skipSymbol('{')) {
      throw TermflowException.createUnsupported("a multidimensional array");
    }
    int count = 0;
    if (!skipSymbol('}')) {
      do {
        consumer.accept(skipSymbol('"') ? readQuoted() : readUnquoted());
        count++;
      } while (skipSymbol(delimiter));
      checkSyntax(skipSymbol('}'));
    }
    skipSpaces();
    checkSyntax(
        position == text.length()
            && (!hasDimensions || Integer.parseInt(dimensions.group(2)) == count));
  }

  private String readQuoted() {
    StringBuilder element = new StringBuilder();
    for (char character = readCharacter(); character != '"'; character = readCharacter()) {
      element.append(character == '\\' ? readCharacter() : character);
    }
    return element.toString();
  }

  private @Nullable String readUnquoted() {
    StringBuilder element = new StringBuilder();
    int trimmedLength = 0;
    boolean hasEscape = false;
    for (char character = readCharacter();
        character != delimiter && character != '}';
        character = readCharacter()) {
      checkSyntax(character != '"' && character != '{');
      hasEscape |= character == '\\';
      element.append(character == '\\' ? readCharacter() : character);
      trimmedLength = SPACES.indexOf(character) < 0 ? element.length() : trimmedLength;
    }
    position--;
    checkSyntax(trimmedLength > 0);
    String trimmed = element.substring(0, trimmedLength);
    return !hasEscape && trimmed.equalsIgnoreCase("null") ? null : trimmed;
  }

  private char readCharacter() {
    checkSyntax(position < text.length());
    return text.charAt(position++);
  }

  /** Skips spaces, and then {@code symbol} if it is next. */
  private boolean skipSymbol(char symbol) {
    skipSpaces();
    boolean isNext = position < text.length() && text.charAt(position) == symbol;
    position += isNext ? 1 : 0;
    return isNext;
  }

  private void skipSpaces() {
    while (position < text.length() && SPACES.indexOf(text.charAt(position)) >= 0) {
      position++;
    }
  }

  private void checkSyntax(boolean isValid) {
    if (!isValid) {
      throw new TermflowException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "malformed array literal: " + ValueFormat.quoteInput(text));
    }
  }
}
