package io.termflow.dataflow.value;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.TemporaryMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads JSON text, and keeps its spacing, key order and duplicate keys. */
public final class JsonText {
  /** A member of an object or, without {@code key}, an element of an array. */
  public record Child(@Nullable String key, String text) {}

  /** Reads the value that starts at the parser's current token. */
  interface Reader<T> {
    T readValue(JsonParser parser) throws IOException;
  }

  private static final int MIN_CHARGED_LENGTH = 16 << 10;
  private static final int ESCAPE_DIGIT_COUNT = 4;
  private static final long NODE_BYTES = 96;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Json.MAX_DEPTH)
                  .maxNumberLength(4 * Numerics.MAX_DIGITS)
                  .build())
          .build();

  private JsonText() {}

  /**
   * {@code reader} creates objects for each value, which can take 50 times the size of the text.
   */
  static <T> T readDocument(String text, Reader<T> reader) {
    if (text.length() < MIN_CHARGED_LENGTH) {
      return parseDocument(text, reader);
    }
    long nodeCount =
        text.chars().filter(symbol -> symbol == ',' || symbol == '[' || symbol == '{').count();
    long byteCount = NODE_BYTES * nodeCount + 4L * text.length();
    // Views and the filters of fetches have no account to charge.
    if (byteCount > Runtime.getRuntime().maxMemory() / 4) {
      throw new TermflowException(
          SqlState.OUT_OF_MEMORY,
          "a JSON document of "
              + text.length()
              + " characters needs about "
              + (byteCount >> 20)
              + " MiB, which exceeds a quarter of the node's memory");
    }
    return TemporaryMemory.runPart(
        () -> {
          TemporaryMemory.reserveBytes(byteCount);
          return parseDocument(text, reader);
        });
  }

  private static <T> T parseDocument(String text, Reader<T> reader) {
    try (JsonParser parser = FACTORY.createParser(text.toCharArray())) {
      if (parser.nextToken() == null) {
        throw createSyntaxError(text, "the input is empty");
      }
      T document = reader.readValue(parser);
      if (parser.nextToken() != null) {
        throw createSyntaxError(text, "expected the end of the input");
      }
      return document;
    } catch (JsonProcessingException e) {
      throw createSyntaxError(text, String.valueOf(e.getOriginalMessage()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Jackson reads only the low byte of each digit of a Unicode escape. */
  static void checkEscapes(byte[] source, int start, int end) {
    for (int index = start; index < end - 1; index++) {
      if (source[index] == '\\' && source[++index] == 'u') {
        for (int digit = index + 1;
            digit < Math.min(end, index + 1 + ESCAPE_DIGIT_COUNT);
            digit++) {
          if (source[digit] < 0) {
            throw createSyntaxError(
                Utf8.decode(source, start, end), "a Unicode escape needs four hexadecimal digits");
          }
        }
      }
    }
  }

  public static void checkSyntax(String text) {
    parseDocument(text, parser -> parser.skipChildren().currentToken());
  }

  /** Returns the name that json_typeof reports for the valid document {@code text}. */
  public static String getTypeName(String text) {
    return switch (text.stripLeading().charAt(0)) {
      case '{' -> "object";
      case '[' -> "array";
      case '"' -> "string";
      case 't', 'f' -> "boolean";
      case 'n' -> "null";
      default -> "number";
    };
  }

  /** Returns the members or elements of {@code text}; none for a scalar. */
  public static List<Child> listChildren(String text) {
    return readDocument(
        text,
        parser -> {
          List<Child> children = new ArrayList<>();
          boolean isContainer = parser.currentToken().isStructStart();
          while (isContainer && !parser.nextValue().isStructEnd()) {
            String key = parser.currentName();
            int start = (int) parser.currentTokenLocation().getCharOffset();
            JsonToken token = parser.currentToken();
            parser.skipChildren().finishToken();
            int end =
                token.isStructStart() || token == JsonToken.VALUE_STRING
                    ? (int) parser.currentLocation().getCharOffset()
                    : start + parser.getTextLength();
            children.add(new Child(key, text.substring(start, end)));
          }
          return children;
        });
  }

  /** Returns a string without its quotes, null for null, and the text of any other value. */
  public static @Nullable String unquoteValue(String text) {
    if (!text.startsWith("\"")) {
      return text.equals("null") ? null : text;
    }
    byte[] bytes = Utf8.encode(text);
    return ((Json.JsonString) Json.parse(bytes, 0, bytes.length)).value();
  }

  static TermflowException createSyntaxError(String text, String cause) {
    return new TermflowException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type json: " + ValueFormat.quoteInput(text) + ": " + cause);
  }
}
