package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The text format of arrays. */
public final class ArrayText {
  private ArrayText() {}

  /** Parses the text form of a one-dimensional array. */
  public static List<@Nullable String> parseElements(String text) {
    String literal = text.strip();
    if (!literal.startsWith("{") || !literal.endsWith("}")) {
      throw createMalformed(text);
    }
    List<@Nullable String> elements = new ArrayList<>();
    int start = 1;
    boolean isInQuotes = false;
    for (int index = 1; index < literal.length(); index++) {
      char character = literal.charAt(index);
      if (character == '\\') {
        index++;
      } else if (character == '"') {
        isInQuotes = !isInQuotes;
      } else if (!isInQuotes && character == '{') {
        throw TermflowException.createUnsupported("a multidimensional array");
      } else if (!isInQuotes && (character == ',' || character == '}')) {
        String element = literal.substring(start, index).strip();
        boolean isLast = index == literal.length() - 1;
        if (element.isEmpty() && isLast && elements.isEmpty()) {
          return elements;
        }
        if (element.isEmpty() || (character == '}' && !isLast)) {
          throw createMalformed(text);
        }
        elements.add(element.equalsIgnoreCase("null") ? null : decodeElement(element, text));
        start = index + 1;
      }
    }
    if (start != literal.length()) {
      throw createMalformed(text);
    }
    return elements;
  }

  private static String decodeElement(String element, String text) {
    boolean isQuoted = element.startsWith("\"") && element.endsWith("\"");
    int end = element.length() - (isQuoted ? 1 : 0);
    StringBuilder value = new StringBuilder();
    for (int index = isQuoted ? 1 : 0; index < end; index++) {
      if (element.charAt(index) == '"' || (element.charAt(index) == '\\' && ++index == end)) {
        throw createMalformed(text);
      }
      value.append(element.charAt(index));
    }
    return value.toString();
  }

  private static TermflowException createMalformed(String text) {
    return createError(
        SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: " + quoteName(text));
  }
}
