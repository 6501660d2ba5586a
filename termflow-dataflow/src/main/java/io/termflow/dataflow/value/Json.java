package io.termflow.dataflow.value;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A JSON document. Its text is PostgreSQL's canonical text of a jsonb value. */
public sealed interface Json {
  int MAX_DEPTH = 200;

  record JsonNull() implements Json {}

  record JsonString(String value) implements Json {}

  record JsonNumber(BigDecimal value) implements Json {}

  record JsonBoolean(boolean value) implements Json {}

  record JsonArray(List<Json> elements) implements Json {}

  /** Keys are ordered by their length in bytes, then by their bytes. */
  record JsonObject(NavigableMap<String, Json> members) implements Json {
    public JsonObject() {
      this(
          new TreeMap<>(
              Comparator.comparingInt((String key) -> Utf8.encode(key).length)
                  .thenComparing(Json::compareStrings)));
    }
  }

  /** Returns the name that jsonb_typeof reports. */
  default String getTypeName() {
    return List.of("null", "string", "number", "boolean", "array", "object").get(getRank(this));
  }

  /** Parses valid UTF-8. The last of duplicate keys wins. */
  static Json parse(byte[] source, int start, int end) {
    return JsonText.readDocument(Utf8.decode(source, start, end), Json::readNode);
  }

  static String format(Json document) {
    StringBuilder text = new StringBuilder();
    appendNode(document, text);
    return text.toString();
  }

  /** Returns the equal document whose numbers have no trailing fraction zeros. */
  static Json stripZeros(Json node) {
    return switch (node) {
      case JsonNumber(BigDecimal value) -> new JsonNumber(value.stripTrailingZeros());
      case JsonArray(List<Json> elements) ->
          new JsonArray(elements.stream().map(Json::stripZeros).toList());
      case JsonObject(NavigableMap<String, Json> members) -> {
        JsonObject stripped = new JsonObject();
        members.forEach((key, value) -> stripped.members().put(key, stripZeros(value)));
        yield stripped;
      }
      default -> node;
    };
  }

  /** Compares whole documents; as in PostgreSQL, an empty array sorts before every scalar. */
  static int compareDocuments(Json left, Json right) {
    JsonArray empty = new JsonArray(List.of());
    int order = Boolean.compare(!left.equals(empty), !right.equals(empty));
    return order != 0 ? order : compareNodes(left, right);
  }

  private static int compareNodes(Json left, Json right) {
    int order = Integer.compare(getRank(left), getRank(right));
    return order != 0
        ? order
        : switch (left) {
          case JsonNull _ -> 0;
          case JsonString(String value) -> compareStrings(value, ((JsonString) right).value());
          case JsonNumber(BigDecimal value) -> value.compareTo(((JsonNumber) right).value());
          case JsonBoolean(boolean value) -> Boolean.compare(value, ((JsonBoolean) right).value());
          case JsonArray(List<Json> elements) ->
              compareLists(elements, ((JsonArray) right).elements());
          case JsonObject object ->
              compareLists(flattenMembers(object), flattenMembers((JsonObject) right));
        };
  }

  private static List<Json> flattenMembers(JsonObject object) {
    List<Json> nodes = new ArrayList<>();
    object.members().forEach((key, value) -> nodes.addAll(List.of(new JsonString(key), value)));
    return nodes;
  }

  private static int compareLists(List<Json> left, List<Json> right) {
    int order = Integer.compare(left.size(), right.size());
    for (int index = 0; order == 0 && index < left.size(); index++) {
      order = compareNodes(left.get(index), right.get(index));
    }
    return order;
  }

  private static int compareStrings(String left, String right) {
    return Arrays.compareUnsigned(Utf8.encode(left), Utf8.encode(right));
  }

  private static int getRank(Json node) {
    return switch (node) {
      case JsonNull _ -> 0;
      case JsonString _ -> 1;
      case JsonNumber _ -> 2;
      case JsonBoolean _ -> 3;
      case JsonArray _ -> 4;
      case JsonObject _ -> 5;
    };
  }

  private static Json readNode(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        JsonObject object = new JsonObject();
        while (parser.nextToken() != JsonToken.END_OBJECT) {
          String key = readString(parser);
          parser.nextToken();
          object.members().put(key, readNode(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        List<Json> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readNode(parser));
        }
        yield new JsonArray(elements);
      }
      case VALUE_STRING -> new JsonString(readString(parser));
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          new JsonNumber(Numerics.parseDecimal(parser.getText()));
      case VALUE_TRUE, VALUE_FALSE -> new JsonBoolean(parser.getBooleanValue());
      default -> new JsonNull();
    };
  }

  private static String readString(JsonParser parser) throws IOException {
    String text = parser.getText();
    if (text.indexOf(0) >= 0) {
      throw new TermflowException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "unsupported Unicode escape sequence: \\u0000 cannot be converted to text");
    }
    if (text.codePoints()
        .anyMatch(
            codePoint ->
                codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
      throw JsonText.createSyntaxError(text, "unpaired Unicode surrogate");
    }
    return text;
  }

  private static void appendNode(Json node, StringBuilder text) {
    switch (node) {
      case JsonNull _ -> text.append("null");
      case JsonString(String value) -> appendString(value, text);
      case JsonNumber(BigDecimal value) -> text.append(value.toPlainString());
      case JsonBoolean(boolean value) -> text.append(value);
      case JsonArray(List<Json> elements) -> {
        int length = text.append('[').length();
        for (Json element : elements) {
          appendNode(element, text.append(text.length() > length ? ", " : ""));
        }
        text.append(']');
      }
      case JsonObject(NavigableMap<String, Json> members) -> {
        int length = text.append('{').length();
        members.forEach(
            (key, value) -> {
              appendString(key, text.append(text.length() > length ? ", " : ""));
              appendNode(value, text.append(": "));
            });
        text.append('}');
      }
    }
    Limits.checkValueLength(text.length());
  }

  private static void appendString(String value, StringBuilder text) {
    text.append('"');
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      int escape = "\"\\\b\f\n\r\t".indexOf(character);
      if (escape >= 0) {
        text.append('\\').append("\"\\bfnrt".charAt(escape));
      } else if (character < ' ') {
        text.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        text.append(character);
      }
    }
    text.append('"');
  }
}
