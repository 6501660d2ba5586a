package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.JSONB;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.core.type.TypeKind.TIMESTAMP;
import static io.termflow.core.type.TypeKind.TIMESTAMPTZ;
import static io.termflow.dataflow.function.Overload.ANY;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.Json.JsonArray;
import io.termflow.dataflow.value.Json.JsonObject;
import io.termflow.dataflow.value.Json.JsonString;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.Utf8;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Extraction from, tests on, and construction of jsonb. A path is the text of an array, such as
 * '{a,0}'.
 */
final class JsonFunctions {
  private JsonFunctions() {}

  static void defineOverloads(String name, Functions functions) {
    TypeKind extracted = name.endsWith(">>") || name.endsWith("_text") ? TEXT : JSONB;
    switch (name) {
      case "->", "->>" -> {
        functions
            .define(extracted, JSONB, TEXT)
            .markInfallible()
            .computeObject(
                row ->
                    toResult(
                        row,
                        getDocument(row)
                            .findMember(
                                row.parseString(1, byte[].class, JsonFunctions::quoteKey))));
        functions
            .define(extracted, JSONB, INTEGER)
            .markInfallible()
            .computeObject(
                row -> {
                  // PostgreSQL stores a scalar document as an array of one element.
                  JsonSlice document = getDocument(row);
                  return toResult(
                      row,
                      document.isScalar() && (row.getLong(1) == 0 || row.getLong(1) == -1)
                          ? document
                          : document.findElement(row.getLong(1)));
                });
      }
      case "#>", "#>>" ->
          functions
              .define(extracted, JSONB, TEXT)
              .computeObject(
                  row ->
                      followPath(
                          row, row.parseString(1, String[].class, JsonFunctions::parseArray)));
      case "jsonb_extract_path", "jsonb_extract_path_text" ->
          functions
              .define(extracted, JSONB, TEXT)
              .markVariadic()
              .markInfallible()
              .computeObject(
                  row ->
                      followPath(
                          row,
                          IntStream.range(1, row.getCount())
                              .mapToObj(row::getString)
                              .toArray(String[]::new)));
      case "?", "jsonb_exists" ->
          functions
              .define(BOOLEAN, JSONB, TEXT)
              .markInfallible()
              .computeBoolean(row -> hasKey(row.getJson(0), row.getString(1)));
      case "?|", "?&" ->
          functions
              .define(BOOLEAN, JSONB, TEXT)
              .computeBoolean(
                  row -> {
                    Json document = row.getJson(0);
                    Stream<String> keys =
                        Arrays.stream(
                            row.parseString(1, String[].class, JsonFunctions::parseArray));
                    return name.equals("?|")
                        ? keys.anyMatch(key -> hasKey(document, key))
                        : keys.allMatch(key -> hasKey(document, key));
                  });
      case "@>" ->
          functions
              .define(BOOLEAN, JSONB, JSONB)
              .markInfallible()
              .computeBoolean(row -> containsDocument(row.getJson(0), row.getJson(1)));
      case "<@" ->
          functions
              .define(BOOLEAN, JSONB, JSONB)
              .expandTo(
                  operands -> new Call("@>", List.copyOf(operands.reversed()), DataType.BOOLEAN));
      case "||" ->
          functions
              .define(JSONB, JSONB, JSONB)
              .computeObject(row -> concatenateDocuments(row.getJson(0), row.getJson(1)));
      case "jsonb_typeof" ->
          functions
              .define(TEXT, JSONB)
              .markInfallible()
              .computeObject(row -> row.getJson(0).getTypeName());
      case "jsonb_array_length" ->
          functions
              .define(INTEGER, JSONB)
              .computeLong(
                  row -> {
                    if (row.getJson(0) instanceof JsonArray array) {
                      return array.elements().size();
                    }
                    throw new TermflowException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "cannot get array length of a jsonb " + row.getJson(0).getTypeName());
                  });
      case "to_jsonb" -> functions.define(JSONB, ANY).computeObject(row -> convertArgument(row, 0));
      case "jsonb_build_array", "jsonb_build_object" -> {
        Function<Arguments, @Nullable Object> builder =
            row ->
                name.endsWith("array")
                    ? new JsonArray(
                        IntStream.range(0, row.getCount())
                            .mapToObj(index -> convertArgument(row, index))
                            .toList())
                    : buildObject(row);
        functions.define(JSONB).computeObject(builder);
        functions.define(JSONB, ANY).markVariadic().markNonStrict().computeObject(builder);
      }
      default -> {}
    }
  }

  private static JsonSlice getDocument(Arguments row) {
    return new JsonSlice(row.getData(0), row.getStart(0), row.getEnd(0));
  }

  private static byte[] quoteKey(String key) {
    return Utf8.encode(Json.format(new JsonString(key)));
  }

  private static Value toResult(Arguments row, @Nullable JsonSlice slice) {
    return slice == null
        ? Value.NULL
        : row.getResultType().kind() == TEXT ? slice.toTextValue() : slice.toJsonValue();
  }

  private static Value followPath(Arguments row, String[] path) {
    JsonSlice slice = getDocument(row);
    for (int index = 0; index < path.length && slice != null; index++) {
      slice =
          slice.isArray() && path[index].matches(" *[+-]?\\d{1,10}")
              ? slice.findElement(Long.parseLong(path[index].trim()))
              : slice.findMember(quoteKey(path[index]));
    }
    return toResult(row, slice);
  }

  /**
   * Parses a one-dimensional array whose elements have no NULL, comma, brace, quote or backslash.
   */
  private static String[] parseArray(String literal) {
    String trimmed = literal.trim();
    if (!trimmed.startsWith("{") || !trimmed.endsWith("}")) {
      throw new TermflowException(
          SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + literal + "\"");
    }
    String body = trimmed.substring(1, trimmed.length() - 1);
    return body.isBlank()
        ? new String[0]
        : Arrays.stream(body.split(",", -1))
            .map(String::trim)
            .map(
                element -> {
                  if (!element.matches("\"[^\"\\\\]*\"|[^\"\\\\{}]+")
                      || element.equalsIgnoreCase("null")) {
                    throw TermflowException.createUnsupported(
                        "element " + element + " of the array " + literal);
                  }
                  return element.replace("\"", "");
                })
            .toArray(String[]::new);
  }

  private static List<Json> listElements(Json node) {
    return node instanceof JsonArray array ? array.elements() : List.of(node);
  }

  private static boolean hasKey(Json document, String key) {
    return document instanceof JsonObject object
        ? object.members().containsKey(key)
        : listElements(document).contains(new JsonString(key));
  }

  /** Only at the top level does an array contain a bare scalar. */
  private static boolean containsDocument(Json outer, Json inner) {
    return containsNode(
        outer,
        outer instanceof JsonArray && !(inner instanceof JsonObject)
            ? new JsonArray(listElements(inner))
            : inner);
  }

  private static boolean containsNode(Json outer, Json inner) {
    if (outer instanceof JsonObject container && inner instanceof JsonObject object) {
      return object.members().entrySet().stream()
          .allMatch(
              member -> {
                Json value = container.members().get(member.getKey());
                return value != null && containsNode(value, member.getValue());
              });
    }
    if (outer instanceof JsonArray container && inner instanceof JsonArray array) {
      return array.elements().stream()
          .allMatch(
              element ->
                  container.elements().stream()
                      .anyMatch(candidate -> containsNode(candidate, element)));
    }
    return Json.compareDocuments(outer, inner) == 0;
  }

  private static Json concatenateDocuments(Json left, Json right) {
    if (left instanceof JsonObject first && right instanceof JsonObject second) {
      JsonObject merged = new JsonObject();
      merged.members().putAll(first.members());
      merged.members().putAll(second.members());
      return merged;
    }
    return new JsonArray(
        Stream.concat(listElements(left).stream(), listElements(right).stream()).toList());
  }

  private static Json buildObject(Arguments row) {
    JsonObject object = new JsonObject();
    for (int index = 0; index < row.getCount(); index += 2) {
      if (index + 1 == row.getCount() || row.isNull(index) || row.getType(index).kind() == JSONB) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "argument "
                + (index + 1)
                + " of jsonb_build_object must be a scalar key that is not NULL and is followed by a value");
      }
      object.members().put(formatScalar(row, index), convertArgument(row, index + 1));
    }
    return object;
  }

  private static Json convertArgument(Arguments row, int index) {
    if (row.isNull(index)) {
      return new Json.JsonNull();
    }
    TypeKind category = TypeRules.getPreferredKind(row.getType(index).kind());
    if (category == JSONB) {
      return row.getJson(index);
    }
    String text = formatScalar(row, index);
    return category == BOOLEAN
        ? new Json.JsonBoolean(row.getLong(index) != 0)
        : category == DOUBLE && !text.matches("NaN|-?Infinity")
            ? new Json.JsonNumber(Numerics.parseDecimal(text))
            : new JsonString(text);
  }

  /** Timestamps are in ISO 8601 form, with a T and a full offset. */
  private static String formatScalar(Arguments row, int index) {
    return switch (row.getType(index).kind()) {
      case BOOLEAN -> Boolean.toString(row.getLong(index) != 0);
      case TIMESTAMP, TIMESTAMPTZ ->
          row.formatArgument(index)
              .replaceFirst(" ", "T")
              .replaceFirst("([+-]\\d\\d)( BC)?$", "$1:00$2");
      default -> row.formatArgument(index);
    };
  }
}
