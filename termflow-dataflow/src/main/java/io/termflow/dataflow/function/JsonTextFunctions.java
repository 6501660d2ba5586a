package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.JSON;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.dataflow.function.Overload.ANY;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.spatial.ShapeText;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.JsonText;
import io.termflow.dataflow.value.Limits;
import java.time.ZoneId;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Extraction from and construction of json, whose results keep the text of their inputs. */
final class JsonTextFunctions {
  private JsonTextFunctions() {}

  static void defineOverloads(String name, Functions functions) {
    TypeKind extracted = name.endsWith(">>") || name.endsWith("_text") ? TEXT : JSON;
    switch (name) {
      case "->", "->>" -> {
        functions
            .define(extracted, JSON, TEXT)
            .computeObject(row -> toResult(row, findMember(row.getString(0), row.getString(1))));
        functions
            .define(extracted, JSON, INTEGER)
            .computeObject(row -> toResult(row, findElement(row.getString(0), row.getLong(1))));
      }
      case "#>", "#>>" ->
          functions
              .define(extracted, JSON, TypeKind.TEXT_ARRAY)
              .computeObject(row -> followPath(row, JsonFunctions.getPath(row)));
      case Expressions.REVISED_PREFIX + "#>", Expressions.REVISED_PREFIX + "#>>" ->
          functions
              .define(extracted, JSON, TypeKind.TEXT_ARRAY)
              .computeObject(JsonTextFunctions::extractPath);
      case "json_extract_path", "json_extract_path_text" ->
          functions
              .define(extracted, JSON, TEXT)
              .markVariadic()
              .computeObject(row -> followPath(row, JsonFunctions.getVariadicPath(row)));
      case "json_typeof" ->
          functions
              .define(TEXT, JSON)
              .markInfallible()
              .computeObject(row -> JsonText.getTypeName(row.getString(0)));
      case "json_array_length" ->
          functions.define(INTEGER, JSON).computeLong(row -> getChildren(row, "array").size());
      case Expressions.JSON_ELEMENTS, Expressions.JSON_MEMBERS ->
          functions
              .define(TypeKind.JSON_ARRAY, JSON)
              .computeObject(
                  row ->
                      wrapChildren(
                          row, name.equals(Expressions.JSON_MEMBERS) ? "object" : "array"));
      case "to_json", "array_to_json" ->
          functions.define(JSON, ANY).computeObject(row -> convertArgument(row, 0));
      case "json_build_array", "json_build_object" -> {
        Function<Arguments, @Nullable Object> builder =
            row ->
                name.endsWith("array")
                    ? joinTexts(
                        IntStream.range(0, row.getCount())
                            .mapToObj(index -> convertArgument(row, index)),
                        new StringJoiner(", ", "[", "]"))
                    : buildObject(row);
        functions.define(JSON).computeObject(builder);
        functions.define(JSON, ANY).markVariadic().markNonStrict().computeObject(builder);
      }
      default -> {}
    }
  }

  private static @Nullable String toResult(Arguments row, @Nullable String text) {
    return text == null
        ? null
        : row.getResultType().kind() == TEXT ? JsonText.unquoteValue(text.strip()) : text.strip();
  }

  /** The last of duplicate keys wins. */
  private static @Nullable String findMember(String document, String key) {
    return JsonText.listChildren(document).reversed().stream()
        .filter(child -> key.equals(child.key()))
        .map(JsonText.Child::text)
        .findFirst()
        .orElse(null);
  }

  /** A negative {@code index} counts from the end. */
  private static @Nullable String findElement(String document, long index) {
    List<JsonText.Child> children = JsonText.listChildren(document);
    long absolute = index < 0 ? index + children.size() : index;
    return isArray(document) && absolute >= 0 && absolute < children.size()
        ? children.get((int) absolute).text()
        : null;
  }

  private static boolean isArray(String document) {
    return JsonText.getTypeName(document).equals("array");
  }

  /** With an empty path, PostgreSQL keeps the leading whitespace of a scalar that it copies. */
  private static @Nullable String extractPath(Arguments row) {
    List<Value> path = JsonFunctions.getPath(row);
    String result = followPath(row, path);
    if (!path.isEmpty() || result == null) {
      return result;
    }
    return switch (JsonText.getTypeName(row.getString(0))) {
      case "object", "array" -> result;
      case "string" ->
          row.getResultType().kind() == TEXT ? result : row.getString(0).stripTrailing();
      default -> row.getString(0).stripTrailing();
    };
  }

  private static @Nullable String followPath(Arguments row, List<Value> path) {
    String text = path.contains(Value.NULL) ? null : row.getString(0);
    for (int index = 0; index < path.size() && text != null; index++) {
      String step = path.get(index).getString();
      text =
          isArray(text) && JsonFunctions.isIndex(step)
              ? findElement(text, Long.parseLong(step.trim()))
              : findMember(text, step);
    }
    return toResult(row, text);
  }

  private static List<JsonText.Child> getChildren(Arguments row, String expectedType) {
    String type = JsonText.getTypeName(row.getString(0));
    if (!type.equals(expectedType)) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "expected a json " + expectedType + ", but the value is a json " + type);
    }
    return JsonText.listChildren(row.getString(0));
  }

  private static Value wrapChildren(Arguments row, String expectedType) {
    ArrayValue.Builder array = new ArrayValue.Builder(DataType.JSON);
    for (JsonText.Child child : getChildren(row, expectedType)) {
      String key = child.key();
      array.addElement(
          Value.of("[" + (key == null ? "" : quoteText(key) + ",") + child.text() + "]"));
    }
    return array.build();
  }

  private static String buildObject(Arguments row) {
    return joinTexts(
        IntStream.iterate(0, index -> index < row.getCount(), index -> index + 2)
            .mapToObj(
                index ->
                    quoteText(JsonFunctions.getKey(row, index))
                        + " : "
                        + convertArgument(row, index + 1)),
        new StringJoiner(", ", "{", "}"));
  }

  private static String convertArgument(Arguments row, int index) {
    return convertValue(row.getValue(index), row.getType(index), row.getZone());
  }

  private static String convertValue(Value value, DataType type, ZoneId zone) {
    if (value.isNull()) {
      return "null";
    }
    if (type.kind() == JSON || type.kind() == TypeKind.JSONB) {
      return value.getString();
    }
    if (type.kind() == TypeKind.GEOMETRY) {
      return ShapeText.formatJson(value.getBytes());
    }
    if (type.kind().isArray()) {
      return joinTexts(
          ArrayValue.fromValue(value).stream()
              .map(element -> convertValue(element, type.getElementType(), zone)),
          new StringJoiner(",", "[", "]"));
    }
    Json scalar = JsonFunctions.convertValue(value, type, zone);
    // A float keeps its exponent.
    return scalar instanceof Json.JsonNumber
        ? JsonFunctions.formatScalar(value, type, zone)
        : Json.format(scalar);
  }

  private static String joinTexts(Stream<String> texts, StringJoiner joiner) {
    texts.forEach(text -> Limits.checkValueLength(joiner.add(text).length()));
    return joiner.toString();
  }

  private static String quoteText(String text) {
    return Json.format(new Json.JsonString(text));
  }
}
